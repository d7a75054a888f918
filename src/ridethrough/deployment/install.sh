#!/bin/sh
# Installs this host's configuration and units, and restarts each service whose files changed. Run it as root.
#   --bootstrap  also permit this host's placer to found a new store; use it only for a cluster's first start
#   --restart    restart every service, as an upgrade needs
#   --no-start   do not call systemctl, for an image build or another process supervisor
#   --compile    only compile the kernels of the new executable, so that an upgrade restarts quickly
#   --no-placer  leave the placer as it is, so that a roll-out can wait for the workers before it restarts
#   --only-placer  leave installed workers and gateways as they are: they could not rejoin without the placers
# With DESTDIR set, it only stages the files under that directory.
set -eu
processes="@PROCESSES@"
executable="@EXECUTABLE@"
site_ids="@SITE_IDS@"
placer_indices="@PLACER_INDICES@" # that this host has had
source_directory=$(dirname "$0")
root=${DESTDIR:-}
config_directory=$root/etc/ridethrough
unit_directory=$root/etc/systemd/system

bootstrap=false restart=false start=true compile=false placer=true others=true
for option; do
    case $option in
        --bootstrap) bootstrap=true ;;
        --restart) restart=true ;;
        --no-start) start=false ;;
        --no-placer) placer=false ;;
        --only-placer) others=false ;;
        --compile) compile=true ;;
        *) echo "usage: install.sh [--bootstrap] [--restart] [--no-start] [--no-placer] [--only-placer] [--compile]" >&2 && exit 2 ;;
    esac
done

run_on_host() { [ -n "$root" ] || "$@"; }
run_systemctl() { ! $start || run_on_host systemctl "$@"; }
is_selected() { case $1 in placer) $placer ;; *) $others || [ ! -e "$config_directory/$1" ] ;; esac; }
is_generated() { grep -qs '^# Written by .ridethrough configure' "$1/config.toml"; }

for name in $processes; do
    if [ -e "$config_directory/$name" ] && ! is_generated "$config_directory/$name"; then
        echo "error: $config_directory/$name was not written by this script; move it away" >&2
        exit 1
    fi
done
for path in "$config_directory"/*; do
    case $path in *.new | *.old) continue ;; esac
    # A unit of release 0.1 has no site ID, but each ID is a line of that release's ca.crt.
    if is_generated "$path" && ! grep -qsF "$site_ids" "$unit_directory/ridethrough-${path##*/}.service" "$path/ca.crt"; then
        echo "error: $path belongs to a site with another secrets.json, and a host runs one site; use another host," \
            "or stop that site's services and move $config_directory and /var/lib/ridethrough-* away" >&2
        exit 1
    fi
done
if [ -n "$placer_indices" ] && is_generated "$config_directory/placer" && [ -d "$root/var/lib/ridethrough-placer" ]; then
    installed_index=$(sed -n '/^\[/q; s/^index = //p' "$config_directory/placer/config.toml")
    case " $placer_indices " in *" $installed_index "*) ;; *)
        echo "error: this host is placer $installed_index under another name or address; restore that in the hosts file," \
            "or first remove the placer with 'placers apply' and move /var/lib/ridethrough-placer away" >&2
        exit 1 ;;
    esac
fi
if ! run_on_host test -x "$executable"; then
    echo "error: $executable is not installed; install it, or set executable in the hosts file" >&2
    exit 1
fi
if $compile; then
    for name in $processes; do
        kind=${name%%-*}
        if is_generated "$config_directory/$name"; then
            run_on_host runuser -u "ridethrough-$kind" -- \
                env "NUMBA_CACHE_DIR=/var/cache/ridethrough-$name" "$executable" compile-kernels "$kind"
        fi
    done
    exit
fi
umask 022
mkdir -p "$config_directory" "$unit_directory"

for kind in placer worker gateway; do
    for path in "$config_directory/$kind" "$config_directory/$kind"-[0-9]*; do
        name=${path##*/}
        case " $processes " in *" $name "*) continue ;; esac
        is_selected "$name" && is_generated "$path" || continue
        case $name in *.new | *.old) rm -rf "$path" && continue ;; esac # of an interrupted run, and without a unit
        run_systemctl disable --now "ridethrough-$name.service"
        rm -rf "$path" "$unit_directory/ridethrough-$name.service"
        echo "removed ridethrough-$name"
    done
done

for name in $processes; do
    is_selected "$name" || continue
    user=ridethrough-${name%%-*} unit=ridethrough-$name.service path=$config_directory/$name
    # The marker outlives an interrupted run, so the next run still restarts the service.
    restart_marker=$config_directory/.$name.restart
    run_on_host id "$user" >/dev/null 2>&1 ||
        useradd --system --user-group --home-dir /nonexistent --shell /usr/sbin/nologin "$user"
    if ! diff -rq -x inventory.json "$source_directory/$name" "$path" >/dev/null 2>&1 ||
        ! cmp -s "$source_directory/$unit" "$unit_directory/$unit"; then
        touch "$restart_marker"
        echo "updating ridethrough-$name"
    fi
    rm -rf "$path.new" "$path.old"
    mkdir -m 700 "$path.new"
    install -m 640 "$source_directory/$name"/* "$path.new"
    run_on_host chown -R "root:$user" "$path.new"
    chmod 750 "$path.new"
    [ ! -e "$path" ] || mv "$path" "$path.old"
    mv "$path.new" "$path"
    rm -rf "$path.old"
    install -m 644 "$source_directory/$unit" "$unit_directory"
    for directory in "/var/lib/ridethrough-$name" "/var/cache/ridethrough-$name"; do
        [ -d "$directory" ] || run_on_host install -d -m 700 -o "$user" -g "$user" "$directory"
    done
    if $bootstrap && [ "$name" = placer ]; then
        run_on_host runuser -u "$user" -- "$executable" placer "$path/config.toml" --bootstrap
    fi
    run_systemctl daemon-reload
    run_systemctl enable --quiet "$unit"
    if $restart || [ -e "$restart_marker" ]; then
        run_systemctl restart "$unit"
    else
        run_systemctl start "$unit"
    fi
    ! $start || rm -f "$restart_marker"
done
