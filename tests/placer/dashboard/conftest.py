import pytest
from playwright.async_api import expect

from benchmarks.control_plane.browser import open_page

expect.set_options(timeout=60_000)


@pytest.fixture
async def page():
    """Fails on an uncaught exception or a violation of the content security policy."""
    errors = []
    async with open_page() as opened:
        opened.on("pageerror", lambda error: errors.append(error.stack))
        opened.on("console", lambda message: errors.append(message.text) if message.type == "error" else None)
        yield opened
    assert [error for error in errors if not error.startswith("Failed to load resource")] == []
