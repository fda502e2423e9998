#!/usr/bin/env bash
# Measures how long the last replica node takes to become ready on an empty disk, while the others commit.
# CORES lists the cores of the new node. A second run reuses the rows in DATA_DIRECTORY.
set -euo pipefail

if [[ $# -lt 3 ]]; then
  echo "usage: $0 DATA_DIRECTORY ROW_COUNT RATE [FLAGS OF vinterdb dev...]" >&2
  exit 2
fi
directory=$1 row_count=$2 rate=$3
shift 3
vinterdb=${VINTERDB:-bin/vinterdb} baseline_seconds=10

# get_field FIELD SLICE prints a field of the replica nodes that a Python slice selects, separated by commas.
get_field() {
  python3 -c 'import json, sys; print(*[node[sys.argv[2]] for node in json.load(open(sys.argv[1]))["nodes"] if node["role"] == "replica"]['"$2"'], sep=",")' \
    "$directory/cluster.json" "$1"
}

count_commits() {
  curl -s "$metrics_url" | awk '$1 == "vinterdb_committed_transactions_total" { printf "%d", $2 }'
}

# measure_phase NAME COMMAND... prints the duration of the command and the commit rate meanwhile.
measure_phase() {
  local name=$1 first_count start=${EPOCHREALTIME/[.,]/}
  first_count=$(count_commits)
  "${@:2}"
  local milliseconds=$(((${EPOCHREALTIME/[.,]/} - start) / 1000))
  echo "$name: $milliseconds ms, $((($(count_commits) - first_count) * 1000 / milliseconds)) commits/s"
}

# wait_until COMMAND... fails if the last background job has ended.
wait_until() {
  until "$@"; do
    kill -0 $!
    sleep 0.2
  done
}

reuse_data=$([[ -f $directory/bench.log ]] && echo true || echo false)
mkdir -p "$directory"
rm -f "$directory"/{cluster.json,bench.log}
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
"$vinterdb" dev --data-dir "$directory" --parties 1 --log-nodes 1 --history-retention 10m "$@" >/dev/null &
wait_until test -f "$directory/cluster.json"
node=$(get_field name -1:) pid=$(get_field pid -1:) metrics_url=$(get_field http_url :1)/metrics
kill "$pid"
while kill -0 "$pid" 2>/dev/null; do sleep 0.2; done
rm -r "$(get_field data_dir -1:)" "$directory/$node.log"

"$vinterdb" bench --dsn "$(get_field dsn :-1)" --rows "$row_count" --rate "$rate" --connections "${CONNECTIONS:-3000}" --reuse-data="$reuse_data" --duration 1h \
  2> >(tee "$directory/bench.log" >&2) &
wait_until grep -qs '^running' "$directory/bench.log"

measure_phase "before the replacement" sleep $baseline_seconds
taskset -c "${CORES:-0-3}" "$vinterdb" replica --config "$directory/$node.toml" >"$directory/$node.log" 2>&1 &
measure_phase "until the state is installed" wait_until grep -q 'snapshot of the live rows' "$directory/$node.log"
measure_phase "then until the node is ready" wait_until curl -sf -o /dev/null "$(get_field http_url -1:)/readyz"
measure_phase "after the replacement" sleep $baseline_seconds
grep -E 'joining|live' "$directory/$node.log"
du -sm "$directory"/*/{ledger,state} 2>/dev/null || true
