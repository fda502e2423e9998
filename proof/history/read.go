package history

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// RowVersion is a version with the row that it replaced.
type RowVersion struct {
	Table table.ID
	proof.Version
	// OldRow is nil if the row did not exist.
	OldRow []byte
}

// CompareVersions orders versions by moment and table.
func CompareVersions(left, right RowVersion) int {
	return cmp.Or(GetMoment(&left.Version).Compare(GetMoment(&right.Version)), cmp.Compare(left.Table, right.Table))
}

// Source supplies the versions of all rows, or those of one key.
type Source interface {
	// IsBackward reports whether ReadVersions yields the newest version first.
	IsBackward() bool
	// ReadVersions yields the versions in an inclusive range of heights, in order of moment, table and index.
	ReadVersions(ids []table.ID, firstHeight, lastHeight proof.Height) iter.Seq2[RowVersion, error]
	// VisitRows calls visit for each row that exists at height, in order of key, and returns its first error.
	VisitRows(id table.ID, height proof.Height, visit func(key, row []byte) error) error
}

var errStopped = errors.New("the consumer ended the iteration")

// ReadChanges yields the changes in those of the heights [firstHeight, lastHeight] that are within the
// scope, in the direction of source. It stops after yielding an error.
func (timeline *Timeline) ReadChanges(source Source, firstHeight, lastHeight proof.Height) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		reader := changeReader{timeline, source, yield}
		starts := timeline.splitHeights(max(firstHeight, timeline.FirstHeight), min(lastHeight, timeline.LastHeight))
		for count := range len(starts) - 1 {
			index := count
			if source.IsBackward() {
				index = len(starts) - 2 - count
			}
			if err := reader.readSegment(starts[index], starts[index+1]-1); err != nil {
				if !errors.Is(err, errStopped) {
					yield(Change{}, err)
				}
				return
			}
		}
	}
}

// splitHeights returns the first height of each segment, and then lastHeight+1. A segment is either a height
// at which a definition starts or ends, or a run of heights without one.
func (timeline *Timeline) splitHeights(firstHeight, lastHeight proof.Height) []proof.Height {
	if firstHeight > lastHeight {
		return nil
	}
	starts := []proof.Height{firstHeight, lastHeight + 1}
	for _, moment := range timeline.ListDefinitionMoments() {
		if moment.Height >= firstHeight && moment.Height <= lastHeight {
			starts = append(starts, moment.Height, moment.Height+1)
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// HasTableOperation reports whether the list has an operation on a table at height.
func (timeline *Timeline) HasTableOperation(height proof.Height) bool {
	return len(timeline.listEvents(height)) > 0
}

func (timeline *Timeline) listEvents(height proof.Height) []Change {
	begin, _ := slices.BinarySearchFunc(timeline.events, Moment{Height: height}, Change.Compare)
	end, _ := slices.BinarySearchFunc(timeline.events, Moment{Height: height + 1}, Change.Compare)
	return timeline.events[begin:end]
}

type changeReader struct {
	*Timeline
	source Source
	yield  func(Change, error) bool
}

func (reader changeReader) emitChange(change Change) error {
	if !reader.yield(change, nil) {
		return errStopped
	}
	return nil
}

// activeDefinition is a definition that overlaps a segment.
type activeDefinition struct {
	*Definition
	qualifiedName string
}

func (reader changeReader) readSegment(firstHeight, lastHeight proof.Height) error {
	active := map[table.ID][]activeDefinition{}
	for _, definition := range reader.Definitions {
		if id := definition.Schema.ID; definition.overlapsHeights(firstHeight, lastHeight) {
			active[id] = append(active[id], activeDefinition{definition, definition.Schema.QualifiedName()})
		}
	}
	events, direction := slices.Clone(reader.listEvents(firstHeight)), 1
	if reader.source.IsBackward() {
		slices.Reverse(events)
		direction = -1
	}
	for version, err := range reader.source.ReadVersions(slices.Sorted(maps.Keys(active)), firstHeight, lastHeight) {
		moment := GetMoment(&version.Version)
		for ; err == nil && len(events) > 0 && direction*events[0].Compare(moment) < 0; events = events[1:] {
			err = reader.emitEvent(events[0])
		}
		if err == nil {
			err = reader.emitVersion(active[version.Table], &version)
		}
		if err != nil {
			return err
		}
	}
	for _, event := range events {
		if err := reader.emitEvent(event); err != nil {
			return err
		}
	}
	return nil
}

// emitVersion skips a version outside definitions, such as one that a running rewrite has copied.
func (reader changeReader) emitVersion(definitions []activeDefinition, version *RowVersion) error {
	moment := GetMoment(&version.Version)
	for _, definition := range definitions {
		if definition.containsMoment(moment) {
			return reader.emitWrite(Change{
				Moment: moment, Operation: ClassifyWrite(version.OldRow, version.Row), Table: definition.qualifiedName, Schema: definition.Schema,
				Key: version.Key, Row: version.Row, OldRow: version.OldRow, HasEarlierVersion: version.HasPrevious,
			})
		}
	}
	return nil
}

// emitWrite emits an update that changes the spelling of the primary key as a delete and an insert, because
// readers of the list match keys by their text.
func (reader changeReader) emitWrite(write Change) error {
	isRespelled, err := write.changesKeySpelling()
	if err != nil {
		return err
	}
	if !isRespelled || reader.IsForBundleV2 {
		return reader.emitChange(write)
	}
	first, second := write, write
	first.Operation, first.Row, first.PrecedesInsert = OperationDelete, nil, true
	second.Operation, second.OldRow = OperationInsert, nil
	if reader.source.IsBackward() {
		first, second = second, first
	}
	if err := reader.emitChange(first); err != nil {
		return err
	}
	return reader.emitChange(second)
}

func (reader changeReader) emitEvent(event Change) error {
	first, second := reader.emitChange, reader.emitCopies
	if reader.source.IsBackward() {
		first, second = second, first
	}
	if err := first(event); err != nil {
		return err
	}
	return second(event)
}

// emitCopies emits the rows that the table of event has at its moment: first those from earlier heights,
// then those written in the same batch, each in order of key.
func (reader changeReader) emitCopies(event Change) error {
	if !event.HasCopies {
		return nil
	}
	name := event.Schema.QualifiedName()
	emitRow := func(key, row []byte) error {
		return reader.emitChange(Change{Moment: event.Moment, Operation: OperationCopy, Table: name, Schema: event.Schema, Key: key, Row: row})
	}
	recent := map[string]proof.Version{}
	for version, err := range reader.source.ReadVersions([]table.ID{event.Schema.ID}, event.Height, event.Height) {
		if err != nil {
			return err
		}
		if version.Position <= event.Position && version.Position >= recent[string(version.Key)].Position {
			recent[string(version.Key)] = version.Version
		}
	}
	err := reader.source.VisitRows(event.Schema.ID, event.Height-1, func(key, row []byte) error {
		if _, isSuperseded := recent[string(key)]; isSuperseded {
			return nil
		}
		return emitRow(key, row)
	})
	for _, key := range slices.Sorted(maps.Keys(recent)) {
		if version := recent[key]; err == nil && !version.IsTombstone {
			err = emitRow(version.Key, version.Row)
		}
	}
	return err
}
