"""The dashboard in Chromium, while placers fail or are cut off."""

import asyncio
import contextlib
import re
from urllib.parse import urlsplit

import numpy as np
import psutil
import pytest
from playwright.async_api import expect

import ridethrough
from benchmarks.control_plane.browser import open_page
from ridethrough.model.config import ClientConfig, load_config
from ridethrough.testbed.hosting.ports import PortAllocator
from tests.deployment.machines import Machines
from tests.monitoring.cluster import PIPELINE, start_cluster

pytestmark = pytest.mark.cluster


async def follow_link(page):
    """Return the tab that the first link to another placer opens."""
    async with page.context.expect_page() as opened:
        await page.locator("#banners a").first.click()
    return await opened.value


async def test_lost_majority_and_unreachable_placer_are_announced(page):
    async with start_cluster(3) as cluster:
        await page.goto(cluster.get_dashboard_url())
        await expect(page.locator(".coverage-value")).to_have_text("100%")
        await cluster.inject_fault("pause", "placer:1", "placer:2")
        await page.reload()
        await expect(page.locator("#banners")).to_contain_text("No placer majorityThis placer reaches 1 of 3")
        await expect(page.locator("#history")).to_contain_text("deploy grid")
        cluster.values[0] = np.nan
        await expect(page.locator(".coverage-value")).to_have_text("97.2%")
        await expect(page.locator("#statistics")).to_contain_text(
            re.compile("Shed operatorsUnknown.*Clusters upUnknown")
        )
        await expect(page.locator(".tile b")).to_have_text(["unknown"] * 4)
        await expect(page.locator("#what-if")).to_contain_text("Unknown")
        await expect(page.locator("#banners")).not_to_contain_text("Every operator is placed")
        assert (await cluster.admin.explain_source("grid", "sub-0")).reason == "silent"

        await cluster.inject_fault("resume", "placer:1", "placer:2")
        await cluster.inject_fault("pause", "placer:0")
        await expect(page.locator("#banners")).to_contain_text("Stale data")
        await expect(page.locator("main")).to_have_class("stale")
        other = await follow_link(page)
        await expect(other.locator("#placers")).to_contain_text("0 unreachable")
        await expect(other.locator(".coverage-value")).to_have_text("97.2%")


async def read_lost_seconds(page):
    figure = page.locator("#statistics > div", has_text="Lost coverage-seconds")
    await expect(figure).to_contain_text(re.compile(r"since \d\d:\d\d:\d\d"))
    return float(await figure.locator("b").inner_text())


async def test_other_placers_supply_what_a_restarted_or_partitioned_placer_has_missed(page):
    async with start_cluster(3) as cluster:
        await page.goto(cluster.get_dashboard_url())
        await expect(page.locator(".coverage-value")).to_have_text("100%")
        cluster.values[4:] = np.nan
        await expect(page.locator("#statistics")).to_contain_text(re.compile("Lost coverage-seconds[2-9]"))
        cluster.values[4:] = 1
        await expect(page.locator(".coverage-value")).to_have_text("100%")
        lost_seconds = await read_lost_seconds(page)
        async with ridethrough.connect(cluster.client_config) as client:
            async for result in client.subscribe("grid", "classifier"):
                if result.coverage == 1 and not result.warming_up:
                    break
        cluster.values[7] = 100
        await expect(page.locator("#alerts")).to_contain_text("leaf-7")
        await expect(page.locator("#alerts-note")).to_have_text("0 active")
        await cluster.inject_fault("crash", "placer:0")
        await page.goto(cluster.get_dashboard_url(1))
        await expect(page.locator("#banners")).to_have_text("Placer unreachable: 0One more failure stops repairs.")
        await cluster.inject_fault("restart", "placer:0")
        await cluster.wait_until_ready()
        await page.goto(cluster.get_dashboard_url())
        assert await read_lost_seconds(page) == pytest.approx(lost_seconds, abs=0.5)
        await expect(page.locator("#alerts tbody tr", has_text="leaf-7")).to_have_count(1)

        await cluster.inject_fault("partition", "placer:0", peers=("power-0", "power-1"))
        await expect(page.locator("#banners")).to_contain_text("This placer is missing results")
        await expect(page.locator(".coverage-value")).to_have_text("100%")
        await expect(page.locator("#sources")).to_contain_text("Unknown")
        await expect(page.locator("#placers")).to_contain_text("missing results")
        assert (await cluster.admin.explain_source("grid", "sub-0")).covered
        await expect((await follow_link(page)).locator("#sources")).to_have_text("Every source is covered.")

        await cluster.inject_fault("partition", "placer:0", peers=("placer:1", "placer:2"))
        await expect(page.locator("#headline")).to_contain_text("may be cut off")
        await expect(page.locator("#statistics")).to_contain_text("Lost coverage-secondsUnknown")
        await expect(page.locator("#banners")).not_to_contain_text("No on-time result")


async def test_failover_between_hosts_with_tls_offers_reachable_placers_and_keeps_the_selection(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        machines = Machines(tmp_path, stack.enter_context(contextlib.closing(PortAllocator())))
        stack.callback(machines.kill_processes)
        await machines.install_hosts(machines.configure_hosts().hosts, "--bootstrap")
        async with ridethrough.connect(machines.get_client_path()) as client:
            await client.admin.deploy(PIPELINE)
        config = load_config(machines.get_client_path("reader"), ClientConfig)
        certificates = list(tmp_path.glob("127.*/etc/ridethrough/placer/*.crt"))
        page = await stack.enter_async_context(open_page(trusted_certificates=certificates))
        urls = [placer.url for placer in config.placers]
        assert len({url.rpartition(":")[0] for url in urls}) == 3 and all(url.startswith("https:") for url in urls)
        await page.goto(f"{urls[0]}/#token={config.token}")
        await page.locator("#outputs button", has_text="classifier").click()
        await page.select_option("#range", "600")
        script = (
            "(token) => fetch('v1/peers', { headers: { Authorization: `Bearer ${token}` } }).then((it) => it.json())"
        )
        assert list(await page.evaluate(script, config.token)) == ["1", "2"]

        for url in urls[1], urls[0]:
            process = machines.processes[urlsplit(url).hostname, "ridethrough-placer.service"]
            for child in psutil.Process(process.pid).children(recursive=True):
                child.kill()
            process.kill()
            await asyncio.to_thread(process.wait)
        await expect(page.locator("#banners a")).to_have_text(["Open placer 2", "Open placer 1 (no answer)"])
        other = await follow_link(page)
        await expect(other.locator("#banners")).to_contain_text("No placer majority")
        await expect(other.locator("#outputs [aria-pressed=true]")).to_contain_text("classifier")
        await expect(other.locator("#range")).to_have_value("600")
        await expect(page.locator("#banners a")).to_have_count(2)
