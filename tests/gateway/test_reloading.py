"""SIGHUP reloads a gateway's credentials, sinks and pinned inputs."""

import asyncio
import json
import os
import signal
import ssl
from types import SimpleNamespace

import pytest
from aiohttp import web
from msgspec.structs import replace

from ridethrough.deployment.credentials import Authority, create_authority, sign_certificate
from ridethrough.gateway.config import ArchiveConfig, GatewayConfig, KafkaConfig, PmuConfig, WebhookConfig
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.reloading import SharedConfig, compute_credential_digest, merge_config
from ridethrough.gateway.sinks.archive import ResultQuery, read_pages
from ridethrough.gateway.sinks.webhook import AlarmNotifier, Notification
from ridethrough.model.config import Role, TlsConfig, hash_token, load_config
from ridethrough.model.connectors import PmuChannel
from ridethrough.model.errors import InvalidInputError
from ridethrough.transport.http import reload_certificate, serve_http
from ridethrough.transport.keychain import Keychain
from ridethrough.transport.tcp import TcpNetwork
from ridethrough.transport.tls import load_client_certificates
from tests.gateway.connectors.c37118.devices import STREAM_ID, Device, make_block, make_configuration
from tests.gateway.pipelines import deploy_pipeline, make_pipeline
from tests.gateway.processes import NON_MEMBER, start_gateway
from tests.polling import wait_until
from tests.transport.test_keychain import DIGESTS, PLACERS, connect_to_placer, make_placer, make_worker

CONFIG = GatewayConfig(
    placers=PLACERS, token="gateway-secret", listen="127.0.0.1:0", token_digests=DIGESTS, cluster="a"
)


def list_archived_starts(directory):
    return [item.window_start_ms for page in read_pages(directory, ResultQuery("reload", "root", 0)) for item in page]


@pytest.mark.cluster
@pytest.mark.asyncio(loop_scope="module")
async def test_a_reload_changes_tokens_devices_and_the_archive_and_loses_no_result(cluster, tmp_path):
    async def wait_for_archived_results():
        count = await gateway.read_metric("sink_results_total", sink="archive", outcome="written")
        await gateway.wait_for_metric("sink_results_total", count + 2, sink="archive", outcome="written")

    def list_sidecar_ids():
        lines = (tmp_path / "gateway.log").read_text().split("\n")[:-1]
        return [json.loads(line)["process_id"] for line in lines if "started a sidecar" in line]

    await deploy_pipeline(cluster, make_pipeline("reload", "ab"))
    digests = load_config(cluster.directory.get_gateway_config_path(0), GatewayConfig).token_digests
    first, second = (ArchiveConfig(data_directory=str(tmp_path / name)) for name in ("first", "second"))
    path, headers = "/v1/pipelines/reload/outputs/root/results", {"Authorization": "Bearer added"}
    async with (
        Device(make_configuration("ab"), lambda _: [make_block()] * 2) as device,
        start_gateway(cluster, tmp_path, follows_placer_tokens=False, **NON_MEMBER) as gateway,
        gateway.open_stream("reload") as events,
    ):
        assert (await gateway.send_request("GET", path, headers=headers))[0] == 401
        channels = {"value": PmuChannel(quantity="frequency")}
        pmus = (
            PmuConfig(address=device.address, id_code=STREAM_ID, pipeline="reload", channels=channels, timeout_s=60),
        )
        added = digests | {Role.READER: (*digests[Role.READER], hash_token("added"))}
        assert "error" not in await gateway.reload_config(token_digests=added, pmus=pmus, archive=first, capacity=7)
        await wait_for_archived_results()
        assert (await gateway.send_request("GET", path, headers=headers))[0] == 200

        invalid = ArchiveConfig(data_directory=str(tmp_path / "gateway.log" / "archive"))
        assert "error" in await gateway.reload_config(token_digests=digests, archive=invalid)
        assert (await gateway.send_request("GET", path, headers=headers))[0] == 200
        assert "error" not in await gateway.reload_config(archive=second)
        assert (await gateway.send_request("GET", path, headers=headers))[0] == 401
        await wait_for_archived_results()

        archived = list_archived_starts(first.data_directory) + list_archived_starts(second.data_directory)
        streamed = []
        while archived[-1] not in streamed:
            kind, _, data = await anext(events)
            streamed += [data["window_start_ms"]] if kind == "result" else []
        assert streamed == list(dict.fromkeys(archived))  # after a stall, both archives can have a result
        assert len(device._writers) == 1  # it was not reconnected

        os.kill(list_sidecar_ids()[0], signal.SIGKILL)
        await wait_until(lambda: len(list_sidecar_ids()) == 2)
        await wait_for_archived_results()
        assert list_archived_starts(second.data_directory)[-1] > archived[-1]
    assert '"keys":["capacity"]' in (tmp_path / "gateway.log").read_text().replace(" ", "")


def write_certificate(directory):
    authority = create_authority(Authority.CLUSTER)
    key_pair = sign_certificate(authority, "gateway", ["127.0.0.1"])
    for name, text in (("ca.crt", authority.certificate), ("own.crt", key_pair.certificate), ("own.key", key_pair.key)):
        (directory / name).write_text(text)
    return replace(CONFIG, tls=TlsConfig(*(str(directory / name) for name in ("ca.crt", "own.crt", "own.key"))))


async def test_both_ports_and_new_links_use_the_certificates_of_a_new_authority(tmp_path):
    async def open_connection(port):
        (await asyncio.open_connection("127.0.0.1", port, ssl=network.client_context))[1].close()

    config, application = write_certificate(tmp_path), web.Application()
    network = TcpNetwork(config)
    ports = [await network.listen("127.0.0.1:0")]
    network.start(SimpleNamespace(advance=lambda now: float("inf"), handle_close=lambda *_: None))
    async with serve_http(application, config, config.listen) as port:
        ports.append(port)
        write_certificate(tmp_path)
        network.replace_credentials(config, load_client_certificates(config))
        with pytest.raises(ssl.SSLCertVerificationError):
            await open_connection(port)
        reload_certificate(application, config)
        for port in ports:
            await open_connection(port)
    network.stop()


def test_a_new_token_is_presented_to_placers_and_its_certificate_to_workers():
    digests = DIGESTS | {Role.GATEWAY: (hash_token("gateway-secret"), hash_token("next"))}
    placer, keychain = make_placer(token_digests=digests), Keychain(CONFIG)
    connect_to_placer(keychain, placer, 0)
    keychain.replace_credentials(replace(CONFIG, token="next", token_digests=digests))
    connect_to_placer(keychain, placer, 1, [PLACERS[0].address])
    worker = make_worker("a:1", token_digests=DIGESTS | {Role.GATEWAY: (hash_token("next"),)})
    assert Role.GATEWAY in worker.verify_hello(keychain.create_hello("a:1")).roles


def test_a_change_that_a_running_gateway_cannot_adopt_is_refused(tmp_path):
    secured = write_certificate(tmp_path)
    assert merge_config(secured, replace(secured, name="other")) == (secured, ["name"])
    (tmp_path / "own.key").write_text(create_authority(Authority.CLUSTER).key)
    for current, loaded, message in (
        (CONFIG, replace(CONFIG, token="reader-secret"), "gateway role"),
        (CONFIG, secured, r"\[tls\] table"),
        (secured, secured, "tls.certificate_file"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            merge_config(current, loaded)


def test_a_renewed_kafka_certificate_counts_as_a_new_credential(tmp_path):
    config, digests = KafkaConfig(properties={"ssl.certificate.location": str(tmp_path / "own.crt"), "retries": 1}), []
    for _ in range(2):
        write_certificate(tmp_path)
        digests += [compute_credential_digest(config), compute_credential_digest(replace(config, brokers=("a:1",)))]
    assert digests[0] == digests[1] != digests[2]


def test_a_shorter_configuration_replaces_the_shared_one():
    shared = SharedConfig(replace(CONFIG, name="a" * 200, placer_keys=(b"\xff",)))
    assert shared.read_config().placer_keys == (b"\xff",)
    shared.write_config(CONFIG)
    assert shared.read_config() == CONFIG


async def test_a_webhook_keeps_or_inherits_its_queue_and_an_added_one_gets_the_last_changes(monkeypatch):
    def configure_webhooks(*names):
        return replace(CONFIG, webhooks=tuple(WebhookConfig(url=f"http://127.0.0.1/{name}") for name in names))

    monkeypatch.setattr("ridethrough.gateway.sinks.webhook.Webhook.send_notifications", lambda _: asyncio.Future())
    monkeypatch.setattr("ridethrough.gateway.sinks.webhook.FLUSH_TIMEOUT_S", 0)
    notifier = AlarmNotifier(configure_webhooks("kept", "old-secret"), None, GatewayMetrics())
    changes = [Notification(str(index), "grid", "low", state, index, index) for index, state in enumerate("abc")]
    notifier._enqueue_notifications(changes)
    notifier.set_webhooks(configure_webhooks("added", "new-secret", "kept"))
    assert [webhook.list_pending() for webhook in notifier._webhooks] == [changes[-1:], changes, changes]
    await notifier.close()
