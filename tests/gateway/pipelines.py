"""A small pipeline with short windows, and its readings."""

import time

import ridethrough
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from tests.gateway.encoding import encode_json
from tests.polling import wait_until

WINDOW_MS = 200
WINDOW_NS = WINDOW_MS * 10**6
YEAR_2099_NS = 4_070_908_800 * 10**9


def make_pipeline(name, source_names="abcd", metrics=("value",), rate=None):
    leaves = [Operator(f"leaf-{index}", "aggregate", 1, sources=tuple(source_names[index::2])) for index in range(2)]
    return Pipeline(
        name=name,
        window_ms=WINDOW_MS,
        deadline_ms=2000,
        metrics=metrics,
        min_completeness=1.0,
        sources=tuple(Source(source_name, rate=rate) for source_name in source_names),
        operators=(*leaves, Operator("root", "aggregate", 1, inputs=("leaf-0", "leaf-1"))),
        outputs=(Output("root"),),
    )


async def deploy_pipeline(cluster, pipeline, gateway=None):
    async with ridethrough.connect(cluster.client_config) as client:
        report = await client.admin.deploy(pipeline)

    async def has_epoch():
        return gateway is None or await gateway.read_metric("epoch") >= report.epoch

    await wait_until(has_epoch)


def get_next_window_ns():
    return (time.time_ns() // WINDOW_NS + 1) * WINDOW_NS


def make_rows(timestamp_ns, values, **fields):
    return [{"source": name, "timestamp_ns": timestamp_ns, "value": value, **fields} for name, value in values.items()]


async def post_window(gateway, pipeline, start_ns, values):
    path = f"/v1/pipelines/{pipeline}/readings?watermark_ns={start_ns + WINDOW_NS}"
    status, report = await gateway.send_request("POST", path, encode_json(make_rows(start_ns, values)))
    assert status == 200, report
    return report


def summarize_metric(result, metric="value"):
    return result["metrics"][metric]["count"], result["metrics"][metric]["sum"]
