"""The epoch: one immutable, committed record of members, placement and replicas."""

from ridethrough.model.epoch.instances import InstanceGraph, Instances, find_copied_operators
from ridethrough.model.epoch.membership import CauseKind, Evacuation, Symptom
from ridethrough.model.epoch.placement import FORMAT_VERSION, UNASSIGNED, Deployment, Epoch
from ridethrough.model.epoch.record import EpochRecord, decode_epoch, decode_record
from ridethrough.model.epoch.replicas import Replica, RunningReplicas

__all__ = [
    "FORMAT_VERSION",
    "UNASSIGNED",
    "CauseKind",
    "Deployment",
    "Epoch",
    "EpochRecord",
    "Evacuation",
    "InstanceGraph",
    "Instances",
    "Replica",
    "RunningReplicas",
    "Symptom",
    "decode_epoch",
    "decode_record",
    "find_copied_operators",
]
