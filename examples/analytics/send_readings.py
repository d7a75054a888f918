"""Sends 50 readings a second of each metric and substation. The foundry's frequency oscillates at 0.7 Hz."""

import asyncio
import time

import numpy as np

import ridethrough

SOURCES = np.array(["harbor", "foundry", "airport", "quarry"])
INTERVAL_NS = 20_000_000


async def send_readings(client: ridethrough.Client) -> None:
    async with client.producer("dynamics") as producer:
        next_ns = time.time_ns()
        while True:
            await asyncio.sleep(0.1)
            times = np.arange(next_ns, time.time_ns(), INTERVAL_NS)
            next_ns += len(times) * INTERVAL_NS
            sources, timestamps = np.tile(SOURCES, len(times)), times.repeat(len(SOURCES))
            seconds = timestamps / 1e9
            frequencies = 60 + 0.05 * np.sin(2 * np.pi * 0.7 * seconds) * (sources == "foundry")
            await producer.send(sources, timestamps, frequencies, metric="frequency")
            await producer.send(sources, timestamps, 100 + 20 * np.sin(seconds / 3), metric="active_power")


async def main() -> None:
    async with ridethrough.connect() as client:
        await send_readings(client)


if __name__ == "__main__":
    asyncio.run(main())
