import pytest
from msgspec.structs import replace

from tests.testbed.history.test_epochs import CRASH, START, list_promises, make_repair


@pytest.mark.xfail(reason="W21: a commit is timed by its first sighting", raises=AssertionError, strict=True)
def test_a_prompt_repair_of_an_external_fault_is_no_violation_although_the_subscriber_sees_it_late():
    repair = make_repair(START + 4, detected_time=START + 3)
    assert list_promises(replace(repair, time=START + 14)) == list_promises(CRASH, repair)
