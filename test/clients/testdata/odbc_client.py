"""Exercises MariaDB Connector/ODBC through pyodbc, and prints one receipt."""

import datetime
import decimal
import os
import unittest

import pyodbc

check = unittest.TestCase()
check.maxDiff = None


def open_connection(options: str = "") -> pyodbc.Connection:
    template = "DRIVER={{MariaDB Unicode}};SERVER={DB_HOST};PORT={DB_PORT};UID={DB_USER};PWD={DB_PASSWORD};DATABASE={DB_NAME};"
    return pyodbc.connect(template.format(**os.environ) + options)


def list_rows(cursor: pyodbc.Cursor, *names: str) -> list[tuple]:
    return [tuple(getattr(row, name) for name in names) if names else tuple(row) for row in cursor.fetchall()]


connection = open_connection()
cursor = connection.cursor()
cursor.execute("CREATE TABLE makers (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) NOT NULL UNIQUE)")
cursor.execute("""CREATE TABLE sales (id BIGINT PRIMARY KEY, maker INT, amount DECIMAL(12,2) DEFAULT 1, ratio DOUBLE, day DATE,
    moment DATETIME(6), is_paid BIT(1), content VARBINARY(8), FOREIGN KEY (maker) REFERENCES makers (id) ON DELETE CASCADE)""")
cursor.execute("CREATE VIEW totals AS SELECT {fn YEAR(day)} AS sales_year, SUM(amount) AS total FROM sales GROUP BY 1")

# The catalog functions. The query of SQLColumns assigns variables with :=.
catalog = os.environ["DB_NAME"]
check.assertEqual([("makers", "TABLE"), ("sales", "TABLE"), ("totals", "VIEW")], sorted(list_rows(cursor.tables(catalog=catalog), "table_name", "table_type")))
check.assertEqual([
    ("id", pyodbc.SQL_BIGINT, 19, 20, 0), ("maker", pyodbc.SQL_INTEGER, 10, 4, 1), ("amount", pyodbc.SQL_DECIMAL, 12, 14, 1),
    ("ratio", pyodbc.SQL_DOUBLE, 15, 8, 1), ("day", pyodbc.SQL_TYPE_DATE, 10, 6, 1), ("moment", pyodbc.SQL_TYPE_TIMESTAMP, 19, 16, 1),
    ("is_paid", pyodbc.SQL_BIT, 1, 1, 1), ("content", pyodbc.SQL_VARBINARY, 8, 8, 1),
], list_rows(cursor.columns("sales", catalog), "column_name", "data_type", "column_size", "buffer_length", "nullable"))
check.assertEqual([("sales_year",), ("total",)], list_rows(cursor.columns("totals", catalog), "column_name"))
check.assertEqual([("id",)], list_rows(cursor.primaryKeys("sales", catalog), "column_name"))
check.assertEqual([("makers", "id", "maker")], list_rows(cursor.foreignKeys(foreignTable="sales", foreignCatalog=catalog), "pktable_name", "pkcolumn_name", "fkcolumn_name"))
check.assertEqual([("id",), ("name",)], sorted(list_rows(cursor.statistics("makers", catalog), "column_name")))
check.assertIn(("id",), list_rows(cursor.rowIdColumns("makers", catalog), "column_name"))
check.assertIn(("DECIMAL",), list_rows(cursor.getTypeInfo(), "type_name"))
check.assertEqual([], list_rows(cursor.procedures()))
check.assertEqual([], list_rows(cursor.procedureColumns()))
connection.rollback()  # A transaction that has read the catalog conflicts with the schema changes of other tests.

# Parameters, results and transactions.
sale = (1, 1, decimal.Decimal("41.50"), 0.1, datetime.date(2020, 3, 1), datetime.datetime(2020, 3, 1, 10, 0, 1), True, b"\x00\xff")
cursor.execute("INSERT INTO makers (name) VALUES (?)", "björk 🌳")
cursor.executemany("INSERT INTO sales VALUES (?, ?, ?, ?, ?, ?, ?, ?)", [sale, (2, *[None] * 7)])
connection.commit()
receipt = cursor.execute("SELECT LAST_RECEIPT()").fetchval()
cursor.execute("DELETE FROM makers")
connection.rollback()
check.assertEqual([sale, (2, *[None] * 7)], list_rows(cursor.execute("SELECT * FROM sales ORDER BY id")))
check.assertEqual(1000, cursor.execute("SELECT moment + INTERVAL 1000 MICROSECOND FROM sales WHERE id = 1").fetchval().microsecond)

# Escape sequences, as reporting tools write them.
check.assertEqual([("BJÖRK 🌳", 2020, datetime.date(2020, 3, 2))], list_rows(cursor.execute(
    """SELECT {fn UCASE(name)}, {fn YEAR(moment)}, {fn TIMESTAMPADD(SQL_TSI_DAY, ?, day)} FROM {oj sales LEFT OUTER JOIN makers ON maker = makers.id}
    WHERE day >= {d '2020-01-01'} AND moment < {ts '2021-01-01 00:00:00'} AND name NOT LIKE '%!%' {escape '!'}""", 1)))
connection.commit()

# A data source can select a past state.
height = cursor.execute("SELECT LEDGER_HEIGHT()").fetchval()
cursor.execute("DELETE FROM makers")
connection.commit()
past = open_connection(f"INITSTMT={{SET ledger_as_of = {height}}}")
check.assertEqual([(2020, decimal.Decimal("41.50"))], list_rows(past.execute("SELECT * FROM totals WHERE total > 0")))
print(receipt)
