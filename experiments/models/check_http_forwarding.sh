#!/bin/bash
# Checks http_forwarding.pml with Spin, for 2 gateways with 4 epochs and for 3 gateways with 3 epochs.
# The full model must have no error in either. Each variant must violate an assertion in one.
set -eu
model=$(realpath "$(dirname "$0")/http_forwarding.pml")
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT

check_model() {
    spin -D"$1" -DGATEWAYS="$2" -a "$model" >/dev/null
    gcc -O2 -w -DSAFETY -DHC4 -DMEMLIM=8000 -o pan pan.c
    ./pan -m100000 -w27 >report
    echo "$1, $2 gateways: $(grep -oP 'errors: \d+' report), $(grep -oP '\S+ states(?=, stored)' report)"
}

for gateway_count in 2 3; do
    check_model FULL $gateway_count
    if ! grep -q 'errors: 0' report || grep -qE 'Search not completed|depth too small' report; then exit 1; fi
done
for variant in $(grep -oE '\b(NO|REACH)_[A-Z_]+' "$model" | sort -u); do
    check_model "$variant" 2
    grep -q 'assertion violated' report || check_model "$variant" 3
    grep -q 'assertion violated' report
done
