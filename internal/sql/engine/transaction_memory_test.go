package engine_test

import (
	"fmt"
	"testing"

	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// connectDocumentClient returns a client of a node whose SQL pool is smaller than the 60 rows of the table documents.
func connectDocumentClient(t *testing.T) *client {
	limited := &server{t: t, Node: sqltest.NewNetwork(t, nil).StartNode(1, func(config *sql.Config) {
		config.Engine.MemoryPoolBytes, config.Engine.QueryMemoryLimit = 4<<20, 64<<20
	})}
	client := limited.connectClient("", "CREATE TABLE documents (id INT PRIMARY KEY, revision INT, content LONGTEXT)", "CREATE TABLE notes (id INT PRIMARY KEY)")
	for id := range 60 {
		client.requireResult("affected 1", fmt.Sprintf("INSERT INTO documents VALUES (%d, 0, REPEAT('x', 100000))", id))
	}
	return client
}

func TestUndoneStatementLeavesThePoolToOtherTransactions(t *testing.T) {
	other := connectDocumentClient(t)
	for _, statements := range [][]string{
		{"UPDATE documents SET revision = 1"}, {"DELETE FROM documents"}, {"DELETE FROM documents", "DELETE FROM documents"},
	} {
		undone := other.connectClient("", "BEGIN", "UPDATE documents SET revision = revision + 1 WHERE id = 7")
		for _, text := range statements {
			undone.requireResult("error 1197", text)
		}
		other.requireResult("affected 15", "UPDATE documents SET revision = revision + 1 WHERE id >= 45")
		undone.requireResult("60", "SELECT COUNT(*) FROM documents")
		undone.requireResult("1", "SELECT revision FROM documents WHERE id = 7")
		undone.requireResult("affected 0", "ROLLBACK")
	}
}

func TestUndoneStatementKeepsItsReadsAfterReleasingTheirRows(t *testing.T) {
	other := connectDocumentClient(t)
	undone := other.connectClient("", "BEGIN", "SELECT revision FROM documents WHERE id = 3", "INSERT INTO notes VALUES (1)")
	undone.requireResult("error 1197", "DELETE FROM documents")
	other.requireResult("affected 1", "UPDATE documents SET revision = 1 WHERE id = 3")
	undone.requireResult("error 1213", "COMMIT")
}

func TestBatchThatExceedsThePoolSucceedsWithASmallerLimit(t *testing.T) {
	client := connectDocumentClient(t)
	client.requireResult("error 1197", "BATCH LIMIT 60 UPDATE documents SET revision = revision + 1")
	client.requireResult("affected 60", "BATCH LIMIT 10 UPDATE documents SET revision = revision + 1")
	client.requireResult("60", "SELECT SUM(revision) FROM documents")
}
