"""Values, rankings, alarms and past windows in Chromium, against real placers and workers."""

import re

import numpy as np
import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from ridethrough.model.pipeline import Alarm, Analytic, Output
from tests.monitoring.cluster import PIPELINE, start_cluster
from tests.pipelines import make_pipeline
from tests.placer.dashboard.test_browser import TIME, count_chart_pixels

pytestmark = pytest.mark.cluster

ANALYZED_PIPELINE = replace(
    PIPELINE,
    operators=PIPELINE.operators[:-1],
    outputs=(Output("root"),),
    analytics=(Analytic("load", "estimate", "root"),),
    alarms=(Alarm(name="peak", output="root", statistic="max", above=50, for_ms=500),),
)


async def test_values_an_estimate_an_alarm_and_a_past_dip_are_shown(page):
    async def add_ranking(route):
        response = await route.fetch()
        ranking = [{"source": "<b>sub-7</b>", "value": 59.9512}, {"source": "sub-2", "value": None}]
        await route.fulfill(response=response, json=await response.json() | {"ranking": ranking})

    async with start_cluster() as cluster:
        cluster.values[:] = np.arange(8) + 1
        await cluster.admin.deploy(ANALYZED_PIPELINE)
        await page.goto(cluster.get_dashboard_url().replace("#", "?statistic=total#"))
        await expect(page.locator("#latest-value")).to_contain_text(re.compile("36Total.*100%.*Minimum1Maximum8"))
        await expect(page.locator("#alarms td")).to_have_text(
            ["clear", "grid/peak max of value in root above 50 for 0.5 s", TIME]
        )
        await expect(page.locator("#outputs")).to_have_text("root100%load100%")
        await expect(page.locator("#ranking-card")).to_be_hidden()
        assert await cluster.read_metric("result_value", output="root", metric="value", statistic="total") == 36

        cluster.values[6] = np.nan
        await expect(page.locator("#latest-value")).to_contain_text("29Total, from 80.6% of source value")
        assert await count_chart_pixels(page, "violet", "#value-chart") > 20
        await page.locator("#outputs button", has_text="load").click()
        await page.select_option("#statistic", "estimate")
        await expect(page.locator("#latest-value")).to_contain_text(re.compile("Estimate,.*Low3.*High3.*Measured29"))
        await expect(page.locator("#value-keys")).to_contain_text("95% interval")

        await page.locator("#chart").press("ArrowLeft")
        await page.keyboard.press("Enter")
        await expect(page.locator("#details td")).to_have_text(["sub-6", "Silent", "19.44%"])
        cluster.values[6] = 100
        await expect(page.locator("#banners")).to_have_text("Alarm: grid/peakSee Alarms.")
        await page.reload()
        await expect(page.locator(".coverage-value")).to_have_text("100%")
        await expect(page.locator("#details td")).to_have_text(["sub-6", "Silent", "19.44%"])
        await page.keyboard.press("Escape")

        await page.route("**/v1/coverage*", add_ranking)
        await expect(page.locator("#ranking td")).to_have_text(
            ["1", "<b>sub-7</b>", "59.9512", "2", "sub-2", "\N{EN DASH}"]
        )
        await page.unroute_all(behavior="wait")

        await cluster.admin.deploy(make_pipeline(1, 350, window_ms=250))
        await page.select_option("#state", "all")
        await expect(page.locator("#pager")).to_contain_text("1\N{EN DASH}100 of 350")
        await page.locator("#pager button", has_text="Next").focus()
        for first in (101, 201, 301, 301):
            await page.keyboard.press("Enter")
            await expect(page.locator("#pager")).to_contain_text(f"{first}\N{EN DASH}")
            await expect(page.locator(":focus")).to_have_text("Next", timeout=1000)
