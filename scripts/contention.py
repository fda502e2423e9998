#!/usr/bin/env python3
"""Measures contended rows, each scenario on a new local network.

Prints one line per server binary and scenario. Each operation has its commits per second, p50/p99 in ms and abort rate.
"""

import argparse
import json
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

ONE_PRICE = "--workload hot-prices --prices 1 --accounts 2 --rate 0 --locking-clients 0 --threads 2 --extra order_uncontended=100"
TRADE = "--rate 20000 --connections 2000 --threads 4 --extra order_uncontended=100"
SCENARIOS = {
    "blind": f"{ONE_PRICE},price_absolute=100",
    "read": f"{ONE_PRICE},price_absolute=100,order_read_insert=100",
    "lookup": f"{ONE_PRICE},price_absolute=100,order_insert_select=100",
    "aggregate": f"{ONE_PRICE},price_absolute=10,order_aggregate=100",
    "update": f"{ONE_PRICE},price_read_update=15",
    "overload": f"{ONE_PRICE},price_read_update=0 --extra-connections 12",
    "zipf": "--workload hot-prices --accounts 2 --rate 3000 --connections 512 --threads 2",
    "tpcc": "--workload tpcc --connections 320 --threads 12 --customers 300",
    "tpcc-spread": "--workload tpcc --connections 40 --threads 2 --customers 300",
    "trade": TRADE,
    "mixed": f"{TRADE},order_read_insert=100,order_insert_select=100,price_read_update=15",
}
# The parties and the replica nodes per party. Other scenarios have --parties with one node each.
TOPOLOGIES = {"tpcc-spread": (1, 3)}
SHORT_NAMES = {
    "order_uncontended": "L", "price_absolute": "blind", "order_read_insert": "read", "order_insert_select": "lookup",
    "price_read_update": "update", "price_for_update": "locking", "order_aggregate": "aggregate", "make_offer": "offer", "writes": "writes",
}
PORTS_PER_NETWORK = 400


def format_step(step: dict) -> str:
    operations = [operation for operation in step["operations"] if operation["name"] in SHORT_NAMES]
    parts = [
        f"{SHORT_NAMES[operation['name']]} {operation['per_second']:.0f} "
        f"{operation['latency_ms']['p50']:.0f}/{operation['latency_ms']['p99']:.0f} {operation['abort_rate']:.1%}".removesuffix(" 0.0%")
        for operation in operations or [step["writes"]]
    ]
    if commit_counts := [party["completed"] for party in step.get("for_update_by_party", [])]:
        parts.append(f"per party {min(commit_counts)}-{max(commit_counts)}")
    return ", ".join(parts)


def run_scenario(options: argparse.Namespace, server: str, scenario: str, base_port: int) -> str:
    party_count, replica_count = TOPOLOGIES.get(scenario, (options.parties, 1))
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile("w+") as error_output:
        network = subprocess.Popen(
            [server, "dev", "--data-dir", directory, "--base-port", str(base_port), "--parties", str(party_count),
             "--replicas", str(replica_count), "--round-trip", options.round_trip], stdout=subprocess.DEVNULL, stderr=error_output)
        try:
            while not Path(directory, "cluster.json").exists():
                if network.poll() is not None:
                    error_output.seek(0)
                    return f"FAILED: {error_output.read()[-200:].strip()}"
                time.sleep(0.1)
            result = subprocess.run(
                [options.bench, "bench", "--data-dir", directory, "--json", "--duration", options.duration, "--warmup", "4s",
                 *SCENARIOS[scenario].split()], capture_output=True, text=True, check=False)
        finally:
            network.terminate()
            network.wait()
    if result.returncode != 0:
        return f"FAILED: {result.stderr[-200:].strip()}"
    return format_step(json.loads(result.stdout)["steps"][0])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bench", default="bin/vinterdb", help="binary of the load generator")
    parser.add_argument("--servers", nargs="+", default=["bin/vinterdb"], help="binaries to compare")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--parties", type=int, default=8)
    parser.add_argument("--round-trip", default="30ms")
    parser.add_argument("--duration", default="10s")
    parser.add_argument("--jobs", type=int, default=1, help="networks that run at once; give each at least 5 cores")
    parser.add_argument("--base-port", type=int, default=20000)
    options = parser.parse_args()
    runs = list(product(options.servers, options.scenarios))
    with ThreadPoolExecutor(options.jobs) as executor:
        results = [executor.submit(run_scenario, options, server, scenario, options.base_port + index * PORTS_PER_NETWORK)
                   for index, (server, scenario) in enumerate(runs)]
        for (server, scenario), result in zip(runs, results):
            print(f"{Path(server).name} {scenario}: {result.result()}", flush=True)
    return int(any(result.result().startswith("FAILED") for result in results))


if __name__ == "__main__":
    raise SystemExit(main())
