package keyindex

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
)

func findSingleHeight(_ context.Context, firstHeight proof.Height) (proof.Height, format.Rules, error) {
	return firstHeight, format.Rules{}, nil
}

func (fixture *fixture) describeHeight(height proof.Height) Outline {
	index := fixture.openIndex(vfs.NewMem())
	defer index.Close()
	require.NoError(fixture.t, fixture.advanceIndex(index, height, height))
	outline, found := index.DescribeSigned()
	require.True(fixture.t, found)
	return outline
}

func (fixture *fixture) openWithOutline(outline Outline) *Index {
	disk := vfs.NewMem()
	index := fixture.openIndex(disk)
	require.NoError(fixture.t, durable.WriteFile(disk, "index/"+OutlineFileName, outline.EncodeFile()))
	return index
}

func TestRebuiltIndexContinuesWithTheSameRoots(t *testing.T) {
	fixture := newFixture(t)
	for _, height := range []proof.Height{1, 8, 10, 73, 82, 150} {
		outline := fixture.describeHeight(height)
		require.NoError(t, outline.Verify(&proof.Statement{KeyIndexRoot: fixture.roots[height]}))
		index := fixture.openWithOutline(outline)
		require.NoError(t, index.Rebuild(t.Context(), findSingleHeight))
		require.NoError(t, index.Close())
		index = fixture.openIndex(index.storage.FS)
		require.Equal(t, height, index.Height())
		fixture.requireRecovery(index)
	}
}

func TestWrongOutlineLeavesTheIndexEmpty(t *testing.T) {
	fixture := newFixture(t)
	for name, edit := range map[string]func(*Outline){
		"root":     func(outline *Outline) { outline.runs[1].SectionRoot[0] ^= 1 },
		"height":   func(outline *Outline) { outline.runs[0].LastHeight-- },
		"backfill": func(outline *Outline) { outline.backfills = []backfill{{testSection, 0, 1}} },
	} {
		outline := fixture.describeHeight(90)
		edit(&outline)
		require.Error(t, outline.Verify(&proof.Statement{KeyIndexRoot: fixture.roots[90]}), name)
		index := fixture.openWithOutline(outline)
		require.ErrorIs(t, index.Rebuild(t.Context(), findSingleHeight), ErrOutlineMismatch, name)
		require.NoError(t, index.Rebuild(t.Context(), findSingleHeight), "the outline is deleted")
		require.Zero(t, index.Height())
		fixture.requireRecovery(index)
	}
}

func TestDiscardFromKeepsOnlyAnEarlierIndex(t *testing.T) {
	fixture, disk := newFixture(t), vfs.NewMem()
	index := fixture.openIndex(disk)
	require.NoError(t, fixture.advanceIndex(index, 50, 50))
	for _, step := range []struct{ height, expected proof.Height }{{51, 50}, {50, 0}} {
		require.NoError(t, index.Close())
		require.NoError(t, DiscardFrom(disk, "index", step.height))
		index = fixture.openIndex(disk)
		require.Equal(t, step.expected, index.Height())
	}
}

func FuzzOutlineDecoding(f *testing.F) {
	f.Add(make([]byte, 50))
	f.Add(append([]byte{0, 0, 0, 1, 1, 1, 0}, make([]byte, 32)...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := canon.NewReader(encoded)
		if outline := ReadOutline(&reader); reader.Finish() == nil {
			require.Equal(t, encoded, outline.Append(nil))
		}
	})
}
