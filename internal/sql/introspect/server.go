package introspect

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

var characterSets = map[string]struct {
	description      string
	maxCharacterSize int
}{"ascii": {"US ASCII", 1}, "binary": {"Binary pseudo charset", 1}, "utf8mb3": {"UTF-8 Unicode", 3}, "utf8mb4": {"UTF-8 Unicode", 4}}

var collationIDs = map[string]int{
	"ascii_general_ci": 11, "ascii_bin": 65, "binary": 63, "utf8mb3_general_ci": 33, "utf8mb3_bin": 83, "utf8mb3_unicode_ci": 192,
	"utf8mb4_general_ci": 45, "utf8mb4_bin": 46, "utf8mb4_unicode_ci": 224, "utf8mb4_0900_ai_ci": 255, "utf8mb4_0900_bin": 309,
}

func getDefaultCollation(characterSet string) table.Collation {
	collation, _ := scalar.LookUpCharacterSet(characterSet) // All of characterSets are supported.
	return collation
}

func listCharacterSets(scan *listing) {
	for _, name := range slices.Sorted(maps.Keys(characterSets)) {
		scan.add(record{
			"CHARACTER_SET_NAME": newText(name), "DEFAULT_COLLATE_NAME": newText(getDefaultCollation(name).String()),
			"DESCRIPTION": newText(characterSets[name].description), "MAXLEN": newNumber(characterSets[name].maxCharacterSize),
		})
	}
}

func listCollations(scan *listing) {
	collations := table.ListCollations()
	slices.SortFunc(collations, func(left, right table.Collation) int { return cmp.Compare(left.String(), right.String()) })
	for _, collation := range collations {
		characterSet := scalar.GetCharacterSet(collation)
		scan.add(record{
			"COLLATION_NAME": newText(collation.String()), "CHARACTER_SET_NAME": newText(characterSet), "ID": newNumber(collationIDs[collation.String()]),
			"IS_DEFAULT":  chooseText(collation == getDefaultCollation(characterSet), "Yes", ""),
			"IS_COMPILED": newText("Yes"), "SORTLEN": newNumber(0), "PAD_ATTRIBUTE": newText("NO PAD"),
		})
	}
}

func listEngines(scan *listing) {
	scan.add(record{
		"ENGINE": newText(engineName), "SUPPORT": newText("DEFAULT"), "COMMENT": newText("The VinterDB ledger, under the name that tools expect"),
		"TRANSACTIONS": newText("YES"), "XA": newText("NO"), "SAVEPOINTS": newText("YES"),
	})
}

// loadKeywords calls a keyword reserved if it needs quotes as the name of a table or column.
var loadKeywords = sync.OnceValue(func() (keywords []record) {
	for tokenID := range math.MaxUint16 {
		if word := strings.ToUpper(ast.KeywordString(tokenID)); word != "" && word[0] != '_' {
			_, err := parse.Parse("UPDATE "+word+" SET "+word+" = 1", parse.Options{})
			keywords = append(keywords, record{"WORD": newText(word), "RESERVED": table.NewBool(err != nil)})
		}
	}
	return keywords
})

func listKeywords(scan *listing) {
	for _, keyword := range loadKeywords() {
		scan.add(keyword)
	}
}

func listProcesses(scan *listing) {
	for _, process := range scan.session.ListProcesses() {
		isRunning := process.Statement != ""
		scan.add(record{
			"ID": newNumber(process.ID), "USER": newText(process.User), "HOST": newText(process.Host), "DB": newOptionalText(process.Database),
			"COMMAND": chooseText(isRunning, "Query", "Sleep"), "TIME": newNumber(int(time.Since(process.StartTime).Seconds())),
			"STATE": chooseText(isRunning, "executing", ""), "INFO": newOptionalText(process.Statement),
		})
	}
}

func (scan *listing) addVariables(values map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		scan.add(record{"VARIABLE_NAME": newText(name), "VARIABLE_VALUE": newText(values[name])})
	}
}

// listPrivileges lists the user's own privileges in one kind of scope.
func listPrivileges(hasDatabase, hasTable bool) func(*listing) {
	return func(scan *listing) {
		user := scan.session.User()
		for _, grant := range user.Grants {
			if (grant.Scope.Database != "") != hasDatabase || (grant.Scope.Table != "") != hasTable {
				continue
			}
			for name := range strings.SplitSeq((grant.Privileges &^ account.GrantOption).String(), ", ") {
				scan.add(record{
					"GRANTEE": newText(parse.QuoteString(user.Name) + "@'%'"), "PRIVILEGE_TYPE": newText(name),
					"TABLE_SCHEMA": newText(grant.Scope.Database), "TABLE_NAME": newText(grant.Scope.Table),
					"IS_GRANTABLE": chooseText(grant.Privileges&account.GrantOption != 0, "YES", "NO"),
				})
			}
		}
	}
}
