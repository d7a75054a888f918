"""The dashboard in Chromium, against real placers and workers."""

import re

import numpy as np
import pytest
from msgspec.structs import replace
from playwright.async_api import expect

import ridethrough
from ridethrough.model.pipeline import Operator, Output
from ridethrough.placer.config import PlacerSettings
from tests.monitoring.cluster import INVENTORY, PIPELINE, SOURCE_COUNT, start_cluster
from tests.pipelines import make_pipeline
from tests.worker.operator_host import faulty_kinds
from tests.worker.operator_host.test_running_cluster import install_faulty_kind

pytestmark = pytest.mark.cluster

TIME = re.compile(r"^\d\d:\d\d:\d\d$")


async def count_chart_pixels(page, color_name, chart="#chart"):
    script = """(canvas, name) => {
        const color = parseInt(getComputedStyle(canvas).getPropertyValue(name).slice(1) + "ff", 16);
        const view = new DataView(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer);
        let count = 0;
        for (let offset = 0; offset < view.byteLength; offset += 4) count += view.getUint32(offset) === color;
        return count;
    }"""
    return await page.locator(f"{chart} canvas").evaluate(script, f"--{color_name}")


async def test_a_member_gateway_is_listed_until_and_after_its_failure(page):
    async with start_cluster(gateway_clusters=("c2",)) as cluster:
        await page.goto(cluster.get_dashboard_url())
        await expect(page.locator("#gateways td")).to_have_text(["gateway:0 c2", "up", str(SOURCE_COUNT), "0"])
        await cluster.inject_fault("crash", "gateway:0")
        await expect(page.locator("#gateways .badge")).to_have_text("down")
        await expect(page.locator("#history")).to_contain_text("gateway failed gateway:0")
        await expect(page.locator("#banners")).to_contain_text("Gateway down: gateway:0")


async def test_outage_is_explained_until_recovery(page):
    async with start_cluster(settings=PlacerSettings(gateway_clusters=(("c2", "c3"),))) as cluster:
        urls = []
        page.on("request", lambda request: urls.append(request.url))
        await page.goto(cluster.get_dashboard_url())
        await expect(page.locator(".coverage-value")).to_have_text("100%")
        await expect(page.locator("#banners")).to_contain_text("Every worker is up")
        await expect(page.locator("#what-if")).to_contain_text("power-1 takes the gateways of 100% of sources")
        await expect(page.locator("#what-if-note")).to_contain_text("Additional loss")
        await expect(page.locator("#statistics")).to_contain_text(re.compile(r"Shortfall probability[1-9]\.\d\d%"))
        await page.select_option("#failures", "2")
        await expect(page.locator("#what-if")).to_contain_text("power-0 + power-1")
        await expect(page.locator("#statistics")).to_contain_text(re.compile(r"of ([2-9]\d|\d{3}) windows"))
        assert await count_chart_pixels(page, "accent") > 50

        cluster.values[[6, 7]] = np.nan, 100
        await expect(page.locator("#sources td")).to_have_text(["sub-6", "Silent", TIME, "7", "19.44%"])  # 7 of 36
        await expect(page.locator(".banner.critical")).to_have_text(
            "19.4% of the value of grid/root is missingOf 8 substations: 1 silent."
        )
        await expect(page.locator(".coverage-value")).to_have_text("80.6%")
        await expect(page.locator("#alerts")).to_contain_text("leaf-7 value, classifier▲")

        await cluster.inject_fault("crash", "power-1")
        await expect(page.locator("#banners")).to_contain_text("Outage: power-12 of 4 clusters down. 2 operators shed.")
        await expect(page.locator(".domain", has_text="power-1").locator(".down span")).to_have_text(["c2", "c3"])
        await expect(page.locator("#sources tbody tr")).to_contain_text(["sub-6Silent", "sub-1Shed", "sub-0Shed"])
        await expect(page.locator(".reason", has_text="Shed")).to_have_text("Shed28.3%")  # 2 sources, 3 of 36
        await expect(page.locator("#history")).to_contain_text(re.compile("failure (power-1|c3)"))
        assert await count_chart_pixels(page, "critical") > 100
        await page.locator("#history tr", has_text="failure").first.get_by_role("button").click()
        await expect(page.locator("#details")).to_contain_text(re.compile(r"Detected.*after the detection.*grid/leaf-"))
        await page.keyboard.press("Escape")
        await page.select_option("#grouping", "region")
        await expect(page.locator(".domain-heading")).to_have_text(["region-01 of 2 down", "region-11 of 2 down"])

        cluster.values[6] = 1
        await cluster.inject_fault("restart", "power-1")
        await expect(page.locator("#sources")).to_have_text("Every source is covered.")
        await expect(page.locator("#banners")).to_contain_text("Every worker is up")
        assert all(url.startswith(cluster.client_config.placers[0].url) for url in urls)
        assert not any(cluster.read_token("reader") in url for url in [*urls, page.url])


async def test_sign_in_pipeline_selection_and_markup_in_names(page):
    markup = "<img src=x onerror=alert(1)>"

    async def replace_names(route):
        response = await route.fetch()
        await route.fulfill(response=response, body=re.sub(r"\b(c0|power-0|sub-0)\b", markup, await response.text()))

    async with start_cluster() as cluster:
        await page.goto(cluster.client_config.placers[0].url)
        await expect(page.locator("#sign-in")).to_contain_text("reader.toml")
        refusals = {
            "wrong": "not valid",
            "é": "ASCII",
            cluster.read_token("producer"): "reader role",
            "x" * 9000: "4096",
        }
        for token, message in refusals.items():
            await page.fill("#token", token)
            await page.press("#token", "Enter")
            await expect(page.locator("#sign-in-error")).to_contain_text(message)
        await page.fill("#token", cluster.read_token("reader"))
        await page.press("#token", "Enter")

        await cluster.admin.deploy(make_pipeline(name="second"))
        await expect(page.locator("#pipelines button")).to_have_text(["grid100%", "second0%"])
        await expect(page.locator("#banners")).to_contain_text(re.compile("second/root.*ridethrough loadgen"))
        await page.locator("#pipelines button", has_text="second").click()
        await expect(page.locator("#headline")).to_contain_text("No result yet")
        await cluster.admin.undeploy("second")
        await expect(page.locator(".coverage-value")).to_have_text("100%")

        cluster.values[0] = np.nan
        await page.route("**/v1/*", replace_names)
        await page.reload()
        for section in ("#clusters", "#sources", "#history", "#what-if"):
            await expect(page.locator(section)).to_contain_text(markup)
        assert await page.locator("main img").count() == 0
        await page.unroute_all(behavior="wait")

        await cluster.admin.undeploy("grid")
        await expect(page.locator("#banners")).to_contain_text("ridethrough deploy")
        await page.click("#sign-out")
        await expect(page.locator("main")).to_be_hidden()
        await page.reload()
        await expect(page.locator("#sign-in")).to_be_visible()


async def test_a_substation_is_found_explained_and_exported_by_keyboard_on_a_small_screen(page):
    await page.set_viewport_size({"width": 390, "height": 844})
    async with start_cluster() as cluster:
        await page.goto(cluster.get_dashboard_url())
        await expect(page.locator(".coverage-value")).to_have_text("100%")
        await expect(page.locator("#placers")).to_contain_text(re.compile(r"\d\d:\d\d (UTC|[A-Z]{3,4}\S*)$"))
        for _ in range(3):
            await page.keyboard.press("Tab")
        await expect(page.locator(":focus")).to_have_text(re.compile("^Shed"))
        tab = page.locator("#outputs button", has_text="classifier")
        await tab.focus()
        cluster.values[[0, 1]] = np.nan
        await expect(tab).to_contain_text("91.7%")
        await expect(tab).to_be_focused()
        await page.locator("#chart").press("ArrowLeft")
        await expect(page.locator("#cursor")).to_contain_text(re.compile(r"\d% · \d+ ms"))

        await page.locator(".tile").first.press("ArrowRight")
        await page.keyboard.press("Enter")
        await expect(page.locator("#details")).to_contain_text(
            re.compile("Cluster c1.*1 of 1.*power-0, region-1", re.DOTALL)
        )
        await page.keyboard.press("Escape")
        await expect(page.locator(":focus")).to_contain_text("c1")

        async with page.expect_download() as download:
            await page.locator("#export").press("Enter")
        lines = (await (await download.value).path()).read_text().splitlines()
        assert [line.split(",")[:2] for line in lines] == [
            ["source", "state"],
            ["sub-1", "silent"],
            ["sub-0", "silent"],
        ]

        await page.fill("#search", "B-5")
        await expect(page.locator("#sources tbody tr")).to_contain_text(["sub-5Covered"])
        await page.keyboard.press("Enter")
        await expect(page.locator("#details")).to_contain_text(
            re.compile("sub-5.*Covered since.*or earlier", re.DOTALL)
        )
        cluster.values[5] = np.nan
        await page.reload()
        await expect(page.locator("#details")).to_contain_text(re.compile(r"silent.*Missing since[\d:]+ \(.*leaf-5c\d"))
        await expect(page.locator("#search")).to_have_value("B-5")
        script = "(items) => items.filter((item) => item.scrollWidth > item.clientWidth).map((item) => item.outerHTML)"
        assert await page.locator("html, dialog, .card, .scroll").evaluate_all(script) == []


async def test_alerts_of_another_pipeline_and_of_a_late_output_are_counted(page):
    leaves = PIPELINE.operators[:SOURCE_COUNT]
    models = [Operator(f"model-{index}", "anomaly", 1, inputs=(f"leaf-{7 * (index == 19)}",)) for index in range(20)]
    outputs = (Output("root"), *(Output(model.name) for model in models))
    async with start_cluster() as cluster:
        await cluster.admin.deploy(make_pipeline(1, 1, name="idle"))
        await cluster.admin.deploy(
            replace(PIPELINE, operators=(*leaves, PIPELINE.operators[-2], *models), outputs=outputs)
        )
        await page.goto(cluster.get_dashboard_url().replace("#", "?pipeline=idle#"))
        async with ridethrough.connect(cluster.client_config) as client:
            async for result in client.subscribe("grid", "model-19"):
                if not result.warming_up:
                    break
        cluster.values[7] = 100
        await expect(page.locator("#alerts-note")).to_have_text("0 active, and 1 in other pipelines")
        await expect(page.locator("#banners")).to_contain_text("Anomaly: grid/model-19")
        await page.locator("#pipelines button", has_text="1 alert").click()
        await expect(page.locator("#alerts")).to_contain_text("leaf-7 value, model-19")


async def test_a_failing_operator_its_resources_and_a_drain_are_shown(page, tmp_path, monkeypatch):
    install_faulty_kind(tmp_path, monkeypatch)
    clusters = tuple(replace(item, capacity={"units": 80, "memory_mib": 1000}) for item in INVENTORY.clusters)
    leaf = replace(PIPELINE.operators[0], kind="faulty", demand={"units": 10, "memory_mib": 0.1})
    async with start_cluster() as cluster:
        cluster.values[0] = 0
        await cluster.admin.apply_inventory(replace(INVENTORY, clusters=clusters))
        await cluster.admin.deploy(replace(PIPELINE, operators=(leaf, *PIPELINE.operators[1:])))
        await cluster.admin.drain("c3")
        await page.goto(cluster.get_dashboard_url().replace("#", "?source=sub-0#"))
        await expect(page.locator("#resources")).to_contain_text(re.compile(r"grid/leaf-0 memory_mib0\.1\d"))
        await expect(page.locator("#conditions tbody")).to_contain_text("Drainedc3")
        await expect(page.locator("#operators-note")).to_contain_text("2 standbys")
        await expect(page.locator("#details tbody tr").first).to_have_text(re.compile(r"leaf-0c\dc\d/0c\d/0"))

        cluster.values[0] = faulty_kinds.EXCEPTION
        await expect(page.locator("#operators")).to_contain_text(re.compile("failinggrid/leaf-0 primary.*bad model"))
        await expect(page.locator("#banners")).to_contain_text("Failing: grid/leaf-0")
        await expect(page.locator("#details")).to_contain_text(re.compile("operator failed.*Failed operatorleaf-0"))

        cluster.values[0] = 0
        await expect(page.locator("#banners")).to_contain_text("Recently failed: grid/leaf-0")
        await page.reload()
        await expect(page.locator("#operators")).to_contain_text(
            re.compile(r"recoveredgrid/leaf-0 primary.*\d errors?, the latest at \d\d:.*bad model")
        )
