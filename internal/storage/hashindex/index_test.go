package hashindex_test

import (
	"crypto/sha256"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/hashindex"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	batchSize  = 7
	batchCount = 40
)

func hashPosition(position proof.Position) proof.Hash {
	return sha256.Sum256(canon.AppendUint64(nil, position))
}

// newBatch gives the even positions to party 1 and the odd ones to party 2.
func newBatch(height proof.Height) *proof.Batch {
	first := proof.Position(height-1)*batchSize + 1
	var submission proof.Submission
	for position := first; position < first+batchSize; position++ {
		submission.Transactions = append(submission.Transactions, proof.Transaction{Party: proof.PartyID(1 + position%2)})
		submission.TransactionHashes = append(submission.TransactionHashes, hashPosition(position))
	}
	return &proof.Batch{Header: proof.Header{Height: height, FirstPosition: first}, Submissions: []proof.Submission{submission}}
}

func TestIndexFindsAllTransactionsAfterPowerLossAtAnyHeight(t *testing.T) {
	for crashHeight := range proof.Height(batchCount) {
		fileSystem := vfs.NewCrashableMem()
		var index *hashindex.Index
		for _, lastHeight := range []proof.Height{crashHeight, batchCount} {
			var err error
			index, err = hashindex.Open(fileSystem, "index", 16)
			require.NoError(t, err)
			for index.Height() < lastHeight {
				require.NoError(t, index.AddBatch(newBatch(index.Height()+1)))
				if index.Height()%6 == 0 {
					require.NoError(t, index.Sync())
				}
			}
			fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		}
		for position := proof.Position(1); position <= batchSize*batchCount; position++ {
			actual, err := index.FindCandidates(hashPosition(position))
			require.NoError(t, err)
			require.Equal(t, []proof.Position{position}, actual, "crashHeight=%d", crashHeight)
		}
		require.NoError(t, index.Close())
	}
}

func TestDiscardKeepsEveryLaterPosition(t *testing.T) {
	fileSystem := vfs.NewMem()
	for height := proof.Height(1); height <= batchCount; height++ {
		index, err := hashindex.Open(fileSystem, "index", 16)
		require.NoError(t, err)
		index.AllowDiscards()
		require.NoError(t, index.AddBatch(newBatch(height)))
		firstKept := newBatch(height/2 + 1).Header.FirstPosition
		require.NoError(t, index.DiscardBefore(firstKept))
		for position := proof.Position(2); position <= proof.Position(height)*batchSize; position += 2 {
			actual, err := index.FindCandidates(hashPosition(position))
			require.NoError(t, err)
			if position >= firstKept {
				require.Equal(t, []proof.Position{position}, actual)
			} else if position+4*16 < firstKept {
				require.Empty(t, actual)
			}
		}
		require.NoError(t, index.Sync())
		require.NoError(t, index.Close())
	}
}

func TestIndexOfOnePartyIsRebuilt(t *testing.T) {
	fileSystem := vfs.NewMem()
	for _, expectedHeight := range []proof.Height{0, 1, 0} {
		index, err := hashindex.Open(fileSystem, "index", 4)
		require.NoError(t, err)
		require.Equal(t, expectedHeight, index.Height())
		require.NoError(t, index.AddBatch(newBatch(expectedHeight+1)))
		require.NoError(t, index.Sync())
		require.NoError(t, index.Close())
		if expectedHeight == 1 {
			require.NoError(t, fileSystem.Remove("index/coverage"))
		}
	}
}
