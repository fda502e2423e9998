package parse

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Policy is the POLICY clause of a table or a database, as written. A rule that it omits is zero.
type Policy struct {
	Writes [table.WriteKindCount]*PartyRule

	// IsPublic (SELECT BY ALL) and Create apply to a database.
	IsPublic bool
	Create   *PartyRule

	// The remaining fields apply to a table.
	References       *PartyRule
	Checks           [table.WriteKindCount]ast.Expr
	TransactionCheck ast.Expr
	// GroupBy belongs to TransactionCheck.
	GroupBy []string
	// UpdateColumns is nil without that rule, and may be empty with it.
	UpdateColumns []string
	// Approvers are the parties of ALTER BY ALL OF.
	Approvers []string
	// OwnerColumn names the column that holds the party that may write the row.
	OwnerColumn                         string
	IsAlteredByOwner, IsAlteredByQuorum bool
	// BindsOwner (BINDS OWNER) keeps the protection of the rows that other parties wrote under an earlier policy.
	BindsOwner bool

	ConfidentialRules []ConfidentialRule
	// Erasers is nil, or applies to each of ConfidentialRules that has none of its own.
	Erasers             *PartyList
	HidesUnreadableRows bool
}

// PartyRule says which parties may perform one kind of operation.
type PartyRule struct {
	// IsRestricted is false if every party may.
	IsRestricted bool
	// IsOwnerOnly excludes Parties.
	IsOwnerOnly bool
	Parties     []string
}

// The first words of the rules.
var (
	writeRules = []string{"INSERT BY", "UPDATE BY", "DELETE BY"}
	checkRules = []string{"INSERT CHECK", "UPDATE CHECK", "DELETE CHECK"}
	tableRules = slices.Concat(writeRules, checkRules, []string{
		"APPEND ONLY", "OWNER COLUMN", "REFERENCES BY", "ALTER BY", "BINDS OWNER", "TRANSACTION CHECK", "UPDATE COLUMNS", "SELECT", "ERASE BY", "HIDE UNREADABLE ROWS",
	})
	databaseRules = slices.Concat([]string{"SELECT BY", "CREATE BY"}, writeRules)
)

// ParseDatabasePolicy parses the rules of a database's POLICY clause, without its parentheses.
func ParseDatabasePolicy(text string) (*Policy, error) {
	cursor := newCursor(text+"\n)", Options{})
	policy := parsePolicy(cursor, databaseRules)
	return policy, cursor.finish()
}

// parseDatabaseClauses removes the POLICY clause of CREATE DATABASE or ALTER DATABASE.
func (statement *Statement) parseDatabaseClauses(cursor *cursor, isAlter bool) error {
	for ; !cursor.isAtEnd(); cursor.advance() {
		if start := cursor.current.offset; isAlter && cursor.accept("SET POLICY (") || !isAlter && cursor.accept("POLICY (") {
			statement.Text, statement.Policy = statement.Text[:start], parsePolicy(cursor, databaseRules)
			if isAlter {
				statement.Text += " DEFAULT ENCRYPTION = 'N'" // This changes nothing, and the grammar needs one option.
			}
			return cursor.finish()
		}
	}
	return cursor.err
}

// parsePolicy parses the rules and the closing parenthesis of a POLICY clause.
func parsePolicy(cursor *cursor, allowedRules []string) *Policy {
	policy, isSet := &Policy{}, map[string]bool{}
	for hasRule := !cursor.current.matches(")"); hasRule; hasRule = cursor.accept(",") {
		index := slices.IndexFunc(allowedRules, cursor.accept)
		if index < 0 {
			cursor.failSyntax("one of " + strings.Join(allowedRules, ", "))
			break
		}
		setRules := []string{allowedRules[index]}
		switch setRules[0] {
		case "APPEND ONLY":
			setRules = writeRules[table.WriteUpdate:]
		case "BINDS OWNER":
			setRules = []string{"ALTER BY"}
		case "SELECT":
			setRules = nil
		}
		for _, rule := range setRules {
			if isSet[rule] {
				cursor.fail(sqlerror.NewError(sqlerror.CodeSyntax, "POLICY sets %s twice", strings.TrimSuffix(rule, " BY")))
			}
			isSet[rule] = true
		}
		policy.parseRule(cursor, allowedRules[index])
	}
	cursor.expect(")")
	if len(policy.ConfidentialRules) == 0 && (policy.Erasers != nil || policy.HidesUnreadableRows) {
		cursor.fail(sqlerror.NewError(sqlerror.CodeSyntax, "ERASE BY and HIDE UNREADABLE ROWS need a rule SELECT (columns) BY (readers)"))
	}
	return policy
}

// parseRule parses what follows the first words of a rule.
func (policy *Policy) parseRule(cursor *cursor, rule string) {
	switch rule {
	case "INSERT BY", "UPDATE BY", "DELETE BY":
		policy.Writes[slices.Index(writeRules, rule)] = parsePartyRule(cursor)
	case "INSERT CHECK", "UPDATE CHECK", "DELETE CHECK":
		policy.Checks[slices.Index(checkRules, rule)] = parseCondition(cursor)
		cursor.expect(")")
	case "TRANSACTION CHECK":
		policy.TransactionCheck = parseCondition(cursor)
		if cursor.accept("GROUP BY") {
			policy.GroupBy = parseList(cursor, cursor.readName)
		}
		cursor.expect(")")
	case "UPDATE COLUMNS":
		cursor.expect("(")
		if policy.UpdateColumns = []string{}; !cursor.current.matches(")") {
			policy.UpdateColumns = parseList(cursor, cursor.readName)
		}
		cursor.expect(")")
	case "APPEND ONLY":
		policy.Writes[table.WriteUpdate], policy.Writes[table.WriteDelete] = &PartyRule{IsRestricted: true}, &PartyRule{IsRestricted: true}
	case "OWNER COLUMN":
		policy.OwnerColumn = cursor.readName()
	case "REFERENCES BY":
		policy.References = parsePartyRule(cursor)
	case "CREATE BY":
		policy.Create = parsePartyRule(cursor)
	case "SELECT BY":
		policy.IsPublic = !parsePartyRule(cursor).IsRestricted
		if !policy.IsPublic {
			cursor.fail(sqlerror.NewNotSupportedError("private databases: all parties and the log's operator can read every database, except a table's confidential columns"))
		}
	case "SELECT":
		policy.ConfidentialRules = append(policy.ConfidentialRules, parseConfidentialRule(cursor))
	case "ERASE BY":
		policy.Erasers = parsePartyList(cursor)
	case "HIDE UNREADABLE ROWS":
		policy.HidesUnreadableRows = true
	case "BINDS OWNER":
		policy.BindsOwner = true
	case "ALTER BY":
		switch {
		case cursor.accept("QUORUM"):
			policy.IsAlteredByQuorum = true
		case cursor.accept("OWNER"):
			policy.IsAlteredByOwner = true
		case cursor.accept("ALL OF ("):
			policy.Approvers = parseList(cursor, cursor.readName)
			cursor.expect(")")
		default:
			cursor.failSyntax("OWNER, QUORUM or ALL OF and a parenthesized list of parties")
		}
	}
}

func parsePartyRule(cursor *cursor) *PartyRule {
	rule := &PartyRule{IsRestricted: true}
	switch {
	case cursor.accept("ALL"):
		rule.IsRestricted = false
	case cursor.accept("NONE"):
	case cursor.accept("OWNER"):
		rule.IsOwnerOnly = true
	case cursor.accept("("):
		rule.Parties = parseList(cursor, cursor.readName)
		cursor.expect(")")
	default:
		cursor.failSyntax("ALL, NONE, OWNER or a parenthesized list of parties")
	}
	return rule
}

// parseCondition parses an opening parenthesis and an expression, up to GROUP BY or the closing parenthesis.
func parseCondition(cursor *cursor) ast.Expr {
	cursor.expect("(")
	start := cursor.current.offset
	for depth := 0; !cursor.isAtEnd() && (depth > 0 || !cursor.current.matches(")") && !cursor.current.matches("GROUP")); cursor.advance() {
		if cursor.current.matches("(") {
			depth++
		} else if cursor.current.matches(")") {
			depth--
		}
	}
	if cursor.isAtEnd() {
		return nil
	}
	condition, err := parseExpressionWithOptions("("+cursor.lexer.text[start:cursor.current.offset]+")", cursor.options)
	if err != nil {
		cursor.fail(err)
		return nil
	}
	if parenthesized, isParenthesized := condition.(*ast.ParenExpr); isParenthesized {
		return parenthesized.Expr
	}
	return condition
}
