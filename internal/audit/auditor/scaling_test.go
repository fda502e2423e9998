package auditor_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	maxVersions          = flag.Int64("max-versions", 100_000, "largest version count of BenchmarkProofScaling")
	keepsAdmittedParties = flag.Bool("keep-admitted-parties", false, "let the network of TestShortDocumentsDoNotGrowWithAdmissions grow")
	batchVersions        = flag.Int64("batch-versions", 1000, "versions per batch of BenchmarkProofScaling; 10000 loads faster")
)

const batchesPerInterval = 10

// growingTable is one table with even IDs. Each batch has 300 updates, of which 100 go to row 0 until it
// has a million versions. Its other versions are inserts.
type growingTable struct {
	*fixture
	random                                  *rand.Rand
	versionCount, rowCount, hotVersionCount int64
}

func (grown *growingTable) appendBatch() {
	const updateCount, hotUpdateCount, offersPerAsk = 300, 100, 10
	insertCount, versionsPerInterval := *batchVersions-updateCount, *batchVersions*batchesPerInterval
	schema, random := grown.GetOffersSchema(), grown.random
	var transactions []proof.Transaction
	addTransaction := func(writes ...txbody.Write) {
		transactions = append(transactions, replaytest.NewTransaction(1, grown.NewBody(schema, writes...)))
		grown.versionCount += int64(len(writes))
	}
	newRow := func(number int64) []table.Value {
		return audittest.NewOffer(2*number, number/offersPerAsk, random.Int64N(10_000))
	}
	var inserts, updates []txbody.Write
	for range insertCount {
		inserts = append(inserts, replaytest.NewInsert(schema, newRow(grown.rowCount)...))
		grown.rowCount++
	}
	addTransaction(inserts...)
	uniformCount := int64(updateCount)
	for ; uniformCount > updateCount-hotUpdateCount && grown.hotVersionCount < 1_000_000; uniformCount-- {
		addTransaction(replaytest.NewUpdate(schema, newRow(0)...))
		grown.hotVersionCount++
	}
	for stratum := range uniformCount {
		stratumSize := grown.rowCount / uniformCount
		updates = append(updates, replaytest.NewUpdate(schema, newRow(stratum*stratumSize+random.Int64N(stratumSize))...))
	}
	addTransaction(updates...)
	grown.Now = grown.Now.Add(time.Second)
	grown.AppendBatch(grown.SignSubmission(grown.GetReplica(1), transactions...))
	require.EqualValues(grown.t, grown.versionCount, grown.Store.Snapshot().VersionCount(schema.ID))
	if grown.versionCount%versionsPerInterval == 0 {
		grown.Countersign()
	}
}

// measureProofs times the request, HTTP transfer and verification of different proofs.
func (grown *growingTable) measureProofs(b *testing.B, name string, expectedRowCount int, newQuery func() audit.Query) {
	quotedHash := regexp.MustCompile(`"[0-9a-f]{64}"`)
	b.Run(fmt.Sprintf("versions=%d/%s", grown.versionCount, name), func(b *testing.B) {
		var durations []time.Duration
		var largest []byte
		for b.Loop() {
			start := time.Now()
			answer, err := grown.client.FetchRows(b.Context(), newQuery())
			durations = append(durations, time.Since(start))
			require.NoError(b, err)
			require.Len(b, answer.Report.Rows, expectedRowCount)
			if len(answer.Document) > len(largest) {
				largest = answer.Document
			}
		}
		b.ReportMetric(float64(slices.Max(durations).Microseconds())/1000, "max-ms")
		b.ReportMetric(float64(len(largest)), "max-json-bytes")
		b.ReportMetric(float64(merkle.HashSize*len(quotedHash.FindAll(largest, -1))), "max-hash-bytes")
	})
}

func BenchmarkProofScaling(b *testing.B) {
	require.GreaterOrEqual(b, *batchVersions, int64(1000), "-batch-versions")
	verifier := audittest.New(b, audittest.Options{Genesis: prooftest.NewGenesis(40, 1, 5), Directory: b.TempDir(), CacheBytes: 1 << 30})
	audittest.CreateOffers(verifier.Ledger)
	grown := &growingTable{fixture: connectFixture(b, verifier), random: rand.New(rand.NewPCG(1, 0))}
	pickHeight := func() proof.Height { return 3 + proof.Height(grown.random.Uint64N(uint64(grown.Store.Height()-2))) }
	pickID := func() int { return int(2 * grown.random.Int64N(grown.rowCount)) }
	for size := *batchVersions * batchesPerInterval; size <= *maxVersions; size *= 10 {
		for grown.versionCount < size {
			grown.appendBatch()
		}
		grown.measureProofs(b, "row", 1, func() audit.Query { return newKeyQuery(pickID(), 0) })
		grown.measureProofs(b, "hot-row-in-the-past", 1, func() audit.Query { return newKeyQuery(0, pickHeight()) })
		grown.measureProofs(b, "absence", 0, func() audit.Query { return newKeyQuery(pickID()+1, 0) })
		grown.measureProofs(b, "index-range", 10, func() audit.Query {
			return audit.Query{Table: offers, Index: "by_ask", Key: []string{fmt.Sprint(max(1, pickID()/20))}}
		})
	}

	start, options := time.Now(), auditor.ExportOptions{OutputDirectory: b.TempDir()}
	report, err := grown.client.DownloadExport(b.Context(), audit.Query{Table: offers}, options)
	require.NoError(b, err)
	require.EqualValues(b, grown.rowCount, *report.RowCount)
	fmt.Printf("export of %d rows, verified and stored: %s\n", grown.rowCount, time.Since(start).Round(time.Millisecond))
}

func TestShortDocumentsDoNotGrowWithAdmissions(t *testing.T) {
	t.Parallel()
	dispute := newDispute(t)
	schema := dispute.GetOffersSchema()
	var newest proof.QuorumStatement
	// encodeDocuments returns a row proof, a change list and two receipts, which omit the key changes that trust pins.
	encodeDocuments := func(trust *proof.Trust, height proof.Height, key int64) (documents [][]byte) {
		rowQuery, changesQuery := newKeyQuery(2, 5), audit.Query{Table: offers, Key: []string{fmt.Sprint(key)}, FromHeight: height}
		for _, query := range []audit.Query{rowQuery, changesQuery} {
			query.KeyChangesAfter = trust.PinnedMembershipHash()
			documents = append(documents, dispute.encodeProof(query))
		}
		for _, statement := range []*proof.QuorumStatement{nil, &newest} {
			receipt, err := proof.ParseDocument[proof.Receipt](dispute.encodeReceipt(height, 0, statement))
			require.NoError(t, err)
			require.NoError(t, receipt.OmitTrustedChanges(trust))
			documents = append(documents, encodeJSON(t, receipt))
		}
		return documents
	}
	insertOffer := func(key int64) (proof.Height, *proof.Trust) {
		insert := replaytest.NewTransaction(1, dispute.NewBody(schema, replaytest.NewInsert(schema, audittest.NewOffer(key, 1, 100)...)))
		height := dispute.AppendBatch(dispute.SignSubmission(dispute.GetReplica(1), insert)).Height
		dispute.AppendBatch()
		newest = dispute.Countersign()
		pinned, err := dispute.Trust.Pin(proof.NewStatementDocument(dispute.History, newest))
		require.NoError(t, err)
		return height, pinned
	}
	height, earlier := insertOffer(10)
	initial := encodeDocuments(dispute.Trust, height, 10)
	for id := proof.PartyID(4); id < 104; id++ {
		dispute.ApplyAction(proof.ConfigAction{AdmitParty: new(prooftest.NewParty(id, 10*proof.NodeID(id), 1))})
		if *keepsAdmittedParties {
			continue
		}
		dispute.ApplyAction(proof.ConfigAction{RemoveParty: new(id - 1)})
	}
	nodes := []proof.Node{prooftest.NewNode(prooftest.GetPartyNodeID(1, 0), "added-replica", proof.RoleReplica, 1), dispute.Genesis.Parties[0].Nodes[1]}
	dispute.ApplyAction(proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 1, Nodes: nodes}})
	height, pinned := insertOffer(11)
	complete, short := encodeDocuments(dispute.Trust, height, 11), encodeDocuments(pinned, height, 11)
	dispute.ApplyAction(proof.ConfigAction{SetLimits: new(dispute.History.Latest().Limits)})
	_, later := insertOffer(12)

	for index, document := range short {
		t.Logf("%d bytes at first, %d after the admissions, %d without the trusted changes", len(initial[index]), len(complete[index]), len(document))
		require.True(t, *keepsAdmittedParties || len(document) < 2*len(initial[index]))
		expected, err := offline.VerifyDocument(pinned, complete[index])
		require.NoError(t, err)
		for _, trust := range []*proof.Trust{pinned, later} {
			actual, err := offline.VerifyDocument(trust, document)
			require.NoError(t, err)
			require.Equal(t, expected.Height, actual.Height)
		}
		for _, trust := range []*proof.Trust{dispute.Trust, earlier} {
			_, err := offline.VerifyDocument(trust, document)
			require.ErrorContains(t, err, "omits the key changes up to membership_hash="+pinned.PinnedMembershipHash().String())
		}
	}
}
