"""Exercises PyMySQL with its default of autocommit=False, and prints one receipt."""

import datetime
import decimal
import os
import unittest

import pymysql

check = unittest.TestCase()


def open_connection() -> pymysql.Connection:
    settings = {name: os.environ["DB_" + name.upper()] for name in ("host", "user", "password")}
    return pymysql.connect(port=int(os.environ["DB_PORT"]), database=os.environ["DB_NAME"], **settings)


def fetch_rows(connection: pymysql.Connection, statement: str) -> tuple:
    with connection.cursor() as cursor:
        cursor.execute(statement)
        return cursor.fetchall()


first, second = open_connection(), open_connection()
fetch_rows(first, """CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(20), price DECIMAL(21,4), ratio DOUBLE,
    day DATE, created DATETIME(6), duration TIME, payload BLOB)""")
expected = (
    (1, "björk '\\ 🌳", decimal.Decimal("12345678901234567.0001"), 0.1, datetime.date(2027, 1, 8),
     datetime.datetime(2027, 1, 8, 12, 0, 0, 1), datetime.timedelta(hours=30), b"\x00\xff'"),
    (2, None, None, None, None, None, None, None),
)
check.assertEqual(2, first.cursor().executemany("INSERT INTO items VALUES (%s, %s, %s, %s, %s, %s, %s, %s)", expected))
check.assertEqual((), fetch_rows(second, "SELECT * FROM items"))
first.commit()
second.rollback()
check.assertEqual(expected, fetch_rows(second, "SELECT * FROM items ORDER BY id"))

# Write skew: each connection has read the row that the other one writes.
fetch_rows(first, "SELECT name FROM items")
fetch_rows(first, "UPDATE items SET name = 'first' WHERE id = 1")
fetch_rows(second, "UPDATE items SET name = 'second' WHERE id = 2")
first.commit()
with check.assertRaisesRegex(pymysql.OperationalError, "1213.*items"):
    second.commit()
check.assertEqual((("first",), (None,)), fetch_rows(second, "SELECT name FROM items ORDER BY id"))

with check.assertRaises(pymysql.IntegrityError):
    fetch_rows(second, "INSERT INTO items (id) VALUES (1)")

fetch_rows(first, "CREATE TABLE flags (id INT PRIMARY KEY, flag BOOLEAN)")
for query, expected_width in (("SELECT MAX(flag) FROM flags", 4), ("SELECT MAX(flag) FROM flags GROUP BY id + 1", 1),
                              ("SELECT * FROM (SELECT MAX(flag) FROM flags) maxima", 1)):
    with first.cursor() as width_cursor:
        width_cursor.execute(query)
        check.assertEqual(expected_width, width_cursor.description[0][3], query)
first.ping(reconnect=False)
print(fetch_rows(first, "SELECT LAST_RECEIPT()")[0][0])
