#!/usr/bin/env python3
"""Measures the capacity of one replica node on two cores, and then offers it a burst of three times as much.

Usage: scripts/overload.py bin/vinterdb [options] [-- FLAGS OF vinterdb bench]
It needs nine cores and a limit of 20,000 open files.
"""

import argparse
import json
import signal
import subprocess
import tempfile
from typing import Any

NETWORK_CORE_COUNT, GENERATOR_CORE_COUNT = 5, 4
STEP_SECONDS = 6


def pin_command(first_core: int, core_count: int, command: list[str]) -> list[str]:
    return ["taskset", "-c", f"{first_core}-{first_core + core_count - 1}", *command]


def run_benchmark(arguments: argparse.Namespace, data_directory: str, flags: list[str]) -> dict[str, Any]:
    command = [arguments.generator or arguments.vinterdb, "bench", "--data-dir", data_directory, "--json", "--rows=20000", "--receipt-sample=1000",
               f"--threads={GENERATOR_CORE_COUNT}", f"--duration={STEP_SECONDS}s", *flags, *arguments.flags]
    pinned = pin_command(arguments.first_core + NETWORK_CORE_COUNT, GENERATOR_CORE_COUNT, command)
    return json.loads(subprocess.run(pinned, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, check=True).stdout)


def measure_burst(arguments: argparse.Namespace, data_directory: str) -> None:
    saturated = run_benchmark(arguments, data_directory, ["--connections=1000"])["steps"][0]
    capacity = round(saturated["writes"]["per_second"])
    cpu_time = next(usage["cpu_us_per_tx"] for usage in saturated["roles"] if usage["role"] == "replica")
    rates = f"--rate={capacity // 2},{3 * capacity},{capacity // 2}"
    # A node does not shed for a pool that is too small to build a queue of 150 ms.
    connection_count = min(max(6000, capacity // 2), 9900)
    report = run_benchmark(arguments, data_directory, [f"--connections={connection_count}", "--warmup=8s", rates])
    before, burst = report["steps"][0]["writes"], report["steps"][1]["writes"]
    later_p99s = [round(second["latency_ms"]["p99"]) for second in report["series"][2 * STEP_SECONDS:]]
    print(f"capacity {capacity} tx/s at {cpu_time:.1f} us; p99 at half {before['latency_ms']['p99']:.0f} ms")
    print(f"burst: {burst['per_second']:.0f} tx/s ({burst['per_second'] / capacity:.0%}), p99 {burst['latency_ms']['p99']:.0f} ms, "
          f"{burst.get('refused', 0) / STEP_SECONDS:.0f} refused/s, p99 {burst.get('refusal_latency_ms', {}).get('p99', 0):.0f} ms")
    print(f"reads: {report['steps'][1]['reads']['per_second']:.0f} per second in the burst; at the capacity, one follows each commit")
    print(f"p99 of each later second: {later_p99s}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("vinterdb", help="the executable of the nodes")
    parser.add_argument("flags", nargs="*", help="for vinterdb bench")
    parser.add_argument("--generator", help="the executable of the load generator, if it differs")
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--base-port", type=int, default=7300)
    arguments = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as data_directory:
        command = [arguments.vinterdb, "dev", "--data-dir", data_directory, f"--base-port={arguments.base_port}",
                   "--parties=1", "--replicas=1", "--log-nodes=1", "--cores-per-node=2", "--cache-mib=1024"]
        with subprocess.Popen(pin_command(arguments.first_core, NETWORK_CORE_COUNT, command), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as network:
            try:
                if not any(line.startswith("Ready") for line in network.stdout or []):
                    raise SystemExit("vinterdb dev ended before it was ready")
                measure_burst(arguments, data_directory)
            finally:
                network.send_signal(signal.SIGINT)


if __name__ == "__main__":
    main()
