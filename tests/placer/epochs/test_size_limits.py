import random

import pytest

from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import Operator, Output
from ridethrough.placer.api.requests import Draft, create_deploy_request
from ridethrough.placer.epochs import size_limits
from ridethrough.placer.epochs.specification import compile_pipeline
from tests.epochs import make_state
from tests.pipelines import make_pipeline


@pytest.fixture
def draft(monkeypatch):
    monkeypatch.setattr(size_limits, "MAX_CONTENT_BYTES", 100_000)
    return Draft(make_state())


def deploy_model(draft, name):
    parameters = {"weights": random.Random(name).randbytes(40_000).hex()}
    root = Operator("root", "model", 1, sources=("sub-0",), parameters=parameters)
    pipeline = make_pipeline(1, 1, name=name, operators=(root,), outputs=(Output("root", 1),))
    create_deploy_request(compile_pipeline(pipeline)).apply(draft, False)


def test_the_parameters_of_all_pipelines_must_fit_one_frame(draft):
    for name in ("first", "second"):
        deploy_model(draft, name)
    with pytest.raises(InvalidInputError, match=r"all pipelines.* take 12\d,\d+ bytes, and the limit is 100,000"):
        deploy_model(draft, "third")
    assert list(draft.pipelines) == ["grid", "first", "second"]


def test_the_source_means_of_each_classifier_input_must_fit_one_frame(draft):
    create_deploy_request(compile_pipeline(make_pipeline(2, 4000))).apply(draft, False)
    with pytest.raises(InvalidInputError, match="input 'leaf-0' of operator 'classifier' take 128,000 bytes"):
        create_deploy_request(compile_pipeline(make_pipeline(1, 8000))).apply(draft, False)
