import asyncio
import gzip
import time

import pytest
from aiohttp import web

from ridethrough.model.config import Role, ServerConfig, hash_token, load_config, write_config
from ridethrough.model.errors import InvalidInputError
from ridethrough.transport import listener, refusals
from ridethrough.transport.http import require_role, serve_http

DIGESTS = {Role.READER: (hash_token("reader-secret"), hash_token("")), Role.PRODUCER: (hash_token("other-secret"),)}
CONFIG = ServerConfig(
    placers=(), token="own", listen="", token_digests=DIGESTS, token_names={hash_token("other-secret"): "scada"}
)


@pytest.fixture
async def open_connection():
    async def count_bytes(request):
        return web.Response(headers={"Byte-Count": str(len(await request.read()))})

    async def open_stream(local_host="127.0.0.1"):
        streams.append(await asyncio.open_connection("127.0.0.1", port, local_addr=(local_host, 0)))
        return streams[-1]

    application, streams = web.Application(), []
    application.router.add_post("/", require_role(CONFIG, Role.READER, count_bytes))
    async with serve_http(application, CONFIG, "127.0.0.1:0") as port:
        yield open_stream
        for _, writer in streams:
            writer.close()


async def send_request(stream, token, headers="", body=b""):
    """Return the status line and the headers of the response."""
    head = (
        f"POST / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n{headers}\r\n"
    )
    stream[1].write(head.encode() + body)
    return (await asyncio.wait_for(stream[0].readuntil(b"\r\n\r\n"), 30)).decode()


async def test_an_empty_token_is_refused_in_a_request_and_in_a_file(open_connection, tmp_path):
    assert " 401 " in await send_request(await open_connection(), "")
    write_config(tmp_path / "config.toml", CONFIG)
    with pytest.raises(InvalidInputError, match=r"token_digests\.reader has the digest of an empty token"):
        load_config(tmp_path / "config.toml", ServerConfig)


@pytest.mark.parametrize("suffix", ["\r", "\0", " " * 9000 + "x"], ids=["return", "null", "long"])
async def test_a_malformed_header_is_logged_without_its_token(open_connection, caplog, suffix):
    assert " 400 " in await send_request(await open_connection(), "reader-secret" + suffix)
    assert [(record.message, record.address) for record in caplog.records] == [("refused a request", "127.0.0.1")]
    assert "secret" not in caplog.text + str(vars(caplog.records[0]))


async def test_refusals_are_logged_with_name_and_address_at_a_limited_rate(open_connection, caplog, monkeypatch):
    monkeypatch.setattr(refusals, "LOG_PERIOD", 3600)
    for _ in range(20):
        assert " 403 " in await send_request(await open_connection(), "other-secret")
    expected = [("scada", "127.0.0.1", "POST /")] * refusals.MAX_RECORDS_PER_HOST
    assert [(record.token_name, record.address, record.request) for record in caplog.records] == expected


async def test_the_server_never_decompresses_a_body(open_connection):
    body = gzip.compress(bytes(100_000))
    response = await send_request(await open_connection(), "reader-secret", "Content-Encoding: gzip\r\n", body)
    assert f"Byte-Count: {len(body)}\r" in response


async def test_only_connections_without_a_valid_token_time_out(open_connection, monkeypatch):
    monkeypatch.setattr(listener, "AUTHENTICATION_TIMEOUT", 2.0)
    start_time, authenticated = time.monotonic(), await open_connection()
    await send_request(authenticated, "reader-secret")
    silent, refused = await open_connection(), await open_connection()
    await send_request(refused, "wrong")
    await asyncio.wait_for(asyncio.gather(silent[0].read(), refused[0].read()), 30)
    assert time.monotonic() - start_time >= 2.0
    assert " 200 " in await send_request(authenticated, "reader-secret")


async def test_one_host_past_the_connection_limit_displaces_only_its_own_connections(open_connection, monkeypatch):
    monkeypatch.setattr(listener, "MAX_UNAUTHENTICATED_COUNT", 5)
    monkeypatch.setattr(listener, "AUTHENTICATION_TIMEOUT", 3600)
    other = await open_connection("127.0.0.2")
    idle = [await open_connection() for _ in range(20)]
    assert await asyncio.wait_for(asyncio.gather(*(reader.read() for reader, _ in idle[:16])), 30) == [b""] * 16
    for stream in (other, *idle[16:]):
        assert " 200 " in await send_request(stream, "reader-secret")
