package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestProcessListOmitsTheLaterStatementsOfAPacket(t *testing.T) {
	_, origin, db := startNode(t, nil)
	targetSession, result := openSession(origin, "multiStatements=true"), make(chan error)
	id := queryValue[int](t, targetSession, "SELECT CONNECTION_ID()")
	go func() {
		_, err := targetSession.Exec(endlessQuery + "; CREATE USER clerk IDENTIFIED BY 'secret'")
		result <- err
	}()
	waitForRunningCount(t, db, 1)
	assert.Equal(t, endlessQuery, queryValue[string](t, db, "SELECT info FROM information_schema.processlist WHERE id = ?", id))
	sqltest.ExecuteAll(t, db, fmt.Sprint("KILL QUERY ", id))
	require.Error(t, <-result)
}
