"""Changes the identities and the number of the placers during a fault campaign."""

import asyncio
import contextlib
import re

import ridethrough
from ridethrough.model.errors import RidethroughError
from ridethrough.model.scenario import Action, Disk, TimelineEvent
from ridethrough.testbed.scenario import ScenarioRun

POLL_INTERVAL = 0.5


class PlacerChanges:
    """Removes the placers at `positions` on request. They keep running until new identities take their hosts."""

    def __init__(self, run: ScenarioRun, positions: tuple[int, ...]) -> None:
        self._run, self._positions = run, positions
        self._omitted: tuple[int, ...] = ()
        self._applied: tuple[int, ...] = ()  # `_omitted`, as of the last `placers apply` that finished

    @property
    def is_applied(self) -> bool:
        return self._applied == self._omitted

    def start_removal(self) -> None:
        if self._positions:
            self._omitted, self._positions = self._positions, ()

    async def start_addition(self) -> list:
        """Return the injector's steps, of which there are none until the removal has finished."""
        if not (self._omitted and self.is_applied):
            return []
        targets = tuple(f"placer:{position}" for position in self._omitted)
        steps = await self._run.apply_events(TimelineEvent(0, Action.CRASH, targets=targets))
        steps += await self._run.apply_events(TimelineEvent(0, Action.RESTART, targets=targets, disk=Disk.REPLACED))
        self._omitted = ()
        return steps

    async def wait_until_applied(self, timeout: float) -> None:
        try:
            async with asyncio.timeout(timeout):
                while not self.is_applied:
                    await asyncio.sleep(POLL_INTERVAL)
        except TimeoutError:
            raise RidethroughError(f"`placers apply` did not finish within {timeout:g} s without a fault") from None

    async def repeat_command(self) -> None:
        """Repeat `placers apply` until cancelled. If only a destroyed disk is awaited, run `placers proceed`."""
        cluster = self._run.cluster
        async with ridethrough.connect(cluster.client_config) as client:
            while True:
                try:
                    await cluster.apply_placers(timeout=2, omitted_positions=(omitted := self._omitted))
                    self._applied = omitted
                except RidethroughError as error:
                    awaited = re.search(r"waiting for placers (\d+)(?: or|, whose)", str(error))
                    identities = cluster.directory.list_placer_identities(len(cluster.client_config.placers))
                    if awaited and int(awaited[1]) not in identities:
                        with contextlib.suppress(RidethroughError):
                            await client.admin.override_evidence()
                await asyncio.sleep(POLL_INTERVAL)
