package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

// The rows of erased_notes are as in sealed_notes, whose payloads share their segments and must all stay.
const (
	erasedTableDefinition = "CREATE TABLE erased_notes (id BIGINT PRIMARY KEY, attempt BIGINT NOT NULL, note VARCHAR(4000)) POLICY (SELECT (note) BY ALL ERASE BY ('party1'))"
	erasedRowCount        = 3
	eraseStatement        = "ERASE HISTORY (note) FROM erased_notes WHERE id = ?"
)

// eraseNotes overwrites and erases values at party1. Any statement may fail, but no value may be wrong.
func (s *Session) eraseNotes(ctx context.Context, seed uint64) {
	random, replicas := rand.New(rand.NewPCG(seed, 0)), s.replicas["party1"]
	for notify.Sleep(ctx, 2*(meanThinkTime+s.workload.AddedThinkTime)+100*time.Millisecond) == nil {
		replica := DrawElement(random, replicas)
		conn, err := sqlclient.Dial(ctx, replica.DSN, sqlclient.Options{Timeout: shortClientTimeout, Sockets: replica.Sockets})
		if err != nil {
			continue
		}
		attemptID := random.Int64N(1e8)
		_, _ = conn.Exec("REPLACE INTO erased_notes VALUES (?, ?, ?)", random.Int64N(erasedRowCount), attemptID, formatSealedNote(attemptID))
		if _, err := conn.Exec(eraseStatement, random.Int64N(erasedRowCount)); err == nil {
			s.Statistics.AddCount("erasure requests", 1)
		}
		_, err = checkSealedNotes(conn, "erased_notes WHERE IS_READABLE(note)")
		assert.NotErrorIs(s.t, err, sqlclient.ErrUnexpectedResult)
		conn.Close()
	}
}

// checkErasures erases all past values. Every party node must complete that, and every replica node read exactly the current ones.
func (s *Session) checkErasures() {
	conn := s.Network.Dial(s.replicas["party1"][0].Name)
	requestCount, err := conn.QueryInt("SELECT COUNT(*) FROM ledger.erasures")
	require.NoError(s.t, err)
	require.Positive(s.t, requestCount, "erasure requests during the faults")
	// A recovery can abandon the write that has replaced an erased value.
	if status := s.Network.WaitForStatus(s.replicas["party1"][0].Name, func(httpapi.Status) bool { return true }); status.Epoch == 1 {
		_, err := checkSealedNotes(conn, "erased_notes")
		require.NoError(s.t, err, "the requests have erased no current value")
	}
	for id := range int64(erasedRowCount) {
		_, err := conn.Exec("REPLACE INTO erased_notes VALUES (?, 1, ?)", id, formatSealedNote(1))
		require.NoError(s.t, err)
		_, err = conn.Exec(eraseStatement, id)
		require.NoError(s.t, err)
	}
	height, err := conn.QueryInt("SELECT LEDGER_HEIGHT()")
	require.NoError(s.t, err)
	for _, member := range s.Network.ListAllNodes() {
		if member.Role != proof.RoleLog {
			s.Network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return int64(status.ErasureHeight) >= height })
		}
	}
	for _, replica := range s.Network.ListNodes(proof.RoleReplica) {
		conn := s.Network.Dial(replica.Name)
		for id := range erasedRowCount {
			rowCount, err := checkSealedNotes(conn, fmt.Sprintf("LEDGER_HISTORY('erased_notes', %d) WHERE attempt > 0 AND IS_READABLE(note)", id))
			require.NoError(s.t, err, replica.Name)
			require.Equal(s.t, 1, rowCount, "readable versions of id=%d at %s", id, replica.Name)
		}
	}
}
