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
func readOrFetch[Value any](ledger *batchReader, height proof.Height, readLocal, fetch func(proof.Height) (Value, error)) (Value, error) {
	if height > ledger.PrunedHeight() {
		if value, err := readLocal(height); height > ledger.PrunedHeight() {
			return value, err
		}
	}
	return fetch(height)
}

func (ledger *batchReader) newRequest(kind byte, first, second uint64) []byte {
	pruned := ledger.base.Load()
	return readthrough.Header{Height: pruned.header.Height, Root: pruned.frontier.Root(), Kind: kind}.NewRequest(first, second)
}

func (ledger *batchReader) fetchEncoding(kind byte, height proof.Height) ([]byte, error) {
	id := readthrough.RecordID{Log: uint64(kind), Index: uint64(height)}
	return ledger.remoteRecords.Fetch(ledger.options.History, id, id.Index, func(first, maxCount uint64) []byte { return ledger.newRequest(kind, first, maxCount) })
}

func (ledger *batchReader) fetchEncodedBatch(height proof.Height) ([]byte, error) {
	return ledger.fetchEncoding(requestBatches, height)
}

func (ledger *batchReader) fetchBatch(height proof.Height) (*proof.Batch, error) {
	encoded, err := ledger.fetchEncodedBatch(height)
	if err != nil {
		return nil, err
	}
	return proof.DecodeBatch(encoded)
}

func (ledger *batchReader) fetchHeader(height proof.Height) (proof.Header, error) {
	if last := &ledger.base.Load().header; last.Height == height {
		return *last, nil
	}
	encoded, err := ledger.fetchEncoding(requestHeaders, height)
	if err != nil {
		return proof.Header{}, err
	}
	return proof.DecodeHeader(encoded)
}

func (ledger *batchReader) fetchNode(level uint8, index uint64) (hash proof.Hash, err error) {
	err = ledger.options.History.Call(ledger.newRequest(requestNode, uint64(level), index), func(reply *canon.Reader) { hash = proof.ReadHash(reply) })
	return hash, err
}

func (ledger *batchReader) fetchLastHeight(limit indexEntry) (height proof.Height, err error) {
	request := ledger.newRequest(requestLastHeight, uint64(limit.nextPosition), uint64(limit.timestamp))
	err = ledger.options.History.Call(request, func(reply *canon.Reader) { height = proof.Height(reply.ReadUvarint()) })
	return height, err
}

// ServeHistory answers a request that a pruned store passed to its Options.History.
func (ledger *batchReader) ServeHistory(encodedRequest []byte) (reply []byte, _ error) {
	request := canon.NewReader(encodedRequest)
	header, err := readthrough.ReadHeader(&request, ledger.RootAt)
	first, second := request.ReadUvarint(), request.ReadUvarint()
	if err == nil {
		err = request.Finish()
	}
	if err != nil {
		return nil, err
	}
	switch header.Kind {
	case requestBatches, requestHeaders:
		return ledger.serveEncodings(header, proof.Height(first), second)
	case requestNode:
		hash, err := ledger.tree.ReadNode(uint8(first), second)
		return hash[:], err
	case requestLastHeight:
		height, err := ledger.findLastHeight(header.Height, indexEntry{nextPosition: proof.Position(first), timestamp: proof.Timestamp(second)})
		return canon.AppendUvarint(nil, height), err
	}
	return nil, fmt.Errorf("unknown history request kind=%d", header.Kind)
}

func (ledger *batchReader) serveEncodings(request readthrough.Header, first proof.Height, maxCount uint64) (reply []byte, err error) {
	// Each header is a separate read.
	const maxHeaderCount = 256
	if request.Kind == requestHeaders {
		maxCount = min(maxCount, maxHeaderCount)
	}
	for height := first; uint64(height-first) < maxCount && height <= request.Height && len(reply) < readthrough.MaxReplyBytes && err == nil; height++ {
		var encoded []byte
		if request.Kind == requestHeaders {
			var header proof.Header
			header, err = ledger.ReadHeader(height)
			encoded = header.Append(nil)
		} else {
			encoded, err = ledger.ReadEncodedBatch(height)
		}
		reply = canon.AppendBytes(reply, encoded)
	}
	return reply, err
}
