#!/bin/sh
# Checks operator_state.pml with a standby epoch and two commits: with every rule (expect 0 errors), and without each
# (expect 1). The arguments SEQUENCE=0 to SEQUENCE=15 check the sequences of three commits, in five minutes together.
set -eu
model=$(realpath "$(dirname "$0")/operator_state.pml")
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
cd "$directory"
for variant in ${*:-ALL_RULES NO_LIMITS NO_SYNCHRONIZED_LIMIT NO_REBASE FINAL_STANDBY}; do
    case $variant in SEQUENCE=*) count=3 ;; *) count=2 ;; esac
    spin -DCHECK_ONCE -DCHECK_PREFIX -DANY_CLOCK -DONE_INPUT_PER_EPOCH -DSTANDBY_EPOCH "-DEPOCH_COUNT=$count" "-D$variant" \
        -a "$model" >/dev/null
    gcc -O2 -w -DSAFETY -DNOREDUCE -DHC4 -o pan pan.c
    echo "$variant: $(./pan -E -n -m100000 -w26 | grep -oE 'errors: [0-9]+|[0-9.e+]+ states, stored' | xargs)"
done
