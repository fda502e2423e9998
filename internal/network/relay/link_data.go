package relay

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/relay/fetcher"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// dataReceiver reads one data connection.
type dataReceiver struct {
	*link
	subscriber *Subscriber
	conn       *connection
	buffers    frameBuffers
	pending    pendingBatches
	delays     committrace.Link
	// wireBytes counts the payloads since the last group.
	wireBytes int
}

// frameBuffers are reused for each frame of a connection.
type frameBuffers struct{ received, decompressed []byte }

func keepBuffer(buffer *[]byte, used []byte) {
	if cap(used) <= maxEarlyBytes {
		*buffer = used
	}
}

// receivedGroup is consecutive batches with their commit frame, before their verification.
type receivedGroup struct {
	source  *link
	batches []*proof.Batch
	commit  []byte
}

// receivedRange is the reply to a request for the batches after afterHeight.
type receivedRange struct {
	receivedGroup
	afterHeight proof.Height
}

func (link *link) runDataConnection(ctx context.Context, opened *transport.Conn) error {
	onChange := func() {
		if link.data != nil {
			link.sources.addEvents(fetcher.Connected{Source: link.id, IsCurrentRelease: link.data.isCurrentRelease()})
		} else {
			link.sources.addEvents(fetcher.Disconnected{Source: link.id})
		}
	}
	return link.runConnection(ctx, opened, &link.data, onChange, func(ctx context.Context, conn *connection) error {
		return (&dataReceiver{link: link, subscriber: link.sources.subscriber, conn: conn}).receiveFrames(ctx)
	})
}

func (receiver *dataReceiver) receiveFrames(ctx context.Context) error {
	for {
		kind, payload, err := receiver.conn.ReceiveInto(receiver.buffers.received, receiveTimeout)
		if err != nil {
			return err
		}
		keepBuffer(&receiver.buffers.received, payload)
		receiver.wireBytes += len(payload)
		switch kind {
		case frameBatch, frameCompressedBatch:
			err = receiver.receiveBatch(kind, payload)
		case frameCommit:
			err = receiver.receiveGroup(ctx, payload)
		case frameRangeEnd:
			err = receiver.receiveRange(payload)
		case framePath:
			err = receiver.subscriber.receivePath(&receiver.delays, receiver.conn.Conn, payload)
		case frameStatus: // It answers a keep-alive.
		default:
			err = fmt.Errorf("unexpected relay frame kind=%d", kind)
		}
		if err != nil {
			return err
		}
	}
}

func (receiver *dataReceiver) receiveBatch(kind byte, payload []byte) error {
	encoded, err := receiver.buffers.decompressFrame(kind, payload)
	if err != nil {
		return err
	}
	batch, err := receiver.subscriber.decodeReceivedBatch(encoded)
	if err != nil {
		return err
	}
	return receiver.pending.addBatch(batch)
}

func (receiver *dataReceiver) takeGroup(commit []byte) receivedGroup {
	receiver.wireBytes = 0
	return receivedGroup{receiver.link, receiver.pending.takeGroup(commit), bytes.Clone(commit)}
}

func (receiver *dataReceiver) receiveGroup(ctx context.Context, commit []byte) (err error) {
	group, reader := receiver.takeGroup(commit), canon.NewReader(commit)
	receiver.sources.runBlocking(func() fetcher.Event {
		if err = receiver.subscriber.acceptGroup(ctx, group); err != nil {
			return nil
		}
		return fetcher.GroupReceived{Source: receiver.id, LastHeight: proof.Height(reader.ReadUvarint())}
	})
	receiver.sources.appendRanges()
	return err
}

func (receiver *dataReceiver) receiveRange(commit []byte) (err error) {
	reader, sources := canon.NewReader(commit), receiver.sources
	reply := fetcher.RangeReceived{Source: receiver.id, LastHeight: proof.Height(reader.ReadUvarint()), WireBytes: receiver.wireBytes}
	checkpointHeight, group := proof.ReadLogHead(&reader).Height, receiver.takeGroup(commit)
	for _, batch := range group.batches {
		reply.DecodedBytes += len(batch.EncodeWithContents())
	}
	sources.update(func() {
		conn := receiver.conn
		if receiver.data != conn || len(conn.requests) == 0 {
			err = fmt.Errorf("unexpected range up to height=%d", reply.LastHeight)
			return
		}
		request := conn.requests[0]
		conn.requests, reply.AfterHeight = conn.requests[1:], request.AfterHeight
		// The checkpoint, which is verified with the batches, exposes a source that has announced more than it has.
		if reply.LastHeight <= request.AfterHeight || reply.LastHeight > request.LastHeight || checkpointHeight < request.LastHeight {
			err = fmt.Errorf("%w: a range up to height=%d under a checkpoint at height=%d answers a request for heights %d to %d",
				canon.ErrMalformed, reply.LastHeight, checkpointHeight, request.AfterHeight+1, request.LastHeight)
			return
		}
		sources.ranges = append(sources.ranges, receivedRange{group, request.AfterHeight})
		sources.addEvents(reply)
	})
	sources.appendRanges()
	return err
}

// appendRanges verifies and appends the received ranges that the ledger has reached.
func (sources *sourceSet) appendRanges() {
	for {
		next, ctx := sources.takeNextRange()
		if ctx == nil {
			return
		}
		sources.runBlocking(func() fetcher.Event {
			if err := sources.subscriber.acceptGroup(ctx, next.receivedGroup); err != nil {
				next.source.logRefusal(err)
				return fetcher.RangeRefused{Source: next.source.id, AfterHeight: next.afterHeight}
			}
			return nil
		})
	}
}

// takeNextRange returns a nil context if no range is due. The context outlasts the connection that has delivered the range.
func (sources *sourceSet) takeNextRange() (receivedRange, context.Context) {
	sources.mutex.Lock()
	defer sources.mutex.Unlock()
	height := sources.subscriber.config.Store.Height()
	index := slices.IndexFunc(sources.ranges, func(held receivedRange) bool { return held.afterHeight <= height })
	if index < 0 {
		return receivedRange{}, nil
	}
	next := sources.ranges[index]
	sources.ranges = slices.Delete(sources.ranges, index, index+1)
	return next, sources.ctx
}

// acceptGroup appends the new batches of group if they are valid.
func (subscriber *Subscriber) acceptGroup(ctx context.Context, group receivedGroup) error {
	if waitForSpace := subscriber.config.WaitForSpace; waitForSpace != nil {
		byteCount := 0
		for _, batch := range group.batches {
			byteCount += len(batch.Encoded)
		}
		if err := waitForSpace(ctx, byteCount); err != nil {
			return err
		}
	}
	// Only the log and the siblings of a lower rank may serve batches under log keys that this node knows to be retired.
	source := group.source
	needsCurrentKeys := source.kind == fetcher.Fallback || source.kind == fetcher.Sibling && compareRanks(source.peer, subscriber.config.Self) > 0
	return subscriber.ingestGroup(group.batches, group.commit, needsCurrentKeys)
}
