#!/bin/bash
# Writes the stored data of a release. Usage: write_fixtures.sh RIDETHROUGH_COMMAND DIRECTORY
# DIRECTORY holds inventory.yaml and pipeline.yaml.
set -euo pipefail
command=$1
cd "$2"
data=$(mktemp -d)
trap 'for store in sqlite etcd; do "$command" down --data-dir "$data/$store"; done; rm -r "$data"' EXIT

for store in sqlite:1 etcd:3; do
    name=${store%:*}
    export RIDETHROUGH_CONFIG=$data/$name/client.toml
    "$command" up inventory.yaml --data-dir "$data/$name" --placers "${store#*:}" --gateway north-1 --detach
    "$command" deploy pipeline.yaml
    "$command" drain south-1
    if [ "$name" = sqlite ]; then
        "$command" inject crash gateway:0 --data-dir "$data/$name"
        printf '\n[archive]\ndata_directory = "%s"\n' "$data/archive" >> "$data/$name/gateway-0.toml"
        "$command" inject restart gateway:0 --data-dir "$data/$name"
        "$command" loadgen pipeline.yaml --duration 8
        rm -f grid.backup
        "$command" backup grid.backup
    fi
    "$command" history --json > "$name-history.json"
    "$command" down --data-dir "$data/$name"
    (cd "$data/$name" && find placer-* -type f ! -name '*.tmp' ! -name '*.log' | tar -cT -) | xz -3 > "$name.tar.xz"
done
for output in root classifier; do
    "$command" archive "$data/archive" grid $output --json > "archive-$output.jsonl"
done
tar -cJf archive.tar.xz -C "$data" archive
