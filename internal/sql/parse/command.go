package parse

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// Command is a statement that is parsed without the library's grammar. An empty
// user name in a command means the connected user.
type Command interface{ isCommand() }

type (
	// NoOperation is a statement that is only a comment.
	NoOperation struct{}

	// FlushPrivileges is FLUSH PRIVILEGES, whose only effect is its implicit commit.
	FlushPrivileges struct{}

	// DefineUsers is CREATE USER, ALTER USER, SET PASSWORD or SET DEFAULT ROLE.
	DefineUsers struct {
		IsCreate bool
		// IsConditional is set by IF NOT EXISTS or IF EXISTS.
		IsConditional bool
		Users         []UserDefinition
		// Lock and Unlock are set by ACCOUNT LOCK and ACCOUNT UNLOCK.
		Lock, Unlock bool
		// DefaultRoles and TLS are nil without their clauses.
		DefaultRoles *RoleSelection
		TLS          *TLSRequirement
	}

	// DropUsers is DROP USER.
	DropUsers struct {
		IfExists bool
		Names    []string
	}

	// RenameUser is RENAME USER.
	RenameUser struct{ From, To string }

	// ChangeGrants is GRANT or REVOKE.
	ChangeGrants struct {
		IsRevoke bool
		// Privileges are upper-case names, such as "CREATE VIEW" or "GRANT OPTION".
		Privileges []string
		// IsGlobal is set by *.*. Otherwise an empty Database is the default
		// database, and an empty Table is the whole database.
		IsGlobal        bool
		Database, Table string
		// IsEveryScope is set by REVOKE without ON.
		IsEveryScope bool
		Users        []string
		// TLS is nil without REQUIRE.
		TLS *TLSRequirement
	}

	// ShowGrants is SHOW GRANTS. Roles are those after USING.
	ShowGrants struct {
		User  string
		Roles []string
	}
)

// UserDefinition is one account of DefineUsers.
type UserDefinition struct {
	Name        string
	Password    string
	HasPassword bool
}

func (*NoOperation) isCommand()     {}
func (*FlushPrivileges) isCommand() {}
func (*DefineUsers) isCommand()     {}
func (*DropUsers) isCommand()       {}
func (*RenameUser) isCommand()      {}
func (*ChangeGrants) isCommand()    {}
func (*ShowGrants) isCommand()      {}

// parseCommand returns nil, without moving cursor, if the statement is no Command.
func parseCommand(cursor *cursor) Command {
	switch {
	case cursor.isAtEnd():
		return &NoOperation{}
	case cursor.accept("FLUSH PRIVILEGES"):
		return &FlushPrivileges{}
	case cursor.accept("CREATE USER"):
		return parseDefineUsers(cursor, &DefineUsers{IsCreate: true, IsConditional: cursor.accept("IF NOT EXISTS")})
	case cursor.accept("ALTER USER"):
		return parseDefineUsers(cursor, &DefineUsers{IsConditional: cursor.accept("IF EXISTS")})
	case cursor.accept("SET PASSWORD"):
		user := UserDefinition{HasPassword: true}
		if cursor.accept("FOR") {
			user.Name = cursor.readUser()
		}
		cursor.expect("=")
		user.Password = cursor.readPassword()
		return &DefineUsers{Users: []UserDefinition{user}}
	case cursor.accept("DROP USER"):
		return &DropUsers{IfExists: cursor.accept("IF EXISTS"), Names: parseList(cursor, cursor.readUser)}
	case cursor.accept("RENAME USER"):
		from := cursor.readUser()
		cursor.expect("TO")
		return &RenameUser{From: from, To: cursor.readUser()}
	case cursor.accept("GRANT"):
		return parseChangeGrants(cursor, false)
	case cursor.accept("REVOKE"):
		return parseChangeGrants(cursor, true)
	case cursor.accept("SHOW GRANTS FOR"):
		command := &ShowGrants{User: cursor.readUser()}
		if cursor.accept("USING") {
			command.Roles = parseList(cursor, cursor.readRole)
		}
		return command
	case cursor.accept("SHOW GRANTS"):
		return &ShowGrants{}
	}
	return parseRoleCommand(cursor)
}

func (cursor *cursor) readUser() string {
	if cursor.accept("CURRENT_USER ( )") || cursor.accept("CURRENT_USER") || cursor.accept("USER ( )") {
		return ""
	}
	name := cursor.readName()
	if name == "" {
		cursor.fail(sqlerror.NewNotSupportedError("anonymous accounts"))
	}
	if cursor.accept("@") {
		if host := cursor.readName(); host != "%" {
			cursor.fail(sqlerror.NewNotSupportedError("accounts that are restricted to host '%s'; omit the host or use '%%'", host))
		}
	}
	return name
}

func (cursor *cursor) readPassword() string {
	if cursor.current.kind != tokenString {
		cursor.failSyntax("a quoted password")
	}
	return cursor.readName()
}

func parseDefineUsers(cursor *cursor, command *DefineUsers) Command {
	command.Users = parseList(cursor, func() UserDefinition {
		user := UserDefinition{Name: cursor.readUser(), HasPassword: cursor.accept("IDENTIFIED")}
		if !user.HasPassword {
			return user
		}
		if cursor.accept("WITH") {
			// Every account accepts both plugins.
			if plugin := strings.ToLower(cursor.readName()); plugin != "mysql_native_password" && plugin != "caching_sha2_password" {
				cursor.fail(sqlerror.NewNotSupportedError("the authentication plugin %s", plugin))
			}
		}
		cursor.expect("BY")
		user.Password = cursor.readPassword()
		return user
	})
	if cursor.accept("DEFAULT ROLE") {
		command.DefaultRoles = cursor.readRoleSelection()
	}
	command.TLS = parseTLSRequirement(cursor)
	command.Lock = cursor.accept("ACCOUNT LOCK")
	command.Unlock = !command.Lock && cursor.accept("ACCOUNT UNLOCK")
	refusePhrases(cursor, "the account option ", []string{"WITH", "PASSWORD", "COMMENT", "ATTRIBUTE"})
	return command
}

func parseChangeGrants(cursor *cursor, isRevoke bool) Command {
	if command := parseRoleGrants(cursor, isRevoke); command != nil {
		return command
	}
	command := &ChangeGrants{IsRevoke: isRevoke}
	command.Privileges = parseList(cursor, func() string {
		name := cursor.readName()
		for cursor.current.kind == tokenWord && !cursor.current.matches("ON") && !cursor.current.matches("FROM") && !cursor.current.matches("TO") {
			name += " " + cursor.advance().text
			if len(name) > len("CREATE TEMPORARY TABLES") {
				cursor.failSyntax("ON")
			}
		}
		return strings.ToUpper(name)
	})
	switch {
	case cursor.accept("("):
		cursor.fail(sqlerror.NewNotSupportedError("column privileges"))
	case isRevoke && cursor.current.matches("FROM"):
		command.IsEveryScope = true
	default:
		parseGrantScope(cursor, command)
	}
	if isRevoke {
		cursor.expect("FROM")
	} else {
		cursor.expect("TO")
	}
	command.Users = parseList(cursor, cursor.readUser)
	if !isRevoke {
		command.TLS = parseTLSRequirement(cursor)
	}
	if !isRevoke && cursor.accept("WITH GRANT OPTION") {
		command.Privileges = append(command.Privileges, "GRANT OPTION")
	}
	return command
}

func parseGrantScope(cursor *cursor, command *ChangeGrants) {
	cursor.expect("ON")
	cursor.accept("TABLE")
	command.IsGlobal = cursor.accept("* . *")
	if command.IsGlobal || cursor.accept("*") {
		return
	}
	name := cursor.readName()
	switch {
	case cursor.accept(". *"):
		command.Database = name
		return
	case cursor.accept("."):
		command.Database, command.Table = name, cursor.readName()
	default:
		command.Table = name
	}
	if command.Table == "" {
		cursor.failSyntax("a table name")
	}
}
