package ddl

import "regexp"

var currentTimestamp = regexp.MustCompile(`(?i)^(?:now|current_timestamp|localtime|localtimestamp)(?:\(0?\)|(\(\d\)))$`)

// FormatDefault prints a column's DEFAULT or ON UPDATE expression. Migration tools compare the text with
// MySQL's, which has one form for all synonyms of CURRENT_TIMESTAMP.
func FormatDefault(text string) string {
	return currentTimestamp.ReplaceAllString(FormatExpression(text), "CURRENT_TIMESTAMP$1")
}
