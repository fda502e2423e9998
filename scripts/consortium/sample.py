#!/usr/bin/env python3
"""Prints the counters of a machine and its node as one JSON line every 5 s, until the node exits.

usage: sample.py MANIFEST NODE_NAME NODE_PID
"""
import json
import re
import ssl
import sys
import time
import urllib.request
from pathlib import Path

INTERVAL_SECONDS = 5
STAGE_PATTERN = re.compile(r'^vinterdb_commit_stage_seconds_(sum|count)\{stage="(\w+)"\} (\S+)$', re.MULTILINE)
METRIC_PATTERN = re.compile(r"^vinterdb_(leader|height|withdrawal|machine_delay_seconds|ledger_fetched_bytes_total|local_bytes|network_sent_bytes_total|disk_written_bytes_total) (\S+)$", re.MULTILINE)


def read_pressure_microseconds(resource: str) -> int:
    """Returns the time in which some task waited for resource, or 0 if the kernel does not count that."""
    try:
        return int(Path("/proc/pressure", resource).read_text().splitlines()[0].rsplit("=", 1)[1])
    except OSError:
        return 0


def main() -> None:
    manifest_path, node_name, node_pid = sys.argv[1:]
    node = next(node for node in json.loads(Path(manifest_path).read_text())["nodes"] if node["name"] == node_name)
    context = ssl.create_default_context(cafile=node["ca_file"])
    while True:
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        try:
            process_fields = Path("/proc", node_pid, "stat").read_text().split()
        except OSError:
            return
        user, nice, system, _, _, irq, soft_irq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
        sample = {
            "time": round(time.time(), 2),
            "ticks": {"busy": user + nice + system + irq + soft_irq, "steal": steal, "user": int(process_fields[13]), "kernel": int(process_fields[14])},
            "pressure_microseconds": {resource: read_pressure_microseconds(resource) for resource in ("cpu", "io")},
        }
        try:
            with urllib.request.urlopen(node["http_url"] + "/metrics", context=context, timeout=3) as response:
                text = response.read().decode()
        except OSError as error:
            print(f"read the metrics of {node_name}: {error}", file=sys.stderr)
            continue
        sample["metrics"] = {name: float(value) for name, value in METRIC_PATTERN.findall(text)}
        sample["stages"] = {f"{stage}_{kind}": round(float(value), 3) for kind, stage, value in STAGE_PATTERN.findall(text)}
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
