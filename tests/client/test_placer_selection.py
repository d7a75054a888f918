from collections import Counter

import pytest

from ridethrough.client.admin import AdminClient
from ridethrough.model.config import ClientConfig, PlacerEndpoint
from ridethrough.model.reports.status import Health

URLS = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]


@pytest.mark.parametrize("is_change", [False, True])
@pytest.mark.parametrize(("is_ready", "failure_count"), [(False, 0), (True, 1)])
async def test_the_nearest_follower_is_avoided_if_it_is_not_ready_or_has_failed(is_change, is_ready, failure_count):
    async def get_health(url):
        index = URLS.index(url)
        return Health(index, 5, leader=1, has_majority=True, is_ready=is_ready or index > 0, is_store_leader=False)

    admin = AdminClient(ClientConfig(placers=tuple(PlacerEndpoint("127.0.0.1:1", url) for url in URLS), token="unused"))
    admin._get_placer_health = get_health
    assert (await admin._select_placer(is_change, Counter({URLS[0]: failure_count})))[0] != URLS[0]
