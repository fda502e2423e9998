#!/usr/bin/env bash
# Runs one process of a SeaweedFS store for a benchmark on many machines. docs/reference/benchmark.md has the steps.
#   store.sh master HOST DIRECTORY
#   store.sh gateway HOST MASTER_HOST DIRECTORY    serves the bucket "archive" on port 8333, with a namespace of its own
#   store.sh volumes HOST MASTER_HOST DIRECTORY... fills each directory's disk except for 1 GiB
# A gateway takes its credentials from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
set -euo pipefail
role=$1 host=$2
addresses=(-ip="$host" -ip.bind=0.0.0.0)
case $role in
master)
  mkdir -p "$3" && cd "$3"
  # Writes go to the open volumes, so there must be several for each machine.
  printf '[master.volume_growth]\ncopy_1 = 48\n' >master.toml
  exec weed master "${addresses[@]}" -mdir=. -port=9333 -port.grpc=9334 -peers=none -telemetry=false -volumeSizeLimitMB=1000
  ;;
gateway)
  mkdir -p "$4" && cd "$4"
  (until weed shell -master="$3:9333.9334" -filerGroup="$host" <<<'s3.bucket.create -name archive' | grep -qE 'created|exists'; do sleep 1; done) &
  weed s3 -ip.bind=0.0.0.0 -filer="$host:8888.8889" -port=8333 -port.grpc=8334 -port.iceberg=0 &
  exec weed filer "${addresses[@]}" -master="$3:9333.9334" -filerGroup="$host" -defaultStoreDir=. -port=8888 -port.grpc=8889
  ;;
volumes)
  master=$3 directories=("${@:4}") volume_counts=()
  mkdir -p "${directories[@]}"
  for directory in "${directories[@]}"; do
    volume_counts+=($(($(df --output=avail -m "$directory" | tail -1) / 1024 - 1)))
  done
  IFS=,
  exec weed volume "${addresses[@]}" -master="$master:9333.9334" -port=8080 -port.grpc=8081 -dir="${directories[*]}" -max="${volume_counts[*]}" -minFreeSpace=200MiB
  ;;
*)
  echo "role=$role, expected master, gateway or volumes" >&2
  exit 2
  ;;
esac
