package verifier

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/proof"
)

func TestSignaturePublishedAfterAFailedSyncIsDurable(t *testing.T) {
	fileSystem := crashfs.NewWritebackFS()
	expected := proof.Countersignature{Statement: proof.Statement{Epoch: 1, FirstHeight: 1, LastHeight: 7}}
	log, err := openSignatureLog(fileSystem, "/"+signatureFileName)
	require.NoError(t, err)
	require.NoError(t, log.appendEntry(expected))
	fileSystem.FailNextSync(signatureFileName)
	require.ErrorIs(t, log.syncEntries(), syscall.EIO)
	require.ErrorIs(t, log.syncEntries(), syscall.EIO, "a second sync writes nothing, so it must fail too")
	require.NoError(t, log.close())
	for range 2 {
		log, err = openSignatureLog(fileSystem, "/"+signatureFileName)
		require.NoError(t, err)
		require.Equal(t, expected, log.getNewest())
		require.NoError(t, log.close())
		require.NoError(t, fileSystem.EvictPageCache())
	}
}
