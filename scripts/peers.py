#!/usr/bin/env python3
"""Runs a temporary MariaDB server or three-node Galera cluster on loopback until SIGINT or SIGTERM.

Both sync every commit. Needs the Debian packages mariadb-server, galera-4, rsync, lsof and iproute2.
"""

import argparse
import contextlib
import dataclasses
import getpass
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

STARTUP_TIMEOUT_SECONDS = 120
SHUTDOWN_TIMEOUT_SECONDS = 30
NODE_COUNTS = {"mariadb": 1, "galera": 3}


@dataclasses.dataclass(frozen=True)
class Servers:
    """SQL nodes on 127.0.0.1 that share one account and database."""

    ports: list[int]
    user: str
    password: str
    database: str

    def format_dsns(self) -> str:
        return ",".join(f"{self.user}:{self.password}@tcp(127.0.0.1:{port})/{self.database}" for port in self.ports)


def exit_on_signals() -> None:
    """Turns SIGINT and SIGTERM into SystemExit, so that context managers stop their servers."""
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda received, _: sys.exit(128 + received))


@contextlib.contextmanager
def run_server(command: list[str], log_file: Path, is_ready: Callable[[], bool]) -> Iterator[None]:
    """Runs command with its output in log_file, and enters once is_ready returns True."""
    with log_file.open("ab") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
    try:
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while not is_ready():
            if process.poll() is not None or time.monotonic() > deadline:
                sys.exit(f"{command[0]} is not ready (exit code {process.poll()}):\n{log_file.read_text()[-3000:]}")
            time.sleep(0.2)
        yield
    finally:
        process.terminate()
        try:
            process.wait(SHUTDOWN_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


def build_settings(peer: str, node_index: int, base_port: int, buffer_pool_mib: int) -> dict[str, object]:
    settings = {
        "bind-address": "127.0.0.1",
        "port": base_port + node_index,
        "socket": "./admin.sock",  # relative, because a socket path is limited to 107 bytes
        "skip-name-resolve": 1,
        "character-set-server": "utf8mb4",
        "max-connections": 5000,
        "max-prepared-stmt-count": 1_000_000,
        "innodb-buffer-pool-size": f"{buffer_pool_mib}M",
        "innodb-log-file-size": f"{buffer_pool_mib // 2}M",
        "innodb-flush-log-at-trx-commit": 1,
    }
    if peer == "mariadb":
        return settings | {"transaction-isolation": "SERIALIZABLE"}
    group, incremental_transfer, full_transfer = (f"127.0.0.1:{base_port + 3 * block + node_index}" for block in (1, 2, 3))
    return settings | {
        "transaction-isolation": "REPEATABLE-READ",  # the strongest level that Galera offers across nodes
        "binlog-format": "ROW",
        "innodb-autoinc-lock-mode": 2,
        "wsrep-on": 1,
        "wsrep-new-cluster": int(node_index == 0),
        "wsrep-provider": os.environ.get("GALERA_PROVIDER", "/usr/lib/galera/libgalera_smm.so"),
        "wsrep-provider-options": f"gmcast.listen_addr=tcp://{group};ist.recv_addr={incremental_transfer};gcs.fc_limit=256",
        "wsrep-cluster-name": f"peer{base_port}",
        "wsrep-cluster-address": f"gcomm://127.0.0.1:{base_port + 3}",
        "wsrep-node-name": f"node{node_index}",
        "wsrep-node-address": group,
        "wsrep-sst-method": "rsync",
        "wsrep-sst-receive-address": full_transfer,
        "wsrep-slave-threads": 16,
        "wsrep-auto-increment-control": 0,  # sysbench needs consecutive keys, and loads through one node
    }


def run_as_administrator(node_directory: Path, statements: str, check: bool = False) -> str:
    """Returns the output of statements, which is empty while the node does not accept them."""
    command = ["mariadb", "--no-defaults", "--socket=./admin.sock", f"--user={getpass.getuser()}", "-BN"]
    return subprocess.run(command, input=statements, cwd=node_directory, capture_output=True, text=True, check=check).stdout


@contextlib.contextmanager
def run_peer(peer: str, base_port: int, buffer_pool_mib: int, parent_directory: str | None) -> Iterator[Servers]:
    """Runs peer on the 12 ports from base_port on, in a new directory that is deleted afterwards."""
    # Galera's state transfer runs an rsync daemon, which cannot write root's files.
    system_user = "mysql" if os.geteuid() == 0 else getpass.getuser()
    server = shutil.which("mariadbd", path=os.environ["PATH"] + ":/usr/sbin") or sys.exit("mariadbd not found; install mariadb-server")
    readiness_query = "SHOW STATUS LIKE 'wsrep_local_state_comment'" if peer == "galera" else "SELECT 'Synced'"
    servers = Servers([base_port + index for index in range(NODE_COUNTS[peer])], "bench", secrets.token_hex(12), "bench")
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix=f"{peer}-", dir=parent_directory))).resolve()
        shutil.chown(root, system_user)
        for node_index in range(NODE_COUNTS[peer]):
            directory = root / f"node{node_index}"
            directory.mkdir()
            shutil.chown(directory, system_user)
            options = ["--no-defaults", f"--user={system_user}", f"--datadir={directory}"]
            if node_index == 0:
                install_options = ["--skip-test-db", "--skip-name-resolve", f"--auth-root-socket-user={getpass.getuser()}"]
                subprocess.run(["mariadb-install-db", *options, *install_options], stdout=subprocess.DEVNULL, check=True)
            options += [f"--{name}={value}" for name, value in build_settings(peer, node_index, base_port, buffer_pool_mib).items()]
            stack.enter_context(run_server(
                [server, *options], directory.with_suffix(".log"), lambda: "Synced" in run_as_administrator(directory, readiness_query)))
            if node_index == 0:  # The other nodes copy the account with the rest of the state.
                account = f"{servers.user}@'127.0.0.1' IDENTIFIED BY '{servers.password}'"
                run_as_administrator(directory, f"CREATE DATABASE bench; GRANT ALL ON bench.* TO {account}", check=True)
        yield servers


def add_server_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--base-port", type=int, default=13306, help="first port (default %(default)s)")
    parser.add_argument("--buffer-pool-mib", type=int, default=2048, help="InnoDB buffer pool, or VinterDB cache, per node (default %(default)s)")
    parser.add_argument("--parent-directory", help="where the temporary data is stored; choose a real disk, not tmpfs")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer", choices=NODE_COUNTS)
    add_server_arguments(parser)
    arguments = parser.parse_args()
    exit_on_signals()
    with run_peer(arguments.peer, arguments.base_port, arguments.buffer_pool_mib, arguments.parent_directory) as servers:
        print(f"Ready: vinterdb bench --dsn '{servers.format_dsns()}'", flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
