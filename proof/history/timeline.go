package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Catalog supplies the definitions from which those with the listed name derive.
type Catalog interface {
	ReadDefinition(index proof.VersionIndex) (*Definition, error)
	// FindLastDefinition returns the definition that a removed table had last, or nil.
	FindLastDefinition(id table.ID) (*Definition, error)
	// IsJobStep reports whether the transaction at moment.Position is in an earlier batch than moment.Height.
	IsJobStep(moment Moment) (bool, error)
}

// Scope selects the changes of a Timeline.
type Scope struct {
	FirstHeight, LastHeight proof.Height
	// FollowsRenames adds the earlier changes of each table that took the name within the heights.
	FollowsRenames bool
	// IsForBundleV2 reproduces the list that a dispute bundle of version 2 renders: the renames of one transaction
	// can be out of order, and a new spelling of a primary key is an update.
	IsForBundleV2 bool
}

// Timeline says which tables had a name within a Scope, and under which schemas. It is immutable.
type Timeline struct {
	Scope
	// Definitions are those that were in force within the scope, in ascending order of index.
	Definitions []*Definition
	// Earlier, unless nil, is the last definition with the name before a scope that starts without a table.
	Earlier *Definition

	// named are the Definitions with the name.
	named []*Definition
	// events are the operations on tables, in order.
	events []Change
}

// NewTimeline takes the definitions that have one name, in ascending order of index. Those outside the
// scope may be missing, except for Timeline.Earlier.
func NewTimeline(catalog Catalog, named []*Definition, scope Scope) (*Timeline, error) {
	timeline := &Timeline{Scope: scope}
	builder := eventBuilder{Timeline: timeline, catalog: catalog, selected: map[proof.VersionIndex]*selection{}}
	for _, definition := range named {
		if definition.overlapsHeights(scope.FirstHeight, scope.LastHeight) {
			timeline.named = append(timeline.named, definition)
			builder.selectDefinition(definition).hasName = true
		} else if definition.End.Height < scope.FirstHeight {
			timeline.Earlier = definition
		}
	}
	if len(timeline.named) > 0 && timeline.named[0].Start.Height < scope.FirstHeight {
		timeline.Earlier = nil
	}
	if err := builder.buildEvents(); err != nil {
		return nil, err
	}
	timeline.sortEntries()
	return timeline, nil
}

// MergeTimelines returns a timeline whose ReadChanges interleaves the changes of distinct names. The
// timelines must have one Scope, without FollowsRenames.
func MergeTimelines(timelines []*Timeline) *Timeline {
	merged := new(Timeline)
	for _, timeline := range timelines {
		merged.Scope = timeline.Scope
		merged.Definitions, merged.events = append(merged.Definitions, timeline.Definitions...), append(merged.events, timeline.events...)
	}
	merged.sortEntries()
	return merged
}

func (timeline *Timeline) sortEntries() {
	slices.SortFunc(timeline.Definitions, CompareIndexes)
	slices.SortStableFunc(timeline.events, func(left, right Change) int { return left.Compare(right.Moment) })
}

// GetFirstDefinition returns the oldest definition with the name within the scope, or nil.
func (timeline *Timeline) GetFirstDefinition() *Definition {
	if len(timeline.named) == 0 {
		return nil
	}
	return timeline.named[0]
}

// GetLastDefinition returns the newest definition with the name up to LastHeight, or nil.
func (timeline *Timeline) GetLastDefinition() *Definition {
	if len(timeline.named) == 0 {
		return timeline.Earlier
	}
	return timeline.named[len(timeline.named)-1]
}

// ListRequiredDefinitions returns Definitions and Earlier, in ascending order of index. NewTimeline
// reproduces the timeline from them.
func (timeline *Timeline) ListRequiredDefinitions() []*Definition {
	if timeline.Earlier == nil {
		return timeline.Definitions
	}
	return slices.SortedFunc(slices.Values(append([]*Definition{timeline.Earlier}, timeline.Definitions...)), CompareIndexes)
}

// CompareIndexes orders definitions as the catalog log does.
func CompareIndexes(left, right *Definition) int { return cmp.Compare(left.Index, right.Index) }

// FindCreation returns the definition with which the first table of the name was created within the scope, or nil.
func (timeline *Timeline) FindCreation() *Definition {
	if len(timeline.named) == 0 || timeline.Earlier != nil {
		return nil
	}
	if first := timeline.named[0]; !first.HasPrevious && first.Predecessor == 0 && first.Start.Height >= timeline.FirstHeight {
		return first
	}
	return nil
}

// FindLastRemoval returns the newest operation after which no earlier row remained under the name.
func (timeline *Timeline) FindLastRemoval() (change Change, isFound bool) {
	for _, event := range slices.Backward(timeline.events) {
		if event.DiscardsRows {
			return event, true
		}
	}
	return change, false
}

// Vacancy is a period from Start up to, but excluding, End.
type Vacancy struct{ Start, End Moment }

// ListVacancies returns the periods that overlap the scope and in which none of the timeline's definitions
// has the name. The first one can begin before the scope: where Earlier ends, or with the ledger.
func (timeline *Timeline) ListVacancies() (vacancies []Vacancy) {
	var start Moment
	if timeline.Earlier != nil {
		start = timeline.Earlier.End
	}
	for _, definition := range timeline.named {
		if start != definition.Start && definition.Start.Height >= timeline.FirstHeight {
			vacancies = append(vacancies, Vacancy{start, definition.Start})
		}
		start = definition.End
	}
	if start.Height <= timeline.LastHeight {
		vacancies = append(vacancies, Vacancy{start, Moment{Height: timeline.LastHeight + 1}})
	}
	return vacancies
}

// TableSpan is the part of a table's version log that the changes of a timeline come from.
type TableSpan struct {
	// Schema is the table's last one in the timeline.
	Schema                  *table.Schema
	FirstHeight, LastHeight proof.Height
	// HasCopies says that the changes also depend on all rows at FirstHeight-1.
	HasCopies bool
}

// ListTables returns a span for each table, in ascending order of ID.
func (timeline *Timeline) ListTables() []TableSpan {
	spans := map[table.ID]TableSpan{}
	for _, definition := range timeline.Definitions {
		id := definition.Schema.ID
		spans[id] = TableSpan{
			Schema: definition.Schema, LastHeight: min(definition.End.Height, timeline.LastHeight),
			FirstHeight: cmp.Or(spans[id].FirstHeight, max(definition.Start.Height, timeline.FirstHeight)),
		}
	}
	for _, event := range timeline.events {
		if event.HasCopies {
			span := spans[event.Schema.ID]
			span.HasCopies = true
			spans[event.Schema.ID] = span
		}
	}
	return slices.SortedFunc(maps.Values(spans), func(left, right TableSpan) int { return cmp.Compare(left.Schema.ID, right.Schema.ID) })
}

// ListDefinitionMoments returns the moments within the scope at which a definition starts or ends.
func (timeline *Timeline) ListDefinitionMoments() (moments []Moment) {
	for _, definition := range timeline.Definitions {
		if definition.Start.Height >= timeline.FirstHeight {
			moments = append(moments, definition.Start)
		}
		if definition.End.Height <= timeline.LastHeight {
			moments = append(moments, definition.End)
		}
	}
	return moments
}
