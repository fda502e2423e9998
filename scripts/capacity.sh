#!/usr/bin/env bash
# Measures one role at one row count, as in journal/earlier-figures.md, and writes three reports of replaybench.
set -euo pipefail

if [[ $# -lt 4 || ! $3 =~ ^(replica|verifier)$ ]]; then
  echo "usage: $0 DATA_DIRECTORY ROW_COUNT replica|verifier OUTPUT_PREFIX [COMMAND THAT LIMITS MEMORY...]" >&2
  exit 2
fi
data_directory=$1 row_count=$2 role=$3 output_prefix=$4
shift 4
replaybench=("${REPLAYBENCH:-bin/replaybench}" --data-directory "$data_directory" --rows "$row_count")
limited=("$@" "${replaybench[@]}" --cache-mib 0)
if [[ $role == verifier ]]; then
  limited+=(--key-index)
fi

# A verifier's data includes a replica node's, so both roles can use one directory.
"${replaybench[@]}" --transactions 0 --key-index >/dev/null

export GOMAXPROCS=4
killed_status=137 status=0
"${limited[@]}" --transactions "${TRANSACTIONS:-6400000}" --kill-after 400000 >"$output_prefix-replay.json" || status=$?
if [[ $status -ne $killed_status ]]; then
  echo "replaybench ended with status $status, expected $killed_status" >&2
  exit 1
fi
"${limited[@]}" --transactions 0 >"$output_prefix-start-after-kill.json"
"${limited[@]}" --transactions 0 >"$output_prefix-start-after-stop.json"
