package sql_test

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
)

var racingSchemaStatements = []string{
	"RENAME TABLE a TO c",
	"RENAME TABLE a TO e, b TO a",
	"RENAME TABLE a TO t, b TO a, t TO b",
	"DROP TABLE a",
	"DROP TABLE IF EXISTS a, c",
	"ALTER DATABASE race COLLATE utf8mb4_bin",
	"TRUNCATE a",
	"ALTER TABLE a ADD extra INT",
	"ALTER TABLE a RENAME TO c",
	"CREATE TABLE c LIKE a",
	"CREATE TABLE c (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES a (id))",
	"CREATE VIEW c AS SELECT first_value_column FROM a",
}

// describeDatabase lists the definitions and row counts of the database "race", without table IDs.
func describeDatabase(snapshot *state.Snapshot) (lines []string) {
	objects := snapshot.Catalog()
	for _, stored := range objects.ListTables("race") {
		schema := stored.Schema
		line := fmt.Sprintf("%s: %d rows, collation %v, columns", schema.Name, snapshot.RowCount(schema.ID), schema.Collation)
		for _, column := range schema.Columns {
			line += " " + column.Name
		}
		for _, key := range schema.ForeignKeys {
			line += ", parent " + objects.GetSchema(key.ParentTable).Name
		}
		lines = append(lines, line)
	}
	for _, view := range objects.ListViews("race") {
		lines = append(lines, view.Definition)
	}
	return lines
}

// The second statement is planned before the first commits. Both must have the results of a serial run in ledger order.
func TestConcurrentSchemaStatementsAreSerializable(t *testing.T) {
	network := sqltest.NewNetwork(t, nil)
	origin := network.StartNode(1, nil)
	firstSession, secondSession := network.StartNode(1, nil).OpenDB(""), origin.OpenDB("")
	sqltest.ExecuteAll(t, firstSession, "SET default_database_policy = 'SELECT BY ALL, CREATE BY ALL, INSERT BY ALL, UPDATE BY ALL, DELETE BY ALL'", "CREATE DATABASE race")
	for _, session := range []*sql.DB{firstSession, secondSession} {
		session.SetMaxOpenConns(1)
		sqltest.ExecuteAll(t, session, "USE race")
	}
	runPair := func(first, second string, isConcurrent bool) []string {
		sqltest.ExecuteAll(t, firstSession, "DROP DATABASE race", "CREATE DATABASE race", "USE race",
			"CREATE TABLE a (id INT PRIMARY KEY, first_value_column INT)", "CREATE TABLE b (id INT PRIMARY KEY)",
			"INSERT INTO a (id) VALUES (1)", "INSERT INTO b VALUES (1), (2)")
		firstResult := make(chan error, 1)
		runFirst := func() error {
			origin.BeforeCommit.Store(nil)
			_, err := firstSession.Exec(first)
			firstResult <- err
			return nil
		}
		if isConcurrent {
			origin.BeforeCommit.Store(&runFirst)
		} else {
			require.NoError(t, runFirst())
		}
		_, err := secondSession.Exec(second)
		require.Len(t, firstResult, 1, "%s was not submitted: %v", second, err)
		return append(describeDatabase(origin.Store().Snapshot()), fmt.Sprint("succeeded: ", <-firstResult == nil, err == nil))
	}
	for _, first := range racingSchemaStatements {
		for _, second := range racingSchemaStatements {
			assert.Equal(t, runPair(first, second, false), runPair(first, second, true), "%s; %s", first, second)
		}
	}
}
