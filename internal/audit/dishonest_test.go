package audit_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

// partPool holds the members of authentic documents by type.
type partPool map[reflect.Type][]reflect.Value

// listParts returns the members below value, at any depth. It keeps paths and statements whole, because
// edits within those only break hashes and signatures.
func listParts(value reflect.Value) (parts []reflect.Value) {
	var children []reflect.Value
	value = reflect.Indirect(value)
	switch {
	case !value.IsValid() || value.Type().PkgPath() == reflect.TypeFor[proof.Hash]().PkgPath() || value.Type() == reflect.TypeFor[[]proof.Hash]():
	case value.Kind() == reflect.Struct:
		for _, field := range value.Fields() {
			children = append(children, field)
		}
	case value.Kind() == reflect.Slice:
		for _, element := range value.Seq2() {
			children = append(children, element)
		}
	}
	for _, child := range children {
		parts = append(append(parts, child), listParts(child)...)
	}
	return parts
}

// spliceParts returns a copy of document in which up to two members come from other documents or lack an element.
func spliceParts[T any](model *model, pool partPool, document *T) *T {
	for _, part := range listParts(reflect.ValueOf(document)) {
		pool[part.Type()] = append(pool[part.Type()], part)
	}
	for range model.random.IntN(3) {
		encoded, err := json.Marshal(document)
		document = new(T)
		require.NoError(model.t, errors.Join(err, json.Unmarshal(encoded, document)))
		byType := partPool{}
		var types []reflect.Type
		for _, part := range listParts(reflect.ValueOf(document)) {
			if byType[part.Type()] == nil {
				types = append(types, part.Type())
			}
			byType[part.Type()] = append(byType[part.Type()], part)
		}
		part := chooseElement(model, byType[chooseElement(model, types)])
		if part.Kind() == reflect.Slice && part.Len() > 0 && model.random.IntN(2) == 0 {
			index := model.random.IntN(part.Len())
			part.Set(reflect.AppendSlice(part.Slice(0, index), part.Slice(index+1, part.Len())))
		} else {
			part.Set(chooseElement(model, pool[part.Type()]))
		}
	}
	return document
}

func chooseElement[T any](model *model, elements []T) T {
	return elements[model.random.IntN(len(elements))]
}

// partialCatalog implements history.Catalog with the definitions that a dishonest prover admits to.
type partialCatalog []*history.Definition

func (definitions partialCatalog) ReadDefinition(index proof.VersionIndex) (*history.Definition, error) {
	for _, definition := range definitions {
		if definition.Index == index {
			return definition, nil
		}
	}
	return nil, errors.New("omitted")
}

func (definitions partialCatalog) FindLastDefinition(id table.ID) (last *history.Definition, _ error) {
	for _, definition := range definitions {
		if definition.Schema.ID == id && definition.NextSchema == nil {
			last = definition
		}
	}
	return last, nil
}

func (partialCatalog) IsJobStep(history.Moment) (bool, error) { return false, nil }

// omitDefinitions returns a timeline that lacks a run of definitions, if one can be built.
func (model *model) omitDefinitions(honest *history.Timeline, name string) *history.Timeline {
	kept := slices.Clone(honest.ListRequiredDefinitions())
	begin := model.random.IntN(len(kept))
	kept = slices.Delete(kept, begin, begin+model.random.IntN(len(kept)-begin+1))
	named := slices.DeleteFunc(slices.Clone(kept), func(definition *history.Definition) bool { return definition.Schema.QualifiedName() != name })
	if edited, err := history.NewTimeline(partialCatalog(kept), named, honest.Scope); err == nil && len(named) > 0 {
		return edited
	}
	return honest
}

// shortenVacancies omits some vacancies, and reduces some to their start or end.
func (model *model) shortenVacancies(vacancies []history.Vacancy) (shortened []history.Vacancy) {
	for _, vacancy := range vacancies {
		shortened = append(shortened, chooseElement(model, [][]history.Vacancy{
			{vacancy}, {vacancy}, nil, {{Start: vacancy.Start, End: vacancy.Start}}, {{Start: vacancy.End, End: vacancy.End}},
		})...)
	}
	return shortened
}

func (model *model) forgeChanges(query audit.Query) *claim.ChangesDocument {
	document, err := model.prover.ProveEditedTimeline(model.t.Context(), query, func(honest *history.Timeline) (*history.Timeline, []history.Vacancy) {
		edited := model.omitDefinitions(honest, query.Table)
		return edited, model.shortenVacancies(edited.ListVacancies())
	})
	require.NoError(model.t, err)
	for index := range document.Tables {
		switch changes := &document.Tables[index]; model.random.IntN(12) {
		case 0:
			changes.PreviousVersions, changes.LiveVersions = nil, nil
		case 1:
			changes.PreviousVersions, changes.LiveVersions = changes.LiveVersions, changes.PreviousVersions
		}
	}
	return document
}

func TestWhateverVerifiesIsTrueOfModel(t *testing.T) {
	runOnModels(t, func(model *model) {
		pool, counts := partPool{}, map[string]int{}
		check := func(kind string, document any, requireTrue func(*offline.Report)) {
			report, err := model.verifyDocument(document)
			if err != nil {
				require.True(model.t, offline.IsVerificationFailure(err), "%v", err)
				counts[kind+" rejected"]++
				return
			}
			counts[fmt.Sprint(kind, " incomplete=", report.IsIncomplete)]++
			requireTrue(report)
		}
		for range 300 {
			query := model.chooseQuery()
			check("changes", spliceParts(model, pool, model.forgeChanges(query)), model.requireTrueChanges)
			if document, err := model.prover.ProveChangesV1(t.Context(), query); err == nil {
				check("version 1", spliceParts(model, pool, document), model.requireTrueChangesV1)
			}
			if document, err := model.prover.ProveRows(t.Context(), query); err == nil {
				check("rows", spliceParts(model, pool, document), model.requireTrueRows)
			}
		}
		require.Len(model.t, counts, 8, "each kind must be both accepted and rejected")
	})
}

var vacancyPattern = regexp.MustCompile(`had that name in the heights (\d+) to (\d+)`)

// requireTrueChanges requires that each listed change happened, and that each missing one is in a declared gap.
func (model *model) requireTrueChanges(report *offline.Report) {
	actual, allLines := convertChanges(report), formatEntries(model.entries)
	requireLedgerOrder(model.t, actual)
	for index := range actual {
		if listed := &actual[index]; listed.Operation == claim.OperationRemoveTable {
			listed.Operation = history.OperationDropTable
			if !slices.Contains(allLines, fmt.Sprint(*listed)) {
				listed.Operation = history.OperationReplaceTable
			}
		}
	}
	require.Subset(model.t, allLines, formatEntries(actual), "%q", report.Summary)
	expected, actual := selectEntries(model.entries, report), selectEntries(actual, report)
	summary := strings.Join(report.Summary, " ")
	isOmittedCopy := func(listed entry) bool {
		return listed.Operation == history.OperationCopy && strings.Contains(summary, fmt.Sprintf("brought at height %d are not listed", listed.Height))
	}
	expected, actual = slices.DeleteFunc(expected, isOmittedCopy), slices.DeleteFunc(actual, isOmittedCopy)
	for _, match := range vacancyPattern.FindAllStringSubmatch(summary, -1) {
		var first, last proof.Height
		_, err := fmt.Sscan(match[1]+" "+match[2], &first, &last)
		require.NoError(model.t, err)
		isInGap := func(listed entry) bool { return first <= listed.Height && listed.Height <= last }
		expected, actual = slices.DeleteFunc(expected, isInGap), slices.DeleteFunc(actual, isInGap)
	}
	require.Equal(model.t, formatEntries(expected), formatEntries(actual), "%q", report.Summary)
}

// requireTrueChangesV1 requires that each listed value was written, under its name if it has one.
func (model *model) requireTrueChangesV1(report *offline.Report) {
	for _, listed := range convertChanges(report) {
		isTrue := slices.ContainsFunc(model.entries, func(expected entry) bool {
			row := expected.New
			if expected.Operation == history.OperationDelete {
				row = expected.Old
			}
			for name, text := range listed.New {
				if row[name] != text && (name[0] != '#' || !slices.Contains(slices.Collect(maps.Values(row)), text)) {
					return false
				}
			}
			return expected.Moment == listed.Moment && expected.Party == listed.Party && (report.IsIncomplete || expected.Table == listed.Table) &&
				(expected.Operation == listed.Operation || listed.Operation == offline.OperationWrite && expected.New != nil)
		})
		require.True(model.t, isTrue, "%v in %q", listed, report.Summary)
	}
	if !report.IsIncomplete {
		require.Len(model.t, report.Changes, len(selectEntries(model.entries, report)), "%q", report.Summary)
	}
}

var keyPattern = regexp.MustCompile(`\(id\) = \("?(\d)"?\)\.`)

func (model *model) requireTrueRows(report *offline.Report) {
	expected := maps.Clone(model.states[report.Height][report.Table])
	require.NotNil(model.t, expected, "%q", report.Summary)
	for _, values := range report.Rows {
		require.Equal(model.t, expected[*values["id"]], convertValues(values), "%q", report.Summary)
		delete(expected, *values["id"])
	}
	if match := keyPattern.FindStringSubmatch(report.Summary[0]); match != nil {
		require.NotContains(model.t, expected, match[1], "%q", report.Summary)
	} else if !strings.Contains(report.Summary[0], " with ") {
		require.Empty(model.t, expected, "%q", report.Summary)
	}
}
