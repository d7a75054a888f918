import asyncio
from types import SimpleNamespace

from ridethrough.cli.views.cluster import describe_shortfalls
from ridethrough.model.errors import RidethroughError


async def describe_response(get_shortfalls, has_majority=True, timeout=60):
    status = SimpleNamespace(pipelines={"grid": None}, has_majority=has_majority)
    return (await describe_shortfalls(SimpleNamespace(get_shortfalls=get_shortfalls), status, timeout)).plain


async def test_status_shows_the_shortfall_probability_of_each_pipeline():
    async def get_shortfalls():
        return {"grid": {"until_repair": 0.0123, "after_repair": 0.0004, "target_coverage": 0.9}}

    assert await describe_response(get_shortfalls) == (
        "Shortfall of grid: Coverage is below 90% with probability 1.230% until the repair, and 0.040% after it\n"
    )


async def test_status_does_not_fail_without_the_shortfall_probability():
    async def refuse_request():
        raise RidethroughError("no placer answered")

    assert "no placer answered" in await describe_response(refuse_request)
    assert await describe_response(refuse_request, has_majority=False) == ""
    assert "still being computed" in await describe_response(asyncio.Event().wait, timeout=0.01)
