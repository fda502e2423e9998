package account

import (
	"cmp"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// MaxNameSize limits a user name, in bytes.
const MaxNameSize = 32

// Directory holds the users and roles that a party created with SQL, by case-sensitive name.
type Directory map[string]*Account

// Editor applies account statements to a Directory on behalf of one user.
type Editor struct {
	Directory Directory
	Actor     *Account
	// ReservedName is the administrator from the node's configuration. SQL cannot
	// change that account, so a party cannot lock itself out.
	ReservedName    string
	DefaultDatabase string
}

// Apply executes command. After an error the Directory must be discarded.
func (editor Editor) Apply(command parse.Command) error {
	switch command := command.(type) {
	case *parse.DefineUsers:
		return applyToEach(command.Users, func(user parse.UserDefinition) error { return editor.defineUser(command, user) })
	case *parse.DropUsers:
		return applyToEach(command.Names, func(name string) error { return editor.dropUser(name, command.IfExists) })
	case *parse.RenameUser:
		return editor.renameUser(command)
	case *parse.ChangeGrants:
		return applyToEach(command.Users, func(name string) error { return editor.changeGrants(command, name) })
	case *parse.CreateRoles:
		return applyToEach(command.Names, func(name string) error { return editor.createRole(name, command.IfNotExists) })
	case *parse.DropRoles:
		return applyToEach(command.Names, func(name string) error { return editor.dropRole(name, command.IfExists) })
	case *parse.ChangeRoleGrants:
		return applyToEach(command.Grantees, func(name string) error { return editor.changeRoleGrants(command, name) })
	default:
		return fmt.Errorf("apply account statement: unexpected command %T", command)
	}
}

func applyToEach[T any](elements []T, apply func(T) error) error {
	for _, element := range elements {
		if err := apply(element); err != nil {
			return err
		}
	}
	return nil
}

func newOperationError(name, reason string) error {
	return sqlerror.NewError(sqlerror.CodeAccountOperationFailed, "Operation failed for user '%s': %s", name, reason)
}

// findAccount returns nil without an error if the account is missing and isOptional.
func (editor Editor) findAccount(name string, isOptional bool) (*Account, error) {
	name = cmp.Or(name, editor.Actor.Name)
	if name == editor.ReservedName {
		return nil, newOperationError(name, "the node's configuration defines this account")
	}
	if editor.Directory[name] == nil && !isOptional {
		return nil, newOperationError(name, "the account does not exist")
	}
	return editor.Directory[name], nil
}

// findUser is findAccount, and refuses a role.
func (editor Editor) findUser(name string, isOptional bool) (*Account, error) {
	user, err := editor.findAccount(name, isOptional)
	if user != nil && user.IsRole {
		return nil, newOperationError(name, "it is a role, not a user")
	}
	return user, err
}

func (editor Editor) isNameTaken(name string) bool {
	return name == "" || name == editor.ReservedName || editor.Directory[name] != nil
}

func (editor Editor) addAccount(account *Account) error {
	if editor.isNameTaken(account.Name) {
		return newOperationError(account.Name, "the account exists")
	}
	if len(account.Name) > MaxNameSize || !utf8.ValidString(account.Name) {
		return newOperationError(account.Name, fmt.Sprintf("a name is UTF-8 text of at most %d bytes", MaxNameSize))
	}
	editor.Directory[account.Name] = account
	return nil
}

func (editor Editor) defineUser(command *parse.DefineUsers, user parse.UserDefinition) error {
	isOwnSetting := !command.IsCreate && command.TLS == nil && !command.Lock && !command.Unlock && (user.Name == "" || user.Name == editor.Actor.Name)
	err := editor.Actor.CheckPrivileges(CreateUser, Scope{})
	if err != nil && !isOwnSetting {
		return err
	}
	if user.Password == "" && (user.HasPassword || command.IsCreate) {
		return sqlerror.NewError(sqlerror.CodeInvalidPassword, "Every account needs a password: add IDENTIFIED BY 'password'")
	}
	var account *Account
	if !command.IsCreate {
		account, err = editor.findUser(user.Name, command.IsConditional)
	} else if !command.IsConditional || !editor.isNameTaken(user.Name) {
		account = &Account{Name: user.Name}
		err = editor.addAccount(account)
	}
	if account == nil || err != nil {
		return err
	}
	if user.HasPassword {
		account.Verifier = wire.NewPasswordVerifier(user.Password)
	}
	account.IsLocked = command.Lock || account.IsLocked && !command.Unlock
	if command.TLS != nil {
		account.TLS = *command.TLS
	}
	if command.DefaultRoles != nil {
		return editor.setDefaultRoles(account, *command.DefaultRoles, command.IsCreate)
	}
	return nil
}

func (editor Editor) dropUser(name string, ifExists bool) error {
	if err := editor.Actor.CheckPrivileges(CreateUser, Scope{}); err != nil {
		return err
	}
	account, err := editor.findUser(name, ifExists)
	if account != nil {
		delete(editor.Directory, account.Name)
	}
	return err
}

func (editor Editor) renameUser(command *parse.RenameUser) error {
	account := editor.Directory[cmp.Or(command.From, editor.Actor.Name)]
	if err := editor.dropUser(command.From, false); err != nil {
		return err
	}
	account.Name = command.To
	return editor.addAccount(account)
}

func (editor Editor) changeGrants(command *parse.ChangeGrants, name string) error {
	var scope Scope
	if !command.IsGlobal && !command.IsEveryScope {
		scope = NewScope(cmp.Or(command.Database, editor.DefaultDatabase), command.Table)
		if scope.Database == "" {
			return sqlerror.NewError(sqlerror.CodeNoDatabaseSelected, "No database selected")
		}
	}
	privileges, err := ParsePrivileges(command.Privileges, scope)
	if err != nil {
		return err
	}
	if err := editor.Actor.CheckPrivileges(privileges|GrantOption, scope); err != nil {
		return err
	}
	account, err := editor.findAccount(name, false)
	if err != nil {
		return err
	}
	if command.TLS != nil {
		if err := editor.defineUser(&parse.DefineUsers{TLS: command.TLS}, parse.UserDefinition{Name: name}); err != nil {
			return err
		}
	}
	switch index := slices.IndexFunc(account.Grants, func(grant Grant) bool { return grant.Scope == scope }); {
	case command.IsEveryScope:
		for index := range account.Grants {
			account.Grants[index].Privileges &^= privileges
		}
		if privileges&All == All {
			account.Roles = nil
		}
	case command.IsRevoke && index < 0:
		return sqlerror.NewError(sqlerror.CodeUnknownGrant, "User '%s' has no grant on %s", account.Name, scope)
	case command.IsRevoke:
		account.Grants[index].Privileges &^= privileges
	default:
		account.addGrant(Grant{Scope: scope, Privileges: privileges})
	}
	account.Grants = slices.DeleteFunc(account.Grants, func(grant Grant) bool { return grant.Privileges == 0 })
	return nil
}
