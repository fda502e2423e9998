package offline

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rowHistories holds the concatenated changes of a bundle's rows, split at the height of the rows.
type rowHistories struct {
	earlier, later []claim.Change
	gaps, notes    []string
	parties        proof.PartyNames
	payloads       []*claim.Payloads
	otherKeys      map[rowChangeID]Values
	// lacksInsertion says that the history of some row starts after its insertion.
	lacksInsertion bool
	// hasReusedKey says that the history of some row has an insertion, but lacks earlier versions of its key.
	hasReusedKey bool
}

func (document *bundleDocument) verifyHistories(trust *proof.Trust, rows *claim.VerifiedRows, rules bundleRules) (*rowHistories, error) {
	histories, lastHeight := &rowHistories{parties: proof.PartyNames{}}, max(document.Changes[0].Height, rows.Header.Height)
	isRowsDefinition := func(definition *history.Definition) bool { return definition.Index == document.Rows.Schema.Index }
	changeLists := make([][]claim.Change, len(rows.Rows))
	for index, row := range rows.Rows {
		current := &document.Changes[index]
		verified, err := current.VerifyForBundle(trust, rules.isVersion2)
		for offset := 0; err == nil && offset < len(verified.Changes); offset++ {
			change := &verified.Changes[offset]
			err = cmp.Or(rules.budget.chargeRow(change.Schema, change.Row), rules.budget.chargeRow(change.Schema, change.OldRow))
		}
		if err != nil {
			return nil, err
		}
		if current.FromHeight > row.Height || current.Height != lastHeight || current.Fold() != history.GetName(rows.Schema).Fold() ||
			!slices.ContainsFunc(verified.Timeline.Definitions, isRowsDefinition) || !slices.Equal(current.Key, history.FormatKeyValues(rows.Schema, row.Values)) {
			return nil, newHistoryMismatchError(index, row.Height, lastHeight)
		}
		histories.addHistory(rows, row.Row, *verified, current)
		changeLists[index] = verified.Changes
	}
	var err error
	histories.otherKeys, err = verifyOtherKeys(trust, document.OtherKeys, changeLists)
	return histories, err
}

// setChanges is Report.setChanges for earlier or later.
func (histories *rowHistories) setChanges(report *Report, changes []claim.Change) error {
	err := report.setChanges(changes, histories.parties)
	for index := 0; index < len(changes) && err == nil; index++ {
		report.Changes[index].OtherKey = histories.otherKeys[getRowChangeID(&changes[index])]
	}
	return err
}

func (histories *rowHistories) addHistory(rows *claim.VerifiedRows, row []byte, verified claim.VerifiedChanges, document *claim.ChangesDocument) {
	height, hasInsertion, firstIndex := rows.Header.Height, false, len(histories.earlier)
	for ; len(verified.Changes) > 0 && verified.Changes[0].Height <= height; verified.Changes = verified.Changes[1:] {
		// Another table may have had the name and the key before.
		if change := verified.Changes[0]; change.Schema != nil && change.Schema.ID == rows.Schema.ID {
			histories.earlier = append(histories.earlier, change)
			hasInsertion = hasInsertion || change.Operation == history.OperationInsert
		}
	}
	verified.UnprovenVacancies = slices.DeleteFunc(verified.UnprovenVacancies, func(vacancy history.Vacancy) bool { return vacancy.End.Height <= height })
	histories.lacksInsertion = histories.lacksInsertion || !hasInsertion
	histories.gaps, histories.notes = appendDistinct(histories.gaps, listGaps(&verified)), appendDistinct(histories.notes, listNotes(&verified, document))
	maps.Copy(histories.parties, verified.PartyNames)
	histories.payloads = append(histories.payloads, verified.Payloads)
	if verified.Timeline.IsForBundleV2 {
		histories.later = append(histories.later, selectChangesOfName(verified.Changes, document.Name)...)
		return
	}
	histories.gaps = appendDistinct(histories.gaps, listKeyGaps(&verified, document.Key))
	added := histories.earlier[firstIndex:]
	if hasInsertion && added[slices.IndexFunc(added, func(change claim.Change) bool { return change.IsRowChange() })].HasEarlierVersion {
		histories.hasReusedKey = true
	}
	linkCopies(verified.Changes, map[table.ID][]byte{rows.Schema.ID: row})
	histories.addLaterChanges(verified.Changes, document.Name, rows.Schema.ID)
}

// linkCopies sets OldRow and OldSchema of each copy that a rewrite made. changes are those of one key, and
// rowsByTable holds its rows before them.
func linkCopies(changes []claim.Change, rowsByTable map[table.ID][]byte) {
	for index := range changes {
		change := &changes[index]
		if change.Operation == history.OperationCopy && changes[index-1].IsRewrite && changes[index-1].OldSchema != nil {
			change.OldSchema = changes[index-1].OldSchema
			change.OldRow = rowsByTable[change.OldSchema.ID]
		}
		if change.IsRowChange() {
			rowsByTable[change.Schema.ID] = change.Row
		}
	}
}

// addLaterChanges adds the changes under name, and those of the table rowsID and its replacements under any name.
func (histories *rowHistories) addLaterChanges(changes []claim.Change, name history.Name, rowsID table.ID) {
	followedIDs := map[table.ID]bool{rowsID: true}
	isFollowed := func(schema *table.Schema) bool { return schema != nil && followedIDs[schema.ID] }
	for _, change := range changes {
		if table.FoldName(change.Table) != name.Fold().String() && !isFollowed(change.Schema) && !isFollowed(change.OldSchema) {
			continue
		}
		histories.later = append(histories.later, change)
		if change.Schema != nil && isFollowed(change.OldSchema) {
			followedIDs[change.Schema.ID] = true
		}
		if change.LeavesList && isFollowed(change.OldSchema) {
			histories.gaps = appendDistinct(histories.gaps, []string{fmt.Sprintf(
				"INCOMPLETE: the table got another name at height %d, and its changes under that name are not listed. Request them too.", change.Height)})
		}
	}
}

func (document *bundleDocument) addHistories(trust *proof.Trust, report *Report, rows *claim.VerifiedRows, rules bundleRules) error {
	histories, err := document.verifyHistories(trust, rows, rules)
	if err != nil {
		return err
	}
	for _, payloads := range histories.payloads {
		report.addPayloads(payloads)
	}
	if err := histories.setChanges(report, histories.earlier); err != nil {
		return err
	}
	report.EarlierChanges, report.Changes = mergeChanges(report.Changes), nil
	narrative, last := report.Narrative, &document.Changes[0].Batch.Header
	if histories.lacksInsertion {
		narrative.Coverage = append(narrative.Coverage, "A row whose creation is not listed has older changes, which this report omits.")
	}
	if last.Height > report.Height {
		if err := histories.setChanges(report, histories.later); err != nil {
			return err
		}
		report.FromHeight, report.IsIncomplete = report.Height+1, len(histories.gaps) > 0
		report.mergeHistories(last)
		narrative.Coverage = append(narrative.Coverage, fmt.Sprintf(
			"From %s until %s, these rows and their table's definition received %s. Rows that matched only later are not covered.",
			formatStateTime(rows), formatTime(last.Timestamp, stateTimeLayout), report.formatChangeCount(len(report.Changes))))
	}
	if histories.hasReusedKey {
		narrative.Coverage = append(narrative.Coverage, "A created row has the key of an earlier row, whose changes this report omits.")
	}
	timeLayout := stateTimeLayout
	if rules.isVersion2 {
		timeLayout = changeTimeLayoutV2
	} else if slices.ContainsFunc(slices.Concat(report.EarlierChanges, report.Changes), func(change Change) bool { return change.TableChange != nil }) {
		narrative.Coverage = append(narrative.Coverage, "If a change of the table needed a vote, the report names only the member that cast the last vote.")
	}
	narrative.Earlier, narrative.Later = describeInSentences(report.EarlierChanges, timeLayout, last.Rules()), describeInSentences(report.Changes, timeLayout, last.Rules())
	narrative.Warnings = slices.Concat(histories.gaps, histories.notes, report.listImposedKeyWarnings())
	report.Summary = append(report.Summary, narrative.Warnings...)
	return nil
}

// mergeChanges puts the concatenated histories of several rows in ledger order. Each history has every
// operation on the table; the result has it once.
func mergeChanges(changes []Change) []Change {
	type tableOperation struct {
		Origin
		details string
	}
	isListed := map[tableOperation]bool{}
	changes = slices.DeleteFunc(changes, func(change Change) (isRepeated bool) {
		if change.Values == nil {
			operation := tableOperation{change.Origin, fmt.Sprint(change.listDetails())}
			isRepeated, isListed[operation] = isListed[operation], true
		}
		return isRepeated
	})
	slices.SortStableFunc(changes, func(left, right Change) int {
		return cmp.Or(cmp.Compare(left.Height, right.Height), cmp.Compare(left.Position, right.Position))
	})
	return changes
}

// mergeHistories applies mergeChanges to the later changes, which end at last, and states their claim.
func (report *Report) mergeHistories(last *proof.Header) {
	report.Changes = mergeChanges(report.Changes)
	report.AddSentence("After height %d and up to height %d (%s), those rows and the table's definition received %s. Rows that entered the selection later are not covered.",
		report.Height, last.Height, last.Timestamp, report.formatChangeCount(len(report.Changes)))
}
