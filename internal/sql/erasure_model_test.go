package sql_test

import (
	databasesql "database/sql"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/dishonest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// modelVersion is a version of a row that party1 has written. A reader or an eraser of 0 is NULL.
type modelVersion struct {
	id, value      int
	reader, eraser proof.PartyID
	isEnded        bool
	// requesters have made a request since the version ended.
	requesters []proof.PartyID
}

func (version *modelVersion) isCovered() bool {
	if version.eraser != 0 {
		return slices.Contains(version.requesters, version.eraser)
	}
	return slices.Contains(version.requesters, 1) && (version.reader == 0 || slices.Contains(version.requesters, version.reader))
}

// erasureModel applies the definition of docs/reference/erasure.md to all versions at once.
type erasureModel struct {
	t        *testing.T
	random   *rand.Rand
	network  *sqltest.Network
	db       *databasesql.DB
	versions []*modelVersion
}

func formatPartyName(party proof.PartyID) string {
	if party == 0 {
		return "NULL"
	}
	return fmt.Sprintf("'party%d'", party)
}

// endVersions returns the versions that were current, and have id unless that is negative.
func (model *erasureModel) endVersions(id int) (ended []*modelVersion) {
	for _, version := range model.versions {
		if !version.isEnded && (id < 0 || version.id == id) {
			version.isEnded, ended = true, append(ended, version)
		}
	}
	return ended
}

// executeWithVotes runs a schema statement at a quorum.
func (model *erasureModel) executeWithVotes(voter *databasesql.DB, statement string) {
	_, err := voter.Exec(statement)
	require.ErrorContains(model.t, err, "Error 1644")
	sqltest.ExecuteAll(model.t, model.db, statement)
}

func (model *erasureModel) writeRow(id, newValue int) {
	next := &modelVersion{id: id, value: newValue, reader: proof.PartyID(model.random.IntN(4)), eraser: proof.PartyID(model.random.IntN(6) % 4)}
	if ended := model.endVersions(id); len(ended) > 0 && model.random.IntN(2) == 0 {
		next.value = ended[0].value
	}
	model.versions = append(model.versions, next)
	sqltest.ExecuteAll(model.t, model.db, fmt.Sprintf("INSERT INTO notes VALUES (%d, %d, %s, %s, %d) AS new ON DUPLICATE KEY UPDATE step = new.step, reader = new.reader, eraser = new.eraser, value = new.value",
		id, newValue, formatPartyName(next.reader), formatPartyName(next.eraser), next.value))
}

// submitRequest bypasses the checks of an origin.
func (model *erasureModel) submitRequest(id int, party proof.PartyID) {
	schema := model.network.Replay.Store.Snapshot().Catalog().FindSchema("trade", "notes")
	rule, key := schema.Policy.ConfidentialRules[0].ID, replaytest.EncodeKey(schema, table.PrimaryIndex, table.NewInt(int64(id)))
	bodies := []*txbody.Body{{Commands: []txbody.Command{txbody.RequestErasure{Rule: rule, Key: key}}}}
	if model.random.IntN(8) == 0 {
		bodies = dishonest.ListFalseErasureRequests(rule, key, 1+party%3)
	}
	for _, body := range bodies {
		model.network.Replay.Commit(party, body)
	}
	for _, version := range model.versions {
		if version.id == id && version.isEnded {
			version.requesters = append(version.requesters, party)
		}
	}
}

func (model *erasureModel) listReadableValues() (text string) {
	var values []int
	for _, version := range model.versions {
		if !version.isCovered() {
			values = append(values, version.value)
		}
	}
	for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
		text += fmt.Sprint(",", value)
	}
	return text[min(1, len(text)):]
}

func TestErasuresMatchTheirDefinitionWhateverAPartyRequests(t *testing.T) {
	for seed := range uint64(8) {
		network := sqltest.NewNetwork(t, nil)
		model := erasureModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), network: network, db: network.StartNode(1, nil).OpenDB("")}
		voter, erasedCount := network.StartNode(2, nil).OpenDB(""), 0
		sqltest.ExecuteAll(t, model.db, `CREATE TABLE notes (id INT PRIMARY KEY, step INT, reader VARCHAR(64), eraser VARCHAR(64), value INT)
			POLICY (SELECT (value) BY ('party1', reader) ERASE BY (eraser), ALTER BY QUORUM)`)
		for step, rewriteCount := 1, 0; step <= 150; step++ {
			switch id, choice := model.random.IntN(2), model.random.IntN(40); {
			case choice == 0:
				model.endVersions(-1)
				model.executeWithVotes(voter, "TRUNCATE TABLE notes")
			case choice == 1:
				for _, ended := range model.endVersions(-1) {
					model.versions = append(model.versions, &modelVersion{id: ended.id, value: ended.value, reader: ended.reader, eraser: ended.eraser})
				}
				model.executeWithVotes(voter, "ALTER TABLE notes MODIFY step "+[]string{"VARCHAR(10)", "INT"}[rewriteCount%2])
				rewriteCount++
			case choice < 5:
				model.endVersions(id)
				sqltest.ExecuteAll(t, model.db, fmt.Sprint("DELETE FROM notes WHERE id = ", id))
			case choice < 24:
				model.writeRow(id, step)
			default:
				model.submitRequest(id, proof.PartyID(1+model.random.IntN(3)))
				actual := sqltest.QueryText(t, model.db, "SELECT DISTINCT value FROM LEDGER_CHANGES('notes', 1) WHERE id IS NOT NULL AND IS_READABLE(value) ORDER BY 1")
				require.Equal(t, model.listReadableValues(), actual, "seed=%d step=%d", seed, step)
			}
		}
		for _, version := range model.versions {
			if version.isCovered() {
				erasedCount++
			}
		}
		require.Greater(t, erasedCount, 20)
		require.NotEmpty(t, sqltest.QueryText(t, model.db, "SELECT row_key FROM ledger.erasures"))
	}
}
