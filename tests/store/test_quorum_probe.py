"""The read with which a supervisor confirms etcd's quorum."""

from unittest import mock

import pytest

from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.etcd.membership import Membership

LEADER_CHANGED = StoreUnavailableError('HTTP 503: {"code":14, "message":"etcdserver: leader changed"}')
TIMED_OUT = StoreUnavailableError("no response within 1 s")


def create_membership(*outcomes):
    return Membership(mock.Mock(call_method=mock.AsyncMock(side_effect=outcomes)), "https://member", timeout=1)


async def test_a_transfer_of_the_leadership_is_no_loss_of_the_quorum():
    assert await create_membership(LEADER_CHANGED, {}).confirm_quorum() is None


@pytest.mark.parametrize("errors", [[TIMED_OUT], [LEADER_CHANGED, TIMED_OUT], [LEADER_CHANGED, LEADER_CHANGED]])
async def test_only_one_change_of_the_leader_is_retried(errors):
    with pytest.raises(StoreUnavailableError) as raised:
        await create_membership(*errors, {}).confirm_quorum()
    assert raised.value is errors[-1]
