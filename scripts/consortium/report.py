#!/usr/bin/env python3
"""Prints where the time went in each step of a run on many machines, as Markdown."""
import argparse
import json
import math
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from machine import get_role
from topology import COORDINATOR

TICKS_PER_SECOND = 100
# The stages at a transaction's origin. Those from "submit" to "propagate" add up to "order".
STAGES = ["queue", "order", "submit", "distribute", "replicate", "send", "deliver", "relay", "receive", "propagate", "replay", "siblings"]
LAST_MACHINE_COUNT = 8


@dataclass
class Measurement:
    """One machine in one step."""
    name: str
    usage: dict[str, float]
    stage_milliseconds: dict[str, float]
    is_leader: bool
    floor_milliseconds: list[float]
    # writes is the step of the machine's load generator, if it has one.
    writes: dict[str, Any] | None

    def get_group(self) -> str:
        if self.name.startswith("party1-replica"):
            return "Busiest party's replica node"
        return {"log": "Log leader" if self.is_leader else "Log follower", "replica": "Other replica node", "verifier": "Verifier"}[get_role(self.name)]


def measure_machine(name: str, directory: Path, run_name: str, step_index: int, start_time: float, end_time: float) -> Measurement | None:
    """Returns None if the node answered fewer than two samples."""
    samples = [json.loads(line) for line in (directory / "samples.jsonl").read_text().splitlines()]
    samples = [sample for sample in samples if start_time <= sample["time"] <= end_time]
    if len(samples) < 2:
        return None
    first, last = samples[0], samples[-1]

    def get_rate(group: str, key: str) -> float:
        return (last[group].get(key, 0) - first[group].get(key, 0)) / (last["time"] - first["time"])

    cores = {key: get_rate("ticks", key) / TICKS_PER_SECOND for key in last["ticks"]}
    usage = {
        "Computing, cores": cores["user"], "Kernel": cores["kernel"], "Other processes": cores["busy"] - cores["user"] - cores["kernel"], "Steal": cores["steal"],
        "Share waiting for a core": get_rate("pressure_microseconds", "cpu") / 1e6, "For the disk": get_rate("pressure_microseconds", "io") / 1e6,
        "Sent, MB/s": get_rate("metrics", "network_sent_bytes_total") / 1e6,
    }
    stages = {stage: 1000 * get_rate("stages", f"{stage}_sum") / rate for stage in STAGES if (rate := get_rate("stages", f"{stage}_count"))}
    floor, writes = [], None
    if get_role(name) == "replica":
        probes = [line.split() for line in (directory / "floor.txt").read_text().splitlines()]
        floor = [float(latency) for probe_time, latency in probes if start_time <= int(probe_time) <= end_time]
        if content := (directory / f"{run_name}.json").read_text():
            writes = json.loads(content)["steps"][step_index]["writes"]
    return Measurement(name, usage, stages, bool(last["metrics"].get("leader")), floor, writes)


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))] if values else math.nan


def print_table(header: list[str], rows: list[list[str]]) -> None:
    print()
    for cells in (header, ["---"] + ["--:"] * (len(header) - 1), *rows):
        print(f"| {' | '.join(cells)} |")


def print_phases(origins: list[Measurement]) -> None:
    columns = {f"`{stage}`": [origin.stage_milliseconds[stage] for origin in origins if stage in origin.stage_milliseconds] for stage in STAGES}
    for percentile in ("p50", "p99"):
        columns[f"Whole transaction, {percentile}"] = [origin.writes["latency_ms"][percentile] for origin in origins]
    print_table(["Phase, ms per machine", "Half of the machines", "90%", "Last"],
                [[label, *(f"{get_quantile(values, fraction):.1f}" for fraction in (0.5, 0.9, 1))] for label, values in columns.items() if values])


def print_usage(machines: list[Measurement]) -> None:
    labels, rows = list(machines[0].usage), []
    for group in sorted({machine.get_group() for machine in machines}):
        columns = [[machine.usage[label] for machine in machines if machine.get_group() == group] for label in labels]
        rows.append([group, *(f"{get_quantile(values, 0.5):.2f} ({max(values):.2f})" for values in columns)])
    print_table(["Median machine (highest)", *labels], rows)


def print_last_machines(origins: list[Measurement]) -> None:
    stages, rows = ["order", "replay", "siblings"], []
    for origin in sorted(origins, key=lambda origin: -origin.writes["latency_ms"]["p99"])[:LAST_MACHINE_COUNT]:
        party_prefix = origin.name.split("replica")[0]
        sibling_steal = max((other.usage["Steal"] for other in origins if other is not origin and other.name.startswith(party_prefix)), default=math.nan)
        rows.append([origin.name, *(f"{origin.writes['latency_ms'][percentile]:.0f}" for percentile in ("p50", "p99")),
                     *(f"{value:.2f}" for value in (origin.usage["Computing, cores"] + origin.usage["Kernel"], origin.usage["Steal"], sibling_steal)),
                     *(f"{origin.stage_milliseconds.get(stage, math.nan):.0f}" for stage in stages)])
    print_table(["Last machines", "p50", "p99", "Node's cores", "Steal", "A sibling's steal", *(f"`{stage}`" for stage in stages)], rows)


def print_step(step: dict[str, Any], machines: list[Measurement]) -> None:
    origins, writes = [machine for machine in machines if machine.writes], step["writes"]
    # A machine's probes count in proportion to its commits, as its transactions do.
    least_count = max(1, get_quantile([origin.writes["completed"] for origin in origins], 0.1))
    floor = [latency for origin in origins for latency in origin.floor_milliseconds * round(origin.writes["completed"] / least_count)]
    print(f"\n### {step['offered_rate']} tx/s offered\n")
    print(f"{writes['per_second']:.0f} tx/s committed, {writes.get('refused', 0)} refused and {writes['timed_out']} timed out. Latency: p50 {writes['latency_ms']['p50']:.0f} ms, p99 {writes['latency_ms']['p99']:.0f}. "
          f"Floor: p50 {get_quantile(floor, 0.5):.0f}, p99 {get_quantile(floor, 0.99):.0f}. "
          f"The slowest verifier's lag: p99 {step.get('countersignature_lag_ms', {}).get('p99', math.nan):.0f}. "
          f"A quorum's: {step.get('quorum_lag_p99_ms', math.nan):.0f}.")
    print_phases(origins)
    print_usage(machines)
    print_last_machines(origins)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_name")
    parser.add_argument("output_directories", type=Path, nargs="+", help="those of all machines")
    arguments = parser.parse_args()
    directories = {(directory / "node-name").read_text(): directory for directory in arguments.output_directories}
    report = json.loads((directories.pop(COORDINATOR) / f"{arguments.run_name}.json").read_text())
    print("Failed checks:", ", ".join(check["name"] for check in report["checks"] if not check["passed"]) or "none")
    start_time = datetime.fromisoformat(report["start_time"]).timestamp()
    for index, step in enumerate(report["steps"]):
        end_time = start_time + step["duration_seconds"]
        machines = {name: measure_machine(name, directory, arguments.run_name, index, start_time, end_time) for name, directory in directories.items()}
        if not any(machines.values()):
            parser.error(f"step {index + 1} lasts {step['duration_seconds']} s, which is too short for two samples")
        print_step(step, [machine for machine in machines.values() if machine])
        if silent_names := [name for name, machine in machines.items() if not machine]:
            print("\nWithout samples:", ", ".join(silent_names))
        start_time = end_time


if __name__ == "__main__":
    main()
