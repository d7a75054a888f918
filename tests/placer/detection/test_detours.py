from collections import Counter
from itertools import product

from ridethrough.model.reports.status import DetourStatus
from ridethrough.placer.detection.detours import MAX_GROUP_COUNT, group_links
from tests.pipelines import make_inventory

CLUSTERS = make_inventory(9, 1).clusters  # cluster N is in domain `power-{N % 3}`
NAMES = [cluster.name for cluster in CLUSTERS]


def test_links_are_named_by_the_smallest_groups_that_contain_them():
    links = Counter(product(NAMES[0::3], NAMES[1::3]))
    links.update({("producer:all", NAMES[2]): 4, ("producer:all", NAMES[5]): 3, (NAMES[8], NAMES[0]): 2})
    assert group_links(links, CLUSTERS) == [
        DetourStatus("power-0", "power-1", 9),
        DetourStatus("producer:all", "power-2", 7),
        DetourStatus(NAMES[8], NAMES[0], 2),
    ]


def test_the_number_of_groups_is_limited_and_every_link_is_counted():
    links = Counter((f"sender-{index}", NAMES[0]) for index in range(MAX_GROUP_COUNT + 5))
    assert group_links(links, CLUSTERS)[MAX_GROUP_COUNT:] == [DetourStatus("others", "others", 5)]
