package parse

import (
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

type (
	// CreateRoles is CREATE ROLE.
	CreateRoles struct {
		IfNotExists bool
		Names       []string
	}

	// DropRoles is DROP ROLE.
	DropRoles struct {
		IfExists bool
		Names    []string
	}

	// ChangeRoleGrants is a GRANT or REVOKE of roles. Grantees are users or roles.
	ChangeRoleGrants struct {
		IsRevoke        bool
		Roles, Grantees []string
	}

	// SetRole is SET ROLE. Roles is unused if IsDefault.
	SetRole struct {
		IsDefault bool
		Roles     RoleSelection
	}
)

// RoleSelection selects among a user's roles. The zero value is NONE.
type RoleSelection struct {
	// IsComplement selects all roles except Names.
	IsComplement bool
	Names        []string
}

func (*CreateRoles) isCommand()      {}
func (*DropRoles) isCommand()        {}
func (*ChangeRoleGrants) isCommand() {}
func (*SetRole) isCommand()          {}

// reservedRoleNames would make SET ROLE or REVOKE ... FROM ambiguous. PUBLIC means all users in MariaDB.
var reservedRoleNames = strings.Fields(`ALL NONE DEFAULT PUBLIC USAGE SELECT INSERT UPDATE DELETE CREATE DROP ALTER INDEX REFERENCES PROCESS SUPER`)

func isReservedRoleName(name string) bool {
	return slices.Contains(reservedRoleNames, strings.ToUpper(name))
}

// parseRoleCommand is parseCommand for the statements about roles.
func parseRoleCommand(cursor *cursor) Command {
	switch {
	case cursor.accept("CREATE ROLE"):
		command := &CreateRoles{IfNotExists: cursor.accept("IF NOT EXISTS"), Names: parseList(cursor, cursor.readRole)}
		refusePhrases(cursor, "CREATE ROLE ... ", []string{"WITH ADMIN"})
		return command
	case cursor.accept("DROP ROLE"):
		return &DropRoles{IfExists: cursor.accept("IF EXISTS"), Names: parseList(cursor, cursor.readRole)}
	case cursor.accept("SET ROLE DEFAULT"):
		return &SetRole{IsDefault: true}
	case cursor.accept("SET ROLE"):
		return &SetRole{Roles: *cursor.readRoleSelection()}
	case cursor.accept("SET DEFAULT ROLE"):
		command := &DefineUsers{DefaultRoles: cursor.readRoleSelection(), Users: []UserDefinition{{}}}
		if cursor.accept("TO") || cursor.accept("FOR") {
			command.Users = parseList(cursor, func() UserDefinition { return UserDefinition{Name: cursor.readUser()} })
		}
		return command
	}
	return nil
}

func (cursor *cursor) readRole() string {
	name := cursor.readUser()
	if name == "" || isReservedRoleName(name) {
		cursor.fail(sqlerror.NewError(sqlerror.CodeAccountOperationFailed, "A role cannot be named CURRENT_USER or any of %s", strings.Join(reservedRoleNames, ", ")))
	}
	return name
}

func (cursor *cursor) readRoleSelection() *RoleSelection {
	switch {
	case cursor.accept("NONE"):
		return &RoleSelection{}
	case cursor.accept("ALL EXCEPT"):
		return &RoleSelection{IsComplement: true, Names: parseList(cursor, cursor.readRole)}
	case cursor.accept("ALL"):
		return &RoleSelection{IsComplement: true}
	}
	return &RoleSelection{Names: parseList(cursor, cursor.readRole)}
}

// parseRoleGrants returns nil, without moving cursor, if privileges follow the GRANT or REVOKE.
func parseRoleGrants(cursor *cursor, isRevoke bool) Command {
	preposition, trial := "TO", *cursor
	if isRevoke {
		preposition = "FROM"
	}
	if name := trial.readName(); isReservedRoleName(name) || !slices.ContainsFunc([]string{preposition, ",", "@"}, trial.current.matches) {
		return nil
	}
	trial = *cursor
	parseList(&trial, trial.readUser)
	if trial.err == nil && !trial.current.matches(preposition) {
		return nil // It is a list of privileges that starts with an unknown one.
	}
	command := &ChangeRoleGrants{IsRevoke: isRevoke, Roles: parseList(cursor, cursor.readRole)}
	cursor.expect(preposition)
	command.Grantees = parseList(cursor, cursor.readUser)
	refusePhrases(cursor, "GRANT ... ", []string{"WITH ADMIN OPTION"})
	return command
}
