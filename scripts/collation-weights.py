#!/usr/bin/env python3
"""Writes a weight file and an expansion file of proof/table/weights from a MySQL 8 server's WEIGHT_STRING.

Usage: collation-weights.py COLLATION OUTPUT_PREFIX MYSQL_COMMAND...
docs/reference/row-format.md specifies the files.
"""
import subprocess
import sys

CODE_POINT_COUNT = 0x110000
SURROGATES = range(0xD800, 0xE000)
IMPLICIT_LEAD_WEIGHTS = range(0xFB00, 0xFC00)


def query_primary_weights(collation, mysql_command):
    """Returns the tuple of primary weights of each code point. An implicit pair counts as one weight."""
    query = f"""WITH RECURSIVE digit (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM digit WHERE n < 127),
        point (n) AS (SELECT a.n << 14 | b.n << 7 | c.n FROM digit a, digit b, digit c WHERE a.n < {CODE_POINT_COUNT >> 14})
        SELECT n, HEX(WEIGHT_STRING(CAST(CHAR(n USING utf32) AS CHAR(32) CHARACTER SET utf8mb4) COLLATE {collation}))
        FROM point WHERE n NOT BETWEEN {SURROGATES[0]} AND {SURROGATES[-1]}"""
    primaries = {}
    for line in subprocess.check_output([*mysql_command, "--skip-column-names", "-e", query], text=True).splitlines():
        code_point, digits = line.split("\t")
        units = iter(int(digits[offset:offset + 4], 16) for offset in range(0, len(digits), 4))
        primaries[int(code_point)] = tuple(unit << 16 | (next(units) if unit in IMPLICIT_LEAD_WEIGHTS else 0) for unit in units)
    return dict(sorted(primaries.items()))


def encode_uvarint(number):
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + encode_uvarint(number >> 7)


def encode_runs(weights):
    encoded, start, previous_weight = bytearray(), 0, 0
    while start < len(weights):
        step = int(weights[start + 1:start + 2] == [weights[start] + 1])
        end = start + 1
        while end < len(weights) and weights[end] == weights[end - 1] + step:
            end += 1
        difference = weights[start] - previous_weight
        encoded += encode_uvarint(2 * (end - start) + step) + encode_uvarint(difference << 1 ^ difference >> 63)
        start, previous_weight = end, weights[start]
    return encoded


def main():
    collation, output_prefix, *mysql_command = sys.argv[1:]
    primaries = query_primary_weights(collation, mysql_command)
    lowest_code_points = {weights[0]: code_point for code_point, weights in reversed(primaries.items()) if len(weights) == 1}
    ranks = {(primary,): rank for rank, primary in enumerate(sorted(lowest_code_points), 1)}
    with open(output_prefix + ".bin", "wb") as output:
        output.write(encode_runs([ranks.get(primaries.get(code_point), 0) for code_point in range(CODE_POINT_COUNT)]))
    with open(output_prefix + "_expansions.bin", "wb") as output:
        previous_code_point = 0
        for code_point, weights in primaries.items():
            if len(weights) > 1:
                text = "".join(chr(lowest_code_points[primary]) for primary in weights).encode()
                output.write(encode_uvarint(code_point - previous_code_point) + encode_uvarint(len(text)) + text)
                previous_code_point = code_point


if __name__ == "__main__":
    main()
