package auditor_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

var updatesVectors = flag.Bool("update-vectors", false, "rewrite the test vectors in proof/testdata")

// The documents of released format versions are never regenerated. vectorDirectory has those of the latest version.
const (
	version1VectorDirectory = "../../../proof/testdata"
	version2VectorDirectory = version1VectorDirectory + "/v2"
	version3VectorDirectory = version1VectorDirectory + "/v3"
	vectorDirectory         = version1VectorDirectory + "/v4"
)

// vectorWriter generates the vectors.
type vectorWriter struct {
	*fixture  `json:"-"`
	directory string
	// Valid and Invalid are the content of expected.json.
	Valid   map[string]*offline.Report `json:"valid"`
	Invalid map[string]string          `json:"invalid"`
}

func (writer *vectorWriter) writeFile(name string, content []byte) {
	path := filepath.Join(writer.directory, name)
	require.NoError(writer.t, os.MkdirAll(filepath.Dir(path), 0o777))
	require.NoError(writer.t, os.WriteFile(path, append(bytes.Clone(content), '\n'), 0o666))
}

func (writer *vectorWriter) writeIndented(name string, value any) {
	encoded, err := json.MarshalIndent(value, "", " ")
	require.NoError(writer.t, err)
	writer.writeFile(name, encoded)
}

func (writer *vectorWriter) addValid(name string, document []byte) {
	report, err := offline.VerifyDocument(writer.Trust, document)
	require.NoError(writer.t, err, name)
	writer.Valid[name] = report
	writer.writeFile("valid/"+name+".json", document)
}

func (writer *vectorWriter) addInvalid(name string, document []byte) {
	_, err := offline.VerifyDocument(writer.Trust, document)
	requireRejected(writer.t, err, "", name)
	writer.Invalid[name] = err.Error()
	writer.writeFile("invalid/"+name+".json", document)
}

// addEdits adds invalid vectors. descriptions maps their names to keys of prooftest.ListEdits.
func (writer *vectorWriter) addEdits(document []byte, descriptions map[string]string) {
	edits, err := prooftest.ListEdits(document)
	require.NoError(writer.t, err)
	for name, description := range descriptions {
		require.NotNil(writer.t, edits[description], description)
		writer.addInvalid(name, edits[description])
	}
}

func (fixture *fixture) encodeReceipt(height proof.Height, index proof.Position, statement *proof.QuorumStatement) []byte {
	batch, err := fixture.Source.Ledger.ReadBatch(height)
	require.NoError(fixture.t, err)
	result, err := fixture.Store.ReadResult(height)
	require.NoError(fixture.t, err)
	replica := fixture.GetReplica(1)
	builder, err := proof.NewReceiptBuilder(proof.ReceiptSource{
		History: fixture.History, Header: batch.Header, TransactionHashes: batch.TransactionHashes, Outcomes: result.Outcomes, StateDigest: result.StateDigest,
		Checkpoint: fixture.SignCheckpoint(), LogTree: fixture.Source.Ledger.Tree(), Statement: statement, ResultTree: fixture.Store.ResultTree(),
		Node: replica.ID, PrivateKey: prooftest.DeriveKey(replica.Name),
	})
	require.NoError(fixture.t, err)
	encoded, err := builder.Append(nil, batch.Header.FirstPosition+index)
	require.NoError(fixture.t, err)
	return encoded
}

// addReceipts appends a batch of three inserts, of which the second aborts, and returns its height.
func (writer *vectorWriter) addReceipts() proof.Height {
	schema := writer.GetOffersSchema()
	var transactions []proof.Transaction
	for _, id := range []int64{10, 10, 11} {
		transactions = append(transactions, replaytest.NewTransaction(1, writer.NewBody(schema, replaytest.NewInsert(schema, audittest.NewOffer(id, 1, 100)...))))
	}
	height := writer.AppendBatch(writer.SignSubmission(writer.GetReplica(1), transactions...)).Height
	committed := writer.encodeReceipt(height, 0, nil)
	writer.addValid("receipt-committed", committed)
	writer.AppendBatch()
	aborted, countersigned := writer.encodeReceipt(height, 1, nil), writer.encodeReceipt(height, 2, new(writer.Countersign()))
	writer.addValid("receipt-aborted", aborted)
	writer.addValid("receipt-countersigned", countersigned)

	writer.addInvalid("receipt-duplicate-member", append([]byte(`{"outcome":"committed",`), aborted[1:]...))
	writer.addInvalid("receipt-outcome", bytes.Replace(aborted, []byte(`"aborted"`), []byte(`"committed"`), 1))
	writer.addEdits(committed, map[string]string{
		"receipt-unknown-member": " extended", "receipt-version": ".version incremented", "receipt-network": ".network_id changed",
		"receipt-height": ".height incremented", "receipt-position": ".position incremented", "receipt-affected-rows": ".affected_rows incremented",
		"receipt-timestamp": ".header.timestamp decremented", "receipt-term": ".checkpoint.term incremented",
		"receipt-no-majority": ".checkpoint.signatures[0] removed", "receipt-repeated-signer": ".checkpoint.signatures[0] repeated",
		"receipt-no-attestation": ".attestation removed",
	})
	writer.addEdits(countersigned, map[string]string{
		"receipt-state-digest": ".state_digest changed", "receipt-no-quorum": ".countersigned.statement.signatures[1] removed",
	})
	return height
}

func (writer *vectorWriter) addKeyChanges(receiptHeight proof.Height) {
	logNodes := []proof.Node{prooftest.NewNode(30, "log30", proof.RoleLog, 0), prooftest.NewNode(32, "log32", proof.RoleLog, 0), prooftest.NewNode(33, "log33", proof.RoleLog, 0)}
	checkpoint := writer.SignCheckpoint()
	for _, action := range []proof.ConfigAction{
		{ChangeBranch: &proof.ForkRecovery{SurvivingHeight: checkpoint.Height, SurvivingRoot: checkpoint.Root, LogNodes: logNodes}},
		{SetLimits: new(proof.DefaultLimits())},
		{SetAdminKey: &proof.PartyAdminKey{Party: 3, AdminKey: proof.GetPublicKey(prooftest.DeriveKey("replacement"))}},
		{RemoveParty: new(proof.PartyID(3))},
		{AdmitParty: new(prooftest.NewParty(4, 20, 1))},
		{RemoveParty: new(proof.PartyID(2))},
		{ReplaceLogNode: &proof.LogNodeReplacement{Removed: 30, Added: prooftest.NewNode(31, "log31", proof.RoleLog, 0)}},
		{SetPartyNodes: &proof.PartyNodes{Party: 1}},
		{SetPartyNodes: &proof.PartyNodes{Party: 1, Nodes: []proof.Node{
			prooftest.NewNode(prooftest.GetPartyNodeID(1, 0), "party1-replica2", proof.RoleReplica, 1), prooftest.NewNode(prooftest.GetPartyNodeID(1, 1), "party1-verifier2", proof.RoleVerifier, 1),
		}}},
	} {
		writer.ApplyAction(action)
	}
	writer.AppendBatch()
	statement := writer.Countersign()
	receipt := writer.encodeReceipt(receiptHeight, 0, nil)
	writer.addValid("receipt-key-changes", receipt)
	schema := writer.GetOffersSchema()
	insert := replaytest.NewTransaction(1, writer.NewBody(schema, replaytest.NewInsert(schema, audittest.NewOffer(12, 1, 100)...)))
	writer.addValid("receipt-later-branch", writer.encodeReceipt(writer.AppendBatch(writer.SignSubmission(writer.GetReplica(1), insert)).Height, 0, nil))
	writer.AppendBatch()
	writer.Countersign()
	writer.addValid("changes-later-branch", writer.encodeProof(audit.Query{Table: offers, Key: []string{"12"}, FromHeight: 1}))
	writer.addValid("row-key-changes", writer.encodeProof(newKeyQuery(2, 5)))
	shortQuery := newKeyQuery(2, 5)
	shortQuery.KeyChangesAfter = writer.History.Changes()[2].Membership.Hash
	writer.addInvalid("row-without-trusted-changes", writer.encodeProof(shortQuery))
	writer.addValid("statement", encodeJSON(writer.t, proof.NewStatementDocument(writer.History, statement)))
	writer.addEdits(receipt, map[string]string{
		"receipt-key-change-skipped": ".checkpoint.key_changes[1] removed", "receipt-key-change-no-quorum": ".checkpoint.key_changes[6].approvals[0] removed",
		"receipt-key-change-unsigned": ".attestation.key_changes[1].approvals[0].signature changed",
	})
}

// addSchemaChanges continues another copy of the dispute's ledger.
func (writer *vectorWriter) addSchemaChanges() {
	writer.fixture = newDispute(writer.t)
	writer.recordSchemaChanges()
	changes := writer.encodeProof(audit.Query{Table: offers, Key: []string{"2"}, FromHeight: 1})
	writer.addValid("changes-schema", changes)
	writer.addValid("changes-moved-name", encodeJSON(writer.t, writer.proveChanges(audit.Query{Table: offers, FromTime: new(writer.GetTimestamp(16))})))
	writer.addEdits(changes, map[string]string{
		"changes-omitted-definition": ".definitions[1] removed", "changes-omitted-table": ".tables[0] removed", "changes-version": ".version decremented",
	})
	tables, tablesErr := writer.prover.ProveTables(writer.t.Context(), audit.Query{})
	transactions, transactionsErr := writer.prover.ProveTransactions(writer.t.Context(), audit.Query{FromHeight: 8, Height: 9})
	require.NoError(writer.t, errors.Join(tablesErr, transactionsErr))
	writer.addValid("tables", encodeJSON(writer.t, tables))
	writer.addValid("transactions", encodeJSON(writer.t, transactions))
	bundle, _ := writer.buildBundle(newKeyQuery(2, 5), true)
	writer.writeFile("bundle.html", []byte(strings.TrimSuffix(bundle, "\n")))
	writer.addInvalid("range-bound-outside-type", encodeJSON(writer.t, writer.forgeAbsence(table.Type{Kind: table.TypeDate}, table.NewDatetime(0), table.NewDatetime(1))))
}

func TestGenerateVectors(t *testing.T) {
	if !*updatesVectors {
		t.Skip("set -update-vectors to rewrite proof/testdata")
	}
	writer := &vectorWriter{newDispute(t), vectorDirectory, map[string]*offline.Report{}, map[string]string{}}
	for name, query := range writer.listQueries() {
		writer.addValid(name, writer.encodeProof(query))
	}
	for name, forged := range writer.listForgeries() {
		writer.addInvalid(name, encodeJSON(t, forged.document))
	}
	writer.addEdits(writer.encodeProof(newKeyQuery(2, 9)), map[string]string{
		"row-altered": ".rows[0].encoded changed", "row-altered-schema": ".schema.encoded changed", "row-altered-bitmap": ".rows[0].live.leaf changed",
		"row-version-count": ".table.leaves[0].version_count incremented", "row-without-live-bit": ".rows[0].live removed", "row-omitted": ".rows removed",
	})
	writer.addKeyChanges(writer.addReceipts())
	writer.writeIndented("genesis.json", writer.Genesis)
	writer.addBaseRuns()
	writer.addSchemaChanges()
	writer.writeIndented("expected.json", writer)
	writer.updateReleasedReports(t, version1VectorDirectory)
	writer.updateReleasedReports(t, version2VectorDirectory)
	writer.updateReleasedReports(t, version3VectorDirectory)
}

func (writer *vectorWriter) updateReleasedReports(t *testing.T, directory string) {
	released, trust := loadVectors(t, directory)
	released.fixture = writer.fixture
	for name := range released.Valid {
		report, err := offline.VerifyPath(t.Context(), trust, filepath.Join(released.directory, "valid", name+".json"), nil)
		require.NoError(t, err, name)
		released.Valid[name] = report
	}
	released.writeIndented("expected.json", released)
}

func loadVectors(t *testing.T, directory string) (*vectorWriter, *proof.Trust) {
	_, trust, trustErr := offline.LoadTrust(filepath.Join(directory, "genesis.json"), "")
	content, readErr := os.ReadFile(filepath.Join(directory, "expected.json"))
	vectors := &vectorWriter{directory: directory}
	require.NoError(t, errors.Join(trustErr, readErr, json.Unmarshal(content, vectors)))
	return vectors, trust
}

// The stored documents must verify forever, so a failure here means that a format has changed.
func TestStoredVectors(t *testing.T) {
	requireVectors(t, version1VectorDirectory)
	for _, directory := range []string{version2VectorDirectory, version3VectorDirectory, vectorDirectory} {
		requireVectors(t, directory)
		_, trust := loadVectors(t, directory)
		_, err := offline.VerifyPath(t.Context(), trust, filepath.Join(directory, "bundle.html"), nil)
		require.NoError(t, err)
	}
}

func requireVectors(t *testing.T, directory string) {
	vectors, trust := loadVectors(t, directory)
	require.NotEmpty(t, vectors.Valid)
	require.NotEmpty(t, vectors.Invalid)
	for name, expected := range vectors.Valid {
		actual, err := offline.VerifyPath(t.Context(), trust, filepath.Join(directory, "valid", name+".json"), nil)
		require.NoError(t, err, name)
		require.JSONEq(t, string(encodeJSON(t, expected)), string(encodeJSON(t, actual)), name)
	}
	for name, expectedError := range vectors.Invalid {
		_, err := offline.VerifyPath(t.Context(), trust, filepath.Join(directory, "invalid", name+".json"), nil)
		requireRejected(t, err, expectedError, name)
	}
}
