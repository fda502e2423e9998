package ledger

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A pruned ledger passes the reads that it cannot answer to a complete one. A request is a readthrough.Header with
// the log root at the pruned height, and two uvarint arguments.
const (
	// These have a first height and a maximum count. The reply has at least one encoding, as bytes.
	requestBatches byte = iota + 1
	requestHeaders
	// requestNode has a level and an index. The reply is the hash.
	requestNode
	// requestLastHeight has the position and the timestamp of a limit for findLastHeight. The reply is the height.
	requestLastHeight
)

// readOrFetch also falls back on fetch if pruning has overlapped readLocal.
func readOrFetch[Value any](store *Store, height proof.Height, readLocal, fetch func(proof.Height) (Value, error)) (Value, error) {
	if height > store.PrunedHeight() {
		if value, err := readLocal(height); height > store.PrunedHeight() {
			return value, err
		}
	}
	return fetch(height)
}

func (store *Store) newRequest(kind byte, first, second uint64) []byte {
	pruned := store.base.Load()
	return readthrough.Header{Height: pruned.header.Height, Root: pruned.frontier.Root(), Kind: kind}.NewRequest(first, second)
}

func (store *Store) fetchEncoding(kind byte, height proof.Height) ([]byte, error) {
	id := readthrough.RecordID{Log: uint64(kind), Index: uint64(height)}
	return store.remoteRecords.Fetch(store.options.History, id, id.Index, func(first, maxCount uint64) []byte { return store.newRequest(kind, first, maxCount) })
}

func (store *Store) fetchEncodedBatch(height proof.Height) ([]byte, error) {
	return store.fetchEncoding(requestBatches, height)
}

func (store *Store) fetchBatch(height proof.Height) (*proof.Batch, error) {
	encoded, err := store.fetchEncodedBatch(height)
	if err != nil {
		return nil, err
	}
	return proof.DecodeBatch(encoded)
}

func (store *Store) fetchHeader(height proof.Height) (proof.Header, error) {
	if last := &store.base.Load().header; last.Height == height {
		return *last, nil
	}
	encoded, err := store.fetchEncoding(requestHeaders, height)
	if err != nil {
		return proof.Header{}, err
	}
	return proof.DecodeHeader(encoded)
}

func (store *Store) fetchNode(level uint8, index uint64) (hash proof.Hash, err error) {
	err = store.options.History.Call(store.newRequest(requestNode, uint64(level), index), func(reply *canon.Reader) { hash = proof.ReadHash(reply) })
	return hash, err
}

func (store *Store) fetchLastHeight(limit indexEntry) (height proof.Height, err error) {
	request := store.newRequest(requestLastHeight, uint64(limit.nextPosition), uint64(limit.timestamp))
	err = store.options.History.Call(request, func(reply *canon.Reader) { height = proof.Height(reply.ReadUvarint()) })
	return height, err
}

// ServeHistory answers a request that a pruned store passed to its Options.History.
func (store *Store) ServeHistory(encodedRequest []byte) (reply []byte, _ error) {
	request := canon.NewReader(encodedRequest)
	header, err := readthrough.ReadHeader(&request, store.RootAt)
	first, second := request.ReadUvarint(), request.ReadUvarint()
	if err == nil {
		err = request.Finish()
	}
	if err != nil {
		return nil, err
	}
	switch header.Kind {
	case requestBatches, requestHeaders:
		return store.serveEncodings(header, proof.Height(first), second)
	case requestNode:
		hash, err := store.tree.ReadNode(uint8(first), second)
		return hash[:], err
	case requestLastHeight:
		height, err := store.findLastHeight(header.Height, indexEntry{nextPosition: proof.Position(first), timestamp: proof.Timestamp(second)})
		return canon.AppendUvarint(nil, height), err
	}
	return nil, fmt.Errorf("unknown history request kind=%d", header.Kind)
}

func (store *Store) serveEncodings(request readthrough.Header, first proof.Height, maxCount uint64) (reply []byte, err error) {
	// Each header is a separate read.
	const maxHeaderCount = 256
	if request.Kind == requestHeaders {
		maxCount = min(maxCount, maxHeaderCount)
	}
	for height := first; uint64(height-first) < maxCount && height <= request.Height && len(reply) < readthrough.MaxReplyBytes && err == nil; height++ {
		var encoded []byte
		if request.Kind == requestHeaders {
			var header proof.Header
			header, err = store.ReadHeader(height)
			encoded = header.Append(nil)
		} else {
			encoded, err = store.ReadEncodedBatch(height)
		}
		reply = canon.AppendBytes(reply, encoded)
	}
	return reply, err
}
