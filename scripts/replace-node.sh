#!/usr/bin/env bash
# Measures how long a replica node with an empty disk takes to become ready, while the network commits.
# CORES lists the cores of the new node. A second run reuses the rows in DATA_DIRECTORY.
set -euo pipefail

if [[ $# -lt 3 ]]; then
  echo "usage: $0 DATA_DIRECTORY ROW_COUNT RATE [FLAGS OF vinterdb dev...]" >&2
  exit 2
fi
directory=$1 row_count=$2 rate=$3
shift 3
vinterdb=${VINTERDB:-bin/vinterdb} node=party1-replica2

get_field() {
  python3 -c 'import json, sys; print(next(node for node in json.load(open(sys.argv[1]))["nodes"] if node["name"] == sys.argv[2])[sys.argv[3]])' \
    "$directory/cluster.json" "$1" "$2"
}

count_commits() {
  curl -s "$(get_field party1-replica1 http_url)/metrics" | awk '$1 == "vinterdb_committed_transactions_total" { printf "%d", $2 }'
}

reuse_data=$([[ -d $directory/$node ]] && echo true || echo false)
mkdir -p "$directory"
rm -f "$directory/cluster.json"
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
"$vinterdb" dev --data-dir "$directory" --parties 1 --replicas 2 --log-nodes 1 --history-retention 10m "$@" >/dev/null &
until [[ -f $directory/cluster.json ]]; do
  kill -0 $!
  sleep 0.2
done
pid=$(get_field $node pid)
kill "$pid"
while kill -0 "$pid" 2>/dev/null; do sleep 0.2; done
rm -r "$(get_field $node data_dir)"

"$vinterdb" bench --dsn "$(get_field party1-replica1 dsn)" --rows "$row_count" --rate "$rate" --connections 1000 --reuse-data="$reuse_data" --duration 1h &
bench_pid=$!
# Loading commits few, large transactions, so half the rate shows that it has ended.
for ((previous = $(count_commits); ; previous = current)); do
  kill -0 $bench_pid
  sleep 1
  current=$(count_commits)
  if ((current - previous > rate / 2)); then break; fi
done

start=$SECONDS
taskset -c "${CORES:-0-3}" "$vinterdb" replica --config "$directory/$node.toml" >"$directory/$node.log" 2>&1 &
until curl -sf -o /dev/null "$(get_field $node http_url)/readyz"; do
  kill -0 $!
  sleep 0.2
done
seconds=$((SECONDS - start))
echo "$((($(count_commits) - current) / (seconds > 0 ? seconds : 1))) commits/s meanwhile"
grep -E 'joining|live' "$directory/$node.log" || true
du -sm "$directory"/*/{ledger,state} 2>/dev/null || true
echo "ready after $seconds s"
