#!/bin/bash
# Records a small network, its backup, receipts, proofs, evidence and query results as written by one release.
# Add an archive for each release, and never regenerate one. The keys in it belong to no real network.
#
#   git worktree add /tmp/release COMMIT && make -C /tmp/release build
#   test/upgrade/testdata/generate.sh /tmp/release/bin test/upgrade/testdata/COMMIT.zip [BASE_PORT]
set -euo pipefail
source_directory=$(realpath "$(dirname "$0")") archive=$(realpath "$2") output_directory=$(mktemp -d)
PATH=$(realpath "$1"):$PATH
cd "$output_directory"

get_node_field() {
	python3 -c 'import json, sys; print(next(n for n in json.load(sys.stdin)["nodes"] if n["name"] == sys.argv[1])[sys.argv[2]])' "$@" <network/cluster.json
}
save_document() {
	vinterdb-audit --genesis network/genesis.json "${@:2}" --output "documents/$1" \
		--url "$(get_node_field party1-verifier http_url)" --token "$(get_node_field party1-verifier token)" >/dev/null
}

vinterdb dev --data-dir network --parties 2 --replicas 1 --log-nodes 3 --base-port "${3:-7300}" >/dev/null 2>&1 &
dev_pid=$!
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$output_directory"' EXIT
until [ -f network/cluster.json ]; do kill -0 $dev_pid; sleep 0.1; done

mkdir documents
vinterdb sql --data-dir network <"$source_directory/writes.sql" >documents/receipt.json
vinterdb sql --data-dir network <"$source_directory/operators.sql"
if vinterdb sql --data-dir network --node party2 -e "TRUNCATE operands" 2>/dev/null; then exit 1; fi
vinterdb user create clerk --data-dir network >clerk.password
vinterdb user grant clerk select 'trade.*' --data-dir network
vinterdb token create auditor --data-dir network >auditor.token
sleep 1
save_document row.json prove --table trade.offers --key 7
save_document absence.json prove --table trade.offers --key 13
save_document range.json prove --table trade.offers --index by_product --key oats
save_document changes.json changes --table trade.products --from-height 1
save_document export export --table trade.offers
if vinterdb-audit export --help | grep -q -e --database; then
	save_document database export --database trade --height 5 --changes-to "$(vinterdb sql --data-dir network -e "SELECT LEDGER_HEIGHT()")"
fi
save_document statement.json statement
vinterdb sql --data-dir network -e "SELECT LEDGER_RECEIPT(5)" >documents/countersigned-receipt.json
vinterdb sql --data-dir network -e "SELECT LEDGER_RECEIPT(MAX(position)) FROM ledger.transactions WHERE outcome = 'aborted'" >documents/aborted-receipt.json
save_document operands export --table trade.operands
curl --silent --fail --header "Authorization: Bearer $(get_node_field party1-verifier token)" --output documents/bundle.html \
	"$(get_node_field party1-verifier http_url)/console/api/bundle?table=trade.products"
vinterdb backup --genesis network/genesis.json --data-dir network backup

height=$(vinterdb sql --data-dir network -e "SELECT LEDGER_HEIGHT()")
{ echo "SET @height = $height;"; cat "$source_directory/queries.sql"; } >queries.sql
vinterdb sql --data-dir network <queries.sql >expected.tsv

# These directories need crash recovery. The other nodes stop cleanly.
for name in party2-replica1 party2-verifier log3; do kill -KILL "$(get_node_field $name pid)"; done
kill $dev_pid
wait $dev_pid || true
vinterdb demo --output demo --base-port "${3:-7300}" >/dev/null
rm -f network/*.log network/cluster.json
python3 -m zipfile -c "$archive" ./*
