// Package statesync copies and repairs state without trusting its source.
//
// A snapshot is a stream of the versions and outcomes of consecutive heights. The receiver checks
// each height against a trusted result root before applying it, and derives the bitmaps and indexes
// itself. Its store is therefore a valid state at every moment, an interrupted transfer resumes from
// the store's height, and a node with an old disk fetches only what it lacks.
package statesync

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A snapshot stream is a sequence of durable records:
//
//	header   transferFormat with an encoded Span
//	then, for each chunk of up to heightsPerChunk heights:
//	proof    the chunk's result leaf hashes, then the subtree roots from there to Span.RootHeight
//	heights  one result of state.Store.ExportHeight each

var transferFormat = durable.Format{Name: "vinterdb state snapshot", Version: 1}

const (
	heightsPerChunk = 1024
	maxProofBytes   = (heightsPerChunk + 128) * merkle.HashSize
	// maxHeightBytes bounds the memory that a peer can claim. A larger height must be replayed.
	maxHeightBytes    = 1 << 30
	streamBufferBytes = 256 << 10
)

// Span selects the heights [FirstHeight, LastHeight], with proofs against the result root at RootHeight.
type Span struct {
	FirstHeight, LastHeight, RootHeight proof.Height
}

func (span Span) encode() []byte {
	return canon.AppendUvarint(canon.AppendUvarint(canon.AppendUvarint(nil, span.FirstHeight), span.LastHeight), span.RootHeight)
}

func decodeSpan(encoded []byte) (Span, error) {
	reader := canon.NewReader(encoded)
	span := Span{proof.Height(reader.ReadUvarint()), proof.Height(reader.ReadUvarint()), proof.Height(reader.ReadUvarint())}
	if err := reader.Finish(); err != nil {
		return span, fmt.Errorf("decode snapshot span: %w", err)
	}
	return span, span.validate()
}

func (span Span) validate() error {
	if span.FirstHeight < 1 || span.LastHeight > span.RootHeight {
		return fmt.Errorf("invalid snapshot span %+v: expected FirstHeight >= 1 and LastHeight <= RootHeight", span)
	}
	return nil
}

// Target is the state to reach, and the hash that authenticates it.
type Target struct {
	Height proof.Height
	// ResultRoot is the trusted root of the result tree at RootHeight, which is at least Height.
	RootHeight proof.Height
	ResultRoot proof.Hash
}

// NewTarget returns the state at the end of a statement whose signatures the caller has verified.
func NewTarget(statement proof.Statement) Target {
	return Target{Height: statement.LastHeight, RootHeight: statement.LastHeight, ResultRoot: statement.ResultRoot}
}

// WriteTransfer writes a snapshot stream, while store stays in use.
func WriteTransfer(ctx context.Context, destination io.Writer, store *state.Store, span Span) error {
	if err := span.validate(); err != nil {
		return err
	}
	if span.RootHeight > store.Height() {
		return fmt.Errorf("%w: RootHeight=%d, newest height=%d", state.ErrHeightNotApplied, span.RootHeight, store.Height())
	}
	writer := bufio.NewWriterSize(destination, streamBufferBytes)
	buffer := transferFormat.AppendRecord(nil, span.encode())
	_, err := writer.Write(buffer)
	writeRecord := func(record []byte, err error) error {
		if err == nil {
			buffer = record
			durable.SealRecord(record)
			_, err = writer.Write(record)
		}
		return errors.Join(err, ctx.Err())
	}
	for height := span.FirstHeight; height <= span.LastHeight && err == nil; height++ {
		if (height-span.FirstHeight)%heightsPerChunk == 0 {
			err = writeRecord(appendChunkProof(buffer[:durable.RecordHeaderSize], store, span.getChunk(height)))
		}
		if err == nil {
			err = writeRecord(store.ExportHeight(buffer[:durable.RecordHeaderSize], height))
		}
	}
	if err != nil {
		return fmt.Errorf("write snapshot: %w", err)
	}
	return writer.Flush()
}

func (span Span) getChunk(firstHeight proof.Height) Span {
	return Span{firstHeight, min(firstHeight+heightsPerChunk-1, span.LastHeight), span.RootHeight}
}

func appendChunkProof(buffer []byte, store *state.Store, chunk Span) ([]byte, error) {
	tree := store.ResultTree()
	for height := chunk.FirstHeight; height <= chunk.LastHeight; height++ {
		leafHash, err := tree.ReadNode(0, uint64(height)-1)
		if err != nil {
			return nil, err
		}
		buffer = append(buffer, leafHash[:]...)
	}
	roots, err := merkle.AppendCover(nil, tree, uint64(chunk.LastHeight), uint64(chunk.RootHeight))
	for _, root := range roots {
		buffer = append(buffer, root[:]...)
	}
	return buffer, err
}

// verifyChunkProof returns the chunk's leaf hashes. It takes the tree before the chunk from store,
// so it also proves that the store's history is a prefix of the trusted one.
func verifyChunkProof(encoded []byte, store *state.Store, chunk Span, resultRoot proof.Hash) ([]proof.Hash, error) {
	frontier, err := merkle.LoadFrontier(store.ResultTree(), uint64(chunk.FirstHeight)-1)
	if err != nil {
		return nil, err
	}
	var leafHashes, roots []proof.Hash
	for reader := canon.NewReader(encoded); reader.Remaining() > 0; {
		if hash := proof.ReadHash(&reader); frontier.Size() < uint64(chunk.LastHeight) {
			frontier.Append(hash)
			leafHashes = append(leafHashes, hash)
		} else {
			roots = append(roots, hash)
		}
	}
	if _, err := frontier.ExtendTo(uint64(chunk.RootHeight), roots); err != nil || frontier.Root() != resultRoot {
		return nil, fmt.Errorf("%w: the local results and the received ones do not lead to result root %s", state.ErrUnauthentic, resultRoot)
	}
	return leafHashes, nil
}

// ReadTransfer applies an untrusted snapshot stream until store is at target.Height. The stream must
// start at or before store.Height()+1, and nothing else may write to store meanwhile. After an error,
// store keeps the heights that were verified.
func ReadTransfer(ctx context.Context, source io.Reader, store *state.Store, target Target) error {
	reader := bufio.NewReaderSize(source, streamBufferBytes)
	span, err := readHeader(reader)
	if err == nil && (span.FirstHeight > store.Height()+1 || span.LastHeight < target.Height || span.RootHeight != target.RootHeight) {
		err = fmt.Errorf("span %+v does not lead to target %+v", span, target)
	}
	for height := span.FirstHeight; height <= target.Height && err == nil; height += heightsPerChunk {
		err = readChunk(ctx, reader, store, span.getChunk(height), target)
	}
	if err != nil {
		return fmt.Errorf("read snapshot after height=%d: %w", store.Height(), err)
	}
	return nil
}

func readRecord(reader io.Reader, maxBytes int) ([]byte, error) {
	payload, err := durable.ReadRecord(reader, maxBytes)
	if errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	}
	return payload, err
}

func readHeader(reader io.Reader) (Span, error) {
	payload, err := readRecord(reader, maxProofBytes)
	if err == nil {
		payload, _, err = transferFormat.DecodeRecord(durable.AppendRecord(nil, payload))
	}
	if err != nil {
		return Span{}, err
	}
	return decodeSpan(payload)
}

func readChunk(ctx context.Context, reader io.Reader, store *state.Store, chunk Span, target Target) error {
	encodedProof, err := readRecord(reader, maxProofBytes)
	if err != nil {
		return err
	}
	leafHashes, err := verifyChunkProof(encodedProof, store, chunk, target.ResultRoot)
	if err != nil {
		return err
	}
	importer, appliedHeight := store.NewImporter(), store.Height()
	for height := chunk.FirstHeight; height <= min(chunk.LastHeight, target.Height) && err == nil; height++ {
		var exported []byte
		exported, err = readRecord(reader, maxHeightBytes)
		switch err = errors.Join(err, ctx.Err()); {
		case err != nil:
		case height > appliedHeight:
			err = importer.AddHeight(exported, leafHashes[height-chunk.FirstHeight])
		default:
			err = compareAppliedHeight(store, height, leafHashes[height-chunk.FirstHeight])
		}
	}
	return cmp.Or(importer.Finish(), err)
}

func compareAppliedHeight(store *state.Store, height proof.Height, leafHash proof.Hash) error {
	leaf, err := store.ReadResultLeaf(height)
	if err == nil && leaf.Hash() != leafHash {
		return fmt.Errorf("%w: the local result of height=%d belongs to another history", state.ErrUnauthentic, height)
	}
	return err
}
