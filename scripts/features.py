#!/usr/bin/env python3
"""Times each feature at two sizes through its command-line interface, beside single-node MariaDB where it has the feature.

Times include starting the client. A query whose result differs between the two systems fails the run.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

import compare
import peers

SCHEMA = """
CREATE TABLE sellers (id INT PRIMARY KEY, region INT NOT NULL);
CREATE TABLE offers (id INT PRIMARY KEY, ask INT NOT NULL, seller INT NOT NULL, price DECIMAL(12,2) NOT NULL,
                     note VARCHAR(64) NOT NULL, KEY by_ask (ask));
CREATE TABLE loaded LIKE offers;
CREATE TABLE imported LIKE offers;
"""
SELLER_COUNT = 1000
LOAD_CHUNK_ROWS = 20_000

Step = tuple[str, Callable[[], object]]


def run_sql(servers: peers.Servers, script: str) -> str:
    command = ["mariadb", "--no-defaults", "-BN", "--local-infile", "-h127.0.0.1", f"-P{servers.ports[0]}",
               f"-u{servers.user}", f"-p{servers.password}", servers.database]
    return subprocess.run(command, input=script, stdout=subprocess.PIPE, text=True, check=True).stdout


def write_offers(path: Path, row_count: int, seed: int) -> None:
    generator = random.Random(seed)
    with path.open("w") as output:
        output.write("id,ask,seller,price,note\n")
        for key in range(1, row_count + 1):
            output.write(f"{key},{generator.randrange(row_count // 10)},{generator.randrange(SELLER_COUNT)},"
                         f"{generator.randrange(100_000) / 100:.2f},note {generator.getrandbits(96):x}\n")


def list_sql_steps(servers: peers.Servers, csv_file: Path, row_count: int) -> Iterator[Step]:
    run_sql(servers, SCHEMA + "INSERT INTO sellers VALUES " + ",".join(f"({key},{key % 20})" for key in range(SELLER_COUNT)))
    tenth = row_count // 10
    lines, load_script = csv_file.read_text().splitlines(keepends=True)[1:], ""
    for start in range(0, row_count, LOAD_CHUNK_ROWS):
        chunk_file = csv_file.with_suffix(f".{start}.csv")
        chunk_file.write_text("".join(lines[start:start + LOAD_CHUNK_ROWS]))
        load_script += f"LOAD DATA LOCAL INFILE '{chunk_file}' INTO TABLE offers FIELDS TERMINATED BY ',';"
    for name, script in {
        "LOAD DATA LOCAL, 20,000 rows each": load_script,
        "Primary key range, 10% of rows": f"SELECT * FROM offers WHERE id BETWEEN {tenth} AND {2 * tenth} ORDER BY id",
        "Secondary index range, 1%": f"SELECT * FROM offers WHERE ask < {tenth // 100} ORDER BY ask, id",
        "Filtered SUM, all rows": "SELECT COUNT(*), SUM(price) FROM offers WHERE price > 500",
        "GROUP BY, 1,000 groups": "SELECT seller, COUNT(*), MAX(price) FROM offers GROUP BY seller ORDER BY seller",
        "Top 10 without an index": "SELECT * FROM offers ORDER BY price, id LIMIT 10",
        "Join and GROUP BY, all rows":
            "SELECT region, SUM(price) FROM offers JOIN sellers ON sellers.id = seller GROUP BY region ORDER BY region",
        "UPDATE of 2% in one transaction": f"UPDATE offers SET price = price + 1 WHERE id <= {tenth // 5}",
        "INSERT ... SELECT of 2%": f"INSERT INTO loaded SELECT * FROM offers WHERE id <= {tenth // 5}",
        "Serial commits on one row, 0.2%": "UPDATE offers SET price = price + 1 WHERE id = 7;" * (tenth // 50),
        "CREATE INDEX": "CREATE INDEX by_seller ON offers (seller, price)",
    }.items():
        yield name, lambda: run_sql(servers, script)


def is_ready(url: str) -> bool:
    try:
        return urllib.request.urlopen(url + "/readyz").status == 200
    except OSError:
        return False


def restart_node(node: dict, scratch_directory: Path) -> None:
    with peers.run_server(node["command"], scratch_directory / "restart.log", lambda: is_ready(node["http_url"])):
        pass


def list_ledger_steps(servers: peers.Servers, binary: str, network: Path, csv_file: Path) -> Iterator[Step]:
    nodes = {node["name"]: node for node in json.loads((network / "cluster.json").read_text())["nodes"]}
    verifier, scratch_directory, genesis = nodes["party1-verifier"], csv_file.parent, f"--genesis={network}/genesis.json"
    height = int(run_sql(servers, "SELECT MIN(ledger_height) FROM LEDGER_HISTORY('offers', 7) WHERE ledger_operation = 'update'")) - 1

    def run_command(*command: str) -> None:
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def run_audit(output_name: str, *arguments: str) -> None:
        run_command(binary + "-audit", genesis, *arguments, "--table=trade.offers", "--url", verifier["http_url"],
                    "--token", verifier["token"], f"--output={scratch_directory / output_name}")

    yield "Filtered SUM AS OF a past height", lambda: run_sql(servers, f"SELECT SUM(price) FROM offers AS OF {height} WHERE price > 500")
    yield "LEDGER_HISTORY of that one row", lambda: run_sql(servers, "SELECT * FROM LEDGER_HISTORY('offers', 7)")
    yield "Proof of a past row", lambda: run_audit("row.json", "prove", "--key=7", f"--height={height}")
    yield "Proof of an index range", lambda: run_audit("range.json", "prove", "--index=by_ask", "--key=42", f"--height={height}")
    yield "Export", lambda: run_audit("export", "export")
    yield "Verify the export", lambda: run_command(binary + "-audit", genesis, "verify", str(scratch_directory / "export"))
    yield "Change feed, all changes", lambda: run_command(binary, "feed", f"--data-dir={network}", "trade.offers")
    yield "vinterdb import", lambda: run_command(binary, "import", f"--data-dir={network}", "--table=imported", str(csv_file))
    yield "Backup of twice the rows", lambda: run_command(binary, "backup", genesis, f"--data-dir={network}", str(scratch_directory / "backup"))

    replica = nodes["party1-replica3"]
    os.kill(replica["pid"], signal.SIGKILL)
    time.sleep(1)
    yield "Start after SIGKILL, and stop", lambda: restart_node(replica, scratch_directory)
    shutil.rmtree(replica["data_dir"])
    yield "Start on an empty disk, and stop", lambda: restart_node(replica, scratch_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=str(Path(__file__).resolve().parents[1] / "bin" / "vinterdb"))
    parser.add_argument("--rows", nargs="+", type=int, default=[100_000, 1_000_000], help="default %(default)s")
    peers.add_server_arguments(parser)
    arguments = parser.parse_args()
    peers.exit_on_signals()
    runs = [(row_count, system) for row_count in arguments.rows for system in ("vinterdb", "mariadb")]
    seed = random.getrandbits(32)
    milliseconds: dict[str, dict[tuple[int, str], float]] = {}
    results: dict[tuple[str, int], object] = {}
    for row_count, system in runs:
        with compare.run_system(system, arguments) as (servers, target), tempfile.TemporaryDirectory(dir=arguments.parent_directory) as scratch:
            csv_file = Path(scratch, "offers.csv")
            write_offers(csv_file, row_count, seed)
            step_lists = [list_sql_steps(servers, csv_file, row_count)]
            if system == "vinterdb":
                step_lists.append(list_ledger_steps(servers, arguments.binary, Path(target[1]), csv_file))
            for name, run_step in (step for steps in step_lists for step in steps):
                start = time.monotonic()
                result = run_step()
                milliseconds.setdefault(name, {})[row_count, system] = elapsed = 1000 * (time.monotonic() - start)
                print(f"{system}, {row_count} rows: {name}: {elapsed:.0f} ms", file=sys.stderr)
                if results.setdefault((name, row_count), result) != result:
                    sys.exit(f"{name}: the systems' results differ at row_count={row_count}, seed={seed}")
    print("| Milliseconds | " + " | ".join(f"{system}, {row_count:,} rows" for row_count, system in runs) + " |\n|---|" + "--:|" * len(runs))
    for name, times in milliseconds.items():
        print(f"| {name} | " + " | ".join(f"{times[run]:,.0f}" if run in times else "" for run in runs) + " |")


if __name__ == "__main__":
    main()
