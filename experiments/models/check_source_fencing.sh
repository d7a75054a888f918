#!/bin/sh
# Checks source_fencing.pml exhaustively: with every safeguard (expect 0 errors), and without each (expect 1).
set -eu
model=$(realpath "$(dirname "$0")/source_fencing.pml")
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
cd "$directory"
for variant in ${*:-ALL_SAFEGUARDS $(grep -oP '^#ifn?def \KNO_\w+' "$model" | sort -u)}; do
    spin "-D$variant" -a "$model" >/dev/null
    gcc -O2 -w -DSAFETY -DCOLLAPSE -DMEMLIM=8000 -o pan pan.c
    echo "$variant: $(./pan -m100000 -w26 | grep -oE 'errors: [0-9]+|[0-9.e+]+ states, stored|Search not completed' | xargs)"
done
