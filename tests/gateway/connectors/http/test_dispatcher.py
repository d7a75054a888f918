"""The answer to a request that its gateway has forwarded more than once."""

from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest

from ridethrough.client.producer.reports import Outcome
from ridethrough.gateway.connectors.http.dispatcher import UNREACHABLE_REASON, Dispatcher
from ridethrough.gateway.connectors.http.operations import REPLAYED, Operation

PRIMARY, SUCCESSOR = 7, 8


def create_map(primary, is_member):
    view = SimpleNamespace(graph=SimpleNamespace(deadline_ms=1000))
    labels = np.zeros(3, np.int16)
    return SimpleNamespace(view=view, epoch_number=1, is_member=is_member, primaries=[primary], primary_labels=labels)


def forward_request(interruption, outcome, is_member):
    """Return the completion of two readings, of which the last attempt accepts the first and gives one `outcome`."""
    attempts, completions = [], []

    def send_part(primary, sequence, operation):
        attempts.append((primary, sequence))
        return True

    dispatcher = Dispatcher(create_map(PRIMARY, is_member), send_part, count(1), set())
    operation = Operation(np.arange(2, dtype=np.int32), np.zeros(2, np.int32), np.ones(2, np.int64), np.ones(2))
    dispatcher.submit_request(operation, 0.0, completions.append)
    dispatcher.send_parts()
    if interruption == "disconnection":
        dispatcher.handle_disconnection(PRIMARY)
    elif interruption == "failover":
        dispatcher.set_map(create_map(SUCCESSOR, is_member), None)
    dispatcher.send_parts()
    expected = {None: [PRIMARY], "disconnection": [PRIMARY] * 2, "failover": [PRIMARY, SUCCESSOR]}[interruption]
    assert [primary for primary, _ in attempts] == expected and not completions
    dispatcher.handle_reply(attempts[-1][1], np.array([Outcome.ACCEPTED, outcome], np.uint8), 0)
    (completion,) = completions
    return completion


@pytest.mark.parametrize("interruption", ["disconnection", "failover"])
@pytest.mark.parametrize(
    ("outcome", "is_member"), [(Outcome.LATE, True), (Outcome.LATE, False), (Outcome.NOT_OWNER, False)]
)
def test_the_refusal_of_a_repeated_forward_is_uncertain_because_its_first_attempt_may_have_counted(
    interruption, outcome, is_member
):
    completion = forward_request(interruption, outcome, is_member)
    assert (completion.error, completion.is_uncertain) == (UNREACHABLE_REASON, True)


@pytest.mark.parametrize("is_member", [True, False])
def test_a_late_reading_of_a_first_attempt_is_reported_as_late(is_member):
    completion = forward_request(None, Outcome.LATE, is_member)
    assert completion.error is None and completion.outcomes.tolist() == [Outcome.ACCEPTED, Outcome.LATE]


def test_a_reading_that_the_first_attempt_has_applied_is_reported_as_accepted():
    completion = forward_request("failover", REPLAYED, is_member=True)
    assert completion.error is None and completion.outcomes.tolist() == [Outcome.ACCEPTED] * 2
