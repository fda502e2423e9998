package coldlog

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

const maxValueObjectBytes = 32 << 20

// ErrObjectTooLarge is returned by Writer.AddRecord once an object exceeds WriterOptions.MaxBytes.
var ErrObjectTooLarge = errors.New("the object exceeds its size limit")

// WriterOptions configures a Writer.
type WriterOptions struct {
	// Subtree is trusted.
	Subtree Subtree
	// MaxBytes, unless 0, bounds the object without its large values.
	MaxBytes int
	// IsRepair stores every large value again, because the object that earlier records share may be the lost one.
	IsRepair bool
}

// Writer builds one object from untrusted records. It is not safe for concurrent use.
type Writer struct {
	WriterOptions
	ctx    context.Context
	log    *Log
	object archive.ObjectBuilder
	nodes  []merkle.Hash

	// The groups below one node of KeptLevel wait here for their siblings.
	frames      [groupsPerNode][]byte
	recordCount int

	values      archive.ObjectBuilder
	valueObject valueObjectID
	locations   map[[sha256.Size]byte]*valueLocation
	source      Cursor
}

// NewWriter returns a writer whose requests end with ctx.
func (log *Log) NewWriter(ctx context.Context, options WriterOptions) *Writer {
	return &Writer{WriterOptions: options, ctx: ctx, log: log, locations: map[[sha256.Size]byte]*valueLocation{}}
}

// AddRecord takes the subtree's next payload.
func (writer *Writer) AddRecord(payload []byte) (err error) {
	stored := entry{content: payload}
	if values, sourceIndex, hasSource := writer.log.options.ListLargeValues(payload); len(values) > 0 || len(payload) > maxInlineBytes {
		if hasSource && len(values) > 0 && !writer.IsRepair && sourceIndex < min(writer.Subtree.First, writer.log.End()) {
			if err := writer.addLocationsOf(sourceIndex); err != nil {
				return err
			}
		}
		if stored, err = writer.splitPayload(payload, writer.log.options.HashPayload(payload), values); err != nil {
			return err
		}
	}
	frame := &writer.frames[writer.recordCount/groupLength]
	if writer.recordCount%groupLength == 0 {
		*frame = append((*frame)[:0], make([]byte, entriesOffset)...)
	}
	*frame = stored.append(*frame)
	if writer.recordCount++; writer.recordCount < 1<<KeptLevel {
		return nil
	}
	writer.addGroups()
	if writer.MaxBytes > 0 && writer.object.CountBytes() > writer.MaxBytes {
		return ErrObjectTooLarge
	}
	return nil
}

func (writer *Writer) addGroups() {
	// tree is in heap order: the children of node n are 2n and 2n+1.
	var tree [2 * groupsPerNode]merkle.Hash
	queue, byteCount := merkle.AcquireQueue(), 0
	for _, frame := range writer.frames {
		_ = groupFrame(frame).collectLeaves(queue, &writer.log.options) // AddRecord has encoded it.
		byteCount += len(frame)
	}
	leafHashes := queue.TakeLeafHashes()
	for group := range groupsPerNode {
		queue.AddTree(&tree[groupsPerNode+group], leafHashes[group*groupLength:][:groupLength])
	}
	queue.Release()
	for node := groupsPerNode - 1; node > 0; node-- {
		tree[node] = merkle.HashChildren(tree[2*node], tree[2*node+1])
	}
	writer.object.Compression = writer.log.options.Archive.ChooseCompression(byteCount)
	for group, frame := range writer.frames {
		for level := range siblingCount {
			copy(frame[level*merkle.HashSize:], tree[(groupsPerNode+group)>>level^1][:])
		}
		writer.object.AddFrame(frame)
	}
	writer.nodes, writer.recordCount = append(writer.nodes, tree[1]), 0
	if len(writer.nodes) == 1 { // The other nodes are likely to be of similar size.
		const maxReservedBytes, sparePercent = 64 << 20, 10
		writer.object.ReserveBytes(min(writer.object.CountBytes()<<(writer.Subtree.Level-KeptLevel)*(100+sparePercent)/100, maxReservedBytes))
	}
}

// addLocationsOf offers the large values of a record in an earlier object for sharing.
func (writer *Writer) addLocationsOf(index uint64) error {
	stored, err := writer.log.readEntry(&writer.source, index, false)
	if errors.Is(err, durable.ErrCorrupt) || err == nil && !stored.isSplit {
		return nil
	} else if err != nil {
		return err
	}
	pieces, _, _ := decodePieces(stored.content) // A malformed entry offers none.
	for _, next := range pieces {
		if next.location != nil && writer.locations[next.location.hash] == nil {
			writer.locations[next.location.hash] = next.location
		}
	}
	return nil
}

func (writer *Writer) splitPayload(payload []byte, leafHash merkle.Hash, values []Span) (_ entry, err error) {
	content, start, inlineBytes := append([]byte(nil), leafHash[:]...), 0, 0
	for _, value := range append(values, Span{len(payload), len(payload)}) {
		if between := payload[start:value.Start]; inlineBytes+len(between) <= maxInlineBytes {
			content, inlineBytes = append(canon.AppendCount(content, 2*len(between)), between...), inlineBytes+len(between)
		} else if content, err = writer.appendValue(content, between); err != nil {
			return entry{}, err
		}
		if content, err = writer.appendValue(content, payload[value.Start:value.End]); err != nil {
			return entry{}, err
		}
		start = value.End
	}
	return entry{content, true}, nil
}

// appendValue appends the piece for value, and stores value unless it has a location.
func (writer *Writer) appendValue(content, value []byte) ([]byte, error) {
	if len(value) == 0 {
		return content, nil
	}
	hash := sha256.Sum256(value)
	location := writer.locations[hash]
	if location == nil {
		if writer.values.CountFrames() == 0 {
			_, _ = rand.Read(writer.valueObject[:]) // It never fails.
		}
		location = &valueLocation{writer.valueObject, uint32(writer.values.CountFrames()), hash}
		writer.locations[hash] = location
		writer.values.AddFrame(value)
	}
	content = location.append(canon.AppendCount(content, 2*len(value)+1))
	if writer.values.CountBytes() < maxValueObjectBytes && writer.values.CountFrames() < archive.MaxFrameCount {
		return content, nil
	}
	return content, writer.putValues()
}

func (writer *Writer) putValues() error {
	defer writer.values.Reset()
	if writer.values.CountFrames() == 0 {
		return nil
	}
	return writer.log.options.Archive.PutObject(writer.ctx, writer.valueObject.computeName(), &writer.values)
}

// Finish returns once the object is durable. The error wraps durable.ErrCorrupt if the records do not have the subtree's root.
func (writer *Writer) Finish() (Description, error) {
	description := Description{writer.Subtree, writer.nodes}
	if err := compareHashes(writer.Subtree.Root, merkle.ComputeRoot(writer.nodes)); err != nil || writer.recordCount > 0 {
		return Description{}, fmt.Errorf("%w: the records from index=%d do not have the root %s", durable.ErrCorrupt, writer.Subtree.First, writer.Subtree.Root)
	}
	if err := writer.putValues(); err != nil {
		return Description{}, err
	}
	writer.object.AddRawFrame(description.Encode())
	return description, writer.log.options.Archive.PutObject(writer.ctx, writer.Subtree.ComputeObjectName(), &writer.object)
}
