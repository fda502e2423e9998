package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

const addStockIndex = "ALTER TABLE stock ADD INDEX (quantity)"

func TestSchemaStatementConfirmsTheLastStepOfItsJob(t *testing.T) {
	_, origin, db := startNode(t, nil)
	sqltest.ExecuteAll(t, db, addStockIndex)
	require.EqualValues(t, origin.Store().Height(), origin.ConfirmedHeight.Load())

	sqltest.ExecuteAll(t, db, "CREATE TABLE totals (id INT PRIMARY KEY, total INT)", "INSERT INTO totals VALUES (1, 0), (2, 0)")
	_, err := db.Exec("ALTER TABLE totals ADD UNIQUE (total)")
	require.ErrorContains(t, err, "Duplicate")
	require.EqualValues(t, origin.Store().Height(), origin.ConfirmedHeight.Load(), "failed job")
}

func TestSchemaStatementThatStopsWaitingHasAnUnknownOutcome(t *testing.T) {
	for _, expectedCause := range []string{"interrupted", "stale"} {
		t.Run(expectedCause, func(t *testing.T) {
			t.Parallel()
			_, origin, operator := startNode(t, nil)
			db := openSession(origin, "readTimeout=1m")
			connectionID := queryValue[int](t, db, "SELECT CONNECTION_ID()")
			origin.BeforeCommit.Store(new(func() (err error) {
				origin.IsStale.Store(true)
				if expectedCause == "interrupted" {
					_, err = operator.Exec(fmt.Sprint("KILL QUERY ", connectionID))
				}
				return err
			}))
			require.Regexp(t, "[0-9a-f]{64}.*"+expectedCause, requireCode(t, db, sqlerror.CodeUnknownOutcome, addStockIndex).Message)
		})
	}
}
