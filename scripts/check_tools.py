#!/usr/bin/env python3
"""Check the auditor's, reporting and operator's tools on a local network with a table of any size, and print the time of each.

Needs vinterdb, vinterdb-audit, mariadb, mariadb-dump and openssl in PATH, and pyodbc with MariaDB Connector/ODBC.
Ten million rows need about 4 GB in the directory, which must not exist.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import time
import unittest
from collections.abc import Callable, Iterator
from pathlib import Path

import pyodbc

check = unittest.TestCase()
TIMEOUT_SECONDS = 900
UPDATED_ROW_COUNT = 100
SUM_QUERY = "SELECT COUNT(*), SUM(amount) FROM sales"
COLUMNS = "id BIGINT PRIMARY KEY, region INT NOT NULL, amount INT NOT NULL, day DATE NOT NULL"


def run_command(*arguments: object, expected_code: int = 0) -> str:
    """Return the standard output, or the standard error if expected_code is not 0."""
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
    check.assertEqual(expected_code, result.returncode, f"{arguments}: {result.stderr[-2000:]}")
    return (result.stderr if expected_code else result.stdout).strip()


def stream_lines(*arguments: object) -> Iterator[bytes]:
    with subprocess.Popen([str(argument) for argument in arguments], stdout=subprocess.PIPE) as process:
        yield from process.stdout
    check.assertEqual(0, process.returncode, arguments)


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        check.assertLess(time.monotonic(), deadline, f"timeout after {TIMEOUT_SECONDS} s")
        time.sleep(0.1)


@contextlib.contextmanager
def report_time(description: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"| {description} | {time.monotonic() - start:.2f} |", flush=True)


class Network:
    """One party with a replica node, a verifier and a log node, and the processes that the checks add."""

    def __init__(self, directory: Path, base_port: int, processes: contextlib.ExitStack) -> None:
        self.directory, self.base_port, self.processes = directory, base_port, processes
        self.start_process("dev", "--data-dir", directory, "--parties", 1, "--replicas", 1, "--log-nodes", 1, "--base-port", base_port)
        wait_until((directory / "cluster.json").exists)
        self.nodes = {node["role"]: node for node in json.loads((directory / "cluster.json").read_text())["nodes"]}
        self.genesis = ("--genesis", directory / "genesis.json")
        self.password = (directory / "secrets/party1.password").read_text().strip()
        self.port = int(re.search(r":(\d+)\)", self.nodes["replica"]["dsn"])[1])
        os.environ["VINTERDB_TOKEN"] = self.nodes["verifier"]["token"]

    def start_process(self, *arguments: object) -> subprocess.Popen:
        with open(self.directory.parent / "processes.log", "ab") as log:
            process = subprocess.Popen(["vinterdb", *map(str, arguments)], stdout=log, stderr=log)
        self.processes.callback(process.wait)
        self.processes.callback(process.terminate)
        return process

    def list_client_flags(self, *overrides: str) -> list[str]:
        return ["--no-defaults", "-h127.0.0.1", f"-P{self.port}", "-uparty1", f"-p{self.password}", *overrides, "trade"]

    def run_sql(self, statements: str, *overrides: str, expected_code: int = 0) -> str:
        return run_command("mariadb", *self.list_client_flags(*overrides), "-Ne", statements, expected_code=expected_code)

    def get_height(self) -> int:
        return int(self.run_sql("SELECT LEDGER_HEIGHT()"))

    def raise_amounts(self) -> int:
        self.run_sql(f"UPDATE sales SET amount = amount + 1 WHERE id < {UPDATED_ROW_COUNT}")
        return self.get_height()


class Checks:
    """The methods run in their order, and each leaves the table with the sum in expected_sums at its height."""

    def __init__(self, network: Network, row_count: int) -> None:
        self.network, self.row_count, self.directory = network, row_count, network.directory.parent
        self.expected_sums: dict[int, int] = {}

    def format_totals(self, height: int | None = None) -> str:
        return f"{self.row_count}\t{self.expected_sums[height or max(self.expected_sums)]}"

    def raise_amounts(self) -> None:
        total = self.expected_sums[max(self.expected_sums)] + UPDATED_ROW_COUNT
        self.expected_sums[self.network.raise_amounts()] = total

    def load_rows(self) -> None:
        path = self.directory / "sales.csv"
        with open(path, "w") as output:
            output.write("id,region,amount,day\n")
            output.writelines(f"{key},{key % 50},{key % 1000},2026-03-{1 + key % 28:02}\n" for key in range(self.row_count))
        self.network.run_sql(f"CREATE TABLE sales ({COLUMNS})")
        with report_time("`import`"):
            run_command("vinterdb", "import", path, "--table", "sales", "--data-dir", self.network.directory)
        path.unlink()
        self.expected_sums[self.network.get_height()] = sum(key % 1000 for key in range(self.row_count))
        self.raise_amounts()
        self.raise_amounts()

    def check_export(self) -> None:
        network, (first, middle, last) = self.network, self.expected_sums
        audit, backup, output = ("vinterdb-audit", *network.genesis), self.directory / "backup", self.directory / "export"
        selection = ("--database", "trade", "--height", first, "--changes-to", last, "--output", output)
        with report_time("`export --database --changes-to`"):
            run_command(*audit, "export", "--url", network.nodes["verifier"]["http_url"], *selection)
        with report_time("`verify`"):
            run_command(*audit, "verify", output)
        with report_time("`sql --export` at a height inside the range"):
            check.assertEqual(self.format_totals(middle), run_command("vinterdb", "sql", *network.genesis, "--export", output, "--height", middle, "-e", SUM_QUERY))
        changes = next(output.glob("*/changes-*.csv"))
        changes.write_text("".join(changes.read_text().splitlines(keepends=True)[:-1]))
        with report_time("`verify` rejects a missing change"):
            run_command(*audit, "verify", output, expected_code=1)
        shutil.rmtree(output)
        with report_time("`backup`"):
            run_command("vinterdb", "backup", *network.genesis, "--data-dir", network.directory, backup)
        with report_time("`export --backup`"):
            run_command(*audit, "export", "--backup", backup, *selection)
        shutil.rmtree(output)
        shutil.rmtree(backup)

    def check_past_state(self) -> None:
        height = min(self.expected_sums)
        with report_time("A sum under `ledger_as_of`"):
            check.assertEqual(self.format_totals(height), self.network.run_sql(f"SET ledger_as_of = {height}; {SUM_QUERY}"))
        row_count, total, has_height = 0, 0, False
        with report_time("`mariadb-dump` of that height"):
            for line in stream_lines("mariadb-dump", *self.network.list_client_flags(f"-uparty1+as_of={height}", "--single-transaction")):
                has_height = has_height or f"ledger height {height} ".encode() in line
                amounts = re.findall(rb"\(\d+,\d+,(\d+),'", line)
                row_count, total = row_count + len(amounts), total + sum(map(int, amounts))
        check.assertEqual((True, self.format_totals(height)), (has_height, f"{row_count}\t{total}"))

    def check_feed(self) -> None:
        feed = ("vinterdb", "feed", "trade.*", "--snapshot", "--format", "debezium", "--data-dir", self.network.directory, "--cursor-file", self.directory / "cursor")
        amounts: list[int] = []

        def apply_event(line: bytes) -> None:
            if line.rfind(b'"op":"r"') > 0:  # A JSON parser would take most of the time.
                key, amount = re.search(rb'"after":\{"id":(\d+),"region":\d+,"amount":(\d+)', line).groups()
                check.assertEqual(len(amounts), int(key))
                amounts.append(int(amount))
            else:
                event = json.loads(line)
                check.assertEqual(("u", amounts[event["after"]["id"]]), (event["op"], event["before"]["amount"]))
                amounts[event["after"]["id"]] = event["after"]["amount"]

        with report_time("`feed --snapshot --format debezium` into Python, with a write during it and a resumption"):
            for line in stream_lines(*feed):
                if not amounts:
                    self.raise_amounts()
                apply_event(line)
            self.raise_amounts()
            for line in stream_lines(*feed):
                apply_event(line)
        check.assertEqual(self.format_totals(), f"{len(amounts)}\t{sum(amounts)}")

    def check_odbc(self) -> None:
        network = self.network
        source = f"DRIVER={{MariaDB Unicode}};SERVER=127.0.0.1;PORT={network.port};UID=party1;PWD={network.password};DATABASE=trade"
        with contextlib.closing(pyodbc.connect(source, autocommit=True)) as connection:
            cursor = connection.cursor()
            with report_time("ODBC: `SQLColumns`"):
                check.assertEqual(["id", "region", "amount", "day"], [row.column_name for row in cursor.columns("sales", "trade")])
            with report_time("ODBC: every row, with escapes and a running sum by `:=`"):
                cursor.execute("SET @total = 0")
                cursor.execute("SELECT @total := @total + amount FROM sales WHERE day >= {d '2026-03-01'} AND {fn YEAR(day)} = 2026")
                row_count, total = 0, 0
                while rows := cursor.fetchmany(10_000):
                    row_count, total = row_count + len(rows), rows[-1][0]
            check.assertEqual(self.format_totals(), f"{row_count}\t{total}")

    def check_temporary_table(self) -> None:
        height, cost_count = self.network.get_height(), min(self.row_count, 1_000_000)
        with report_time(f"A temporary table of {cost_count:,} rows, joined with every row"):
            check.assertEqual(self.format_totals(), self.network.run_sql(
                f"CREATE TEMPORARY TABLE costs (PRIMARY KEY (id)) SELECT id, region AS cost FROM sales WHERE id < {cost_count};"
                f"SELECT COUNT(*), SUM(amount) FROM sales JOIN costs ON costs.id = sales.id % {cost_count} AND cost = region"))
        check.assertIn("1235", self.network.run_sql("CREATE TABLE costs (id INT PRIMARY KEY) ENGINE=MEMORY", expected_code=1))
        check.assertEqual("0", self.network.run_sql(f"SELECT COUNT(*) FROM ledger.transactions WHERE height > {height}"))

    def check_read_only_node(self) -> None:
        """The added node also has the logs and a certificate that expires in a week."""
        network, output, port = self.network, self.directory / "reports", self.network.base_port + 100
        authority = ("--config", network.directory / "party1-replica1.toml", "--admin-key", network.directory / "secrets/party1.key")
        run_command("vinterdb", "key", "add", "reports", "--role", "replica", "--read-only", "--address", f"127.0.0.1:{port}", "--output", output, *authority)
        for name in ("server", "erp"):
            run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", 7, "-subj", f"/CN={name}",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", output / f"{name}.key", "-out", output / f"{name}.crt")
        config = output / "reports.toml"
        settings = config.read_text().replace("[sql]\n", '[sql]\naccess_log = true\nslow_query_ms = 200\nclient_ca_file = "erp.crt"\n')
        config.write_text(settings + '\n[tls]\ncertificate_file = "server.crt"\nkey_file = "server.key"\n')
        sql_port = re.search(r'\[sql\][^\[]*listen = "[^"]*:(\d+)"', settings)[1]
        flags = (f"-P{sql_port}", f"--ssl-ca={output}/server.crt")

        def has_current_totals() -> bool:
            command = ["mariadb", *network.list_client_flags(*flags), "-Ne", f"{SUM_QUERY} WHERE NOT LEDGER_IS_STALE()"]
            return subprocess.run(command, capture_output=True, text=True, check=False).stdout.strip() == self.format_totals()

        with report_time("`key add --read-only`: from the node's start to a current sum"):
            node = network.start_process("replica", "--config", config)
            wait_until(has_current_totals)
        check.assertIn("1290", network.run_sql("DELETE FROM sales WHERE id = 1", *flags, expected_code=1))
        node.terminate()
        node.wait()
        with report_time("`key move`, a write, the restart and a current sum"):
            run_command("vinterdb", "key", "move", "reports", "--address", f"127.0.0.1:{port + 10}", *authority)
            shutil.copy(next(network.directory.glob("secrets/reports*membership*")), next(output.glob("*membership*")))
            self.raise_amounts()
            network.start_process("replica", "--config", config)
            wait_until(has_current_totals)
        self.check_access(flags, (f"--ssl-cert={output}/erp.crt", f"--ssl-key={output}/erp.key"))
        check.assertIn("verifier", run_command("vinterdb", "key", "revoke", "party1-verifier", *authority, expected_code=2))

    def check_access(self, flags: tuple[str, ...], certificate: tuple[str, ...]) -> None:
        network, clerk = self.network, (*flags, "-uclerk", "-pa long password")
        network.run_sql("CREATE ROLE reader; GRANT SELECT ON trade.* TO reader;"
                        "CREATE USER clerk IDENTIFIED BY 'a long password' REQUIRE SUBJECT '/CN=erp'; GRANT reader TO clerk; SET DEFAULT ROLE reader TO clerk")
        with report_time("A sum with a role and a client certificate"):
            check.assertEqual(self.format_totals(), network.run_sql(SUM_QUERY, *clerk, *certificate))
        check.assertIn("1045", network.run_sql(SUM_QUERY, *clerk, expected_code=1))
        check.assertIn("1044", network.run_sql(f"SET ROLE NONE; {SUM_QUERY}", *clerk, *certificate, expected_code=1))
        with report_time("`EXPLAIN ANALYZE` of a grouped scan"):
            check.assertRegex(network.run_sql("EXPLAIN ANALYZE SELECT region, SUM(amount) FROM sales GROUP BY 1", *flags), rf"rows={self.row_count}\b")
        with report_time("20 wrong passwords in a row"):
            for _ in range(20):
                check.assertIn("1045", network.run_sql("SELECT 1", *clerk, *certificate, "-pwrong", expected_code=1))
        network.run_sql("SELECT SLEEP(0.3)", *flags)
        log = self.directory / "processes.log"
        for pattern in ("SQL login.*clerk", "SQL statement.*clerk.*trade.sales", "SQL statement.*clerk.*1044", "slow SQL statement.*SLEEP", "SQL authentication failed", "WARN.*certificate.*expire"):
            wait_until(lambda pattern=pattern: re.search(pattern, log.read_text()) is not None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rows", type=int, default=1000, help="a multiple of 1,000")
    parser.add_argument("--base-port", type=int, default=7300)
    parser.add_argument("--keep-running", action="store_true", help="after the checks, serve the console until SIGINT")
    options = parser.parse_args()
    options.directory.mkdir()
    with contextlib.ExitStack() as processes:
        checks = Checks(Network(options.directory.resolve() / "network", options.base_port, processes), options.rows)
        print(f"| {options.rows:,} rows | Seconds |\n|---|--:|")
        for run_check in (checks.load_rows, checks.check_export, checks.check_past_state, checks.check_feed, checks.check_odbc,
                          checks.check_temporary_table, checks.check_read_only_node):
            run_check()
        print("All checks passed.", flush=True)
        with contextlib.suppress(KeyboardInterrupt):
            while options.keep_running:
                time.sleep(60)


if __name__ == "__main__":
    main()
