package history

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// eventBuilder derives a timeline's operations on tables from its definitions.
type eventBuilder struct {
	*Timeline
	catalog  Catalog
	selected map[proof.VersionIndex]*selection
}

// selection is an element of Timeline.Definitions.
type selection struct {
	*Definition
	hasName bool
	// isContinued says that another selected definition derives from this one.
	isContinued bool
	// releasesName says that this definition lacks the name and derives from one that has it.
	releasesName bool
}

func (builder *eventBuilder) selectDefinition(definition *Definition) *selection {
	if builder.selected[definition.Index] == nil {
		builder.selected[definition.Index] = &selection{Definition: definition}
		builder.Definitions = append(builder.Definitions, definition)
	}
	return builder.selected[definition.Index]
}

// buildEvents puts the events that release the name first, because one transaction can also reassign it.
func (builder *eventBuilder) buildEvents() error {
	var starts []Change
	// buildStartEvent can append to Definitions.
	for index := 0; index < len(builder.Definitions); index++ {
		current := builder.selected[builder.Definitions[index].Index]
		if current.Start.Height < builder.FirstHeight {
			continue
		}
		event, err := builder.buildStartEvent(current)
		if err != nil {
			return err
		}
		if current.releasesName && !builder.IsForBundleV2 {
			builder.events = append(builder.events, event)
		} else if event.Operation != "" {
			starts = append(starts, event)
		}
	}
	for _, definition := range builder.named {
		if definition.End.Height > builder.LastHeight || builder.selected[definition.Index].isContinued {
			continue
		}
		event, err := builder.buildEndEvent(definition)
		if err != nil {
			return err
		}
		builder.events = append(builder.events, event)
	}
	builder.events = append(builder.events, starts...)
	return nil
}

// buildStartEvent returns an event without an Operation if the definition changed nothing.
func (builder *eventBuilder) buildStartEvent(current *selection) (event Change, err error) {
	event = Change{Moment: current.Start, Table: current.Schema.QualifiedName(), Schema: current.Schema}
	switch {
	case current.HasPrevious:
		err = builder.describeAlteration(&event, current)
	case current.Predecessor != 0:
		err = builder.describeReplacement(&event, current)
	case builder.reusesName(current):
		event.Operation = OperationCreateTable
	}
	return event, err
}

func (builder *eventBuilder) reusesName(current *selection) bool {
	return current.hasName && (builder.Earlier != nil || builder.named[0] != current.Definition)
}

func (builder *eventBuilder) describeAlteration(event *Change, current *selection) error {
	previous, err := builder.catalog.ReadDefinition(current.PreviousIndex)
	if err != nil {
		return err
	}
	hadName := builder.linkParent(event, current, previous)
	switch {
	case previous.Schema.Version == current.Schema.Version:
		// The start of a job only reserves index IDs.
	case GetName(previous.Schema) == GetName(current.Schema):
		event.Operation = OperationAlterTable
	case hadName || !current.hasName:
		event.Operation, event.DiscardsRows = OperationRenameTable, hadName && !current.hasName
	default:
		// The rows need no repetition if the preceding changes are this table's own.
		event.Operation, event.HasCopies = OperationRenameTable, !builder.FollowsRenames || builder.reusesName(current)
		event.DiscardsRows = event.HasCopies && builder.FollowsRenames
	}
	return nil
}

func (builder *eventBuilder) describeReplacement(event *Change, current *selection) error {
	isRewrite, err := builder.catalog.IsJobStep(current.Start)
	if err != nil {
		return err
	}
	event.Operation, event.DiscardsRows, event.IsRewrite, event.HasCopies = OperationReplaceTable, true, isRewrite, isRewrite
	replaced, err := builder.catalog.FindLastDefinition(current.Predecessor)
	if err != nil {
		return err
	}
	// The name identifies a truncated table, because Predecessor may have no definition.
	index, isFound := slices.BinarySearchFunc(builder.named, current.Start, func(other *Definition, start Moment) int { return other.End.Compare(start) })
	if isFound && current.hasName && builder.named[index].NextSchema == nil {
		replaced = builder.named[index]
	}
	if replaced != nil {
		builder.linkParent(event, current, replaced)
	}
	return nil
}

// linkParent records that current derives from parent, and reports whether parent has the name.
func (builder *eventBuilder) linkParent(event *Change, current *selection, parent *Definition) bool {
	event.OldSchema = parent.Schema
	if !builder.FollowsRenames && builder.selected[parent.Index] == nil {
		return false
	}
	linked := builder.selectDefinition(parent)
	linked.isContinued = true
	if linked.hasName && !current.hasName {
		event.Table, current.releasesName = parent.Schema.QualifiedName(), true
	}
	return linked.hasName
}

func (builder *eventBuilder) buildEndEvent(definition *Definition) (event Change, err error) {
	event = Change{
		Moment: definition.End, Operation: OperationRenameTable, Table: definition.Schema.QualifiedName(),
		Schema: definition.NextSchema, OldSchema: definition.Schema, DiscardsRows: true, LeavesList: definition.NextSchema != nil,
	}
	if definition.NextSchema != nil {
		return event, nil
	}
	event.Operation = OperationDropTable
	event.IsRewrite, err = builder.catalog.IsJobStep(definition.End)
	if event.IsRewrite {
		event.Operation, event.LeavesList = OperationReplaceTable, true // The ALTER TABLE also had a RENAME clause.
	}
	return event, err
}
