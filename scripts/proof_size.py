#!/usr/bin/env python3
"""Print the bytes of hashes in proof documents of type rows, by part.

Usage: scripts/proof_size.py FILE...
"""

import json
import re
import sys
from pathlib import Path

HASH_BYTES = 32


def count_hash_bytes(value: object) -> int:
    return HASH_BYTES * len(re.findall(r'"[0-9a-f]{64}"', json.dumps(value)))


def describe_document(path: Path) -> str:
    document = json.loads(path.read_text())
    key_index = document.get("key_index", {})
    base_runs, runs = key_index.get("base_runs", []), key_index.get("runs") or []
    parts = {
        f"{len(base_runs)} base runs": count_hash_bytes([base_runs, key_index.get("base_run_proofs")]),
        f"{len(runs)} other runs": count_hash_bytes([runs, key_index.get("run_proofs")]),
        "rows": count_hash_bytes([document.get("rows"), document.get("later_rows")]),
    }
    total = count_hash_bytes(document)
    parts["anchor"] = total - sum(parts.values())
    details = ", ".join(f"{name} {size}" for name, size in parts.items())
    return f"{path}: {total} bytes of hashes ({details}); the file has {path.stat().st_size} bytes"


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    for argument in sys.argv[1:]:
        print(describe_document(Path(argument)))
