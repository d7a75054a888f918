import datetime
import json
import os
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest

from ridethrough.deployment import credentials
from ridethrough.deployment.directory import configure_deployment
from ridethrough.deployment.keyring import create_keyring
from ridethrough.gateway.config import GatewayConfig
from ridethrough.model.config import load_config
from ridethrough.model.documents.loading import load_inventory
from ridethrough.model.errors import InvalidInputError
from ridethrough.placer.config import PlacerConfig
from ridethrough.worker.config import WorkerConfig
from tests.deployment.machines import EXECUTABLE, Site

PROJECT_DIRECTORY = Path(__file__).parents[2]


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path, machines=2)
    site.hosts_file["gateways"] = [{"host": "gateway.example"}]
    return site


def load_process_config(site, name, config_type):
    return load_config(site.output_directory / "hosts" / name / "config.toml", config_type)


def test_the_guides_hosts_file_puts_placers_in_disjoint_domains(tmp_path):
    guide = (PROJECT_DIRECTORY / "docs/deployment.md").read_text()
    (tmp_path / "hosts.yaml").write_text(re.search(r"```yaml\n(.*?)```", guide, re.DOTALL)[1])
    inventory_path = PROJECT_DIRECTORY / "examples/small-grid/inventory.yaml"
    command = [EXECUTABLE, "configure", inventory_path, "hosts.yaml", "-o", "site", "--json"]
    report = json.loads(subprocess.check_output(command, cwd=tmp_path))
    assert len(report["hosts"]) == 14 and {"north-1-02.grid.example", "10.0.6.11"} < set(report["hosts"])
    clusters = {load_config(path, PlacerConfig).cluster for path in tmp_path.glob("site/hosts/*/placer/config.toml")}
    inventory = load_inventory(inventory_path)
    assert len({domain for item in inventory.clusters if item.name in clusters for domain in item.domains}) == 6


def test_systemd_accepts_every_unit_without_a_warning(site):
    site.hosts_file["gateways"] = [{"host": "127.0.1.2"}] * 2
    site.configure_hosts()
    units = list(site.output_directory.glob("hosts/127.0.1.2/*.service"))
    # Every service requires these targets, which are absent where systemd is unpacked but not installed.
    for target in ("sysinit.target", "basic.target"):
        (site.directory / target).write_text("[Unit]\nDefaultDependencies=no\n")
    environment = os.environ | dict.fromkeys(["SYSTEMD_UNIT_PATH", "XDG_RUNTIME_DIR"], str(site.directory))
    # The system scope needs /run/systemd, which only root can create. The user scope has the same parser.
    command = ["systemd-analyze", "--system" if os.path.isdir("/run/systemd") else "--user", "verify", *units]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert len(units) == 4 and result.returncode == 0 and "ridethrough" not in result.stdout + result.stderr


def test_each_process_and_client_gets_only_its_own_secret(site):
    site.configure_hosts()
    files = site.read_files()
    del files["secrets.json"]
    for name, secret in site.read_secrets().items():
        holders = {Path(path).parent.name for path, content in files.items() if secret.encode() in content}
        assert holders == (set() if name.endswith("-ca") else {name})
    assert {Path(path).parent.name for path in files if "etcd" in path} == {"placer"}
    keys = [content for content in files.values() if b"PRIVATE KEY" in content]
    assert len(set(keys)) == len(keys) == 6 + 2 * 3 + 1
    assert all(path.stat().st_mode & 0o077 == 0 for path in site.output_directory.rglob("*") if path.is_file())


def test_a_repeat_changes_nothing_and_new_machines_move_no_placer(site):
    first = site.configure_hosts()
    files = site.read_files()
    assert site.configure_hosts().changed_hosts == [] and site.read_files() == files
    site.inventory["clusters"][0]["machines"] = 3
    report = site.configure_hosts()
    assert (report.changed_hosts, report.placer_hosts) == (["127.0.1.3"], first.placer_hosts)
    assert not report.have_clients_changed


def test_a_removed_host_loses_only_its_generated_files(site):
    site.configure_hosts()
    (site.output_directory / "hosts/gateway.example/notes.txt").write_text("rack 4")
    del site.hosts_file["gateways"]
    assert site.configure_hosts().removed_hosts == ["gateway.example"]
    assert [name for name in site.read_files() if "gateway" in name] == ["hosts/gateway.example/notes.txt"]


def test_workers_that_share_a_host_get_distinct_ports(site):
    site.hosts_file["clusters"] = [{"name": "1", "hosts": ["A.example", "a.example"]}]
    site.hosts_file["host_template"] = "fd00::{cluster}:{number}"
    site.configure_hosts()
    names = ("a.example/worker", "a.example/worker-1", "fd00::2:1/worker")
    configs = [load_process_config(site, name, WorkerConfig) for name in names]
    expected = [(0, "0.0.0.0:7500"), (1, "0.0.0.0:7501"), (0, "[fd00::2:1]:7500")]
    assert [(config.index, config.listen) for config in configs] == expected


def test_a_domain_with_a_placer_majority_is_reported(site):
    site.hosts_file["placers"] = [{"host": "127.0.1.1"}, {"host": "b.example", "cluster": "1"}, {"host": "c.example"}]
    assert site.configure_hosts().quorum_risks == ["1", "power-1"]


def test_gateways_are_members_with_unique_names_and_their_hosts_clusters(site):
    (site.directory / "shared.toml").write_text('name = "ingest"\ncapacity = 7')
    site.hosts_file["gateways"] = [
        {"host": "127.0.1.2"},
        {"host": "127.0.1.2", "settings_file": "shared.toml"},
        {"host": "gateway.example", "settings_file": "shared.toml", "cluster": "2"},
    ]
    site.configure_hosts()
    directories = ("127.0.1.2/gateway", "127.0.1.2/gateway-1", "gateway.example/gateway")
    configs = [load_process_config(site, name, GatewayConfig) for name in directories]
    assert [(item.name, item.cluster, item.peer_listen, item.advertised_host) for item in configs] == [
        ("127.0.1.2:7480", "1", "127.0.1.2:7440", "127.0.1.2"),
        ("ingest", "1", "127.0.1.2:7441", "127.0.1.2"),
        ("gateway.example:7480", "2", "0.0.0.0:7440", "gateway.example"),
    ]
    assert all(item.joins_cluster for item in configs) and configs[2].capacity == 7
    site.hosts_file["gateways"][0]["cluster"] = "9"
    with pytest.raises(InvalidInputError, match=r'gateways\[0\]: the inventory has no cluster "9"'):
        site.configure_hosts()


def test_gateway_settings_are_merged_and_validated(site):
    site.hosts_file["gateways"][0]["settings_file"] = "gateway.toml"
    path = site.directory / "gateway.toml"
    path.write_bytes(b'\xef\xbb\xbfmin_coverage = 0.98\r\n[archive]\r\ndata_directory = "archive"\r\n')
    site.configure_hosts()
    config = load_process_config(site, "gateway.example/gateway", GatewayConfig)
    assert (config.min_coverage, config.archive.data_directory) == (0.98, "/var/lib/ridethrough-gateway/archive")
    for text, cause in [
        ('token = "hunter2"', "generated keys: token"),
        ("coverage = 1", "unknown field `coverage`"),
        ('[archive]\ndata_directory = "/srv"', "must be inside"),
        ('[kafka.properties]\n"sasl.password" = hunter2', "line 2"),
    ]:
        path.write_text(text)
        with pytest.raises(InvalidInputError, match=f"gateway.toml: .*{cause}") as error:
            site.configure_hosts()
        assert "hunter2" not in str(error.value)


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"host_template": None}, 'cluster "1" has no hosts'),
        ({"host_template": "{rack}.example"}, "the only fields are"),
        ({"host_template": "10.0.{cluster}.{number:03}"}, "neither a DNS name nor an IP address"),
        ({"host_template": "10.0.{cluster}.{number}"}, "placer host 127.0.1.2 is not listed"),
        ({"gateways": [{"host": "../outside"}]}, r"gateways\[0\]: .* neither a DNS name"),
        ({"clusters": [{"name": "1", "hosts": ["a"]}]}, "expected 2 hosts, one per machine, got 1"),
        ({"clusters": [{"name": "9", "hosts": []}]}, 'no cluster "9"'),
        ({"executable": "/opt/ride through"}, "must be an absolute path"),
        ({"ports": {"worker": 7400}}, "worker needs port 7400 on 127.0.1.2"),
        ({"placers": [{"host": "a"}, {"host": "a"}]}, "each placer needs its own host"),
    ],
)
def test_invalid_input_is_refused_and_changes_no_file(site, change, cause):
    site.configure_hosts()
    files = site.read_files()
    site.hosts_file |= change
    with pytest.raises(InvalidInputError, match=f"hosts.json: .*{cause}"):
        site.configure_hosts(rotation_step="add")
    assert site.read_files() == files


def test_a_damaged_backup_and_a_directory_without_its_secrets_are_refused(site):
    site.configure_hosts()
    with pytest.raises(InvalidInputError, match="not a ridethrough backup"):
        site.configure_hosts(backup_path=site.hosts_path)
    (site.output_directory / "secrets.json").unlink()
    with pytest.raises(InvalidInputError, match=r"has no secrets\.json"):
        site.configure_hosts()


def test_expiring_and_damaged_certificates_are_reissued(site, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(credentials, "CERTIFICATE_LIFETIME", datetime.timedelta(days=170))
        first = site.configure_hosts()
    report = site.configure_hosts()
    assert report.changed_hosts == report.hosts and not report.have_clients_changed
    assert (report.certificate_expiry - first.certificate_expiry).days > 600
    (site.output_directory / "hosts/127.0.2.1/worker/node.key").write_text("")
    assert site.configure_hosts().changed_hosts == ["127.0.2.1"]
    assert site.configure_hosts(renew_certificates=True).changed_hosts == report.hosts


def test_a_rotation_of_one_token_keeps_the_others_and_each_step_can_be_repeated(site):
    site.configure_hosts()
    old_secrets, observed = site.read_secrets(), []
    for step in ("add", "switch", "retire"):
        site.configure_hosts(rotation_step=step, credential_names=["reader"])
        assert site.configure_hosts(rotation_step=step, credential_names=["reader"]).changed_hosts == []
        server = load_process_config(site, "127.0.1.1/worker", WorkerConfig)
        token = tomllib.loads(site.get_client_path("reader").read_text())["token"]
        assert server.find_roles(token) == {"reader"}
        observed.append((token == old_secrets["reader"], bool(server.find_roles(old_secrets["reader"]))))
    assert observed == [(True, True), (False, True), (False, False)]
    assert [name for name, secret in site.read_secrets().items() if secret != old_secrets[name]] == ["reader"]


def test_rotation_steps_cannot_be_skipped_or_mixed():
    keyring = create_keyring().rotate_credentials("add", ["worker"])
    for step, names, cause in [
        ("retire", [], "the next rotation step is switch"),
        ("add", ["admin"], "a rotation of worker is in progress"),
        ("add", [], "a rotation of worker is in progress"),
        ("add", ["root"], 'unknown credential "root"'),
    ]:
        with pytest.raises(InvalidInputError, match=cause):
            keyring.rotate_credentials(step, names)


def test_a_step_without_a_rotation_of_its_credentials_is_refused():
    keyring = finished = create_keyring()
    for step in ("add", "switch", "retire"):
        finished = finished.rotate_credentials(step, ["reader"])
    for item, step, names in [(keyring, "retire", []), (finished, "retire", ["admin"]), (finished, "switch", [])]:
        with pytest.raises(InvalidInputError, match="no rotation is in progress"):
            item.rotate_credentials(step, names)


def test_a_named_token_is_issued_rotated_and_revoked(site):
    def configure_token(**options):
        site.configure_hosts(**options)
        return tomllib.loads(site.get_client_path("alice").read_text())["token"]

    def identify_token(token):
        server = load_process_config(site, "127.0.1.1/worker", WorkerConfig)
        return server.find_token_name(token), server.find_roles(token)

    site.hosts_file["tokens"] = {"alice": "admin"}
    first = configure_token()
    assert configure_token() == first and identify_token(first) == ("alice", {"admin", "producer", "reader"})
    *_, second = (configure_token(rotation_step=step) for step in ("add", "switch", "retire"))
    assert (identify_token(first)[0], identify_token(second)[0]) == (None, "alice")
    site.hosts_file["tokens"] = {"alice": "reader"}
    third = configure_token()
    assert (identify_token(second)[0], identify_token(third)) == (None, ("alice", {"reader"}))
    site.hosts_file["tokens"] = {}
    site.configure_hosts()
    assert identify_token(third) == (None, set()) and not site.get_client_path("alice").exists()
    for tokens in ({"worker": "admin"}, {"../alice": "admin"}, {"alice": "placer"}):
        site.hosts_file["tokens"] = tokens
        with pytest.raises(InvalidInputError, match="tokens"):
            site.configure_hosts()


def test_the_installation_script_restarts_only_changed_services_and_removes_stale_ones(site):
    def list_changes(*options):
        commands = site.stage_host("127.0.1.1", *options)
        return [(command[1], command[-1]) for command in commands if command[1] in ("restart", "disable")]

    restart = [("restart", "ridethrough-worker.service")]
    site.configure_hosts()
    assert list_changes("--no-start") == []
    assert (list_changes(), list_changes(), list_changes("--restart")) == (restart, [], restart)
    for gateways, verb in (([{"host": "127.0.1.1"}], "restart"), ([], "disable")):
        site.hosts_file["gateways"] = gateways
        site.configure_hosts()
        assert list_changes() == [(verb, "ridethrough-gateway.service")]
    installed_paths = list((site.directory / "127.0.1.1/etc/ridethrough").rglob("*"))
    assert len(installed_paths) == 5 and all(path.stat().st_mode & 0o027 == 0 for path in installed_paths)


def test_the_installation_script_keeps_a_handwritten_configuration(site):
    site.configure_hosts()
    path = site.directory / "127.0.1.1/etc/ridethrough/worker/config.toml"
    path.parent.mkdir(parents=True)
    path.write_text("index = 0")
    with pytest.raises(subprocess.CalledProcessError):
        site.stage_host("127.0.1.1")
    assert path.read_text() == "index = 0"


@pytest.mark.parametrize("is_from_release", [False, True])
def test_retiring_the_third_of_twenty_machines_changes_no_other_host(tmp_path, is_from_release):
    def configure_hosts(hosts):
        cluster = {"name": "c0", "machines": len(hosts), "capacity": 100, "failure_probability": 0.01}
        (tmp_path / "inventory.json").write_text(json.dumps({"clusters": [cluster]}))
        document = {"clusters": [{"name": "c0", "hosts": hosts}], "placers": [{"host": hosts[0]}]}
        (tmp_path / "hosts.json").write_text(json.dumps(document))
        return configure_deployment(tmp_path / "inventory.json", tmp_path / "hosts.json", tmp_path / "site")

    hosts, state_path = [f"10.0.0.{index}" for index in range(1, 21)], tmp_path / "site/secrets.json"
    configure_hosts(hosts)
    if is_from_release:
        state_path.write_text(json.dumps(json.loads(state_path.read_text()) | {"worker_hosts": {}}))
    retired = hosts.pop(2)
    report = configure_hosts(hosts)
    assert (report.changed_hosts, report.removed_hosts) == ([], [retired])
    assert configure_hosts(hosts).changed_hosts == []
    assert configure_hosts([*hosts, "10.0.1.1"]).changed_hosts == ["10.0.1.1"]
    assert load_config(tmp_path / "site/hosts/10.0.1.1/worker/config.toml", WorkerConfig).index == 2


@pytest.mark.parametrize("name", ["placer", "placer_http"])
def test_a_new_placer_port_is_refused_unless_it_is_allowed(site, name):
    site.configure_hosts()
    files = site.read_files()
    site.hosts_file["ports"] = {name: 7410}
    with pytest.raises(InvalidInputError, match=f"ports.{name} changes from 740. to 7410"):
        site.configure_hosts()
    assert site.read_files() == files
    assert site.configure_hosts(allow_port_change=True).have_clients_changed
    assert site.configure_hosts().changed_hosts == []


def test_the_run_after_an_interrupted_one_reports_its_hosts(site, monkeypatch):
    def write_or_interrupt(path, content, **options):
        if "127.0.1.5" in path.parts:
            raise KeyboardInterrupt
        credentials.write_private_file(path, content, **options)

    site.configure_hosts()
    site.inventory["clusters"][0]["machines"] = 5
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("ridethrough.deployment.directory.write_private_file", write_or_interrupt)
        site.configure_hosts()
    assert site.configure_hosts().changed_hosts == ["127.0.1.3", "127.0.1.4", "127.0.1.5"]
    assert site.configure_hosts().changed_hosts == []


def test_the_installation_script_removes_the_directories_of_an_interrupted_run(site):
    site.hosts_file["clusters"] = [{"name": "1", "hosts": ["127.0.1.1"] * 2}]
    site.configure_hosts()
    site.stage_host("127.0.1.1")
    directory = site.directory / "127.0.1.1/etc/ridethrough"
    shutil.copytree(directory / "worker-1", directory / "worker-1.new")
    assert [command for command in site.stage_host("127.0.1.1") if "disable" in command] == []
    assert not (directory / "worker-1.new").exists()


def test_the_guides_roll_out_stops_before_a_host_whose_workers_cannot_be_drained(site):
    del site.hosts_file["gateways"]
    site.hosts_file["clusters"] = [{"name": "2", "hosts": ["127.0.2.1"] * 2}]
    hosts = site.configure_hosts().hosts
    guide = (PROJECT_DIRECTORY / "docs/deployment.md").read_text()
    functions = re.search(r"^roll_out\(\) \{.*?^\}", guide, re.DOTALL | re.MULTILINE)[0]
    functions += """
        install_host() { [ -n "$2" ] || echo "$1"; }
        ridethrough() { [ "$*" != "drain --dry-run worker:2/0,worker:2/1" ]; }
    """

    def run_roll_out(command):
        result = subprocess.run(["sh", "-c", functions + command], cwd=site.directory, capture_output=True, text=True)
        return result.returncode, result.stdout.split()

    assert run_roll_out("roll_out") == (1, hosts[: hosts.index("127.0.2.1")])
    assert run_roll_out("SKIPPED_HOSTS=127.0.2.1; roll_out") == (0, [host for host in hosts if host != "127.0.2.1"])


def test_the_guides_roll_out_waits_for_a_hosts_worker_before_it_restarts_the_placer(site):
    del site.hosts_file["gateways"]
    site.configure_hosts()
    guide = (PROJECT_DIRECTORY / "docs/deployment.md").read_text()
    script = re.search(r"^roll_out\(\) \{.*?^\}", guide, re.DOTALL | re.MULTILINE)[0]
    script += """
        install_host() { DESTDIR=$PWD/$1 sh "site/hosts/$1/install.sh" $2; }
        ridethrough() { echo "$1"; }
        roll_out
    """
    steps = subprocess.check_output(["sh", "-c", script], cwd=site.directory, text=True).splitlines()
    assert steps[:4] == ["updating ridethrough-worker", "wait", "updating ridethrough-placer", "wait"]


@pytest.mark.parametrize(("uptime_s", "expected_query_count"), [(5, 3), (120, 0)])
def test_a_unit_survives_a_killed_child_and_waits_for_the_clock_after_a_boot(site, uptime_s, expected_query_count):
    site.configure_hosts()
    unit = (site.output_directory / "hosts/127.0.1.2/ridethrough-placer.service").read_text()
    assert "\nOOMPolicy=continue\n" in unit
    script = f"""
        cut() {{ echo {uptime_s}; }}
        sleep() {{ :; }}
        timedatectl() {{ echo >>queries; [ "$(wc -l <queries)" -lt 3 ] && echo no || echo yes; }}
        : >queries
    """
    script += re.search(r"ExecStartPre=-/bin/sh -c '(.*)'", unit)[1].replace("$$", "$")
    subprocess.run(["sh", "-c", script], cwd=site.directory, check=True)
    assert len((site.directory / "queries").read_text()) == expected_query_count
