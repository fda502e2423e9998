package txbody

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxCommands is the largest number of commands in one body. It is part of the format.
const MaxCommands = 4096

// Errors for a well-formed body that exceeds a limit of its Decoder.
var (
	ErrTooManyReads  = errors.New("the transaction body has too many reads")
	ErrTooManyWrites = errors.New("the transaction body has too many writes")
)

// AppendEncoding appends the canonical encoding of the body.
func (body *Body) AppendEncoding(buffer []byte) []byte {
	version := body.getEncodingVersion()
	buffer = canon.AppendUvarint(append(buffer, byte(version)), body.SnapshotHeight)
	buffer = canon.AppendBool(canon.AppendUvarint(buffer, body.IdempotencyHeight), body.CountsMatchedRows)
	buffer = canon.AppendCount(buffer, len(body.Tables))
	for i := range body.Tables {
		buffer = body.Tables[i].appendEncoding(buffer)
	}
	buffer = AppendCommands(buffer, body.Commands)
	if format.NewRules(version).HasRequestRecords() {
		buffer = canon.AppendBytes(buffer, body.RequestRecord)
	}
	return buffer
}

// ReadSnapshotHeight returns the SnapshotHeight of a valid encoded body.
func ReadSnapshotHeight(encoded []byte) proof.Height {
	reader := canon.NewReader(encoded)
	reader.ReadUint8()
	return proof.Height(reader.ReadUvarint())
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

// importTag is the first byte of an Insert with IsImport.
const importTag = byte(Replace) + 1

func (write *Write) appendEncoding(buffer []byte) []byte {
	if write.IsImport {
		buffer = append(buffer, importTag)
	} else if write.Source == nil {
		buffer = append(buffer, byte(write.Kind))
	} else {
		buffer = write.Source.appendEncoding(append(buffer, byte(write.Kind)|sourceFlag))
	}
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
		buffer = appendAssignments(buffer, write.Assignments)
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
	// MaxReads and MaxWrites, unless 0, limit the results of Body.CountOperations.
	MaxReads, MaxWrites int

	// reader, readCount and writeCount are those of the current body.
	reader                canon.Reader
	readCount, writeCount int
	tables                Slab[TableAccess]
	reads                 Slab[Read]
	ranges                Slab[Range]
	writes                Slab[Write]
	assignments           Slab[Assignment]
}

// Reset invalidates all earlier results, so that later ones can reuse their memory.
func (decoder *Decoder) Reset() {
	decoder.tables.Reset()
	decoder.reads.Reset()
	decoder.ranges.Reset()
	decoder.writes.Reset()
	decoder.assignments.Reset()
}

// Decode decodes an untrusted body. Its byte slices alias encoded. Rows, keys and expressions are not
// validated, because that needs the schema.
func (decoder *Decoder) Decode(encoded []byte) (Body, error) {
	decoder.reader = canon.NewReader(encoded)
	reader := &decoder.reader
	version := decoder.Rules.ReadVersion(reader)
	decoder.readCount, decoder.writeCount = 0, 0
	body := Body{
		SnapshotHeight: proof.Height(reader.ReadUvarint()), IdempotencyHeight: proof.Height(reader.ReadUvarint()),
		CountsMatchedRows: reader.ReadBool(),
	}
	body.Tables = decoder.tables.Allocate(reader.ReadCount(5))
	for i := range body.Tables {
		decoder.readTableAccess(reader, &body.Tables[i])
	}
	body.Commands = readCommands(reader)
	if format.NewRules(version).HasRequestRecords() {
		if record := reader.ReadBytes(); len(record) > 0 {
			body.RequestRecord = record
		}
	}
	if reader.Err() == nil {
		format.CheckLowestVersion(reader, version, body.getEncodingVersion())
	}
	if err := reader.Finish(); err != nil {
		return Body{}, fmt.Errorf("decode transaction body: %w", err)
	}
	decoder.writeCount += len(body.Commands)
	if err := decoder.checkCounts(); err != nil {
		return Body{}, err
	}
	return body, nil
}

func (decoder *Decoder) checkCounts() error {
	switch {
	case decoder.MaxReads > 0 && decoder.readCount > decoder.MaxReads:
		return ErrTooManyReads
	case decoder.MaxWrites > 0 && decoder.writeCount > decoder.MaxWrites:
		return ErrTooManyWrites
	}
	return nil
}

// readListLength reads the length of a list and adds it to *totalCount. Past a limit, the elements are only
// checked, because a malformed body has another outcome, and they all share one stored element.
func (decoder *Decoder) readListLength(reader *canon.Reader, minimumElementSize int, totalCount *int) (length, storedLength int) {
	length = reader.ReadCount(minimumElementSize)
	*totalCount += length
	if decoder.checkCounts() != nil {
		return length, min(length, 1)
	}
	return length, length
}

func (decoder *Decoder) readTableAccess(reader *canon.Reader, access *TableAccess) {
	access.ID, access.SchemaVersion = table.ID(reader.ReadUvarint()), reader.ReadUvarint32()
	length, storedLength := decoder.readListLength(reader, 3, &decoder.readCount)
	access.Reads = decoder.reads.Allocate(storedLength)
	for i := range length {
		access.Reads[min(i, storedLength-1)] = Read{Key: reader.ReadBytes(), Columns: table.ColumnSet(reader.ReadUvarint()), Hint: Hint(reader.ReadUvarint())}
	}
	length, storedLength = decoder.readListLength(reader, 4, &decoder.readCount)
	access.Ranges = decoder.ranges.Allocate(storedLength)
	for i := range length {
		access.Ranges[min(i, storedLength-1)] = Range{
			Index: table.IndexID(reader.ReadUvarint32()), Lower: reader.ReadBytes(), Upper: reader.ReadBytes(),
			Columns: table.ColumnSet(reader.ReadUvarint()),
		}
	}
	length, storedLength = decoder.readListLength(reader, 2, &decoder.writeCount)
	access.Writes = decoder.writes.Allocate(storedLength)
	for i := 0; i < length && reader.Err() == nil; i++ {
		decoder.readWrite(reader, &access.Writes[min(i, storedLength-1)])
	}
}

func (decoder *Decoder) readWrite(reader *canon.Reader, write *Write) {
	tag := reader.ReadUint8()
	kind, hasSource := WriteKind(tag&^sourceFlag), tag&sourceFlag != 0
	if tag == importTag {
		kind, write.IsImport = Insert, true
	}
	if kind < Insert || kind > Replace || hasSource && !kind.IsDeferred() {
		reader.Failf("unknown write kind %d", tag)
		return
	}
	write.Kind = kind
	if hasSource {
		write.Source = decoder.readSource(reader)
	}
	if write.getEncodingVersion() > decoder.Rules.Version() {
		reader.Failf("write kind %d is newer than format version %d", tag, decoder.Rules.Version())
	}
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
		write.Assignments = decoder.readAssignments(reader)
	}
	if kind.IsDeferred() {
		write.Allowed = Effect(reader.ReadUint8())
		if write.Allowed > allEffects {
			reader.Failf("unknown effects %#x", write.Allowed)
		}
	}
}

func appendAssignments(buffer []byte, assignments []Assignment) []byte {
	buffer = canon.AppendCount(buffer, len(assignments))
	for _, assignment := range assignments {
		buffer = canon.AppendBool(canon.AppendUvarint(buffer, assignment.Column), assignment.IsOnlyIfChanged)
		buffer = canon.AppendBytes(buffer, assignment.Expression)
	}
	return buffer
}

func (decoder *Decoder) readAssignments(reader *canon.Reader) []Assignment {
	assignments := decoder.assignments.Allocate(reader.ReadCount(3))
	for i := range assignments {
		assignments[i] = Assignment{Column: table.ReadColumnID(reader), IsOnlyIfChanged: reader.ReadBool(), Expression: reader.ReadBytes()}
	}
	return assignments
}
