"""The compiler sidecar and its client.

Parsing and validating a pipeline hold the GIL in long C calls, and fragment the heap with several objects per source.
A process that exits afterwards spares the placer both. See journal/memory.md.
"""

import asyncio
import sys
from collections.abc import AsyncIterator

from aiohttp import web

from ridethrough.model.documents.loading import parse_pipeline
from ridethrough.model.encoding import ENCODER, make_decoder
from ridethrough.placer.epochs.specification import PipelineBlobs, PipelineVersion, decode_pipeline, encode_pipeline
from ridethrough.placer.runtime import Runtime
from ridethrough.process.sidecars import SidecarClient

COMPILE_TIMEOUT = 120.0


def _compile_document(document: bytes) -> bytes:
    return ENCODER.encode(encode_pipeline(parse_pipeline(document, "pipeline")))


async def _iterate_chunks(chunks: list[bytes]) -> AsyncIterator[bytes]:
    for chunk in chunks:
        yield chunk
        await asyncio.sleep(0)


class CompilerClient:
    def __init__(self, sidecar: SidecarClient, runtime: Runtime) -> None:
        self._sidecar = sidecar
        self._runtime = runtime

    async def compile_document(self, chunks: list[bytes]) -> PipelineVersion:
        """Validate and compile a JSON pipeline, in a thread if the sidecars' supervisor has exited."""
        if self._sidecar.is_supervised():
            blobs = await self._sidecar.send_request("/compile", _iterate_chunks(chunks))
        else:
            blobs = await self._runtime.compute(lambda: _compile_document(b"".join(chunks)))
        return await self._runtime.compute(lambda: decode_pipeline(*make_decoder(PipelineBlobs).decode(blobs)))


async def _handle_compile(request: web.Request) -> web.Response:
    return web.Response(body=_compile_document(await request.read()))


def create_compiler_application(shutdown: asyncio.Event) -> web.Application:
    application = web.Application(client_max_size=sys.maxsize)
    application.router.add_post("/compile", _handle_compile)
    return application
