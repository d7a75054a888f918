"""Headless Chromium for the dashboard's benchmark and tests."""

import base64
import contextlib
import hashlib
import shutil
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from playwright.async_api import Page, async_playwright

CHROMIUM_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


def _hash_public_key(certificate_path: Path) -> str:
    key = x509.load_pem_x509_certificate(certificate_path.read_bytes()).public_key()
    digest = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest()
    return base64.b64encode(digest).decode()


@contextlib.asynccontextmanager
async def open_page(scale: float = 1, trusted_certificates: Sequence[Path] = ()) -> AsyncIterator[Page]:
    executable = shutil.which("chromium")
    if executable is None:
        raise FileNotFoundError("chromium is not on PATH")
    flags = [*CHROMIUM_FLAGS]
    if trusted_certificates:
        flags.append(f"--ignore-certificate-errors-spki-list={','.join(map(_hash_public_key, trusted_certificates))}")
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable, args=flags)
        try:
            yield await browser.new_page(viewport={"width": 1440, "height": 1000}, device_scale_factor=scale)
        finally:
            await browser.close()
