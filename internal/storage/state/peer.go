package state

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Peer is another store, from which joins, repairs and reads during an outage get their records. The receiver verifies them.
type Peer interface {
	// Fetch passes a request to Store.Export, and its output to readResponse. A failure of the export is a *Refusal.
	Fetch(kind ExportKind, request []byte, readResponse func(io.Reader) error) error
}

// ExportKind selects what Store.Export writes. The numbers are part of the protocol between nodes.
type ExportKind byte

const (
	// ExportPatch is the result of exportPatch for a PatchRequest.
	ExportPatch ExportKind = 2
	// ExportSegment is the selected versions of a subtree.
	ExportSegment ExportKind = 5
	// ExportPlan and ExportBasePlan are a join plan, of the live rows and of the other kinds.
	ExportPlan, ExportBasePlan ExportKind = 6, 9
	// ExportPatchRange takes a PatchRequest and an end index. It is a durable record with the patch of each group up to there.
	ExportPatchRange ExportKind = 7
	// ExportRunFrames answers Options.FetchRunFrames.
	ExportRunFrames ExportKind = 8
)

// maxPatchBytes bounds the memory that a peer can claim.
const maxPatchBytes = 1 << 30

// Export answers the request of a Peer.
func (store *Store) Export(ctx context.Context, output io.Writer, kind ExportKind, request []byte) error {
	switch kind {
	case ExportSegment:
		return store.exportSegment(output, request)
	case ExportPlan, ExportBasePlan:
		return store.exportJoinPlan(output, kind, request)
	case ExportRunFrames:
		return store.baseRuns.storage.ExportFrames(ctx, output, request)
	case ExportPatch, ExportPatchRange:
		return store.exportPatches(output, kind, request)
	}
	return fmt.Errorf("unknown request kind=%d", kind)
}

func (request PatchRequest) encode() []byte {
	return canon.AppendUvarint(canon.AppendUvarint(canon.AppendUvarint(nil, request.Table), request.FirstIndex), request.VersionCount)
}

func (store *Store) exportPatches(output io.Writer, kind ExportKind, encodedRequest []byte) error {
	reader := canon.NewReader(encodedRequest)
	request := PatchRequest{Table: table.ID(reader.ReadUvarint()), FirstIndex: reader.ReadUvarint(), VersionCount: reader.ReadUvarint()}
	endIndex := request.FirstIndex + 1
	if kind == ExportPatchRange {
		endIndex = reader.ReadUvarint()
	}
	buffered, err := bufio.NewWriterSize(output, planBufferBytes), reader.Finish()
	for ; request.FirstIndex < endIndex && err == nil; request.FirstIndex += recordlog.GroupLength {
		var patch []byte
		if patch, err = store.exportPatch(request); err == nil && kind == ExportPatchRange {
			patch = durable.AppendRecord(buffered.AvailableBuffer(), patch)
		}
		if err == nil {
			_, err = buffered.Write(patch)
		}
	}
	if err != nil {
		return err
	}
	return buffered.Flush()
}

func fetchPatch(peer Peer, request PatchRequest) (patch []byte, err error) {
	err = peer.Fetch(ExportPatch, request.encode(), func(response io.Reader) (err error) {
		patch, err = io.ReadAll(io.LimitReader(response, maxPatchBytes))
		return err
	})
	return patch, err
}

// VisitPatches fetches the untrusted patches from that of request up to endIndex.
func VisitPatches(peer Peer, request PatchRequest, endIndex proof.VersionIndex, visit func(PatchRequest, []byte) (needsMore bool, _ error)) error {
	end := min(uint64(endIndex), request.VersionCount)
	return peer.Fetch(ExportPatchRange, canon.AppendUvarint(request.encode(), end), func(response io.Reader) error {
		for ; request.FirstIndex < end; request.FirstIndex += recordlog.GroupLength {
			patch, err := durable.ReadRecord(response, maxPatchBytes)
			if err != nil {
				return fmt.Errorf("read the group at index=%d: %s", request.FirstIndex, err.Error())
			}
			if needsMore, err := visit(request, patch); !needsMore || err != nil {
				return err
			}
		}
		return nil
	})
}

// RefusalReason tells the receiver whether asking the same peer again can help. The numbers are part of the protocol between nodes.
type RefusalReason byte

const (
	// RefusedOtherwise is an invalid request, or any refusal of the previous release.
	RefusedOtherwise RefusalReason = iota
	// RefusedNotYet means that the peer has not applied the records.
	RefusedNotYet
	// RefusedPruned means that the peer has deleted them, as it may.
	RefusedPruned
	// RefusedUnavailable means that the peer's archive is down.
	RefusedUnavailable
	// RefusedLost means that the peer's copy is missing or damaged.
	RefusedLost
)

// Refusal is a peer's failure. It wraps nothing, so that no caller takes another node's damage for its own.
type Refusal struct {
	Reason  RefusalReason
	Message string
}

func (refusal *Refusal) Error() string {
	return fmt.Sprintf("peer refused the request: %.500q", refusal.Message)
}

// NewRefusal classifies the error of an export.
func NewRefusal(err error) *Refusal {
	refusal := &Refusal{Message: err.Error()}
	switch {
	case errors.Is(err, durable.ErrCorrupt) || errors.Is(err, errObjectDamaged):
		refusal.Reason = RefusedLost
	case isArchiveOutage(err):
		refusal.Reason = RefusedUnavailable
	case errors.Is(err, recordlog.ErrPruned) || errors.Is(err, readthrough.ErrUnavailable):
		refusal.Reason = RefusedPruned
	case errors.Is(err, ErrHeightNotApplied):
		refusal.Reason = RefusedNotYet
	}
	return refusal
}

// LocalPeer is a store in this process.
type LocalPeer struct{ Store *Store }

func (LocalPeer) String() string { return "the local state" }

// Fetch implements Peer.
func (peer LocalPeer) Fetch(kind ExportKind, request []byte, readResponse func(io.Reader) error) error {
	reader, writer := io.Pipe()
	var export sync.WaitGroup
	export.Go(func() {
		if err := peer.Store.Export(context.Background(), writer, kind, request); err != nil {
			writer.CloseWithError(NewRefusal(err))
		}
		writer.Close()
	})
	defer export.Wait()
	defer reader.Close()
	return readResponse(reader)
}
