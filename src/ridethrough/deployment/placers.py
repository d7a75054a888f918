"""Makes the running placers match a deployment directory."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from ridethrough.client.admin import AdminClient, load_client_config
from ridethrough.deployment.directory import read_state, record_removed_placers
from ridethrough.model.config import ClientConfig, PlacerEndpoint
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.placers import Placer

_POLL_INTERVAL = 0.2


async def apply_placers(directory: Path, timeout: float, report_progress: Callable[[str], None]) -> None:
    config, state = load_client_config(directory / "clients/admin/client.toml"), read_state(directory)
    target = tuple(placer for placer in state.known_placers if placer.index in state.placer_indices)
    if not target:
        raise InvalidInputError(f"{directory} is from an earlier release; run `ridethrough configure` first")
    endpoints = tuple(dict.fromkeys(PlacerEndpoint(placer.address, placer.url) for placer in state.known_placers))
    config = msgspec.structs.replace(config, placers=endpoints)
    # A run that was interrupted may have removed placers without recording it.
    removed_indices = await _fetch_removed_indices(config)
    record_removed_placers(directory, removed_indices)
    if reused := sorted(set(removed_indices) & set(state.placer_indices)):
        raise InvalidInputError(
            f"the placers {reused} were removed; run `ridethrough configure` for new indices, and install their hosts"
        )
    await change_placers(config, target, timeout, report_progress)
    record_removed_placers(directory, (placer.index for placer in state.known_placers if placer not in target))


async def _fetch_removed_indices(config: ClientConfig) -> tuple[int, ...]:
    """Return no index if the placers do not answer; `change_placers` waits for them, and they check its target."""
    admin = AdminClient(config)
    try:
        return (await admin.get_status()).removed_placers
    except RidethroughError:
        return ()
    finally:
        await admin.close()


async def change_placers(
    config: ClientConfig,
    target: tuple[Placer, ...],
    timeout: float,
    report_progress: Callable[[str], None] = lambda _: None,
) -> None:
    deadline, previous = time.monotonic() + timeout, None
    async with contextlib.AsyncExitStack() as stack:
        admin = AdminClient(config)
        stack.push_async_callback(admin.close)
        while True:
            try:
                pending = await admin.change_placers(target)
            except InvalidInputError:
                raise
            except RidethroughError as error:
                pending = str(error)
            if pending is None:
                return
            if time.monotonic() >= deadline:
                raise RidethroughError(
                    f"the placers do not match after {timeout:g} s: {pending}. Repeat the command to continue"
                )
            if pending != previous:
                report_progress(previous := pending)
            await asyncio.sleep(_POLL_INTERVAL)
