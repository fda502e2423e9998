#!/usr/bin/env python3
"""Compares the closed-loop throughput of VinterDB, three-node Galera and single-node MariaDB.

The systems run one after another on the cores of this process, each with its load generator, on a
new data directory for every workload. VinterDB runs three log nodes, three replica nodes and a verifier.
Every run is printed as a JSON line, followed by a table of each system's best connection count.
"""

import argparse
import contextlib
import copy
import dataclasses
import json
import re
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import peers

SYSTEMS = ["vinterdb", "galera", "mariadb"]
# For each workload, the connection count at which each of SYSTEMS was fastest on 32 cores. Those of tpcc are estimates.
BEST_CONNECTION_COUNTS = {
    "trade": (3072, 24, 192),
    "hot-prices": (3072, 6, 96),
    "tpcc": (192, 24, 48),
    "oltp_write_only": (768, 48, 96),
    "oltp_read_write": (48, 48, 24),
}
WORKLOADS = list(BEST_CONNECTION_COUNTS)
SYSBENCH_TABLE_COUNT = 4
SYSBENCH_WRITES_PER_TRANSACTION = 4


@dataclasses.dataclass(frozen=True)
class Measurement:
    connections: int
    transactions_per_second: float
    p99_ms: float
    abort_rate: float
    failed_checks: list[str]


@contextlib.contextmanager
def run_system(system: str, arguments: argparse.Namespace) -> Iterator[tuple[peers.Servers, list[str]]]:
    """Yields the system's SQL nodes, and the arguments that select it in `vinterdb bench`."""
    if system != "vinterdb":
        with peers.run_peer(system, arguments.base_port, arguments.buffer_pool_mib, arguments.parent_directory) as servers:
            yield servers, ["--dsn", servers.format_dsns()]
        return
    with tempfile.TemporaryDirectory(prefix="vinterdb-", dir=arguments.parent_directory) as directory:
        manifest = Path(directory, "cluster.json")
        command = [arguments.binary, "dev", "--data-dir", directory, "--parties=1", f"--base-port={arguments.base_port}",
                   f"--cache-mib={arguments.buffer_pool_mib}"]
        with peers.run_server(command, Path(directory, "dev.log"), manifest.exists):
            nodes = json.loads(manifest.read_text())["nodes"]
            dsns = [re.fullmatch(r"(\w+):(\w+)@tcp\(.*:(\d+)\)/(\w+)", node["dsn"]) for node in nodes if node["role"] == "replica"]
            yield peers.Servers([int(dsn[3]) for dsn in dsns], dsns[0][1], dsns[0][2], dsns[0][4]), ["--data-dir", directory]


def capture_output(command: list[str], accepted_exit_codes: tuple[int, ...] = (0,)) -> str:
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode not in accepted_exit_codes:
        sys.exit(f"{command[0]} {command[1]}: exit code {result.returncode}\n{result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result.stdout


def measure_bench(workload: str, target: list[str], arguments: argparse.Namespace) -> Iterator[Measurement]:
    for index, connections in enumerate(arguments.connections):
        sizes = [f"--rows={arguments.rows}"]
        if workload == "tpcc":
            sizes = [f"--warehouses={arguments.warehouses}", f"--reuse-data={index > 0}"]
        report = json.loads(capture_output(
            [arguments.binary, "bench", *target, "--json", f"--workload={workload}", *sizes,
             f"--connections={connections}", f"--duration={arguments.seconds}s"], accepted_exit_codes=(0, 1)))
        writes = report["steps"][0]["writes"]
        failed_checks = [f"{check['name']}: {check['detail']}" for check in report["checks"] if not check["passed"]]
        yield Measurement(connections, writes["per_second"], writes["latency_ms"]["p99"], writes["abort_rate"], failed_checks)


def check_sysbench_keys(servers: peers.Servers, table_size: int) -> list[str]:
    """Confirms that each key from 1 to table_size, which is all that sysbench addresses, exists on every node."""
    statements = [f"SELECT COUNT(*), MIN(id), MAX(id) FROM sbtest{index + 1}" for index in range(SYSBENCH_TABLE_COUNT)]
    failed_checks = []
    for port in servers.ports:
        client = ["mariadb", "--no-defaults", "-BN", "-h127.0.0.1", f"-P{port}", f"-u{servers.user}", f"-p{servers.password}", servers.database, "-e"]
        barrier = ["SET wsrep_sync_wait = 1"] if capture_output([*client, "SHOW VARIABLES LIKE 'wsrep_sync_wait'"]) else []
        actual = capture_output([*client, ";".join(barrier + statements)]).split()
        if actual != [str(table_size), "1", str(table_size)] * SYSBENCH_TABLE_COUNT:
            failed_checks.append(f"keys: port={port}: expected ids 1 to {table_size}, actual (count, minimum, maximum) {actual}")
    return failed_checks


def measure_sysbench(workload: str, servers: peers.Servers, arguments: argparse.Namespace) -> Iterator[Measurement]:
    with tempfile.TemporaryDirectory() as directory:
        script_file = Path(directory, "workload.lua")
        # Each thread would compile its own traces, and LuaJIT unwinds under one process-wide mutex. With
        # hundreds of threads, that stalls the client for longer than a run (journal/range-conflicts.md).
        script_file.write_text(f'jit.off()\nrequire("{workload}")\n')
        yield from measure_sysbench_script(script_file, servers, arguments)


def measure_sysbench_script(script_file: Path, servers: peers.Servers, arguments: argparse.Namespace) -> Iterator[Measurement]:
    table_size = arguments.rows // SYSBENCH_TABLE_COUNT
    command = ["sysbench", str(script_file), "--mysql-host=127.0.0.1", f"--mysql-user={servers.user}", f"--mysql-password={servers.password}",
               f"--mysql-db={servers.database}", f"--tables={SYSBENCH_TABLE_COUNT}", f"--table-size={table_size}",
               f"--rand-type={arguments.distribution}", "--rand-pareto-h=0.3", "--percentile=99", f"--time={arguments.seconds}"]
    capture_output([*command, f"--mysql-port={servers.ports[0]}", "prepare"])
    for connections in arguments.connections:
        failed_checks = check_sysbench_keys(servers, table_size)
        output = capture_output([*command, "--mysql-port=" + ",".join(map(str, servers.ports)), f"--threads={connections}", "run"])
        transaction_count, write_count, abort_count, seconds, p99_ms = (
            float(re.search(label + r":\s+([\d.]+)", output)[1])
            for label in ("transactions", "write", "ignored errors", "total time", "99th percentile"))
        # sysbench counts a statement as a write only if it affected a row.
        if write_count < 0.99 * SYSBENCH_WRITES_PER_TRANSACTION * transaction_count:
            failed_checks.append(f"row hits: only {write_count:.0f} writes affected a row in {transaction_count:.0f} transactions")
        yield Measurement(connections, transaction_count / seconds, p99_ms, abort_count / (abort_count + transaction_count),
                          failed_checks + check_sysbench_keys(servers, table_size))


def measure_workload(system: str, workload: str, arguments: argparse.Namespace) -> list[Measurement]:
    measurements = []
    arguments = copy.copy(arguments)
    arguments.connections = arguments.connections or [BEST_CONNECTION_COUNTS[workload][SYSTEMS.index(system)]]
    with run_system(system, arguments) as (servers, target):
        is_sysbench = workload.startswith("oltp_")
        for measurement in measure_sysbench(workload, servers, arguments) if is_sysbench else measure_bench(workload, target, arguments):
            print(json.dumps({"workload": workload, "system": system} | dataclasses.asdict(measurement)), flush=True)
            measurements.append(measurement)
    return measurements


def compute_median(measurements: list[Measurement], field: str = "transactions_per_second") -> float:
    return statistics.median(getattr(measurement, field) for measurement in measurements)


def select_best_runs(measurements: list[Measurement]) -> list[Measurement]:
    """Returns all runs at the connection count with the highest median throughput."""
    counts = {measurement.connections for measurement in measurements}
    return max(([run for run in measurements if run.connections == count] for count in counts), key=compute_median)


def print_summary(results: dict[tuple[str, str], list[Measurement]]) -> None:
    print("\n| Workload | System | Connections | Median tx/s | All runs | p99 ms | Aborts | Times Galera | Checks |")
    print("|---|---|--:|--:|---|--:|--:|--:|---|")
    for (workload, system), measurements in results.items():
        runs, galera = select_best_runs(measurements), results.get((workload, "galera"))
        ratio = f"{compute_median(runs) / compute_median(select_best_runs(galera)):.2f}" if galera else "-"
        failed_count = sum(bool(measurement.failed_checks) for measurement in measurements)
        checks = f"failed in {failed_count} of {len(measurements)} runs" if failed_count else "passed"
        all_runs = ", ".join(f"{run.transactions_per_second:.0f}" for run in runs)
        print(f"| {workload} | {system} | {runs[0].connections} | {compute_median(runs):.0f} | {all_runs} "
              f"| {compute_median(runs, 'p99_ms'):.1f} | {compute_median(runs, 'abort_rate'):.2%} | {ratio} | {checks} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=str(Path(__file__).resolve().parents[1] / "bin" / "vinterdb"))
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--connections", nargs="+", type=int, help="counts to try (default: each system's best on 32 cores)")
    parser.add_argument("--seconds", type=int, default=15, help="duration of each run (default %(default)s)")
    parser.add_argument("--rows", type=int, default=400_000, help="rows loaded before a run (default %(default)s)")
    parser.add_argument("--warehouses", type=int, default=12, help="of tpcc, a multiple of 3 for Galera (default %(default)s)")
    parser.add_argument("--distribution", choices=["pareto", "uniform"], default="pareto", help="of sysbench's keys (default %(default)s)")
    parser.add_argument("--rounds", type=int, default=1, help="repetitions, alternating between the systems (default %(default)s)")
    peers.add_server_arguments(parser)
    arguments = parser.parse_args()
    if not Path(arguments.binary).is_file():
        parser.error(f"binary={arguments.binary} does not exist; run `make build`")
    peers.exit_on_signals()
    results: dict[tuple[str, str], list[Measurement]] = {}
    for workload in arguments.workloads:
        for system in arguments.systems * arguments.rounds:
            results.setdefault((workload, system), []).extend(measure_workload(system, workload, arguments))
    print_summary(results)
    # Galera is not serializable, so its failed checks are reported but expected.
    sys.exit(any(run.failed_checks for (_, system), runs in results.items() if system != "galera" for run in runs))


if __name__ == "__main__":
    main()
