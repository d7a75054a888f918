import pytest

from ridethrough.transport.node import NodeFailure
from ridethrough.worker.dataflow.tables import core as tables
from tests.dataplane import DataPlane
from tests.pipelines import make_pipeline


def test_a_worker_that_cannot_activate_an_epoch_fails(monkeypatch):
    def raise_error(*arguments):
        raise MemoryError

    monkeypatch.setattr(tables, "compile_tables", raise_error)
    with pytest.raises(NodeFailure, match="cannot activate epoch"):
        DataPlane(make_pipeline(), 1).assign_operators([0] * 4)
