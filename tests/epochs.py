"""Builds real epochs without a store, and records what a core sends."""

import msgspec

from ridethrough.model.compiled_graph import Catalog
from ridethrough.model.config import Role
from ridethrough.model.data.result import PipelineView
from ridethrough.model.encoding import ENCODER, compute_digest, decode_blob
from ridethrough.model.epoch import decode_record
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.specification import Specification, compile_pipeline, encode_document
from ridethrough.placer.planning.preparation import PREPARED_REPAIR_COUNT, prepare_repair
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.transport.messages import Proof, Register
from ridethrough.transport.node import ProtocolError
from tests.pipelines import make_inventory, make_pipeline


class RecordingLink:
    def __init__(self):
        self.messages = []
        self.is_closed = False

    def send(self, message):
        self.messages.append(message)

    def close(self):
        self.is_closed = True


class PlainKeychain:
    """A `Signer` whose proofs state the signer in plain text."""

    def __init__(self, role=Role.WORKER, incarnation=1):
        self.role, self.incarnation = role, incarnation

    def sign_payload(self, audience, payload):
        return Proof(f"{self.role} {self.incarnation}".encode(), compute_digest(audience.encode() + payload), None)

    def verify_proof(self, proof, audience, payload):
        if proof.signature != compute_digest(audience.encode() + payload):
            raise ProtocolError(f"the signature is not valid for the receiver {audience}")
        role, incarnation = proof.public_key.decode().split()
        return frozenset({Role(role)} if self.role == Role.WORKER else ()), int(incarnation)

    def verify_client(self, proof, audience, payload):
        return PlainKeychain().verify_proof(proof, audience, payload)


class RecordingNetwork:
    def __init__(self):
        self.keychain = PlainKeychain()
        self.links = {}

    def connect(self, address):
        self.links[address] = RecordingLink()
        return self.links[address]


def list_identities(inventory):
    """The worker in slot N has incarnation N + 1."""
    machines = [(cluster.name, index) for cluster in inventory.clusters for index in range(cluster.machines)]
    return [Register(name, index, slot + 1, f"localhost:{slot}") for slot, (name, index) in enumerate(machines)]


def make_empty_state(inventory, **settings):
    specification = Specification(encode_document(inventory), {}, ())
    return apply_change(None, MembershipChange(joined=list_identities(inventory)), specification, **settings)


def make_state(pipeline=None, inventory=None, **settings):
    pipeline, inventory = pipeline or make_pipeline(), inventory or make_inventory()
    base = make_empty_state(inventory, **settings)
    specification = Specification(base.specification.inventory_blob, {pipeline.name: compile_pipeline(pipeline)}, ())
    return apply_change(base, MembershipChange(cause="deploy"), specification, **settings)


def apply_change(base, change, specification=None, **settings):
    proposal = Proposal(base, specification or base.specification, change, PlacerSettings(**settings))
    return proposal.build_state(proposal.repair_placement(), base.epoch.number + 1 if base else 1, 0)[0]


def prepare_repairs(state):
    for rank in range(PREPARED_REPAIR_COUNT):
        prepare_repair(state, PlacerSettings(), rank)


def reverse_sources(state):
    """Return the state after an update of `make_pipeline()` that changes its catalog."""
    pipeline = make_pipeline()
    version = compile_pipeline(msgspec.structs.replace(pipeline, sources=pipeline.sources[::-1]))
    specification = Specification(state.specification.inventory_blob, {pipeline.name: version}, ())
    return apply_change(state, MembershipChange(cause="deploy"), specification)


def replace_epoch_fields(record, **fields):
    return decode_record(ENCODER.encode(msgspec.structs.replace(record.epoch, **fields)), {}, record)


def make_view(state):
    deployment = state.epoch.deployments[0]
    catalog = decode_blob(state.specification.blobs[deployment.catalog_digest], Catalog)
    return PipelineView(state.record, deployment, state.record.graphs[deployment.graph_digest], catalog)
