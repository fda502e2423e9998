package parse

import (
	"regexp"
	"strings"
)

const (
	// placeholderAlias ends the definition of a placeholder view. As a part of the query, it is preserved by a dump.
	placeholderAlias = "`<placeholder of a dump>`"

	dumpedNamePattern = "(?:(?:`[^`]*`)+|(?:\"[^\"]*\")+|[^\\s,`\"]+)"
)

// placeholderPattern matches the view that mariadb-dump and mysqldump create before the definitions that may depend on it.
// No server prints a real definition with a line break after SELECT.
var placeholderPattern = regexp.MustCompile(`^CREATE VIEW ` + dumpedNamePattern + ` AS SELECT ?(?:\r?\n +(?:NULL|1) AS ` + dumpedNamePattern + `,?)+$`)

// markPlaceholderView appends a table of one row to Text if that creates a placeholder view. prefix is the source text before the first token.
func (statement *Statement) markPlaceholderView(prefix string) {
	if strings.HasSuffix(prefix, "/*!50001 ") && placeholderPattern.MatchString(statement.Text) {
		statement.Text += " FROM (SELECT 1 AS `unused`) AS " + placeholderAlias
	}
}

// IsPlaceholderView reports whether the stored definition of a view is one that a dump should have replaced.
func IsPlaceholderView(definition string) bool {
	return strings.HasSuffix(definition, placeholderAlias)
}
