import numpy as np
import pyarrow as pa
from aiohttp import web
from aiohttp.test_utils import TestServer

from ridethrough.gateway.connectors.http.content_encodings import decompress_body
from ridethrough.testbed.load.model import LoadModel, PipelineIndex
from ridethrough.testbed.load.paired_sender import open_paired_senders
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.load.schedule import WindowSchedule
from tests.pipelines import make_pipeline
from tests.testbed.load.test_http_sender import CONFIG


async def test_a_gateway_gets_a_whole_window_and_its_watermark_although_the_other_refuses_it():
    requests = []

    async def record_request(request):
        body = await decompress_body(await request.read(), request.headers["Content-Encoding"], 2**20)
        requests.append((dict(request.query), pa.ipc.open_stream(body).read_all().num_rows))
        return web.Response()

    pipeline, application = make_pipeline(deadline_ms=30_000), web.Application()
    application.router.add_post(f"/v1/pipelines/{pipeline.name}/readings", record_request)
    sources = np.arange(len(pipeline.sources))
    schedule = WindowSchedule(LoadModel(PipelineIndex(pipeline), LoadProfile()), 100, 0, sources)  # in the past
    await (server := TestServer(application)).start_server(auto_decompress=False)
    async with server:
        url = f"http://{server.host}:{server.port}"
        async with open_paired_senders(CONFIG, [f"{url}/absent", url], pipeline, [sources], 0) as [sender]:
            outcome = await sender.send_window(schedule, 0)
            await sender.seal_window(schedule)
    assert outcome.accepted_count == schedule.counts.sum() > 0
    assert requests == [({"redundant": "true", "watermark_ns": str(schedule.end_ns)}, outcome.accepted_count)]
