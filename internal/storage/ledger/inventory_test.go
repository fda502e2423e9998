package ledger_test

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/inventory"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// adoptLedger replaces a sealed ledger with its own export, in which it damages editedName unless that is empty.
func (complete *completeLedger) adoptLedger(maxHeight proof.Height, editedName string) sealingLedger {
	disk := complete.createSealedLedger()
	source := complete.openSealing(disk)
	_, err := source.ExportSealed(inventory.NewDirectoryWriter(disk, "/export"), maxHeight)
	require.NoError(complete.t, errors.Join(err, source.Close(), durable.ReplaceDirectory(disk, "/ledger", "/export")))
	names, err := disk.List("/ledger")
	require.NoError(complete.t, err)
	for _, name := range names {
		require.Regexp(complete.t, ledger.ExportedNamePattern, name)
	}
	if editedName != "" {
		content, err := durable.ReadFile(disk, "/ledger/"+editedName)
		content[durable.FileHeaderSize+1] ^= 1
		require.NoError(complete.t, errors.Join(err, durable.WriteFile(disk, "/ledger/"+editedName, content)))
	}
	return complete.openSealing(disk)
}

func (complete *completeLedger) verifyAdopted(store sealingLedger) error {
	point, pointErr := ledger.VerifyJoinPoint(complete.genesis, complete.encodeJoinPoint(650))
	cover, err := merkle.AppendCover(nil, complete.Tree(), uint64(store.Height()), 650)
	require.NoError(complete.t, errors.Join(pointErr, err))
	return store.VerifyAdopted(point, cover)
}

func TestAdoptedLedgerContinuesAndIsSealedAgain(t *testing.T) {
	complete := newCompleteLedger(t, 700)
	for _, maxHeight := range []proof.Height{100, math.MaxUint64} {
		store := complete.adoptLedger(maxHeight, "")
		height := store.Height()
		require.Greater(t, height, min(maxHeight, 500)-100)
		require.LessOrEqual(t, height, maxHeight)
		require.Equal(t, height, store.AdoptedHeight())
		require.NoError(t, complete.verifyAdopted(store))
		expected, expectedErr := complete.HashPositions(t.Context(), height)
		actual, err := store.HashPositions(t.Context(), height)
		require.NoError(t, errors.Join(expectedErr, err))
		require.Equal(t, expected, actual)

		complete.copyBatches(store.Store, 700)
		store.sealBelow(650)
		complete.requireAllBatches(store.Store)
	}
}

func TestAdoptedLedgerOfAnotherLogOrWithAWrongNodeIsRefused(t *testing.T) {
	complete := newCompleteLedger(t, 700)
	require.ErrorContains(t, complete.verifyAdopted(complete.adoptLedger(500, "packed-tree")), "wrong node")
	store := complete.adoptLedger(500, "")
	point, err := ledger.VerifyJoinPoint(complete.genesis, complete.encodeJoinPoint(650))
	require.NoError(t, err)
	cover, err := merkle.AppendCover(nil, complete.Tree(), uint64(store.Height()), 650)
	require.NoError(t, err)
	cover[0][0] ^= 1
	require.Error(t, store.VerifyAdopted(point, cover))
}

func TestAdoptedLedgerHasTheBatchesThatItsSourceRepaired(t *testing.T) {
	const repairedHeight = 100
	complete := newCompleteLedger(t, 700)
	disk := complete.createSealedLedger()
	source := complete.openSealing(disk)
	batch, readErr := complete.ReadBatch(repairedHeight)
	hashes, proofErr := complete.ProveBatch(repairedHeight, source.Height())
	require.NoError(t, errors.Join(readErr, proofErr, source.RepairBatch(batch, source.Checkpoint(), hashes), source.SyncRepairs()))
	_, err := source.ExportSealed(inventory.NewDirectoryWriter(disk, "/export"), math.MaxUint64)
	require.NoError(t, errors.Join(err, source.Close(), durable.ReplaceDirectory(disk, "/ledger", "/export")))

	adopted := complete.openSealing(disk)
	complete.copyBatches(adopted.Store, 700)
	_, err = adopted.VerifyBatch(2*repairedHeight, adopted.Checkpoint())
	require.NoError(t, err)
	_, err = adopted.VerifyBatch(repairedHeight, adopted.Checkpoint())
	bugtest.ExpectFailure(t, "journal/bugs/inventory-lacks-repaired-batches.md", err)
}
