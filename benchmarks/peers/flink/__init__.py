"""The main job on Apache Flink, as the peer for ridethrough's recovery and resource benchmarks."""

from .faults import Fault, FaultReport
from .settings import FlinkSettings, get_tuned_settings
from .trial import TrialReport, run_flink_trial

__all__ = ["Fault", "FaultReport", "FlinkSettings", "TrialReport", "get_tuned_settings", "run_flink_trial"]
