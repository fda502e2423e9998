package account

import (
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// Privileges is a set of privileges. The bits are stored, so they never change.
type Privileges uint32

// The privileges, in the order of privilegeNames.
const (
	Select Privileges = 1 << iota
	Insert
	Update
	Delete
	Create
	Drop
	Alter
	Index
	References
	CreateView
	ShowView
	LockTables
	// CreateUser allows managing the party's accounts.
	CreateUser
	// Process allows listing other users' connections.
	Process
	// Super allows killing other users' connections.
	Super
	// GrantOption allows granting the privileges that the user holds.
	GrantOption

	// All is what ALL PRIVILEGES means in the global scope.
	All = GrantOption - 1
	// globalOnly cannot be granted on a database or table.
	globalOnly = CreateUser | Process | Super
)

var privilegeNames = []string{
	"SELECT", "INSERT", "UPDATE", "DELETE", "CREATE", "DROP", "ALTER", "INDEX", "REFERENCES",
	"CREATE VIEW", "SHOW VIEW", "LOCK TABLES", "CREATE USER", "PROCESS", "SUPER", "GRANT OPTION",
}

// ParsePrivileges converts the upper-case names of a GRANT or REVOKE on scope.
func ParsePrivileges(names []string, scope Scope) (Privileges, error) {
	var privileges Privileges
	for _, name := range names {
		switch index := slices.Index(privilegeNames, name); {
		case name == "USAGE":
		case name == "ALL" || name == "ALL PRIVILEGES":
			privileges |= scope.getAllPrivileges()
		case index < 0:
			return 0, sqlerror.NewNotSupportedError("the privilege %s", name)
		case (scope.getAllPrivileges()|GrantOption)&(1<<index) == 0:
			return 0, sqlerror.NewError(sqlerror.CodeWrongArguments, "The privilege %s applies only to *.*", name)
		default:
			privileges |= 1 << index
		}
	}
	return privileges, nil
}

// String lists the privileges as GRANT does.
func (privileges Privileges) String() string {
	var names []string
	for index, name := range privilegeNames {
		if privileges&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return "USAGE"
	}
	return strings.Join(names, ", ")
}
