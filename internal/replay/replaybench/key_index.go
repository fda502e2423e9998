package main

import (
	"context"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/keyindex"
	"github.com/vinterhall/vinterdb/proof"
)

// keyIndexSubdirectory is inside the state directory, so that --evict-page-cache covers it.
const keyIndexSubdirectory = "keyindex"

func (run *benchmark) openKeyIndex() (err error) {
	if run.options.buildsKeyIndex {
		run.keyIndex, err = keyindex.Open(keyindex.Options{
			FS: vfs.Default, Directory: filepath.Join(run.directory, "state", keyIndexSubdirectory), Store: run.store, Logger: slog.Default(),
		})
	}
	return err
}

// advanceKeyIndex adds the interval that ends before header, if one does, as a verifier whose
// statements reach a quorum at once.
func (run *benchmark) advanceKeyIndex(ctx context.Context, header *proof.Header) error {
	previous := run.lastHeader
	run.lastHeader = *header
	if run.keyIndex == nil || previous.Height == 0 || !run.getMembership(previous.Height).Limits.StartsInterval(&previous, header) {
		return nil
	}
	root, err := run.keyIndex.Advance(ctx, previous.Height)
	if err == nil {
		run.keyIndex.SetSignedHeight(previous.Height)
		run.keyIndex.SetQuorumStatement(proof.QuorumStatement{Statement: proof.Statement{LastHeight: previous.Height, KeyIndexRoot: root}})
	}
	return err
}
