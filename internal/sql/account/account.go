// Package account models one party's SQL users and their grants, and the
// encrypted record in which the ledger carries them to the party's nodes.
package account

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Scope is everything (the zero value), a database or a table, with names that table.FoldName has folded.
type Scope struct {
	Database string
	Table    string
}

// NewScope returns the scope of a table, or of a database if name is empty.
func NewScope(database, name string) Scope {
	return Scope{Database: table.FoldName(database), Table: table.FoldName(name)}
}

func (scope Scope) contains(other Scope) bool {
	return scope.Database == "" || scope.Database == other.Database && (scope.Table == "" || scope.Table == other.Table)
}

func (scope Scope) getAllPrivileges() Privileges {
	if scope.Database == "" {
		return All
	}
	return All &^ globalOnly
}

// String returns the scope as GRANT writes it.
func (scope Scope) String() string {
	switch {
	case scope.Database == "":
		return "*.*"
	case scope.Table == "":
		return parse.QuoteIdentifier(scope.Database) + ".*"
	default:
		return parse.QuoteIdentifier(scope.Database) + "." + parse.QuoteIdentifier(scope.Table)
	}
}

// Grant is the privileges that an account holds on one scope.
type Grant struct {
	Scope      Scope
	Privileges Privileges
}

// Account is one SQL user or role.
type Account struct {
	Name     string
	Verifier wire.PasswordVerifier
	IsLocked bool
	Grants   []Grant
	// IsRole implies IsLocked.
	IsRole bool
	Roles  []RoleGrant
	TLS    parse.TLSRequirement
	// Generation differs between successive accounts of one name. It is local to a process, and not stored.
	Generation uint64
}

// NewAdministrator returns an account with every privilege.
func NewAdministrator(name, password string) *Account {
	return &Account{Name: name, Verifier: wire.NewPasswordVerifier(password), Grants: []Grant{{Privileges: All | GrantOption}}}
}

// CheckPrivileges returns MySQL's error unless the account holds all of required
// on scope or on a scope that contains it.
func (account *Account) CheckPrivileges(required Privileges, scope Scope) error {
	missing := required
	for _, grant := range account.Grants {
		if grant.Scope.contains(scope) {
			missing &^= grant.Privileges
		}
	}
	switch {
	case missing == 0:
		return nil
	case scope.Database == "":
		return sqlerror.NewError(sqlerror.CodePrivilegeRequired, "Access denied; you need the %s privilege for this operation", missing)
	case scope.Table == "":
		return sqlerror.NewError(sqlerror.CodeDatabaseAccessDenied, "Access denied for user '%s' to database '%s'", account.Name, scope.Database)
	default:
		return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "%s command denied to user '%s' for table %s", missing, account.Name, scope)
	}
}

func (account *Account) addGrant(added Grant) {
	if index := slices.IndexFunc(account.Grants, func(grant Grant) bool { return grant.Scope == added.Scope }); index >= 0 {
		account.Grants[index].Privileges |= added.Privileges
	} else {
		account.Grants = append(account.Grants, added)
	}
}

// CanSee reports whether the account holds any privilege on scope or inside it.
func (account *Account) CanSee(scope Scope) bool {
	return slices.ContainsFunc(account.Grants, func(grant Grant) bool {
		return grant.Privileges&^(globalOnly|GrantOption) != 0 && (grant.Scope.contains(scope) || scope.contains(grant.Scope))
	})
}

// FormatGrants returns the statements that SHOW GRANTS lists.
func (account *Account) FormatGrants() []string {
	grants := account.Grants
	if !slices.ContainsFunc(grants, func(grant Grant) bool { return grant.Scope == Scope{} }) {
		grants = append([]Grant{{}}, grants...)
	}
	statements := make([]string, len(grants))
	for index, grant := range grants {
		names := (grant.Privileges &^ GrantOption).String()
		if grant.Privileges&^GrantOption == grant.Scope.getAllPrivileges() {
			names = "ALL PRIVILEGES"
		}
		statements[index] = fmt.Sprintf("GRANT %s ON %s TO %s", names, grant.Scope, FormatNames(account.Name))
		if grant.Scope == (Scope{}) && account.TLS.Level != parse.RequireNone {
			statements[index] += " " + account.TLS.String()
		}
		if grant.Privileges&GrantOption != 0 {
			statements[index] += " WITH GRANT OPTION"
		}
	}
	return append(statements, account.formatRoleGrants()...)
}
