package sql_test

import (
	"database/sql"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestDumpKeepsATableWhoseRowsItCannotInsert(t *testing.T) {
	for rules, write := range map[string]string{
		"INSERT BY ALL, INSERT CHECK (stage = 0)":                                               "UPDATE deals.contracts SET stage = 1 WHERE id = 2",
		"INSERT BY ALL, OWNER COLUMN party":                                                     "INSERT INTO deals.contracts VALUES (3, 'party2', 0)",
		"INSERT BY ALL, INSERT CHECK (LEDGER_TIME() < '2020-01-01')":                            "DO 1",
		"INSERT BY ALL, INSERT CHECK ((SELECT stage FROM contracts WHERE id = NEW.id + 1) = 0)": "DO 1",
		"INSERT BY ALL, TRANSACTION CHECK (SUM(NEW.id) = SUM(OLD.id))":                          "DO 1",
		"INSERT BY ('party2')":                                                                  "DO 1",
	} {
		t.Run(rules, func(t *testing.T) {
			connections := connectParties(t)
			owner := connections[1]
			owner.SetMaxOpenConns(1)
			sqltest.ExecuteAll(t, owner, "CREATE DATABASE deals POLICY (SELECT BY ALL)", "USE deals",
				"CREATE TABLE contracts (id INT PRIMARY KEY, party VARCHAR(9) NOT NULL, stage INT)", "INSERT INTO contracts VALUES (1, 'party1', 0), (2, 'party1', 0)",
				"ALTER TABLE contracts SET POLICY (ALTER BY OWNER, UPDATE BY ALL, "+rules+")", dumpSettings)
			sqltest.ExecuteAll(t, connections[2], write)
			expected := sqltest.QueryText(t, connections[2], "SELECT * FROM deals.contracts")
			for _, drop := range []string{"DROP TABLE IF EXISTS contracts", "DROP DATABASE IF EXISTS deals"} {
				assertStatementError(t, owner, drop, "Error 1142 (42000): Table 'contracts' was not dropped")
				require.Equal(t, expected, sqltest.QueryText(t, owner, "SELECT * FROM contracts"))
			}
			sqltest.ExecuteAll(t, owner, "SET unique_checks = 1", "DROP TABLE contracts")
		})
	}
}

func TestDumpKeepsATableThatItCannotCreate(t *testing.T) {
	connections := connectParties(t)
	connections[2].SetMaxOpenConns(1)
	connections.runStatements(t, []partyStatement{
		{1, "CREATE DATABASE deals POLICY (SELECT BY ALL, CREATE BY ALL)", succeeds},
		{1, "CREATE TABLE deals.parents (id INT PRIMARY KEY) POLICY (REFERENCES BY ALL)", succeeds},
		{2, "CREATE TABLE deals.children (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parents (id))", succeeds},
		{2, "CREATE TABLE deals.notes (id INT PRIMARY KEY)", succeeds},
		{2, dumpSettings, succeeds},
		{1, "ALTER TABLE deals.parents SET POLICY (REFERENCES BY OWNER)", succeeds},
		{2, "DROP TABLE deals.children", isDenied},
		{1, "ALTER DATABASE deals SET POLICY (CREATE BY OWNER)", succeeds},
		{2, "DROP TABLE deals.notes", isDenied},
	})
}

func TestDumpReplacesATableWhosePolicyAllowsItsRows(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, dumpSettings)
	for range 2 {
		sqltest.ExecuteAll(t, db, "DROP TABLE IF EXISTS contracts, closed", "CREATE TABLE closed (id INT) POLICY (INSERT BY NONE)",
			"CREATE TABLE contracts (party VARCHAR(9) NOT NULL, stage INT) POLICY (OWNER COLUMN party, INSERT CHECK (stage = 0), ALTER BY OWNER)",
			"INSERT INTO contracts VALUES ('party1', 0)")
	}
}

func TestDumpKeepsObjectsThatItsRestoredPoliciesExclude(t *testing.T) {
	for restriction, drops := range map[string][]string{
		"ALTER DATABASE deals SET POLICY (CREATE BY NONE)":    {"DROP DATABASE deals", "DROP VIEW totals"},
		"ALTER TABLE parents SET POLICY (REFERENCES BY NONE)": {"DROP TABLE parents", "DROP TABLE children", "DROP DATABASE deals"},
	} {
		db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
		db.SetMaxOpenConns(1)
		sqltest.ExecuteAll(t, db, "CREATE DATABASE deals POLICY (SELECT BY ALL)", "USE deals", "CREATE TABLE parents (id INT PRIMARY KEY)",
			"CREATE TABLE children (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parents (id))", "CREATE VIEW totals AS SELECT 1", restriction, dumpSettings)
		for _, drop := range drops {
			assertStatementError(t, db, drop, "Error 1142")
		}
	}
}

func TestDumpChecksPrivilegesAtItsDrop(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	admin := node.OpenDB("")
	sqltest.ExecuteAll(t, admin, "CREATE TABLE parents (id INT PRIMARY KEY)", "CREATE VIEW totals AS SELECT 1",
		"CREATE TABLE children (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parents (id))",
		"CREATE USER loader IDENTIFIED BY 'test-password-1'", "GRANT DROP, CREATE, ALTER, INSERT ON *.* TO loader")
	loader, err := sql.Open("mysql", node.FormatDSN("loader", "test-password-1"))
	require.NoError(t, err)
	defer loader.Close()
	loader.SetMaxOpenConns(1)
	assertStatementError(t, loader, "LOCK TABLES parents WRITE", "Error 1142")
	sqltest.ExecuteAll(t, loader, dumpSettings, "DROP TABLE parents")
	for _, statement := range []string{"DROP TABLE children", "DROP VIEW totals", "LOCK TABLES children READ"} {
		assertStatementError(t, loader, statement, "Error 1142")
	}
	sqltest.ExecuteAll(t, loader, "CREATE TABLE parents (id INT PRIMARY KEY)", "LOCK TABLES parents WRITE", "ALTER TABLE parents DISABLE KEYS",
		"INSERT INTO parents VALUES (1)", "ALTER TABLE parents ENABLE KEYS", "UNLOCK TABLES", "SET foreign_key_checks = 1")
}

func TestDumpWithAForbiddenRowKeepsThePresentRows(t *testing.T) {
	const creation = "CREATE TABLE contracts (id INT PRIMARY KEY, stage INT) POLICY (INSERT CHECK (stage = 0), ALTER BY OWNER)"
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, creation, "INSERT INTO contracts VALUES (1, 0)", dumpSettings, "DROP TABLE contracts", creation)
	assertStatementError(t, db, "INSERT INTO contracts VALUES (1, 0), (2, 1)", "Error 1142")
	require.Equal(t, "1", sqltest.QueryText(t, db, "SELECT COUNT(*) FROM contracts"))
}

func TestDumpDropsADatabaseWhileNoneIsSelected(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE DATABASE selected POLICY (SELECT BY ALL)", "USE selected", "DROP DATABASE selected",
		"CREATE DATABASE shop POLICY (SELECT BY ALL)", "CREATE TABLE shop.items (id INT PRIMARY KEY)", dumpSettings, "DROP DATABASE shop")
	assertStatementError(t, db, "USE shop", "Error 1049")
}

func TestDumpKeepsAViewWhoseTablesItCannotSelect(t *testing.T) {
	const creation = "CREATE VIEW totals AS SELECT COUNT(*) AS total FROM parents"
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	sqltest.ExecuteAll(t, node.OpenDB(""), "CREATE TABLE parents (id INT PRIMARY KEY)", creation,
		"CREATE USER loader IDENTIFIED BY 'test-password-1'", "GRANT DROP, CREATE, CREATE VIEW ON *.* TO loader")
	loader, err := sql.Open("mysql", node.FormatDSN("loader", "test-password-1"))
	require.NoError(t, err)
	defer loader.Close()
	loader.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, loader, dumpSettings)
	assertStatementError(t, loader, "DROP VIEW totals", "Error 1142")
	admin := node.OpenDB("")
	admin.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, admin, "CREATE DATABASE reports POLICY (SELECT BY ALL)", "CREATE VIEW reports.ids AS SELECT id FROM trade.parents",
		"REVOKE DROP, CREATE, CREATE VIEW ON *.* FROM loader", "GRANT ALL ON reports.* TO loader")
	assertStatementError(t, loader, "DROP VIEW reports.ids", "Error 1044 (42000): View 'ids' was not dropped")
	require.Equal(t, "0", sqltest.QueryText(t, admin, "SELECT total FROM totals"))
	sqltest.ExecuteAll(t, admin, dumpSettings, "DROP TABLE parents", "DROP VIEW totals") // An absent table does not prevent the drop.
}

func TestReplacingDumpWithoutDeleteKeepsThePresentRows(t *testing.T) {
	const creation = "CREATE TABLE items (id INT PRIMARY KEY)"
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	admin := node.OpenDB("")
	sqltest.ExecuteAll(t, admin, creation, "INSERT INTO items VALUES (1)",
		"CREATE USER loader IDENTIFIED BY 'test-password-1'", "GRANT DROP, CREATE, INSERT ON *.* TO loader")
	loader, err := sql.Open("mysql", node.FormatDSN("loader", "test-password-1"))
	require.NoError(t, err)
	defer loader.Close()
	loader.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, loader, dumpSettings, "DROP TABLE items", creation)
	assertStatementError(t, loader, "REPLACE INTO items VALUES (1)", "Error 1142")
	require.Equal(t, "1", sqltest.QueryText(t, admin, "SELECT COUNT(*) FROM items"))
}

func TestPlaceholderViewOfADumpCannotBeRead(t *testing.T) {
	const expectedError = "Error 1356 (HY000): View 'trade.totals' is a placeholder"
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("multiStatements=true")
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY)", "INSERT INTO items VALUES (5)")
	for _, placeholder := range []string{
		"/*!50001 CREATE VIEW `totals` AS SELECT\n NULL AS `total`,\n  NULL AS `a``b` */",                   // mariadb-dump
		"DO 1;\n/*!50001 CREATE VIEW `totals` AS SELECT \r\n 1 AS `total`,\r\n 1 AS `a``b`*/;\r\nDO 1 + 1;", // mysqldump
	} {
		sqltest.ExecuteAll(t, db, placeholder, "CREATE VIEW doubled AS SELECT 2 * total AS total FROM totals")
		for _, statement := range []string{
			"SELECT * FROM totals", "SELECT COUNT(*) FROM doubled", "SET @total = (SELECT total FROM totals)", "INSERT INTO items SELECT 6 FROM totals",
			"INSERT INTO items VALUES ((SELECT 7 FROM totals))", "UPDATE items SET id = (SELECT 8 FROM totals) WHERE id = 5",
			"DELETE FROM items WHERE NOT EXISTS (SELECT 1 FROM totals WHERE total = id)",
		} {
			assertStatementError(t, db, statement, expectedError)
		}
		var printed string
		require.NoError(t, db.QueryRow("SHOW CREATE VIEW totals").Scan(new(string), &printed, new(string), new(string)))
		sqltest.ExecuteAll(t, db, "SHOW FIELDS FROM totals", "DROP VIEW totals", printed)
		assertStatementError(t, db, "SELECT * FROM totals", expectedError) // A dump of a placeholder restores a placeholder.

		for _, definition := range []string{
			"CREATE VIEW `totals` AS SELECT\n 1 AS `total`",
			"/*!50001 CREATE ALGORITHM=UNDEFINED SQL SECURITY INVOKER VIEW `totals` AS SELECT 1 AS `total` */",
			"/*!50001 CREATE VIEW `totals` AS select 1 AS `total` */",
			"/*!50001 CREATE VIEW `totals` AS SELECT\n 1 AS `total` */ FROM items",
		} {
			sqltest.ExecuteAll(t, db, "DROP VIEW totals", definition)
			require.Equal(t, "2", sqltest.QueryText(t, db, "SELECT total FROM doubled"), definition)
		}
		sqltest.ExecuteAll(t, db, "DROP VIEW totals, doubled")
	}
}

func TestRefusedReloadRestoresEveryValueAndTheTablesThatItDidNotReach(t *testing.T) {
	const selectAll = "SELECT id, HEX(data), label, size + 0, flags, document, created, ratio, bits + 0, price FROM shop.items ORDER BY id"
	node := sqltest.NewNetwork(t, func(limits *proof.Limits) { limits.MaxTransactionWrites = 40 }).StartNode(1, nil)
	db, observer := node.OpenDB(""), node.OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE DATABASE shop POLICY (SELECT BY ALL)", "USE shop", "SET time_zone = 'Europe/Berlin', sql_mode = 'NO_AUTO_VALUE_ON_ZERO'",
		"CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, data BLOB, label TEXT, size ENUM('2', '1'), flags SET('a', 'b'), document JSON, created TIMESTAMP(6) NULL, "+
			"ratio FLOAT, bits BIT(9), price DECIMAL(9, 2))", "INSERT INTO items (id) VALUES "+formatTuples("(%d + 10)", 25),
		`INSERT INTO items VALUES (0, X'ff00', 'é', '1', 'a,b', '{"a": [1.50, "x"]}', '2026-10-25 02:30:00.5+01:00', 1.2345678, 300, 1.50)`,
		"CREATE TABLE notes (item INT, FOREIGN KEY (item) REFERENCES items (id))", "INSERT INTO notes VALUES (0), (0)", "CREATE TABLE areas (id INT)")
	expected, definition := sqltest.QueryText(t, db, selectAll), sqltest.QueryText(t, db, "SHOW CREATE TABLE notes")
	for _, dump := range [][]string{
		{"DROP TABLE items", "CREATE TABLE items (id INT, UNKNOWN SYNTAX)"},
		{"DROP TABLE items", "CREATE TABLE items (id INT PRIMARY KEY)", "LOCK TABLES items WRITE", "SET autocommit = 0", "INSERT INTO items VALUES (1)", "INSERT INTO items VALUES (1)"},
		{
			"DROP DATABASE shop", "CREATE DATABASE shop POLICY (SELECT BY ALL)", "USE shop", "CREATE TABLE areas (id INT)", "INSERT INTO areas VALUES (7)", "DROP TABLE IF EXISTS items",
			"CREATE TABLE items (id INT PRIMARY KEY)", "INSERT INTO items VALUES (1)", "INSERT INTO shop.items VALUES (1)",
		},
	} {
		sqltest.ExecuteAll(t, db, dumpSettings)
		sqltest.ExecuteAll(t, db, dump[:len(dump)-1]...)
		assertStatementError(t, db, dump[len(dump)-1], "Table `shop`.`items` has been restored")
		assertStatementError(t, db, "INSERT INTO items (id) VALUES (2)", "Error 1568")
		require.Equal(t, "YES", sqltest.QueryText(t, observer, "SELECT enforced FROM information_schema.table_constraints WHERE constraint_type = 'FOREIGN KEY'"))
		sqltest.ExecuteAll(t, db, "UNLOCK TABLES", "SET autocommit = 1, unique_checks = 1, foreign_key_checks = 1")
		require.Equal(t, expected, sqltest.QueryText(t, db, selectAll), dump)
		require.Equal(t, definition, sqltest.QueryText(t, db, "SHOW CREATE TABLE notes"))
		require.Equal(t, "0,0", sqltest.QueryText(t, db, "SELECT item FROM notes"))
	}
	require.Equal(t, "7", sqltest.QueryText(t, db, "SELECT id FROM areas"))
}

func TestRefusalRestoresNoTableThatWasLoadedOrThatAnotherSessionWrote(t *testing.T) {
	const creation = "CREATE TABLE items (id INT PRIMARY KEY)"
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	db, other := node.OpenDB(""), node.OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, creation, "INSERT INTO items VALUES (1)", "CREATE TABLE obsolete (id INT)", dumpSettings,
		"DROP TABLE obsolete, items", creation, "INSERT INTO items VALUES (2)", "UNLOCK TABLES")
	assertStatementError(t, db, "INSERT INTO items VALUES (2)", "Error 1062")
	require.Equal(t, "2", sqltest.QueryText(t, other, "SELECT id FROM items"))

	sqltest.ExecuteAll(t, db, "DROP TABLE items", creation)
	sqltest.ExecuteAll(t, other, "INSERT INTO items VALUES (3)")
	assertStatementError(t, db, "INSERT INTO items VALUES (3)", "could not be restored, and its earlier rows are at height")
	require.Equal(t, "3", sqltest.QueryText(t, other, "SELECT id FROM items"))
	assertStatementError(t, other, "SELECT * FROM obsolete", "Error 1146")
}

func TestRestorationKeepsWhatAnotherSessionCommitsBeforeItsDrop(t *testing.T) {
	const creation = "CREATE TABLE items (id INT PRIMARY KEY, quantity INT)"
	for change, expectedTotal := range map[string]string{
		"INSERT INTO items VALUES (3, 5)":              "7",
		"UPDATE items SET quantity = 9":                "9",
		"RENAME TABLE items TO loaded, spare TO items": "4",
	} {
		for _, isDuringDrop := range []bool{false, true} {
			network := sqltest.NewNetwork(t, nil)
			node := network.StartNode(1, nil)
			db, other := node.OpenDB(""), network.StartNode(1, nil).OpenDB("")
			db.SetMaxOpenConns(1)
			sqltest.ExecuteAll(t, db, creation, "INSERT INTO items VALUES (1, 1)", "CREATE TABLE spare LIKE items", "INSERT INTO spare VALUES (4, 4)",
				dumpSettings, "DROP TABLE items", creation, "INSERT INTO items VALUES (2, 2)")
			if isDuringDrop {
				node.BeforeCommit.Store(new(sync.OnceValue(func() error {
					_, err := other.Exec(change)
					return err
				})))
			} else {
				sqltest.ExecuteAll(t, other, change)
			}
			assertStatementError(t, db, "INSERT INTO items VALUES (5, 'not a number')", "another session has created or written the table since")
			require.Equal(t, expectedTotal, sqltest.QueryText(t, other, "SELECT SUM(quantity) FROM items"), "%s, isDuringDrop=%t", change, isDuringDrop)
		}
	}
}

func TestRefusedReloadIsRestoredAfterCommentsAndAtCommit(t *testing.T) {
	const (
		creation         = "CREATE TABLE items (id INT PRIMARY KEY)"
		balancedCreation = creation + " POLICY (INSERT BY OWNER, ALTER BY OWNER, TRANSACTION CHECK (SUM(NEW.id) = 0))"
	)
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, creation, "INSERT INTO items VALUES (1)")
	for _, dump := range [][]string{
		{creation, "--", "-- Dumping data for table `items`", "SHOW WARNINGS", "INSERT INTO items VALUES (2), (2)"},
		{creation, "BEGIN", "INSERT INTO items VALUES (2)", "BEGIN", "INSERT INTO items VALUES (2)"},
		{balancedCreation, "BEGIN", "INSERT INTO items VALUES (2)", "COMMIT"},
		{balancedCreation, "SET autocommit = 0", "LOCK TABLES items WRITE", "INSERT INTO items VALUES (2)", "UNLOCK TABLES"},
		{balancedCreation, "SET autocommit = 0", "LOCK TABLES items WRITE", "INSERT INTO items VALUES (2)", "/*!40000 ALTER TABLE items ENABLE KEYS */"},
	} {
		sqltest.ExecuteAll(t, db, dumpSettings, "DROP TABLE items")
		sqltest.ExecuteAll(t, db, dump[:len(dump)-1]...)
		assertStatementError(t, db, dump[len(dump)-1], "Table `trade`.`items` has been restored")
		sqltest.ExecuteAll(t, db, "UNLOCK TABLES", "SET autocommit = 1")
		require.Equal(t, "1", sqltest.QueryText(t, db, "SELECT id FROM items"), dump)
	}
}

func TestRefusedReloadInATransactionKeepsTheRowsOfAnotherSession(t *testing.T) {
	const creation = "CREATE TABLE items (id INT PRIMARY KEY)"
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	db, other := node.OpenDB(""), node.OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, creation, "INSERT INTO items VALUES (1)", dumpSettings, "DROP TABLE items", creation, "BEGIN", "INSERT INTO items VALUES (2)")
	sqltest.ExecuteAll(t, other, "INSERT INTO items VALUES (3)")
	assertStatementError(t, db, "INSERT INTO items VALUES (2)", "could not be restored")
	require.Equal(t, "3", sqltest.QueryText(t, other, "SELECT id FROM items"))
}

func TestFailedReloadLeavesTheDatabaseUnchanged(t *testing.T) {
	const databaseCreation, creation = "CREATE DATABASE shop POLICY (SELECT BY ALL)", "CREATE TABLE shop.items (id INT PRIMARY KEY)"
	for name, dump := range map[string][]string{
		"refused database": {"DROP DATABASE shop", "CREATE DATABASE shop CHARACTER SET unknown"},
		"dropped view":     {"DROP DATABASE shop", databaseCreation, creation, "INSERT INTO shop.items VALUES (2), (2)"},
		"earlier table":    {"DROP TABLE shop.items", creation, "INSERT INTO shop.items VALUES (2)", "CREATE TABLE shop.notes (UNKNOWN SYNTAX)"},
	} {
		t.Run(name, func(t *testing.T) {
			db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
			db.SetMaxOpenConns(1)
			sqltest.ExecuteAll(t, db, databaseCreation, creation, "INSERT INTO shop.items VALUES (1)", "CREATE VIEW shop.ids AS SELECT id FROM shop.items", dumpSettings)
			sqltest.ExecuteAll(t, db, dump[:len(dump)-1]...)
			assertStatementError(t, db, dump[len(dump)-1], "Error ")
			var id int
			violation := db.QueryRow("SELECT id FROM shop.ids").Scan(&id)
			if violation == nil && id != 1 {
				violation = fmt.Errorf("id is %d, expected 1", id)
			}
			bugtest.ExpectFailure(t, "journal/bugs/reload-is-not-atomic.md", violation)
		})
	}
}

// This is the procedure of docs/guide/clients.md.
func TestDumpInAnotherDatabaseReplacesTheTablesAtomically(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	for database, id := range map[string]string{"shop": "1", "staging": "2"} {
		sqltest.ExecuteAll(t, db, "CREATE DATABASE "+database+" POLICY (SELECT BY ALL)", "USE "+database, dumpSettings,
			"CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id))", "INSERT INTO items VALUES ("+id+", "+id+")",
			"CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES ("+id+")",
			"CREATE VIEW ids AS SELECT items.id, orders.id AS order_id FROM items, orders", "SET unique_checks = 1, foreign_key_checks = 1")
	}
	const replacement = "RENAME TABLE shop.items TO previous.items, shop.orders TO previous.orders, staging.items TO shop.items, staging.orders TO shop.orders"
	sqltest.ExecuteAll(t, db, "CREATE DATABASE previous POLICY (SELECT BY ALL)")
	assertStatementError(t, db, replacement+", staging.notes TO shop.notes", "Error 1146")
	require.Equal(t, "1 1", sqltest.QueryText(t, db, "SELECT * FROM shop.ids"))

	sqltest.ExecuteAll(t, db, replacement, "DROP DATABASE staging", "DROP DATABASE previous", "INSERT INTO shop.orders VALUES (3)", "DELETE FROM shop.orders WHERE id = 3")
	require.Equal(t, "2 2", sqltest.QueryText(t, db, "SELECT * FROM shop.ids"))
	assertStatementError(t, db, "INSERT INTO shop.items VALUES (3, 1)", "Error 1452")
}
