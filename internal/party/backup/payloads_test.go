package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

// backUpBids extends the backup twice, each time by several segments of payloads. The last rows may lack a quorum statement.
func (f *fixture) backUpBids() {
	f.source.ExecuteStatements("CREATE TABLE bids (id BIGINT AUTO_INCREMENT PRIMARY KEY, terms VARCHAR(4000)) POLICY (SELECT (terms) BY ALL)")
	for range 2 {
		for index := range 20 {
			if f.source.ExecuteStatements("INSERT INTO bids (terms) VALUES (REPEAT('cost', 500))"); index == 17 {
				f.insertCountersignedRow()
			}
		}
		_, err := f.CreateBackup(f.t.Context(), f.client, f.directory)
		require.NoError(f.t, err)
	}
}

func TestRestoredNodeHasEveryPayloadWithoutAPeer(t *testing.T) {
	f := newFixture(t)
	f.backUpBids()
	for _, role := range []proof.Role{proof.RoleVerifier, proof.RoleReplica} {
		dataDirectory := t.TempDir()
		_, err := f.RestoreBackup(t.Context(), f.directory, dataDirectory, role)
		require.NoError(t, err)
		source, err := ledger.Open(ledger.Options{FS: vfs.Default, Directory: filepath.Join(dataDirectory, partynode.LedgerDirectoryName), Genesis: f.Genesis})
		require.NoError(t, err)
		store, err := payload.Open(payload.Options{FS: vfs.Default, Directory: filepath.Join(dataDirectory, payload.DirectoryName), Ledger: source})
		require.NoError(t, err)
		payloadCount := 0
		for height := proof.Height(1); height <= source.Height(); height++ {
			batch, err := source.ReadBatch(height)
			require.NoError(t, err)
			for id, attachment := range batch.AllAttachments() {
				_, state := store.Read(payload.NewReference(id, attachment), nil)
				require.Equal(t, payload.StatePresent, state)
				payloadCount++
			}
		}
		require.Equal(t, 40, payloadCount)
		require.NoError(t, errors.Join(store.Close(), source.Close()))
	}
}

// A segment's first height names its archive object, in which only the nodes that have the same segment erase.
func TestRestoredNodeHasThePayloadSegmentsOfItsLocalLimit(t *testing.T) {
	const maxLocalBytes = 1 << 20
	f := newFixture(t)
	f.backUpBids()
	f.MaxLocalBytes = maxLocalBytes
	dataDirectory, siblingDirectory := t.TempDir(), t.TempDir()
	_, err := f.RestoreBackup(t.Context(), f.directory, dataDirectory, proof.RoleVerifier)
	require.NoError(t, err)

	source, err := ledger.Open(ledger.Options{FS: vfs.Default, Directory: filepath.Join(dataDirectory, partynode.LedgerDirectoryName), Genesis: f.Genesis})
	require.NoError(t, err)
	sibling, err := payload.Open(payload.Options{
		FS: vfs.Default, Directory: filepath.Join(siblingDirectory, payload.DirectoryName), Ledger: source, MaxSegmentBytes: payloadsync.ChooseSegmentBytes(maxLocalBytes),
	})
	require.NoError(t, err)
	for height := proof.Height(1); height <= source.Height(); height++ {
		batch, err := source.ReadBatch(height)
		require.NoError(t, err)
		require.NoError(t, sibling.AppendBatch(batch))
	}
	require.NoError(t, errors.Join(sibling.Close(), source.Close()))
	listSegments := func(directory string) []string {
		names, err := fs.Glob(os.DirFS(directory), payload.DirectoryName+"/*.segment")
		require.NoError(t, err)
		return names
	}
	require.Equal(t, listSegments(siblingDirectory), listSegments(dataDirectory))
	require.Greater(t, len(listSegments(dataDirectory)), len(listSegments(f.directory)))
}

func TestBackupWithADamagedOrMissingPayloadIsRefused(t *testing.T) {
	f := newFixture(t)
	f.backUpBids()
	paths, err := filepath.Glob(filepath.Join(f.directory, payload.DirectoryName, "*.segment"))
	require.NoError(t, err)
	require.Greater(t, len(paths), 2)
	for _, path := range paths[:len(paths)-1] {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, damage := range []func() error{
			func() error { return os.Remove(path) },
			func() error {
				return os.WriteFile(path, slices.Concat(content[:999], []byte{^content[999]}, content[1000:]), 0o600)
			},
		} {
			require.NoError(t, damage())
			_, err = f.VerifyBackup(t.Context(), f.directory)
			require.ErrorIs(t, err, durable.ErrCorrupt, path)
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	_, err = f.VerifyBackup(t.Context(), f.directory)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, payload.DirectoryName)))
	_, err = f.VerifyBackup(t.Context(), f.directory)
	require.ErrorIs(t, err, durable.ErrCorrupt)
}

func readPayloadFiles(t *testing.T, directory string) (content []byte) {
	paths, err := filepath.Glob(filepath.Join(directory, payload.DirectoryName, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := os.ReadFile(path)
		require.NoError(t, err)
		content = append(content, file...)
	}
	return content
}

func TestExtendedBackupLosesErasedPayloads(t *testing.T) {
	f := newFixture(t)
	f.source.ExecuteStatements("CREATE TABLE drivers (id BIGINT PRIMARY KEY, phone VARCHAR(4000)) POLICY (SELECT (phone) BY ALL)")
	for id := range 20 {
		f.source.ExecuteStatements(fmt.Sprintf("INSERT INTO drivers VALUES (%d, REPEAT('5', 2000))", id))
	}
	f.insertCountersignedRow()
	_, err := f.CreateBackup(t.Context(), f.client, f.directory)
	require.NoError(t, err)
	var ciphertexts [][]byte
	paths, err := filepath.Glob(filepath.Join(f.directory, payload.DirectoryName, "*.segment"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		input := bytes.NewReader(content)
		_, err = durable.ReadRecord(input, durable.FileHeaderSize)
		require.NoError(t, err)
		for record, _, err := payload.ReadRecord(input); err == nil; record, _, err = payload.ReadRecord(input) {
			ciphertexts = append(ciphertexts, record.Payloads[0].Content)
		}
	}
	require.Len(t, ciphertexts, 20)

	f.source.ExecuteStatements("DELETE FROM drivers", "ERASE HISTORY (phone) FROM drivers WHERE id = 0", "ERASE HISTORY (phone) FROM drivers WHERE id = 19")
	f.insertCountersignedRow()
	directories := []string{f.directory, t.TempDir()}
	for _, directory := range directories {
		_, err = f.CreateBackup(t.Context(), f.client, directory)
		require.NoError(t, err)
	}
	for _, role := range []proof.Role{proof.RoleVerifier, proof.RoleReplica} {
		directories = append(directories, t.TempDir())
		_, err := f.RestoreBackup(t.Context(), f.directory, directories[len(directories)-1], role)
		require.NoError(t, err)
	}
	for _, directory := range directories {
		files := readPayloadFiles(t, directory)
		for id, ciphertext := range ciphertexts {
			require.Equal(t, id%19 > 0, bytes.Contains(files, ciphertext[:16]), "id=%d in %s", id, directory)
		}
	}
	_, err = f.VerifyBackup(t.Context(), f.directory)
	require.NoError(t, err)
}
