package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// The file has one chunk, so the result does not depend on the order in which chunks connect.
func TestFencesNeedNoAdditionalConnection(t *testing.T) {
	startLimitedNode := func(columns string) *fixture {
		network := sqltest.NewNetwork(t, nil)
		newNodeFixture(t, network.StartNode(1, nil)).execute("CREATE TABLE t (" + columns + ")")
		return newNodeFixture(t, network.StartNode(1, func(config *sql.Config) { config.MaxConnections = 3 }))
	}
	content := formatSequence(10)
	// A table with a primary key needs no fences.
	startLimitedNode("n INT PRIMARY KEY, previous INT").requireImport(content, Options{}, 10, 0)
	_, violation := startLimitedNode("n INT, previous INT").importFile(content, Options{retryTimeout: time.Second})
	if violation != nil {
		require.ErrorContains(t, violation, "Too many connections")
	}
	bugtest.ExpectFailure(t, "journal/bugs/import-fences-need-another-connection.md", violation)
}
