package fault

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
)

// Each version of a row in sealed_notes has a payload, whose plaintext follows from the public column. Every party may read it, also one admitted later.
const (
	sealedTableDefinition = "CREATE TABLE sealed_notes (id BIGINT PRIMARY KEY, attempt BIGINT NOT NULL, note VARCHAR(4000)) POLICY (SELECT (note) BY ALL)"
	// Writers compete for the rows, so that some payloads belong to aborted transactions.
	sealedRowCount = 12
)

func formatSealedNote(attemptID int64) string {
	return strings.Repeat(fmt.Sprintf("%08d", attemptID), 1+int(attemptID*7919%400))
}

func (s *Session) startPayloadClients(ctx context.Context, seed uint64) {
	bodies := []func(*attempt) error{(*attempt).readSealedNotes, (*attempt).writeSealedNotes, (*attempt).writeSealedNotes}
	for _, party := range s.Network.ListParties() {
		for _, timeout := range []time.Duration{shortClientTimeout, longClientTimeout} {
			seed++
			c := s.newClient(seed, timeout)
			s.clients.Go(func() { c.runWorkload(ctx, s.replicas[party], bodies, meanThinkTime) })
		}
	}
}

func (a *attempt) writeSealedNotes() error {
	err := a.beginTransaction(true)
	for remaining := 1 + a.random.IntN(3); remaining > 0 && err == nil; remaining-- {
		_, err = a.conn.Exec("REPLACE INTO sealed_notes (id, attempt, note) VALUES (?, ?, ?)", a.random.Int64N(sealedRowCount), a.record.ID, formatSealedNote(a.record.ID))
	}
	if err != nil {
		return err
	}
	return a.commit("COMMIT")
}

func (a *attempt) readSealedNotes() error {
	_, err := checkSealedNotes(a.conn, "sealed_notes")
	return err
}

func checkSealedNotes(conn *sqlclient.Conn, source string) (rowCount int, _ error) {
	var mismatch error
	_, err := conn.Query("SELECT attempt, note FROM "+source, func(row *sqlclient.Row) {
		if rowCount++; row.Text(1) != formatSealedNote(row.Int(0)) {
			mismatch = fmt.Errorf("%w: attempt=%d has note=%.40q", sqlclient.ErrUnexpectedResult, row.Int(0), row.Text(1))
		}
	})
	return rowCount, cmp.Or(err, mismatch)
}

// CheckPayloads waits until no node lacks a payload, and requires every replica node to read each version that was ever committed from its own disk.
// A verifier that has given up on a payload raises an alarm, which the checker reports.
func (s *Session) CheckPayloads() {
	for _, member := range s.Network.ListAllNodes() {
		clustertest.WaitUntil(s.t, func() error { return s.checkPayloadBacklog(member) })
	}
	for _, replica := range s.Network.ListNodes(proof.RoleReplica) {
		conn, fetchedBytes, versionCount := s.Network.Dial(replica.Name), s.countFetchedPayloadBytes(replica), 0
		for id := range sealedRowCount {
			rowCount, err := checkSealedNotes(conn, fmt.Sprintf("LEDGER_HISTORY('sealed_notes', %d)", id))
			require.NoError(s.t, err, replica.Name)
			versionCount += rowCount
		}
		require.Positive(s.t, versionCount, replica.Name)
		if _, isDamaged := s.damagedNodes.Load(replica.Name); !isDamaged { // Otherwise the scrub may not have reached the damage.
			require.Equal(s.t, fetchedBytes, s.countFetchedPayloadBytes(replica), "%s has read a payload from a peer", replica.Name)
		}
		s.Statistics.AddCount("payloads read at the end", versionCount)
		s.Statistics.AddCount("since the nodes' last start: payload bytes fetched apart from their batches", fetchedBytes)
	}
}

func (s *Session) countFetchedPayloadBytes(member cluster.Node) int {
	metrics, err := member.GetMetrics(s.t.Context())
	require.NoError(s.t, err, member.Name)
	return int(metrics["vinterdb_payload_fetched_bytes_total"])
}

func (s *Session) checkPayloadBacklog(member cluster.Node) error {
	metrics, err := member.GetMetrics(s.t.Context())
	if err != nil {
		return err
	}
	if missingCount, batchCount := metrics["vinterdb_payloads_missing"], metrics["vinterdb_payload_backlog_batches"]; missingCount+batchCount > 0 {
		return fmt.Errorf("%s lacks %v payloads and those of %v batches", member.Name, missingCount, batchCount)
	}
	return nil
}
