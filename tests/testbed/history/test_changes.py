import pytest
from msgspec.structs import replace

from ridethrough.testbed.history.changes import check_requests
from ridethrough.testbed.history.index import History
from ridethrough.testbed.history.observation import describe_pipeline
from ridethrough.testbed.history.records import ChangeRequested
from tests.testbed.history.reference import FIRST_EPOCH, PIPELINE, START, make_epoch

UPDATE = replace(PIPELINE, weight=2.0)
UNANSWERED = ChangeRequested(START + 1, START + 1, "deploy", "pipelines/grid", describe_pipeline(UPDATE).digest, None)
REFUSED = replace(UNANSWERED, is_refused=True)


@pytest.mark.parametrize(
    ("requests", "expected_count"),
    [
        pytest.param([replace(UNANSWERED, epoch=2, committed=True, shed_count=0)], 0, id="acknowledged"),
        pytest.param([REFUSED, UNANSWERED], 0, id="unknown-outcome"),
        pytest.param([replace(UNANSWERED, epoch=2, committed=True, shed_count=1)], 1, id="wrong-shed"),
        pytest.param([replace(UNANSWERED, epoch=2, committed=False)], 1, id="reported-as-no-change"),
        pytest.param([REFUSED, replace(UNANSWERED, time=START + 3, version_time=START + 3)], 1, id="sent-afterwards"),
    ],
)
def test_a_change_needs_an_earlier_request_whose_answer_agrees(requests, expected_count):
    history = History([FIRST_EPOCH, make_epoch(FIRST_EPOCH, START + 2, pipeline=UPDATE), *requests])
    assert len(list(check_requests(history))) == expected_count
