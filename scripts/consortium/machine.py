#!/usr/bin/env python3
"""One machine's part of a benchmark on many machines. docs/reference/benchmark.md has the steps.

BUNDLE is a directory with bin/vinterdb, bin/consortiumbench, bin/latencyfloor and hosts.json. `create` adds the network's
files to it. `start` and `bench` leave their processes running in the background, except on the coordinator.
"""
import argparse
import ipaddress
import json
import os
import resource
import shutil
import subprocess
import sys
from pathlib import Path

from topology import COORDINATOR

FLOOR_PORT = 7290
CORE_COUNTS = {"log": 8, "replica": 4, "verifier": 4}
# A node's machine has 16 GiB, or more if it also runs a load generator.
MEMORY_LIMIT = "12GiB"


def get_role(node_name: str) -> str:
    return next((role for role in CORE_COUNTS if role in node_name), COORDINATOR)


def read_hosts(bundle: Path) -> dict[str, str]:
    return json.loads((bundle / "hosts.json").read_text())


def format_subject_name(host: str) -> str:
    try:
        return f"IP:{ipaddress.ip_address(host)}"
    except ValueError:
        return f"DNS:{host}"


def create_network(bundle: Path, work_directory: Path, flags: list[str]) -> None:
    """The files are created at their later path, because the manifest has absolute paths."""
    hosts, network = read_hosts(bundle), work_directory / "network"
    roles = [get_role(name) for name in hosts]
    for directory in (network, bundle / "network"):
        shutil.rmtree(directory, ignore_errors=True)
    network.mkdir(parents=True)
    subprocess.run([bundle / "bin/consortiumbench", "create", bundle / "hosts.json", "--data-dir", network, f"--parties={roles.count('verifier')}",
                    f"--log-nodes={roles.count('log')}", "--certificate=tls.crt", "--key=tls.key", *flags], check=True)
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "30", "-subj", "/CN=benchmark",
                    "-addext", "subjectAltName=" + ",".join(map(format_subject_name, hosts.values())),
                    "-keyout", network / "tls.key", "-out", network / "tls.crt"], check=True, capture_output=True)
    shutil.move(network, bundle / "network")


class Machine:
    def __init__(self, bundle: Path, host: str, work_directory: Path, output_directory: Path, node_core_count: int | None) -> None:
        self.hosts, self.host, self.output_directory = read_hosts(bundle), host, output_directory
        names = [name for name, other in self.hosts.items() if other == host]
        if len(names) != 1:
            sys.exit(f"hosts.json assigns {len(names)} nodes to host={host}, expected 1")
        self.node_name, self.role = names[0], get_role(names[0])
        self.bundle, self.work_directory, self.network = bundle, work_directory, work_directory / "network"
        cores = sorted(os.sched_getaffinity(0))
        self.node_cores = cores[:node_core_count or CORE_COUNTS.get(self.role, len(cores))]
        self.generator_cores = cores[len(self.node_cores):] or cores
        output_directory.mkdir(parents=True, exist_ok=True)
        (output_directory / "node-name").write_text(self.node_name)

    def start_process(self, command: list[str | Path], output_name: str, cores: list[int] | None = None, error_name: str = "errors.log",
                      **environment: str) -> subprocess.Popen[bytes]:
        with open(self.output_directory / output_name, "wb") as output, open(self.output_directory / error_name, "ab") as errors:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=errors,
                                    env={**os.environ, "SSL_CERT_FILE": str(self.network / "tls.crt"), **environment},
                                    preexec_fn=(lambda: os.sched_setaffinity(0, cores)) if cores else None)

    def start_node(self, keeps_network: bool) -> None:
        if not keeps_network:
            shutil.rmtree(self.network, ignore_errors=True)
            shutil.copytree(self.bundle / "network", self.network)
            subprocess.run(["chmod", "-R", "go-rwx", self.network], check=True)
        if self.role == COORDINATOR:
            return
        node = self.start_process([self.bundle / "bin/vinterdb", self.role, "--config", self.network / f"{self.node_name}.toml"],
                                  "node.txt", self.node_cores, "node.log", GOMEMLIMIT=MEMORY_LIMIT)
        processes = [node, self.start_process([sys.executable, Path(__file__).with_name("sample.py"), self.network / "cluster.json", self.node_name, str(node.pid)], "samples.jsonl")]
        floor, addresses = self.bundle / "bin/latencyfloor", [f"{host}:{FLOOR_PORT}" for name, host in self.hosts.items() if get_role(name) == "log"]
        if self.role == "log":
            address = f"{self.host}:{FLOOR_PORT}"
            followers = addresses[1:] if address == addresses[0] else []
            processes.append(self.start_process([floor, "serve", address, self.work_directory / f"{self.node_name}.floor", *followers], "floor.txt"))
        elif self.role == "replica":
            processes.append(self.start_process([floor, "probe", addresses[0]], "floor.txt"))
        (self.output_directory / "pids").write_text("".join(f"{process.pid}\n" for process in processes))

    def run_benchmark(self, run_name: str, flags: list[str]) -> int:
        command = [self.bundle / "bin/vinterdb", "bench", "--data-dir", self.network, "--json"]
        if self.role == COORDINATOR:
            return self.start_process([*command, "--coordinator", *flags], f"{run_name}.json", error_name=f"{run_name}.log").wait()
        if self.role == "replica":
            thread_count = max(1, len(self.generator_cores) - 1)
            self.start_process([*command, "--worker", self.node_name, f"--threads={thread_count}"], f"{run_name}.json", self.generator_cores, f"{run_name}.log")
        return 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundle", type=lambda path: Path(path).resolve())
    parser.add_argument("--work-directory", type=lambda path: Path(path).resolve(), default=Path("/var/tmp/vinterdb-benchmark"),
                        help="holds the node's data, at the same path on every machine; `start` empties its subdirectory network")
    parser.add_argument("--node-cores", type=int, help="cores of the node, instead of 4, or 8 for a log node")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("create").add_argument("flags", nargs="*", help="for `consortiumbench create`, after --")
    start, bench = commands.add_parser("start"), commands.add_parser("bench")
    for command in (start, bench):
        command.add_argument("host", help="this machine's name in hosts.json")
        command.add_argument("output_directory", type=Path)
    start.add_argument("--keep-data", action="store_true", help="restart the node on its data")
    bench.add_argument("run_name")
    bench.add_argument("flags", nargs=argparse.REMAINDER, help="for `vinterdb bench` on the coordinator")
    arguments = parser.parse_args()
    if arguments.command == "create":
        return create_network(arguments.bundle, arguments.work_directory, arguments.flags)
    _, max_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptors, max_descriptors))
    machine = Machine(arguments.bundle, arguments.host, arguments.work_directory, arguments.output_directory, arguments.node_cores)
    if arguments.command == "start":
        return machine.start_node(arguments.keep_data)
    sys.exit(machine.run_benchmark(arguments.run_name, arguments.flags))


if __name__ == "__main__":
    main()
