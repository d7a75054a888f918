#!/bin/bash
# Checks http_forwarding.pml with Spin: the full model must have no error, and each variant must have one.
set -eu
model=$(realpath "$(dirname "$0")/http_forwarding.pml")
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT
for variant in $(grep -oE '\b(NO|REACH)_[A-Z_]+' "$model" | sort -u) FULL; do
    spin -D"$variant" -DEPOCHS="${EPOCHS:-3}" -a "$model" >/dev/null
    gcc -O2 -w -DSAFETY -DCOLLAPSE -DMEMLIM=8000 -o pan pan.c
    report=$(./pan -m100000 -w26)
    error_count=$(grep -oP 'errors: \K\d+' <<<"$report")
    echo "$variant: $error_count errors, $(grep -oP '\S+(?= states, stored)' <<<"$report") states"
    if [ "$variant" = FULL ]; then
        [ "$error_count" = 0 ] && ! grep -qE 'Search not completed|depth too small' <<<"$report"
    else
        grep -q 'assertion violated' <<<"$report"
    fi
done
