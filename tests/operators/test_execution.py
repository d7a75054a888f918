import asyncio
from functools import reduce

import pytest
from pyroaring import BitMap

from ridethrough.model.data.summary import Summary
from ridethrough.operators.execution import MAX_PAYLOAD_DEPTH, Executor, Request
from ridethrough.operators.inputs import encode_input
from ridethrough.operators.interface import OperatorContext


def evaluate_function(function, input_payload=None):
    inputs = {"leaf": Summary(BitMap([0]), BitMap(), payload=input_payload)}
    request = Request(evaluates_window=True, buffers=[encode_input(0, BitMap([0]), inputs, [])])
    return Executor(function, OperatorContext("root", {}, ("sub-0",))).handle_request(request)


def test_a_mutated_input_changes_no_later_evaluation():
    def increment_count(window):
        window.inputs["leaf"].payload["count"] += 1
        return window.inputs["leaf"].payload

    payload = {"count": 1}
    assert [evaluate_function(increment_count, payload).output.payload for _ in range(2)] == [{"count": 2}] * 2


@pytest.mark.parametrize("error_type", [SystemExit, asyncio.CancelledError, GeneratorExit])
def test_a_base_exception_fails_only_its_window(error_type):
    def raise_error(window):
        raise error_type("bad reading")

    reply = evaluate_function(raise_error)
    assert reply.error == f"evaluate_window raised {error_type.__name__}: bad reading" and not reply.is_fatal


@pytest.mark.parametrize("wrap_value", [lambda value, _: [0, value], lambda value, _: {"key": value}])
def test_the_nesting_of_a_payload_is_limited(wrap_value):
    payload = reduce(wrap_value, range(MAX_PAYLOAD_DEPTH), "[[")
    assert evaluate_function(lambda _: payload).output.payload == payload
    assert f"limit of {MAX_PAYLOAD_DEPTH} levels" in evaluate_function(lambda _: [payload]).error
