"""The service units and the installation script of one host."""

from collections.abc import Sequence
from importlib.resources import files

from ridethrough.deployment.hosts import Ports, Process

GENERATED_NOTICE = "# Written by `ridethrough configure`, which overwrites any edit.\n"

_UNIT_TEMPLATE = """[Unit]
Description=ridethrough {name}
Wants=network-online.target
After=network-online.target time-sync.target
StartLimitIntervalSec=0

[Service]
Type=exec
User=ridethrough-{kind}
# time-sync.target waits only if a wait service is enabled. This waits for the clock until 120 s after the boot.
ExecStartPre=-/bin/sh -c 'while [ "$$(cut -d. -f1 /proc/uptime)" -lt 120 ] && \
[ "$$(timedatectl show --property NTPSynchronized --value)" = no ]; do sleep 1; done'
TimeoutStartSec=150
ExecStart={executable} {kind} /etc/ridethrough/{name}/config.toml
{reload_command}Restart=always
RestartSec=1
# The main process restarts a child that the kernel kills for memory.
OOMPolicy=continue
# SIGTERM goes to the main process only: a worker hands its operators over, and a placer stops its etcd member.
KillMode=mixed
TimeoutStopSec=20
LimitNOFILE=262144
# A core dump would contain the token and the private keys.
LimitCORE=0
StateDirectory=ridethrough-{name}
StateDirectoryMode=0700
CacheDirectory=ridethrough-{name}
Environment=NUMBA_CACHE_DIR=/var/cache/ridethrough-{name} OPENBLAS_NUM_THREADS=1
UMask=0077
NoNewPrivileges=yes
CapabilityBoundingSet=
ProtectSystem=strict
ProtectHome=read-only
PrivateTmp=yes
PrivateDevices=yes
ProtectKernelTunables=yes
ProtectKernelModules=yes
ProtectControlGroups=yes
RestrictSUIDSGID=yes
{denied_ports}
[Install]
WantedBy=multi-user.target
"""


def get_state_directory(process: Process) -> str:
    return f"/var/lib/ridethrough-{process.name}"


def _deny_ports(process: Process, ports: Ports) -> str:
    """A worker's certificate names its host, so on the port of a stopped placer or gateway it would receive tokens."""
    if process.kind != "worker":
        return ""
    first, *_, last = sorted(map(ports.get_port, ("placer", "placer_http", "gateway", "gateway_peer")))
    allowed = "".join(f"SocketBindAllow={port}\n" for port in process.ports.values() if first <= port <= last)
    return f"SocketBindDeny={first}-{last}\n{allowed}"


def render_service_files(
    processes: Sequence[Process], executable: str, ports: Ports, site_ids: Sequence[str], placer_indices: Sequence[int]
) -> dict[str, str]:
    """Return the units and `install.sh` of the host that runs `processes`, by file name."""
    script = files("ridethrough.deployment").joinpath("install.sh").read_text()
    # The placer restarts last, because a worker's handover needs a placer majority.
    names = (process.name for process in sorted(processes, key=lambda process: process.kind == "placer"))
    script = script.replace("@PROCESSES@", " ".join(names)).replace("@SITE_IDS@", "\n".join(site_ids))
    script = script.replace("@PLACER_INDICES@", " ".join(map(str, placer_indices)))
    return {"install.sh": script.replace("@EXECUTABLE@", executable)} | {
        f"ridethrough-{process.name}.service": GENERATED_NOTICE
        + f"# Site: {' '.join(site_ids)}\n"
        + _UNIT_TEMPLATE.format(
            name=process.name,
            kind=process.kind,
            executable=executable,
            denied_ports=_deny_ports(process, ports),
            reload_command="ExecReload=/bin/sh -c 'kill -HUP $MAINPID'\n" if process.kind == "gateway" else "",
        )
        for process in processes
    }
