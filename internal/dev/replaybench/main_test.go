package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func runCommand(t *testing.T, arguments ...string) (reports []report) {
	var output bytes.Buffer
	command, directory := newCommand(), t.TempDir()
	command.SetOut(&output)
	require.Equal(t, cli.ExitSuccess, cli.Execute(t.Context(), command, append(arguments, "--directory", directory, "--reads", "20")))
	for decoder := json.NewDecoder(&output); decoder.More(); {
		reports = append(reports, report{})
		require.NoError(t, decoder.Decode(&reports[len(reports)-1]))
	}
	remainingFiles, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
	return reports
}

// The command itself fails if replay contradicts the generator's predictions.
func TestGeneratedLedger(t *testing.T) {
	reports := runCommand(t, "--rows", "1,40000", "--transactions", "5000", "--key-index")
	require.Len(t, reports, 2)
	require.GreaterOrEqual(t, reports[1].Rows, uint64(40_000))
	require.EqualValues(t, 5000, reports[1].Transactions)
	require.Positive(t, reports[1].Aborts)
	require.Greater(t, reports[1].Storage.Versions, reports[1].Rows)
	require.Positive(t, reports[1].Storage.KeyIndexBytesPerVersion)
	require.Positive(t, reports[1].Storage.AbsenceProof.Median)
}

func TestGeneratedLedgerWithConstraints(t *testing.T) {
	actual := runCommand(t, "--constraints", "--rows", "20000", "--transactions", "5000")[0]
	require.Greater(t, actual.Storage.Versions, actual.Rows+3*actual.Transactions/2, "each transaction also stores its idempotency key")
}

// The command fails if a rule aborts a transaction.
func TestGeneratedLedgerSatisfiesTheRules(t *testing.T) {
	runCommand(t, "--constraints", "--rules", "--rows", "20000", "--transactions", "5000")
}

func TestSlowReadsOfColdRowsDelayBatchesAndChangeNoResult(t *testing.T) {
	arguments := []string{"--constraints", "--rows", "40000", "--transactions", "1000", "--cache-mib", "1"}
	actual := runCommand(t, append(arguments, "--real-time", "--checkpoint-delay", "0s", "--cold-rows", "--read-latency", "1ms")...)[0]
	require.Positive(t, actual.PerTransaction.DelayedReads)
	require.GreaterOrEqual(t, actual.BatchDelay.Max, int64(1000))
	require.Equal(t, runCommand(t, arguments...)[0].Aborts, actual.Aborts)
}

func TestDataDirectoryIsContinuedInEitherRole(t *testing.T) {
	arguments := []string{"--data-directory", t.TempDir(), "--rows", "60000", "--transactions"}
	loaded := runCommand(t, append(arguments, "0", "--key-index")...)[0]
	require.Equal(t, loaded.StateDigest, runCommand(t, append(arguments, "0")...)[0].StateDigest)
	replica := runCommand(t, append(arguments, "2000")...)[0]
	verifier := runCommand(t, append(arguments, "2000", "--key-index")...)[0]
	require.Greater(t, verifier.WarmUp.Rows, replica.Rows)
	require.Zero(t, verifier.Start.ReplayedTransactions)
	require.Positive(t, verifier.Storage.RowProof.Median)
}

func TestRecordedLedger(t *testing.T) {
	source := replaytest.New(t, replaytest.Options{})
	for value := range byte(5) {
		source.RequireCommitted(source.Commit(1, txbody.NewPartyRecordBody(1, "name", []byte{value})))
	}
	directory, genesisFile := t.TempDir(), filepath.Join(t.TempDir(), "genesis.json")
	content, err := json.Marshal(source.Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(genesisFile, content, 0o600))
	recorded, err := ledger.Open(ledger.Options{FS: vfs.Default, Directory: directory, Genesis: source.Genesis})
	require.NoError(t, err)
	for _, batch := range source.Batches {
		require.NoError(t, recorded.Append(batch))
	}
	root, err := recorded.RootAt(recorded.Height())
	require.NoError(t, err)
	checkpoint := prooftest.SignCheckpoint(source.History.Latest(), proof.LogHead{Epoch: 1, Term: 1, Height: recorded.Height(), Root: root})
	require.NoError(t, recorded.SetCheckpoint(&checkpoint))
	require.NoError(t, recorded.Close())

	actual := runCommand(t, "--ledger", directory, "--genesis", genesisFile, "--from-height", "4")[0]
	expectedDigest, err := source.Store.ReadDigest(source.Store.Height())
	require.NoError(t, err)
	require.Equal(t, expectedDigest, actual.StateDigest)
	require.EqualValues(t, 3, actual.Transactions)
}
