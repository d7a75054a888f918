import numpy as np
import pytest

from ridethrough.placer.planning.draining import list_surviving_pipelines
from tests.pipelines import make_pipeline
from tests.placer.planning.test_standby_epoch import fail_clusters, make_paired_state
from tests.table_plane import compile_version, make_views

VERSION = compile_version(make_pipeline(leaf_count=5))  # five leaves, the root and a classifier
SLOTS, SECONDARY_SLOTS = [0, 1, 2, 3, 4, 5, 5], [0, 1, 2, 3, 6, 7, 7]


def make_record(slots, secondary_slots, failed_slots=()):
    incarnations = [0 if slot in failed_slots else slot + 1 for slot in range(8)]
    secondary_slots = secondary_slots and np.array(secondary_slots)
    return make_views([VERSION], slots, [], incarnations=incarnations, secondary_slots=secondary_slots)[0].record


@pytest.mark.parametrize(
    ("failed_slots", "classifier_slot", "has_survivor"),
    [([], 7, True), ([0, 1, 4, 5], 7, True), ([0, 1, 2, 5], 7, False), ([5, 7], 3, False), ([5], 3, False)],
)
def test_a_pipeline_survives_if_each_output_keeps_most_sources_and_its_stateful_workers(
    failed_slots, classifier_slot, has_survivor
):
    epoch = make_record([3] * 6 + [classifier_slot], None, failed_slots).epoch
    assert list_surviving_pipelines(make_record(SLOTS, SECONDARY_SLOTS), epoch) == ("grid",) * has_survivor
    assert list_surviving_pipelines(make_record(SLOTS, None), epoch) == ()


def test_the_repair_of_the_main_domain_names_the_pipeline():
    state = make_paired_state(1, utilization=0.4)
    assert state.epoch.surviving_pipelines == ()
    assert fail_clusters(state, state.main_domain).epoch.surviving_pipelines == (state.epoch.deployments[0].name,)
