package audit

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (builder *changesBuilder) proveKey(span history.TableSpan, key []byte) claim.LogProof {
	snapshot, err := builder.State.SnapshotAt(span.LastHeight)
	if builder.recordError(err) {
		return claim.LogProof{}
	}
	id := span.Schema.ID
	version, isFound, err := snapshot.GetVersion(id, key)
	if builder.recordError(err) {
		return claim.LogProof{}
	}
	if !isFound {
		selection, _, err := claim.KeyRange{From: key, To: key}.Resolve(span.Schema, span.LastHeight)
		builder.recordError(err)
		absence := builder.proveKeyRange(span.Schema, selection)
		if builder.err != nil {
			return claim.LogProof{}
		}
		_, isLater, err := claim.VerifyCandidateKeys(absence, &builder.statement.Statement, span.Schema, selection)
		if builder.recordError(err); isLater {
			return claim.LogProof{Later: &claim.LaterRow{Table: builder.proveTable(builder.newest, id), First: builder.proveFirstVersion(id, key)}}
		}
		return claim.LogProof{Absence: absence}
	}
	chain := &claim.RowHistory{Table: builder.proveTable(builder.newest, id), Newest: builder.proveRow(id, version)}
	for version.Height >= span.FirstHeight && builder.err == nil {
		builder.moments[history.GetMoment(&version.Version)] = true
		if !version.HasPrevious {
			break
		}
		version = builder.readVersion(id, version.Previous)
		chain.Earlier = append(chain.Earlier, builder.proveVersion(id, version))
	}
	return claim.LogProof{History: chain}
}

func (builder *changesBuilder) proveAllRows(span history.TableSpan) (changes claim.TableChanges) {
	id, endState := span.Schema.ID, builder.proveState(span.LastHeight)
	changes.EndState, changes.Range = &endState.StateProof, &claim.VersionRange{End: builder.proveTable(endState, id)}
	builder.chargeBytes(0, 2*(len(endState.ResultPath)+len(changes.Range.End.Path)))
	var begin uint64
	if span.FirstHeight > 1 {
		startState := builder.proveState(span.FirstHeight - 1)
		changes.StartState, changes.Range.Start, begin = &startState.StateProof, new(builder.proveTable(startState, id)), startState.getVersionCount(id)
	}
	var previousIndexes []proof.VersionIndex
	versionCount, previousTreeSize := endState.getVersionCount(id), begin
	if !builder.query.Part.IsWhole() {
		previousTreeSize = versionCount
	}
	begin, end := builder.query.Part.SelectIndexes(begin, versionCount)
	for version, err := range builder.State.ReadVersions(id, proof.VersionIndex(begin), proof.VersionIndex(end)) {
		if builder.recordError(err) || builder.recordError(builder.disclosure.checkVersion(id, version, 0)) {
			return changes
		}
		builder.chargeBytes(len(version.Encoded), 0)
		builder.moments[history.GetMoment(&version.Version)] = true
		changes.Range.Versions = append(changes.Range.Versions, version.Encoded)
		if version.HasPrevious && uint64(version.Previous) < begin {
			previousIndexes = append(previousIndexes, version.Previous)
		}
	}
	path, err := merkle.ProveRange(builder.State.VersionTree(id), begin, end, versionCount)
	builder.recordError(err)
	changes.Range.Path, changes.PreviousVersions = path, builder.proveVersionSet(id, previousIndexes, previousTreeSize)
	return changes
}

// proveVersionSet returns the version stream of indexes in the tree of versionCount versions, or nil for none.
func (builder *builder) proveVersionSet(id table.ID, indexes []proof.VersionIndex, versionCount uint64) []byte {
	if len(indexes) == 0 {
		return nil
	}
	var stream bytes.Buffer
	writer := claim.StreamWriter{Output: &stream, VersionTree: builder.State.VersionTree(id)}
	slices.Sort(indexes)
	for _, index := range indexes {
		previousLength, version := stream.Len(), builder.readVersion(id, index)
		if builder.err != nil || builder.recordError(builder.disclosure.checkVersion(id, version, 0)) || builder.recordError(writer.WriteVersion(index, version.Encoded)) {
			return nil
		}
		builder.chargeBytes(stream.Len()-previousLength, 0)
	}
	builder.recordError(writer.Finish(versionCount))
	return stream.Bytes()
}

var errBufferFull = errors.New("the buffer is full")

// limitedBuffer is an io.Writer that accepts at most limit bytes.
type limitedBuffer struct {
	content []byte
	limit   int
}

func (buffer *limitedBuffer) Write(content []byte) (int, error) {
	if len(buffer.content)+len(content) > buffer.limit {
		return 0, errBufferFull
	}
	buffer.content = append(buffer.content, content...)
	return len(content), nil
}

// addLiveVersions leaves changes as it is if the table is too large. The report then refers to an export.
func (builder *changesBuilder) addLiveVersions(changes *claim.TableChanges, span history.TableSpan) {
	const minRecordBytes = 16
	snapshot, err := builder.State.SnapshotAt(span.FirstHeight - 1)
	id, stream := span.Schema.ID, limitedBuffer{limit: builder.getOptionalByteLimit()}
	if builder.recordError(err) || snapshot.VersionCount(id) == 0 || snapshot.RowCount(id) > uint64(stream.limit/minRecordBytes) {
		return
	}
	exporter := exporter{ctx: builder.ctx, store: builder.State, disclosure: builder.disclosure, id: id}
	if err = exporter.selectLiveVersions(snapshot); err == nil {
		err = exporter.writeStream(&stream)
	}
	if !errors.Is(err, errBufferFull) {
		builder.recordError(err)
		builder.chargeBytes(len(stream.content), 0)
		changes.PreviousVersions, changes.LiveVersions = nil, stream.content
	}
}
