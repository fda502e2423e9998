package audit

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/vinterhall/vinterdb/proof"
)

// A path from a damaged tree would look like a forgery to the auditor, so a verifier checks what it serves.

type verifiable[Verified any] interface {
	Verify(*proof.Trust) (Verified, error)
}

// cachedTrust is valid while the ledger's newest membership has membershipHash.
type cachedTrust struct {
	*proof.Trust
	membershipHash proof.Hash
}

// getTrust returns a Trust that accepts every document of this prover, also one that omits key changes.
func (prover *Prover) getTrust() *proof.Trust {
	memberships, cached := prover.source.Ledger.Membership(), prover.trust.Load()
	if hash := memberships.Latest().Hash; cached == nil || cached.membershipHash != hash {
		cached = &cachedTrust{memberships.NewExpandingTrust(), hash}
		prover.trust.Store(cached)
	}
	return cached.Trust
}

func newSelfCheckError(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("this verifier's stored data does not match the countersigned roots; use another verifier: %w", cause)
}

// addSelfCheck returns prove with a verification of its result.
func addSelfCheck[Verified any, Document verifiable[Verified]](prover *Prover, prove func(context.Context, Query) (Document, error)) func(context.Context, Query) (Document, error) {
	return func(ctx context.Context, query Query) (Document, error) {
		document, err := prove(ctx, query)
		if err != nil {
			return document, err
		}
		_, err = document.Verify(prover.getTrust())
		return document, newSelfCheckError(err)
	}
}

// writeCheckedStream passes the version stream to verify while it copies it to output.
func (exporter *exporter) writeCheckedStream(output io.Writer, verify func(stream io.Reader) error) error {
	reader, writer := io.Pipe()
	checkResult := make(chan error)
	go func() {
		err := newSelfCheckError(verify(reader))
		reader.CloseWithError(err)
		checkResult <- err
	}()
	buffered := bufio.NewWriterSize(io.MultiWriter(writer, output), writeChunkBytes)
	err := exporter.writeStream(buffered)
	if err == nil {
		err = buffered.Flush()
	}
	writer.CloseWithError(err)
	return cmp.Or(err, <-checkResult)
}
