package txbody

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxCommands is the largest number of commands in one body. It is part of the format.
const MaxCommands = 4096

// AppendEncoding appends the canonical encoding of the body.
func (body *Body) AppendEncoding(buffer []byte) []byte {
	buffer = canon.AppendUvarint(append(buffer, byte(body.getEncodingVersion())), body.SnapshotHeight)
	buffer = canon.AppendBool(canon.AppendUvarint(buffer, body.IdempotencyHeight), body.CountsMatchedRows)
	buffer = canon.AppendCount(buffer, len(body.Tables))
	for i := range body.Tables {
		buffer = body.Tables[i].appendEncoding(buffer)
	}
	return AppendCommands(buffer, body.Commands)
}

func (access *TableAccess) appendEncoding(buffer []byte) []byte {
	buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, access.ID), access.SchemaVersion)
	buffer = canon.AppendCount(buffer, len(access.Reads))
	for _, read := range access.Reads {
		buffer = canon.AppendBytes(buffer, read.Key)
		buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, read.Columns), read.Hint)
	}
	buffer = canon.AppendCount(buffer, len(access.Ranges))
	for _, scanned := range access.Ranges {
		buffer = canon.AppendBytes(canon.AppendUvarint(buffer, scanned.Index), scanned.Lower)
		buffer = canon.AppendUvarint(canon.AppendBytes(buffer, scanned.Upper), scanned.Columns)
	}
	buffer = canon.AppendCount(buffer, len(access.Writes))
	for i := range access.Writes {
		buffer = access.Writes[i].appendEncoding(buffer)
	}
	return buffer
}

func (write *Write) appendEncoding(buffer []byte) []byte {
	buffer = append(buffer, byte(write.Kind))
	if write.Kind.HasKey() {
		buffer = canon.AppendBytes(buffer, write.Key)
	}
	if write.Kind != Insert {
		buffer = canon.AppendUvarint(buffer, write.Hint)
	}
	if write.Kind.hasRow() {
		buffer = canon.AppendBytes(buffer, write.Row)
	}
	if write.Kind.hasCondition() {
		buffer = canon.AppendBytes(buffer, write.Condition)
	}
	if write.Kind.hasAssignments() {
		buffer = canon.AppendCount(buffer, len(write.Assignments))
		for _, assignment := range write.Assignments {
			buffer = canon.AppendBool(canon.AppendUvarint(buffer, assignment.Column), assignment.IsOnlyIfChanged)
			buffer = canon.AppendBytes(buffer, assignment.Expression)
		}
	}
	if write.Kind.IsDeferred() {
		buffer = append(buffer, byte(write.Allowed))
	}
	return buffer
}

// Decode decodes one untrusted body of any supported format version. Its byte slices alias encoded.
func Decode(encoded []byte) (Body, error) { return new(Decoder).Decode(encoded) }

// Decoder decodes many bodies with few allocations, by carving their lists out of shared arrays.
// Earlier results stay valid until Reset. The zero value is ready to use. It is not safe for concurrent use.
type Decoder struct {
	// Rules limits the accepted format versions.
	Rules format.Rules

	tables      slab[TableAccess]
	reads       slab[Read]
	ranges      slab[Range]
	writes      slab[Write]
	assignments slab[Assignment]
}

// Reset invalidates all earlier results, so that later ones can reuse their memory.
func (decoder *Decoder) Reset() {
	decoder.tables.reset()
	decoder.reads.reset()
	decoder.ranges.reset()
	decoder.writes.reset()
	decoder.assignments.reset()
}

// slab allocates slices from arrays that double in length up to maxSlabLength.
type slab[T any] struct {
	// used is the allocated part of the newest array.
	used []T
}

const maxSlabLength = 4096

func (slab *slab[T]) allocate(count int) []T {
	if count == 0 {
		return nil
	}
	if count > cap(slab.used)-len(slab.used) {
		slab.used = make([]T, 0, max(count, min(2*cap(slab.used), maxSlabLength)))
	}
	start, end := len(slab.used), len(slab.used)+count
	slab.used = slab.used[:end]
	return slab.used[start:end:end]
}

func (slab *slab[T]) reset() {
	clear(slab.used)
	slab.used = slab.used[:0]
}

// Decode decodes an untrusted body. Its byte slices alias encoded. Rows, keys and expressions are not
// validated, because that needs the schema.
func (decoder *Decoder) Decode(encoded []byte) (Body, error) {
	reader := canon.NewReader(encoded)
	version := decoder.Rules.ReadVersion(&reader)
	body := Body{
		SnapshotHeight: proof.Height(reader.ReadUvarint()), IdempotencyHeight: proof.Height(reader.ReadUvarint()),
		CountsMatchedRows: reader.ReadBool(),
	}
	body.Tables = decoder.tables.allocate(reader.ReadCount(5))
	for i := range body.Tables {
		decoder.readTableAccess(&reader, &body.Tables[i])
	}
	body.Commands = readCommands(&reader)
	if reader.Err() == nil {
		format.CheckLowestVersion(&reader, version, body.getEncodingVersion())
	}
	if err := reader.Finish(); err != nil {
		return Body{}, fmt.Errorf("decode transaction body: %w", err)
	}
	return body, nil
}

func (decoder *Decoder) readTableAccess(reader *canon.Reader, access *TableAccess) {
	access.ID, access.SchemaVersion = table.ID(reader.ReadUvarint()), reader.ReadUvarint32()
	access.Reads = decoder.reads.allocate(reader.ReadCount(3))
	for i := range access.Reads {
		access.Reads[i] = Read{Key: reader.ReadBytes(), Columns: table.ColumnSet(reader.ReadUvarint()), Hint: Hint(reader.ReadUvarint())}
	}
	access.Ranges = decoder.ranges.allocate(reader.ReadCount(4))
	for i := range access.Ranges {
		access.Ranges[i] = Range{
			Index: table.IndexID(reader.ReadUvarint32()), Lower: reader.ReadBytes(), Upper: reader.ReadBytes(),
			Columns: table.ColumnSet(reader.ReadUvarint()),
		}
	}
	access.Writes = decoder.writes.allocate(reader.ReadCount(2))
	for i := range access.Writes {
		decoder.readWrite(reader, &access.Writes[i])
	}
}

func (decoder *Decoder) readWrite(reader *canon.Reader, write *Write) {
	kind := WriteKind(reader.ReadUint8())
	if kind < Insert || kind > Upsert {
		reader.Failf("unknown write kind %d", kind)
		return
	}
	write.Kind = kind
	if kind.HasKey() {
		write.Key = reader.ReadBytes()
	}
	if kind != Insert {
		write.Hint = Hint(reader.ReadUvarint())
	}
	if kind.hasRow() {
		write.Row = reader.ReadBytes()
	}
	if kind.hasCondition() {
		write.Condition = reader.ReadBytes()
	}
	if kind.hasAssignments() {
		write.Assignments = decoder.assignments.allocate(reader.ReadCount(3))
		for i := range write.Assignments {
			write.Assignments[i] = Assignment{Column: table.ReadColumnID(reader), IsOnlyIfChanged: reader.ReadBool(), Expression: reader.ReadBytes()}
		}
	}
	if kind.IsDeferred() {
		if write.Allowed = Effect(reader.ReadUint8()); write.Allowed > allEffects {
			reader.Failf("unknown effects %#x", write.Allowed)
		}
	}
}
