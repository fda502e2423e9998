#!/usr/bin/env python3
"""Assigns the nodes of the main job's network to machines.

`topology.py plan` lists the machines to provide. `topology.py hosts FILE` reads their host names, one per line and in
that order, and prints the hosts.json that machine.py and report.py need.
"""
import argparse
import json
from dataclasses import dataclass
from pathlib import Path

COORDINATOR = "coordinator"
LOG_SITES = ["log-a", "log-a", "log-b", "log-b", "log-c"]
# The round trips from a party's site to the log, in ms. The busiest party is at the first.
ROUND_TRIPS = [30, 20, 25, 35, 40]


@dataclass(frozen=True)
class Machine:
    node_name: str
    # A replica node has 4 cores, and its load generator the others.
    core_count: int
    site: str


def list_machines(party_count: int) -> list[Machine]:
    """Machines of equal size and site are adjacent."""
    machines = [Machine(f"log{number}", 8, site) for number, site in enumerate(LOG_SITES, 1)]
    for site_index, round_trip in enumerate(ROUND_TRIPS):
        site = f"rtt{round_trip}"
        parties = [party for party in range(1, party_count + 1) if (party - 1) * len(ROUND_TRIPS) // party_count == site_index]
        if site_index == 0:
            machines += [Machine(name, 8, site) for name in ("party1-replica1", "party1-replica2", "party1-replica3", COORDINATOR)]
        machines += [Machine(f"party{party}-verifier", 4, site) for party in parties]
        machines += [Machine(f"party{party}-replica{number}", 5, site) for party in parties if party > 1 for number in (1, 2, 3)]
    return machines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("plan").add_argument("--parties", type=int, default=40)
    commands.add_parser("hosts").add_argument("file", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "plan":
        for machine in list_machines(arguments.parties):
            print(machine.node_name, machine.core_count, machine.site, sep="\t")
        return
    hosts = arguments.file.read_text(encoding="utf-8-sig").split()
    party_count, remainder = divmod(len(hosts) - len(LOG_SITES) - 1, 4)
    if party_count < 1 or remainder or len(set(hosts)) < len(hosts):
        parser.error(f"{arguments.file} has {len(set(hosts))} distinct hosts in {len(hosts)} lines, expected {len(LOG_SITES) + 1} and 4 per party")
    print(json.dumps({machine.node_name: host for machine, host in zip(list_machines(party_count), hosts)}, indent=1))


if __name__ == "__main__":
    main()
