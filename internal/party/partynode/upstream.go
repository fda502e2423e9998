package partynode

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A party that joins with an archive of its own reads another party's objects through that party's verifier, until it has copied them.

const (
	// A requestObjectRange has a name, an offset and a length. A requestObjectNames has the height of a statement.
	objectService                          = "verifier-objects/1"
	requestObjectRange, requestObjectNames = 1, 2
	// maxUpstreamReads stays below the requests that one peer accepts from a node.
	maxUpstreamReads = 8
)

func (partyNode *Node) connectUpstream() {
	runtime, slots := partyNode.runtime, make(chan struct{}, maxUpstreamReads)
	networkID := runtime.Endpoint.Membership().NetworkID
	runtime.Archive.SetUpstream(archive.Upstream{
		ListName: archive.NewObjectName("pending", sha256.Sum256(canon.AppendUvarint(networkID[:], runtime.Self.Party))),
		ReadRange: func(ctx context.Context, source proof.NodeID, name string, offset int64, length int) ([]byte, error) {
			select {
			case slots <- struct{}{}:
				defer func() { <-slots }()
				return partyNode.readUpstreamRange(ctx, source, name, offset, length)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
	})
	runtime.RegisterGauge("archive_pending_objects", "Objects that this verifier has yet to copy from another party.", func() float64 {
		if !partyNode.usesInventory() {
			return 0
		}
		return float64(runtime.Archive.CountPending())
	})
}

func (partyNode *Node) readUpstreamRange(ctx context.Context, source proof.NodeID, name string, offset int64, length int) (data []byte, _ error) {
	peer, isMember := partyNode.runtime.Endpoint.Membership().FindNode(source)
	if !isMember {
		return nil, fs.ErrNotExist
	}
	request := canon.AppendCount(canon.AppendUvarint(canon.AppendString(nil, name), uint64(offset)), length)
	err := partyNode.getStateClient().Call(ctx, peer, objectService, requestObjectRange, request, func(response io.Reader) (err error) {
		data, err = io.ReadAll(io.LimitReader(response, int64(length)))
		return err
	})
	if refusal, isRefusal := errors.AsType[*state.Refusal](err); isRefusal && refusal.Reason == state.RefusedLost {
		return nil, fs.ErrNotExist
	}
	return data, err
}

func (partyNode *Node) serveObjects() {
	objects := partyNode.runtime.Archive
	statesync.Handle(partyNode.runtime.Endpoint, objectService, func(ctx context.Context, _ proof.Node, output io.Writer, kind byte, request []byte) (err error) {
		var response []byte
		if reader := canon.NewReader(request); kind == requestObjectNames {
			response, err = partyNode.listSharedObjects(ctx, proof.Height(reader.ReadUvarint()))
		} else {
			response, err = objects.ExportRange(ctx, reader.ReadString(), reader.ReadUvarint(), reader.ReadUvarint())
		}
		if err == nil {
			_, err = output.Write(response)
		}
		return err
	})
}

// listSharedObjects puts the base runs first, because they are deleted once they are replaced.
func (partyNode *Node) listSharedObjects(ctx context.Context, height proof.Height) ([]byte, error) {
	if !partyNode.runtime.Archive.IsRemote() {
		return nil, errors.New("this verifier has no archive_url")
	}
	runNames, runErr := partyNode.State.ListJoinedRunObjects(ctx, height)
	versionNames, err := partyNode.runtime.Archive.ListSharedObjects(ctx, "versions", "values")
	return archive.EncodeNames(append(runNames, versionNames...)), errors.Join(runErr, err)
}

// markPendingObjects lists what the node's archive lacks of an inventory of peer, whose runs are verified. An archive that has those runs is
// taken to have the versions too.
func (partyNode *Node) markPendingObjects(ctx context.Context, peer proof.Node, directory string, stored *state.Inventory, height proof.Height) error {
	objects := partyNode.runtime.Archive
	var names []string
	err := stored.CheckRuns(ctx, objects)
	if errors.Is(err, archive.ErrObjectMissing) {
		err = partyNode.getStateClient().Call(ctx, peer, objectService, requestObjectNames, canon.AppendUvarint(nil, height), func(response io.Reader) error {
			encoded, err := io.ReadAll(io.LimitReader(response, archive.MaxListBytes/2))
			names = archive.DecodeNames(encoded)
			return err
		})
	}
	sealedNames, sealedErr := objects.ListMissingSealedObjects(ctx, directory)
	if err := errors.Join(err, sealedErr); err != nil {
		return fmt.Errorf("list the objects to copy: %w", err)
	} else if len(names)+len(sealedNames) == 0 {
		return nil
	}
	// An earlier join may have left a list, with objects that the party's replica nodes use.
	names = slices.Concat(names, sealedNames, objects.ListPending())
	partyNode.runtime.Logger.Info("the archive lacks objects, which another party supplies until they are copied", "object_count", len(names), "source", peer.Name)
	return objects.SetPending(ctx, peer.ID, names)
}

// copyPendingObjects is for a verifier that has joined. It runs until the archive is complete.
func (partyNode *Node) copyPendingObjects(ctx context.Context) error {
	const retryDelay = 5 * time.Second
	for isFailing := false; ; isFailing = true {
		err := partyNode.runtime.Archive.CopyPending(ctx)
		if err == nil {
			return nil
		} else if !isFailing && ctx.Err() == nil && partyNode.runtime.Archive.CountPending() > 0 {
			partyNode.runtime.Logger.Warn("the copy of another party's objects is suspended", "error", err)
		}
		if err := notify.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
}
