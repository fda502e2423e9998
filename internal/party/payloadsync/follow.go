package payloadsync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// recordService gives a node of the same party, or a verifier, the records of heights that it has pruned or adopted. The request is the heights (after, last], whether
// the node would adopt an archived segment, and the log root at last. The reply is the description of such a segment, or else a frame
// per record of one span and a frame with the height that they reach.
const (
	recordService                             = "payload-records/1"
	frameRecord, frameSpan, frameArchivedSpan = 3, 4, 5
	// recordTimeout allows for a segment that the sibling reads from its archive.
	recordTimeout = 30 * time.Second
)

const (
	maxFollowDuration = time.Second
	copyRetryDelay    = time.Second
)

// followLedger appends batches up to lastHeight that the relay has not appended, because the store was behind.
func (keeper *Keeper) followLedger(ctx context.Context, lastHeight proof.Height) error {
	if err := keeper.SkipBatches(keeper.Height(), keeper.FindLastHeightWithoutAttachments()); err != nil {
		return err
	}
	hasRoom := func() bool { return keeper.HasRoom() && keeper.runtime.Disk.GetLevel() < diskspace.FetchingStopped }
	// Reading every adopted batch takes as long as copying the ledger, so it is the last resort.
	if adoptedHeight := keeper.ledger.AdoptedHeight(); keeper.Height() < adoptedHeight && hasRoom() && keeper.copyRecords(ctx, adoptedHeight) == nil {
		return nil
	}
	for start := time.Now(); keeper.Height() < lastHeight && hasRoom() && time.Since(start) < maxFollowDuration && ctx.Err() == nil; {
		if prunedHeight := keeper.ledger.PrunedHeight(); keeper.Height() < prunedHeight {
			return keeper.copyRecords(ctx, prunedHeight)
		}
		batch, err := keeper.ledger.ReadBatch(keeper.Height() + 1)
		if err == nil {
			err = keeper.AppendBatch(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyRecords appends one span from a sibling. A wrong declaration would only waste a slot, because a read checks the hash in its row.
func (keeper *Keeper) copyRecords(ctx context.Context, lastHeight proof.Height) error {
	if keeper.runtime.Config.Storage.MaxLocalMiB > 0 { // The copy would otherwise outrun the archive, and fill the disk.
		if err := keeper.moveToArchive(ctx, keeper.copiedHeight); err != nil {
			return err
		}
	}
	root, err := keeper.ledger.RootAt(lastHeight)
	if err != nil {
		return err
	}
	err = errors.New("the party has no other node")
	peers := keeper.runtime.Endpoint.ListPartyNodes(keeper.runtime.Self.Party)
	// The verifier has archived the most.
	if index := slices.IndexFunc(peers, func(peer proof.Node) bool { return peer.Role == proof.RoleVerifier }); index > 0 {
		peers[0], peers[index] = peers[index], peers[0]
	}
	if keeper.runtime.Self.Role == proof.RoleVerifier { // That of a new party has no sibling with them.
		peers = append(peers, verifierclient.ListOtherVerifiers(keeper.runtime)...)
	}
	for _, peer := range peers {
		if peer.ID == keeper.runtime.Self.ID {
			continue
		}
		err = keeper.runtime.Endpoint.Call(ctx, peer, recordService, func(ctx context.Context, conn *transport.Conn) error {
			request := canon.AppendUvarint(canon.AppendUvarint(nil, keeper.Height()), lastHeight)
			canAdopt := peer.Party == keeper.runtime.Self.Party && keeper.runtime.Archive.IsRemote() && !keeper.hasFailedToAdopt && keeper.CanAdoptSpan()
			if err := conn.Send(frameRequest, canon.AppendBool(request, canAdopt), root[:]); err != nil {
				return err
			}
			return keeper.receiveRecords(ctx, conn, lastHeight)
		})
		if err == nil {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("no sibling sent the payloads above height=%d; last error: %w", keeper.Height(), err), notify.Sleep(ctx, copyRetryDelay))
}

func (keeper *Keeper) receiveRecords(ctx context.Context, conn *transport.Conn, lastHeight proof.Height) error {
	for height := keeper.Height(); keeper.Height() == height; keeper.copiedHeight = keeper.Height() {
		kind, encoded, err := conn.Receive(recordTimeout)
		if err != nil {
			return err
		}
		if kind == frameArchivedSpan {
			err := keeper.AdoptSpan(ctx, encoded, lastHeight)
			keeper.copiedHeight, keeper.hasFailedToAdopt = keeper.Height(), err != nil
			return err
		}
		if reader := canon.NewReader(encoded); kind == frameSpan {
			err := keeper.SkipBatches(height, min(proof.Height(reader.ReadUvarint()), lastHeight))
			keeper.copiedHeight = keeper.Height()
			return err
		}
		record, _, err := payload.ReadRecord(bytes.NewReader(encoded))
		if err != nil {
			return err
		}
		if record.Height <= height || record.Height > lastHeight {
			return fmt.Errorf("a record has height=%d, expected %d to %d", record.Height, height+1, lastHeight)
		}
		if err := keeper.AppendRecord(height, &record); err != nil {
			return err
		}
		keeper.client.fetchedBytes.Add(uint64(len(encoded)))
		height = record.Height
	}
	return nil
}

func (keeper *Keeper) serveRecords(ctx context.Context, conn *transport.Conn) error {
	if self := keeper.runtime.Self; conn.Peer().Party != self.Party && conn.Peer().Role != proof.RoleVerifier || self.Role == proof.RoleLog {
		return fmt.Errorf("%s is neither a verifier nor a node of this party", conn.Peer().Name)
	}
	_, request, err := conn.Receive(recordTimeout)
	if err != nil {
		return err
	}
	reader := canon.NewReader(request)
	afterHeight, lastHeight, canAdopt, expected := proof.Height(reader.ReadUvarint()), proof.Height(reader.ReadUvarint()), reader.ReadBool(), proof.ReadHash(&reader)
	actual, err := keeper.ledger.RootAt(lastHeight)
	if err := errors.Join(reader.Finish(), err); err != nil {
		return err
	}
	if lastHeight = min(lastHeight, keeper.CheckedHeight()); actual != expected || lastHeight <= afterHeight {
		return fmt.Errorf("this node lacks the payloads above height=%d of that branch", afterHeight)
	}
	if description := keeper.DescribeArchivedSpan(afterHeight+1, lastHeight); canAdopt && description != nil && conn.Peer().Party == keeper.runtime.Self.Party {
		return conn.Send(frameArchivedSpan, description)
	}
	span, records, err := keeper.ReadSpan(ctx, afterHeight+1)
	for index := 0; index < len(records) && err == nil; index++ {
		if height := records[index].Height; height > afterHeight && height <= lastHeight {
			err = conn.Buffer(frameRecord, records[index].Append(nil))
		}
	}
	if err != nil {
		return err
	}
	return conn.Send(frameSpan, canon.AppendUvarint(nil, min(span.LastHeight, lastHeight)))
}
