package ordering

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
)

func TestMarkIsTrustedOnlyIfIntactRecentAndPrivate(t *testing.T) {
	root, err := os.MkdirTemp(memoryBackedRoot, "vinterdb-test")
	if err == nil {
		defer os.RemoveAll(root)
		err = prepareMemoryBackedDirectory(getMarkDirectory(root))
	}
	if err != nil {
		t.Skip(err)
	}
	openMarks := func() *markStore { return openMarkStore(nil, root, proof.Hash{1}, 1, slog.New(slog.DiscardHandler)) }
	expected := consensus.HighWaterMark{HardState: consensus.HardState{Term: 3, Vote: 2}, Last: consensus.EntryID{Term: 3, Height: 1 << 33}}
	for _, invalidate := range []func(*markStore) error{
		(*markStore).discard,
		func(marks *markStore) error { return os.Truncate(marks.path, 40) },
		func(marks *markStore) error {
			return os.Chtimes(marks.path, time.Time{}, time.Now().Add(-2*markLifetime))
		},
		func(*markStore) error { return os.Chmod(getMarkDirectory(root), 0o777) },
	} {
		marks := openMarks()
		longer := expected
		longer.VoteFloor = expected.Last
		require.NoError(t, marks.store(longer))
		require.NoError(t, marks.store(expected))
		marks.close()
		require.Equal(t, &expected, openMarks().load())
		require.NoError(t, invalidate(marks))
		require.Nil(t, openMarks().load())
	}
}
