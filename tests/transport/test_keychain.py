import asyncio
import contextlib
import math

import pytest
from aiohttp import ClientSession, web
from msgspec.structs import replace

from ridethrough.deployment.credentials import Authority, create_authority, sign_certificate
from ridethrough.model.config import ClientConfig, PlacerEndpoint, Role, ServerConfig, TlsConfig, hash_token
from ridethrough.model.encoding import ENCODER
from ridethrough.transport import messages
from ridethrough.transport.http import require_role, serve_http
from ridethrough.transport.keychain import INVALID_TOKEN_REASON, Keychain, derive_placer_key
from ridethrough.transport.node import ProtocolError
from ridethrough.transport.tcp import TcpNetwork

PLACERS = tuple(PlacerEndpoint(f"127.0.0.1:{port}", "") for port in (1, 2))
DIGESTS = {role: (hash_token(f"{role}-secret"),) for role in Role}
UPDATE = messages.EpochUpdate(7, b"digest", b"", b"payload", ())


def make_config(role, **fields):
    defaults = {"placers": PLACERS, "token": f"{role}-secret", "listen": "127.0.0.1:0", "token_digests": DIGESTS}
    return ServerConfig(**defaults | fields)


def make_placer(**fields):
    return Keychain(make_config(Role.PLACER, **fields), Role.PLACER)


def connect_to_placer(keychain, placer=None, index=0, connected_addresses=()):
    placer, hello = placer or make_placer(), keychain.create_hello(PLACERS[index].address)
    placer.verify_hello(hello)
    keychain.accept_grant(PLACERS[index].address, placer.create_grant(hello), connected_addresses)
    return keychain


def make_worker(address, **fields):
    worker = connect_to_placer(Keychain(make_config(Role.WORKER, **fields)))
    worker.address = address
    return worker


def make_client(role):
    return connect_to_placer(Keychain(ClientConfig(placers=PLACERS, token=f"{role}-secret")))


def sign_update(placer):
    return replace(UPDATE, signature=placer.sign_epoch(UPDATE))


@pytest.mark.parametrize("role", [Role.ADMIN, Role.PLACER, Role.PRODUCER, Role.READER])
def test_a_worker_authenticates_a_client_and_receives_nothing_that_works_elsewhere(role):
    client = make_client(role)
    hello = client.create_hello("a:1")
    sender = make_worker("a:1").verify_hello(hello)
    assert role in sender.roles and sender.incarnation == client.incarnation
    assert b"secret" not in ENCODER.encode(hello)
    for receiver in (make_worker("b:1"), make_placer()):
        with pytest.raises(ProtocolError, match="not valid for the receiver"):
            receiver.verify_hello(hello)
    own_proof = make_worker("a:1").sign_payload("b:1", b"")
    with pytest.raises(ProtocolError, match="certificate is not signed"):
        make_worker("b:1").verify_hello(replace(hello, proof=replace(own_proof, certificate=hello.proof.certificate)))


def test_a_certificate_ends_with_its_token():
    worker = make_worker("a:1", token_digests=DIGESTS | {Role.READER: ()})
    with pytest.raises(ProtocolError, match="token is not valid"):
        worker.verify_hello(make_client(Role.READER).create_hello("a:1"))


def test_a_proof_covers_its_payload():
    proof, worker = make_client(Role.PRODUCER).sign_payload("a:1", b"batch"), make_worker("a:1")
    assert worker.verify_proof(proof, "a:1", b"batch").roles == {Role.PRODUCER}
    with pytest.raises(ProtocolError):
        worker.verify_proof(proof, "a:1", b"changed")


@pytest.mark.parametrize("version", [3, 5])
def test_another_protocol_version_is_refused_by_number(version):
    with pytest.raises(ProtocolError, match=f"protocol version {version} is not supported; expected 4"):
        make_placer().verify_hello(messages.Hello(version, "reader-secret"))


def test_a_relayed_epoch_needs_the_signature_of_a_placer_for_its_number_and_digest():
    signed = sign_update(make_placer())
    forged = [UPDATE, replace(signed, epoch=8), replace(signed, digest=b"other")]
    forged += [sign_update(make_placer(token=known)) for known in ("worker-secret", *DIGESTS[Role.PLACER])]
    for receiver in (make_placer(), make_worker("a:1"), make_client(Role.READER)):
        receiver.verify_epoch(signed, "b:1")
        for update in forged:
            with pytest.raises(ProtocolError, match="epoch is not signed"):
                receiver.verify_epoch(update, "b:1")


def test_only_a_placer_supplies_keys():
    client = make_client(Role.READER)
    with pytest.raises(ProtocolError, match="not a placer"):
        client.accept_grant("a:1", make_placer(token="worker-secret").create_grant(client.create_hello("a:1")), ())


def test_one_placer_supplies_both_keys_of_a_rotation_until_the_old_one_is_retired():
    old, new = sign_update(make_placer()), sign_update(make_placer(token="new"))
    client = Keychain(ClientConfig(placers=PLACERS, token="reader-secret"))
    connect_to_placer(client, make_placer(placer_keys=(derive_placer_key("new"),)))
    for update in (old, new):
        client.verify_epoch(update, "a:1")
    connect_to_placer(client, make_placer(token="new"), index=1)
    client.verify_epoch(new, "a:1")
    with pytest.raises(ProtocolError):
        client.verify_epoch(old, "a:1")


class EventRecorder:
    def __init__(self):
        self.events = asyncio.Queue()

    def handle_message(self, link, message, now):
        if isinstance(message, messages.Watch):
            link.send(UPDATE)
        elif not isinstance(message, messages.TimeRequest):
            self.events.put_nowait(message)

    def handle_close(self, link, now):
        self.events.put_nowait("closed")

    def advance(self, now):
        return math.inf


@pytest.fixture
async def fleet():
    """A placer and two workers on real sockets, and the epoch as the workers received it."""
    with contextlib.ExitStack() as stack:
        networks, placers = [], ()
        for role in (Role.PLACER, Role.WORKER, Role.WORKER):
            network = TcpNetwork(make_config(role, placers=placers), role=role)
            await network.listen("127.0.0.1:0")
            network.start(EventRecorder())
            stack.callback(network.stop)
            networks.append(network)
            placers = (PlacerEndpoint(networks[0].keychain.address, ""),)
        for worker in networks[1:]:
            worker.connect(placers[0].address).send(messages.Watch(0))
            update = await asyncio.wait_for(worker.node.events.get(), 30)
        yield networks, update


@pytest.mark.parametrize("receiver_index", [0, 2])
@pytest.mark.parametrize("forged", [replace(UPDATE, epoch=8), messages.Register("c", 0, 5, "a:1")])
async def test_a_link_delivers_a_relayed_epoch_and_closes_on_a_forged_message(fleet, receiver_index, forged):
    networks, update = fleet
    receiver = networks[receiver_index]
    link = networks[1].connect(receiver.keychain.address)
    link.send(update)
    link.send(forged)
    async with asyncio.timeout(30):
        assert [await receiver.node.events.get() for _ in range(2)] == [update, "closed"]
        assert isinstance(await networks[1].node.events.get(), messages.Refusal)


ROTATED_DIGESTS = DIGESTS | {Role.READER: (hash_token("new"),)}


def test_a_worker_that_missed_a_rotation_follows_a_majority_of_the_placers(caplog):
    placer, worker = make_placer(token_digests=ROTATED_DIGESTS), make_worker("a:1")
    old = make_client(Role.READER).create_hello("a:1")
    new = connect_to_placer(Keychain(ClientConfig(placers=PLACERS, token="new")), placer).create_hello("a:1")
    for index, (accepted, refused) in enumerate([(old, new), (new, old)]):
        connect_to_placer(worker, placer, index)
        assert worker.verify_hello(accepted).roles == {Role.READER}
        with pytest.raises(ProtocolError, match="token is not valid"):
            worker.verify_hello(refused)
    assert [record.roles for record in caplog.records] == [["reader"]]


async def test_a_link_closes_once_the_placers_have_retired_its_token(fleet):
    (placer, sender, receiver), update = fleet
    sender.connect(receiver.keychain.address).send(update)
    async with asyncio.timeout(30):
        assert await receiver.node.events.get() == update
        [link] = [link for link in receiver.links if link.address == placer.keychain.address]
        grant = placer.keychain.create_grant(receiver.keychain.create_hello(link.address))
        receiver.accept_grant(link, replace(grant, token_digests=DIGESTS | {Role.WORKER: ()}))
        assert "no longer valid" in (await sender.node.events.get()).reason


@pytest.mark.parametrize("stale_index", range(3))
def test_a_placer_that_missed_a_rotation_supplies_no_certificate_key_or_epoch(stale_index):
    endpoints = tuple(PlacerEndpoint(f"127.0.0.1:{port}", "") for port in (1, 2, 3))
    addresses, stale, current = [item.address for item in endpoints], make_placer(token="retired"), make_placer()
    client = Keychain(ClientConfig(placers=endpoints, token="reader-secret"))
    for index, address in enumerate(addresses):
        placer = stale if index == stale_index else current
        client.accept_grant(address, placer.create_grant(client.create_hello(address)), addresses)
    assert make_worker("a:1").verify_hello(client.create_hello("a:1")).roles == {Role.READER}
    for address in ("a:1", addresses[stale_index]):
        with pytest.raises(ProtocolError):
            client.verify_epoch(sign_update(stale), address)


def test_a_worker_without_placer_keys_does_not_call_a_certificate_invalid():
    worker = Keychain(make_config(Role.WORKER))
    worker.address = "worker:1"
    with pytest.raises(ProtocolError, match="cannot be verified yet"):
        worker.verify_hello(make_client(Role.PRODUCER).create_hello("worker:1"))


@pytest.mark.parametrize(("kind", "is_overruled"), [("placer", True), ("generated gateway", True), ("gateway", False)])
async def test_http_follows_the_tokens_of_a_majority_of_the_placers(kind, is_overruled):
    endpoints = tuple(PlacerEndpoint(f"127.0.0.1:{port}", "") for port in (1, 2, 3))
    gateway_digests = {role: (*DIGESTS[role], hash_token("gateway")) for role in (Role.PRODUCER, Role.READER)}
    stale_digests = DIGESTS | gateway_digests
    current = make_placer(token_digests=stale_digests | {Role.ADMIN: (hash_token("new"),)})
    fields = {} if kind == "placer" else {"token": "gateway", "follows_placer_tokens": is_overruled}
    config = make_config(Role.PLACER, placers=endpoints, token_digests=stale_digests, **fields)
    keychain, application = Keychain(config, Role.PLACER if kind == "placer" else None), web.Application()

    async def answer_request(request):
        return web.Response()

    async def list_accepted_tokens():
        headers = {token: {"Authorization": f"Bearer {token}"} for token in ("admin-secret", "new")}
        return [token for token, item in headers.items() if (await session.get(url, headers=item)).ok]

    application.router.add_get("/", require_role(config, Role.ADMIN, answer_request))
    async with serve_http(application, config, config.listen, keychain.get_config) as port, ClientSession() as session:
        url = f"http://127.0.0.1:{port}/"
        for endpoint in endpoints[1:]:
            assert await list_accepted_tokens() == ["admin-secret"]
            keychain.accept_grant(endpoint.address, current.create_grant(keychain.create_hello(endpoint.address)), ())
        assert await list_accepted_tokens() == ["new" if is_overruled else "admin-secret"]


async def test_a_gateway_whose_token_is_retired_refuses_revoked_tokens(fleet):
    (placer, *_), _ = fleet
    digests = DIGESTS | {Role.READER: (hash_token("revoked"),)}
    endpoints = (PlacerEndpoint(placer.keychain.address, ""),)
    config = make_config("retired", placers=endpoints, token_digests=digests, follows_placer_tokens=True)
    with contextlib.ExitStack() as stack:
        gateway = TcpNetwork(config)
        gateway.start(EventRecorder())
        stack.callback(gateway.stop)
        gateway.connect(placer.keychain.address).send(messages.Watch(0))
        if not isinstance(await asyncio.wait_for(gateway.node.events.get(), 30), messages.Refusal):
            pytest.fail("the placer accepted the retired token")
        assert not gateway.keychain.get_config().find_roles("revoked")


@pytest.mark.parametrize("role", [None, Role.PLACER])
def test_http_accepts_no_token_while_a_majority_of_the_placers_refuse_the_server_s_own(role):
    addresses = [f"127.0.0.1:{port}" for port in range(1, 6)]
    endpoints = tuple(PlacerEndpoint(address, "") for address in addresses[role is Role.PLACER :])
    config = make_config(Role.PLACER, placers=endpoints, follows_placer_tokens=True)
    keychain, successor = Keychain(config, role), Keychain(config, role)
    for address in addresses:
        keychain.record_refusal(address, "protocol version 2 is not supported; expected 4")
    for address in ("worker:1", None, addresses[1], addresses[1], addresses[2], addresses[3]):
        assert keychain.get_config().find_roles("reader-secret") and not keychain.has_token_majority
        keychain.record_refusal(address, INVALID_TOKEN_REASON)
    successor.copy_token_votes(keychain)
    grant = make_placer().create_grant(successor.create_hello(addresses[1]))
    successor.accept_grant(addresses[4], grant, ())  # from a placer that missed the rotation too
    assert not successor.get_config().find_roles("reader-secret") and successor.has_token_majority
    successor.accept_grant(addresses[1], grant, ())
    assert successor.get_config().find_roles("reader-secret")


@pytest.mark.parametrize(
    ("certificate_host", "is_rotated", "expected_status"),
    [("127.0.0.1", True, 503), ("127.0.0.1", False, 200), ("other.test", False, 200)],
)
async def test_http_is_unavailable_if_the_placers_certificates_have_an_unknown_authority(
    tmp_path, certificate_host, is_rotated, expected_status
):
    """The status is not 401, because a client with a valid token must try another server."""

    async def answer_request(request):
        return web.Response()

    authority = create_authority(Authority.CLUSTER)
    key_pair = sign_certificate(authority, "placer", [certificate_host])
    trusted = create_authority(Authority.CLUSTER) if is_rotated else authority
    paths = [tmp_path / name for name in ("ca.crt", "placer.crt", "placer.key")]
    for path, text in zip(paths, (trusted.certificate, key_pair.certificate, key_pair.key), strict=True):
        path.write_text(text)
    tls, application = TlsConfig(*map(str, paths)), web.Application()
    with contextlib.ExitStack() as stack:
        placer = TcpNetwork(make_config(Role.PLACER, placers=(), tls=tls), Role.PLACER)
        await placer.listen("127.0.0.1:0")
        endpoints = (PlacerEndpoint(placer.keychain.address, ""),)
        config = make_config(Role.READER, placers=endpoints, follows_placer_tokens=True)
        gateway = TcpNetwork(replace(config, tls=tls))
        for network in (placer, gateway):
            network.start(EventRecorder())
            stack.callback(network.stop)
        gateway.connect(placer.keychain.address).send(messages.Watch(0))
        await asyncio.wait_for(gateway.node.events.get(), 30)
        application.router.add_get("/", require_role(config, Role.READER, answer_request))
        async with (
            serve_http(application, config, config.listen, gateway.keychain.get_config) as port,
            ClientSession(headers={"Authorization": "Bearer reader-secret"}) as session,
        ):
            assert (await session.get(f"http://127.0.0.1:{port}/")).status == expected_status


def test_a_gateway_that_does_not_follow_the_placers_keeps_its_tokens_when_they_refuse_it():
    keychain = Keychain(make_config("retired"))
    for placer in PLACERS:
        keychain.record_refusal(placer.address, INVALID_TOKEN_REASON)
    assert keychain.get_config().find_roles("reader-secret")


@pytest.mark.parametrize("role", [Role.PRODUCER, Role.READER])
def test_a_gateway_decodes_a_worker_s_forwarded_messages_as_any_client_does(role):
    worker = make_worker("a:1")
    gateway = connect_to_placer(Keychain(make_config(role), role))
    proof = worker.sign_payload("gateway", b"payload")
    assert gateway.verify_proof(proof, "gateway", b"payload") == make_client(role).verify_proof(
        proof, "gateway", b"payload"
    )
    assert make_worker("b:1").verify_proof(proof, "gateway", b"payload").roles == {Role.WORKER}


def test_a_single_placer_authenticates_to_a_worker_that_it_dials_without_sending_its_token():
    worker, hello = make_worker("127.0.0.1:9"), make_placer().create_hello("127.0.0.1:9")
    assert not hello.token and Role.PLACER in worker.verify_hello(hello).roles
    with pytest.raises(ProtocolError):
        make_worker("127.0.0.1:10").verify_hello(hello)
