package offline

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/history"
)

// Narrative states the content of a dispute bundle in chronological order, without ledger terms.
type Narrative struct {
	// Warnings limit what the other sentences establish.
	Warnings []string `json:"warnings,omitempty"`
	// Earlier describes the changes that produced the rows, State the disputed moment, and Later what followed.
	Earlier []string `json:"earlier,omitempty"`
	State   string   `json:"state"`
	Later   []string `json:"later,omitempty"`
	// Coverage says which changes the narrative excludes.
	Coverage []string `json:"coverage"`
}

const (
	changeTimeLayoutV2 = "2 January 2006 at 15:04:05 UTC"
	stateTimeLayout    = "2 January 2006 at 15:04:05.999999 UTC"
	// maxInlineValueBytes is the size of the longest value that a sentence quotes.
	maxInlineValueBytes = 100
	omittedValueText    = "(text shown below)"
)

func formatTime(timestamp proof.Timestamp, layout string) string {
	return timestamp.Time().UTC().Format(layout)
}

func (narrative *Narrative) listSentences() []string {
	return slices.Concat(narrative.Warnings, narrative.Earlier, []string{narrative.State}, narrative.Later, narrative.Coverage)
}

func describeInSentences(changes []Change, timeLayout string, rules format.Rules) (sentences []string) {
	for _, change := range changes {
		subject := fmt.Sprintf("%s (user %s)", change.Party, display.Quote(change.User))
		if change.Operation == history.OperationCopy {
			subject = "the new table"
		}
		sentence := fmt.Sprintf("On %s, %s %s.", formatTime(change.timestamp, timeLayout), subject, change.describeAction(rules))
		if verb := "created"; change.OtherKey != nil {
			if change.Operation == history.OperationInsert {
				verb = "deleted"
			}
			sentence += fmt.Sprintf(" The same transaction %s %s, as an update of the key does. This report does not follow that row.", verb, change.describeRow(change.OtherKey))
		}
		sentences = append(sentences, sentence)
	}
	return sentences
}

// describeRow names the row with the primary key in values.
func (change *Change) describeRow(values Values) string {
	var keyPhrases []string
	for _, column := range change.schema.Columns {
		if slices.Contains(change.schema.PrimaryKey, column.ID) {
			keyPhrases = append(keyPhrases, display.QuoteName(column.Name)+" "+quoteValue(values[column.Name]))
		}
	}
	return "the row with " + strings.Join(keyPhrases, " and ")
}

func describeDifference(name string, oldValue, value *string, rules format.Rules) string {
	from, to := abbreviateValue(oldValue), abbreviateValue(value)
	if from == omittedValueText && to == omittedValueText && rules.LinksKeysInBundles() {
		return "the text of " + name + " (both versions are shown below)"
	}
	return fmt.Sprintf("%s from %s to %s", name, from, to)
}

func (change *Change) describeAction(rules format.Rules) string {
	if change.Operation == history.OperationDropTable {
		return "dropped the table, which deleted all its rows"
	}
	if change.TableChange != nil {
		return operationPhrases[change.Operation] + ": " + strings.Join(change.Details, "; ")
	}
	var valuePhrases, differences []string
	for _, column := range change.schema.Columns {
		if change.schema.IsCellColumn(column.ID) {
			continue
		}
		name, value, oldValue := display.QuoteName(column.Name), change.Values[column.Name], change.OldValues[column.Name]
		if !slices.Contains(change.schema.PrimaryKey, column.ID) {
			valuePhrases = append(valuePhrases, name+" "+abbreviateValue(value))
		}
		if _, existed := change.OldValues[column.Name]; existed && !areEqualValues(oldValue, value) {
			differences = append(differences, describeDifference(name, oldValue, value, rules))
		}
	}
	row := change.describeRow(change.Values)
	rowWithValues := strings.TrimSuffix(row+": "+strings.Join(valuePhrases, ", "), ": ")
	switch {
	case change.Operation == history.OperationInsert:
		return "created " + rowWithValues
	case change.Operation == history.OperationCopy && len(differences) > 0:
		return "started with " + rowWithValues + ". The rewrite changed " + strings.Join(differences, " and ")
	case change.Operation == history.OperationCopy:
		return "started with " + rowWithValues
	case change.Operation == history.OperationDelete:
		return "deleted " + row
	case len(differences) == 0:
		return "wrote " + row + " again, with the same values"
	}
	return "changed " + strings.Join(differences, " and ") + " in " + row
}

func areEqualValues(left, right *string) bool {
	return left == right || left != nil && right != nil && *left == *right
}

func quoteValue(value *string) string {
	if value == nil {
		return "NULL"
	}
	return display.QuoteUnlessNumber(*value)
}

// abbreviateValue is quoteValue, except that it replaces a value that is long or has invisible characters.
func abbreviateValue(value *string) string {
	if value != nil && (len(*value) > maxInlineValueBytes || strings.ContainsFunc(*value, display.IsInvisible)) {
		return omittedValueText
	}
	return quoteValue(value)
}
