"""The identities of a site, its placers and its workers across runs of `configure` and `install.sh`."""

import json
import re
import shutil
import subprocess
import tomllib

import pytest

from ridethrough.deployment.directory import record_removed_placers
from tests.deployment.machines import EXECUTABLE, Site

HOST = "127.0.1.1"


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.hosts_file |= {"placers": [{"host": HOST}], "gateways": [{"host": HOST}]}
    site.configure_hosts()
    site.stage_host(HOST)
    return site


def read_installed_files(site, host=HOST):
    return {path: path.read_bytes() for path in (site.directory / host).rglob("*") if path.is_file()}


def read_index(site, host, name):
    return tomllib.loads((site.output_directory / "hosts" / host / name / "config.toml").read_text())["index"]


def configure_placer(site, host):
    site.hosts_file["placers"] = [{"host": host}]
    site.configure_hosts()
    return read_index(site, host, "placer")


def remove_site_ids(site):
    """Release 0.1 wrote none."""
    for path in (site.directory / HOST).rglob("*.service"):
        path.write_text(re.sub(r"# Site: .*\n", "", path.read_text()))
    path = site.output_directory / "secrets.json"
    path.write_text(json.dumps({key: item for key, item in json.loads(path.read_text()).items() if key != "site_ids"}))


@pytest.mark.parametrize("is_from_release", [False, True])
def test_a_host_refuses_the_files_of_another_site(site, is_from_release):
    if is_from_release:
        remove_site_ids(site)
    files = read_installed_files(site)
    shutil.rmtree(site.output_directory)
    site.configure_hosts()
    with pytest.raises(subprocess.CalledProcessError) as error:
        site.stage_host(HOST, "--bootstrap")
    assert "a host runs one site" in error.value.stderr and read_installed_files(site) == files


@pytest.mark.parametrize("is_from_release", [False, True])
def test_a_host_that_missed_a_rotation_accepts_the_files_of_its_site(site, is_from_release):
    if is_from_release:
        remove_site_ids(site)
    for step in ("add", "switch", "retire"):
        site.configure_hosts(rotation_step=step)
    assert ["systemctl", "restart", "ridethrough-worker.service"] in site.stage_host(HOST)


def test_a_placer_keeps_its_index_until_the_cluster_has_removed_it(site):
    assert [configure_placer(site, host) for host in ("fd00::1", HOST, "fd00::1")] == [1, 0, 1]
    record_removed_placers(site.output_directory, [0])
    assert configure_placer(site, HOST) == 2
    (site.directory / HOST / "var/lib/ridethrough-placer").mkdir(parents=True)
    assert ["systemctl", "restart", "ridethrough-placer.service"] in site.stage_host(HOST)


def test_a_placer_with_a_store_refuses_the_index_of_another_host_name(site):
    configure_placer(site, "alias.example")
    (site.directory / HOST).rename(site.directory / "alias.example")
    data_directory = site.directory / "alias.example/var/lib/ridethrough-placer"
    data_directory.mkdir(parents=True)
    files = read_installed_files(site, "alias.example")
    with pytest.raises(subprocess.CalledProcessError) as error:
        site.stage_host("alias.example")
    assert "this host is placer 0" in error.value.stderr and read_installed_files(site, "alias.example") == files
    data_directory.rmdir()
    assert ["systemctl", "restart", "ridethrough-placer.service"] in site.stage_host("alias.example")


def test_a_replacement_machine_gets_the_replaced_index_and_not_that_of_a_retired_one(site):
    for hosts in (["a", "b", "c"], ["b", "c"], ["b", "d"]):
        site.inventory["clusters"][1]["machines"] = len(hosts)
        site.hosts_file["clusters"] = [{"name": "2", "hosts": hosts}]
        site.configure_hosts()
    assert [read_index(site, host, "worker") for host in "bd"] == [1, 2]


def test_compilation_uses_the_user_and_cache_of_each_unit_and_changes_no_service(site):
    files = read_installed_files(site)
    site.configure_hosts(renew_certificates=True)
    _, *commands = site.stage_host(HOST, "--compile")
    assert read_installed_files(site) == files
    for kind, (_, _, user, _, _, cache, *command) in zip(("worker", "gateway", "placer"), commands, strict=True):
        unit = (site.output_directory / "hosts" / HOST / f"ridethrough-{kind}.service").read_text()
        assert f"User={user}\n" in unit and f"Environment={cache} " in unit
        assert command == [EXECUTABLE, "compile-kernels", kind]
