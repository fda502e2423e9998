#!/usr/bin/env bash
# Checks docs/reference/guarantees.md on real processes: first with all features under faults, then during an upgrade
# from the previous release, and then on the files of every release. docs/internals/testing.md describes the runs.
#
# Usage: scripts/check-guarantees.sh [SEED]
set -euo pipefail
cd "$(dirname "$0")/.."

seed=${1:-1}
previous_commit=2eb96b3
previous_binary=$PWD/bin/test/$previous_commit/vinterdb_faults/vinterdb

# A skipped test would look like a success.
if ! command -v weed >/dev/null; then
  echo "weed is not on PATH; run scripts/install-test-dependencies.sh" >&2
  exit 2
fi
if [ ! -x "$previous_binary" ]; then
  source_directory=$(mktemp -d)
  trap 'rm -r "$source_directory"' EXIT
  git archive "$previous_commit" | tar -x -C "$source_directory"
  CGO_ENABLED=0 go build -C "$source_directory" -trimpath -tags vinterdb_faults -o "$previous_binary" ./cmd/vinterdb
fi

exit_code=0
go test -trimpath -count 1 -timeout 30m -v ./test/fault -run 'AllFeatures|AnUpgrade' -seed "$seed" -combined-faults 29 -previous-binary "$previous_binary" || exit_code=1
go test -trimpath -count 1 -timeout 30m ./test/upgrade || exit_code=1
exit "$exit_code"
