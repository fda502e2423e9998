package offline

import (
	"fmt"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// listImposedKeyWarnings returns a sentence for each party to which the report attributes a transaction through a proof.ImposedKey.
func (report *Report) listImposedKeyWarnings() (warnings []string) {
	firstPositions := map[string]proof.Position{}
	addOrigin := func(origin Origin) {
		if first := firstPositions[origin.Party]; origin.HasImposedKey && (first == 0 || origin.Position < first) {
			firstPositions[origin.Party] = origin.Position
		}
	}
	addOrigin(report.creator)
	for _, change := range slices.Concat(report.EarlierChanges, report.Changes) {
		addOrigin(change.Origin)
	}
	for _, transaction := range report.Transactions {
		addOrigin(transaction.Origin)
	}
	for _, party := range slices.Sorted(maps.Keys(firstPositions)) {
		warnings = append(warnings, fmt.Sprintf("WARNING: a quorum replaced the administration key of party %s, and this document has no approval by the previous key. "+
			"From position %d on, that party may not control the nodes that signed in its name.", party, firstPositions[party]))
	}
	return warnings
}
