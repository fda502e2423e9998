// Package tradeledger generates signed batches of the trade workload, without SQL, a network or a state
// store, for benchmarks of replay and storage. Its memory does not grow with the number of rows.
//
// It predicts each outcome and each version index, so its hints are those that an origin would send, and
// a benchmark can check what replay decided.
package tradeledger

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/signature"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	partyCount       = 40
	replicasPerParty = 3
	accountCount     = 10_000
	priceCount       = 2000
	// transactionInterval is the ledger time per transaction: 50,000 transactions per second.
	transactionInterval = 20 * time.Microsecond
	// snapshotLag is the ledger time between a transaction's snapshot and its batch.
	snapshotLag = 30 * time.Millisecond

	tradesPerBatch = 512
)

// Shape is the number of transactions in a batch and in a submission.
type Shape struct{ BatchSize, SubmissionSize int }

// Generator produces the batches of one ledger in order. The same seed and calls give the same bytes.
type Generator struct {
	// DrawPartyName, unless nil, chooses the party that each transaction names in its rows and as its user.
	DrawPartyName func() string

	Genesis    *proof.Genesis
	Membership *proof.Membership
	// RowCount and AbortCount are what replaying all batches so far must give.
	RowCount, AbortCount uint64

	hasConstraints, hasRules bool

	source     *rand.PCG
	random     *rand.Rand
	values     valueSource
	lastHeader proof.Header
	now        proof.Timestamp
	origins    []origin
	tables     [tableCount]tableState
	// recentBatches are those above the snapshot of the next transactions, and then the batch being built.
	recentBatches  []recentBatch
	recentWrites   map[rowID]proof.Height
	snapshotHeight proof.Height
	loads          []load
	tradeCount     int64
	pools          [stageCount][]rowReference

	// The transaction being built.
	origin *origin
	body   txbody.Body
	// rowBytes holds its inserted rows. spareWrites has an earlier transaction's slice for each table.
	rowBytes    []byte
	spareWrites [tableCount][]txbody.Write
	// bodyBytes holds its encoding, and valueBytes the value that was drawn last.
	bodyBytes, valueBytes []byte
}

type origin struct {
	node         proof.Node
	partyName    string
	key          ed25519.PrivateKey
	nextSequence uint64
	lastRowID    int64
}

type tableState struct {
	schema       *table.Schema
	versionCount proof.VersionIndex
	// versions has the version of each account or price at snapshotHeight.
	versions []proof.VersionIndex
}

// load records where consecutive loaded trades start, from which their versions follow.
type load struct {
	FirstTrade    int64
	FirstVersions [tableCount]proof.VersionIndex
}

// New returns a generator for a network of 40 parties with three replicas each.
// hasConstraints adds policies, foreign keys, unique keys and idempotency keys.
func New(seed uint64, hasConstraints bool) (*Generator, error) {
	schemas, err := buildSchemas(hasConstraints)
	if err != nil {
		return nil, err
	}
	source := rand.NewPCG(seed, 0)
	generator := &Generator{
		Genesis: prooftest.NewGenesis(partyCount, replicasPerParty, 5), source: source, random: rand.New(source), hasConstraints: hasConstraints,
		now: proof.NewTimestamp(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)), recentWrites: map[rowID]proof.Height{},
	}
	generator.Genesis.SignatureVerifier = new(signature.Verifier)
	generator.Membership, err = proof.NewMembership(generator.Genesis)
	if err != nil {
		return nil, err
	}
	generator.values = newValueSource(generator.random)
	for number, schema := range schemas {
		generator.tables[number].schema = schema
	}
	for _, node := range generator.Membership.ListNodes(proof.RoleReplica) {
		party, _ := generator.Membership.FindParty(node.Party)
		// Each node inserts into its own ascending range of keys.
		generator.origins = append(generator.origins, origin{node: node, partyName: party.Name, key: prooftest.DeriveKey(node.Name), lastRowID: int64(node.ID) << 36})
	}
	return generator, nil
}

func (generator *Generator) getTable(id table.ID) *tableState { return &generator.tables[id-Accounts] }

// CountVersions returns the number of versions that a table must have after all batches so far.
func (generator *Generator) CountVersions(id table.ID) uint64 {
	return uint64(generator.getTable(id).versionCount)
}

// IsLoaded reports whether there are at least rowCount rows, and enough for BuildTradeBatch.
func (generator *Generator) IsLoaded(rowCount uint64) bool {
	return generator.tradeCount > 0 && generator.RowCount >= rowCount
}

// BuildLoadBatch returns a batch that creates the tables, adds the accounts and prices or, from its third
// call on, adds about 4,000 rows of past trades.
func (generator *Generator) BuildLoadBatch() *proof.Batch {
	generator.beginBatch(0)
	batch := generator.finishBatch(generator.buildSubmission(1, func() {
		switch generator.lastHeader.Height {
		case 0:
			for _, created := range generator.tables {
				generator.body.Commands = append(generator.body.Commands, txbody.CreateTable{Schema: created.schema})
			}
		case 1:
			generator.loadHotTable(Accounts, accountCount)
			generator.loadHotTable(Prices, priceCount)
		default:
			generator.loadTrades()
		}
	}))
	generator.now = generator.now.Add(snapshotLag) // The next snapshot includes this batch.
	return batch
}

func (generator *Generator) loadHotTable(id table.ID, rowCount int64) {
	loaded := generator.getTable(id)
	for key := range rowCount {
		loaded.versions = append(loaded.versions, generator.insertRow(id, key, 0).version)
	}
}

func (generator *Generator) loadTrades() {
	if generator.tradeCount == 0 || generator.getLoadedRow(Asks, generator.tradeCount).version != generator.getTable(Asks).versionCount ||
		generator.getLoadedRow(Contracts, generator.tradeCount).version != generator.getTable(Contracts).versionCount {
		started := load{FirstTrade: generator.tradeCount}
		for number := range generator.tables {
			started.FirstVersions[number] = generator.tables[number].versionCount
		}
		generator.loads = append(generator.loads, started)
	}
	for range tradesPerBatch {
		trade := generator.tradeCount
		generator.tradeCount++
		for _, id := range []table.ID{Asks, Contracts, Shipments, ShipmentEvents, ShipmentEvents, ShipmentEvents} {
			generator.insertRow(id, trade, trade)
		}
		generator.insertRow(Offers, 2*trade, trade)
		generator.insertRow(Offers, 2*trade+1, trade)
	}
}

// getLoadedRow returns the ask or contract of a loaded trade, with the version that the load wrote.
func (generator *Generator) getLoadedRow(id table.ID, trade int64) rowReference {
	index := len(generator.loads) - 1
	for generator.loads[index].FirstTrade > trade {
		index--
	}
	found := &generator.loads[index]
	return rowReference{rowID{id, trade}, found.FirstVersions[id-Accounts] + proof.VersionIndex(trade-found.FirstTrade)}
}

// DrawLoadedRow chooses uniformly among the loaded rows with integer keys. It may overlap BuildTradeBatch.
func (generator *Generator) DrawLoadedRow(random *rand.Rand) (id table.ID, key int64) {
	id = []table.ID{Asks, Contracts, Shipments, Offers, Offers}[random.IntN(5)]
	if id == Offers {
		return id, random.Int64N(2 * generator.tradeCount)
	}
	return id, random.Int64N(generator.tradeCount)
}

// BuildTradeBatch returns a batch of the workload's transactions. IsLoaded must be true.
func (generator *Generator) BuildTradeBatch(shape Shape) *proof.Batch {
	generator.beginBatch(time.Duration(shape.BatchSize) * transactionInterval)
	var submissions []proof.Submission
	for remaining := shape.BatchSize; remaining > 0; remaining -= shape.SubmissionSize {
		submissions = append(submissions, generator.buildSubmission(min(remaining, shape.SubmissionSize), generator.buildTrade))
	}
	return generator.finishBatch(submissions...)
}

// buildSubmission signs transactionCount bodies, each of which buildBody leaves in generator.body.
func (generator *Generator) buildSubmission(transactionCount int, buildBody func()) proof.Submission {
	const busiestPartyShare = 0.25
	origin := &generator.origins[generator.random.IntN(len(generator.origins))]
	if generator.random.Float64() < busiestPartyShare {
		origin = &generator.origins[generator.random.IntN(replicasPerParty)]
	}
	submission := proof.Submission{Node: origin.node.ID, Incarnation: 1, Sequence: origin.nextSequence, SignedTime: generator.now}
	origin.nextSequence++
	for range transactionCount {
		generator.origin, generator.body = origin, txbody.Body{SnapshotHeight: generator.snapshotHeight}
		if generator.DrawPartyName != nil {
			origin.partyName = generator.DrawPartyName()
		}
		generator.rowBytes = generator.rowBytes[:0]
		buildBody()
		generator.bodyBytes = generator.body.AppendEncoding(generator.bodyBytes[:0])
		for _, access := range generator.body.Tables {
			generator.spareWrites[access.ID-Accounts] = access.Writes[:0]
		}
		submission.Transactions = append(submission.Transactions, proof.Transaction{
			Party: origin.node.Party, Nonce: generator.random.Uint64(), User: origin.partyName, IdempotencyKey: generator.drawIdempotencyKey(),
			Expiry: generator.now.Add(time.Minute), Body: bytes.Clone(generator.bodyBytes),
		})
	}
	submission.Sign(generator.Membership, origin.key)
	return submission
}

func (generator *Generator) finishBatch(submissions ...proof.Submission) *proof.Batch {
	batch := proof.NewBatch(generator.Membership, &generator.lastHeader, 1, generator.now, submissions, nil)
	generator.lastHeader = batch.Header
	return batch
}
