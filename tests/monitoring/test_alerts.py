"""The files in monitoring/, checked by promtool and by a real Prometheus that scrapes a running cluster."""

import contextlib
import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import msgspec
import pytest
import yaml

from ridethrough.model.config import write_config
from ridethrough.model.pipeline import Alarm
from ridethrough.testbed.hosting.control import HostConfig
from ridethrough.testbed.hosting.ports import PortAllocator
from tests.monitoring.cluster import PIPELINE, start_cluster
from tests.polling import wait_until

MONITORING_DIRECTORY = Path(__file__).parents[2] / "monitoring"
ALERT_CASES_PATH = Path(__file__).with_name("alert_cases.yml")


def run_promtool(*arguments, **options):
    process = subprocess.run(["promtool", *arguments], capture_output=True, text=True, **options)
    assert process.returncode == 0, process.stdout + process.stderr


def list_rules():
    groups = yaml.safe_load((MONITORING_DIRECTORY / "alerts.yml").read_text())["groups"]
    return [rule for group in groups for rule in group["rules"]]


def list_grafana_queries():
    dashboard = json.loads((MONITORING_DIRECTORY / "grafana-dashboard.json").read_text())
    targets = [target for panel in dashboard["panels"] for target in panel.get("targets", ())]
    queries = [target["expr"] for target in targets + dashboard["annotations"]["list"]]
    for variable in dashboard["templating"]["list"]:
        if variable["type"] == "query":
            queries.append(re.sub(r"label_values\((\w+), (\w+)\)", r'\1{\2!=""}', variable["query"]))
    values = {"$pipeline": "grid", "$__rate_interval": "1m", "$__range": "5m"}
    values |= {"$metric": "value", "$statistic": "mean"}
    return [re.sub(r"\$\w+", lambda match: values[match[0]], query) for query in queries]


def test_every_rule_is_valid_and_has_a_firing_and_a_non_firing_case():
    run_promtool("check", "rules", "--lint-fatal", MONITORING_DIRECTORY / "alerts.yml")
    run_promtool("test", "rules", ALERT_CASES_PATH)
    cases = [case for test in yaml.safe_load(ALERT_CASES_PATH.read_text())["tests"] for case in test["alert_rule_test"]]
    expected = {(rule["alert"], is_firing) for rule in list_rules() if "alert" in rule for is_firing in (False, True)}
    assert {(case["alertname"], bool(case["exp_alerts"])) for case in cases} == expected


def test_worker_imports_no_metrics_library_by_default():
    code = "import sys, ridethrough.worker.server; print({'aiohttp', 'prometheus_client'} & sys.modules.keys())"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "set()\n"


@contextlib.contextmanager
def run_command(*command):
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()


def run_worker_with_metrics(cluster, directory, address):
    template = msgspec.json.decode(cluster.directory.host_config_path.read_bytes(), type=HostConfig).worker_template
    write_config(directory / "worker.toml", msgspec.structs.replace(template, cluster="c0", metrics_listen=address))
    return run_command(sys.executable, "-m", "ridethrough", "worker", directory / "worker.toml")


def run_prometheus(cluster, directory, address, urls_by_job):
    """Use the example configuration with other targets and shorter intervals, and the rules unchanged."""
    config = yaml.safe_load((MONITORING_DIRECTORY / "prometheus.yml").read_text())
    config["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    for job in config["scrape_configs"]:
        job["static_configs"] = [{"targets": [url.removeprefix("https://") for url in urls_by_job[job["job_name"]]]}]
    (directory / "prometheus.yml").write_text(yaml.safe_dump(config))
    (directory / "token").write_text(cluster.read_token("reader"))
    shutil.copy(cluster.client_config.tls.ca_file, directory / "ca.crt")
    shutil.copy(MONITORING_DIRECTORY / "alerts.yml", directory)
    return run_command(
        "prometheus",
        f"--config.file={directory}/prometheus.yml",
        f"--storage.tsdb.path={directory}/data",
        f"--web.listen-address={address}",
    )


@pytest.mark.cluster
async def test_prometheus_alerts_on_an_outage_and_answers_every_grafana_query(tmp_path):
    async def run_query(query):
        with contextlib.suppress(aiohttp.ClientConnectionError):
            status, text = await cluster.send_request(
                "/api/v1/query", None, f"http://{address}", params={"query": query}
            )
            assert status in (200, 503), text
            return json.loads(text)["data"]["result"] if status == 200 else None

    async def wait_for_series(query):
        print("waiting for", query)
        return await wait_until(lambda: run_query(query))

    async def post_reading():
        reading = {"source": "sub-7", "timestamp_ns": time.time_ns() - 60 * 10**9, "value": 1}
        options = {"data": json.dumps(reading), "headers": {"Content-Type": "application/x-ndjson"}}
        await cluster.send_request("/v1/pipelines/grid/readings", "producer", gateway_url, "POST", **options)
        return await run_query("ridethrough_gateway_readings_total")

    async with contextlib.AsyncExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortAllocator()))
        address, worker_address = (f"127.0.0.1:{ports.allocate_port()}" for _ in range(2))
        cluster = await stack.enter_async_context(start_cluster(3, tls=True, gateway_clusters=(None,)))
        gateway_url, worker_url = cluster.get_gateway_url(0), f"https://{worker_address}"
        await cluster.inject_fault("crash", "c0")
        stack.enter_context(run_worker_with_metrics(cluster, tmp_path, worker_address))
        urls_by_job = {
            "ridethrough-placer": [placer.url for placer in cluster.client_config.placers],
            "ridethrough-gateway": [gateway_url],
            "ridethrough-worker": [worker_url],
        }
        stack.enter_context(run_prometheus(cluster, tmp_path, address, urls_by_job))
        outage_alerts = 'ALERTS{alertname=~"Ridethrough(OperatorsShed|ClusterDown)", alertstate="firing"}'
        await wait_for_series("sum(up) == 5 and min(ridethrough_cluster_workers_up) == 1")
        await wait_for_series(f"count(ridethrough_coverage_ratio == 1) == 6 unless count({outage_alerts})")
        await wait_for_series("sum(ridethrough_placer_is_leader) == 1")
        await wait_until(post_reading)

        await cluster.inject_fault("crash", "power-1")
        alerts = await wait_for_series(f"{outage_alerts} and on () count({outage_alerts}) == 3")
        assert {alert["metric"].get("cluster") or alert["metric"]["pipeline"] for alert in alerts} == {
            "c2",
            "c3",
            "grid",
        }
        await wait_for_series("ridethrough_worker_operators == 4 and ridethrough_worker_load == 40")
        await wait_for_series("ridethrough_worker_due_frames_total + ridethrough_worker_evicted_windows_total")
        await wait_for_series("count(sum by (instance) (ridethrough_cluster_capacity) == 80) == 3")
        alarm_queries = [query for query in list_grafana_queries() if "ridethrough_alarm" in query]
        for query in (query for query in list_grafana_queries() if query not in alarm_queries):
            await wait_for_series(query)

        expositions = [(await cluster.send_request("/metrics", url=url))[1] for url in (None, worker_url, gateway_url)]
        for exposition in expositions[:2]:
            run_promtool("check", "metrics", input=exposition)
        exported = set(re.findall(r"^(?:# TYPE )?(\w+)", "".join(expositions), re.MULTILINE))
        assert {name for rule in list_rules() for name in re.findall(r"ridethrough_\w+", rule["expr"])} <= exported
        assert (await cluster.send_request("/metrics", None, worker_url))[0] == 401

        await cluster.inject_fault("restart", "power-1")
        await wait_for_series(f"absent({outage_alerts})")

        alarm = Alarm(name="low", output="root", statistic="mean", below=2)
        await cluster.admin.deploy(msgspec.structs.replace(PIPELINE, alarms=(alarm,)))
        await wait_for_series('ALERTS{alertname="RidethroughAlarmActive", alarm="low", alertstate="firing"}')
        for query in ('ridethrough:result_value{statistic="mean"} == 1', *(f"{item} == 1" for item in alarm_queries)):
            await wait_for_series(query)
