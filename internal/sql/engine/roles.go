package engine

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// identity is a session's account at the height of its last statement.
type identity struct {
	// user is storedUser with the grants of activeRoles, all of which it holds. storedUser is an element of directory.
	user, storedUser *account.Account
	directory        account.Directory
	activeRoles      []string
	// hasSelectedRoles says that a new connection may have other active roles.
	hasSelectedRoles bool
	// isReset lasts from a reset of the connection to the next reload, which may find other default roles.
	isReset bool
}

// newIdentity ignores those of roleNames that storedUser does not hold. It does not modify roleNames.
func newIdentity(storedUser *account.Account, directory account.Directory, roleNames []string, hasSelectedRoles bool) identity {
	activeRoles := slices.DeleteFunc(slices.Clone(roleNames), func(name string) bool { return !storedUser.HasRole(name) })
	return identity{
		user: directory.ActivateRoles(storedUser, activeRoles), storedUser: storedUser, directory: directory,
		activeRoles: activeRoles, hasSelectedRoles: hasSelectedRoles,
	}
}

func newLoginIdentity(storedUser *account.Account, directory account.Directory) identity {
	return newIdentity(storedUser, directory, storedUser.ListDefaultRoles(), false)
}

// reloadIdentity applies the changes of the accounts. Any change replaces all accounts of the directory.
func (client *clientContext) reloadIdentity() error {
	user, directory, err := client.engine.accounts.findAccount(client.userName)
	if err != nil {
		return err
	} else if user == client.storedUser {
		client.isReset = false
		return nil
	} else if user == nil || user.IsLocked || user.Generation != client.user.Generation {
		return sqlerror.NewError(sqlerror.CodeAccessDenied, "Access denied for user '%s': the account was dropped or locked", client.userName)
	} else if err := user.CheckTLS(client.login.TLS); err != nil {
		return sqlerror.NewError(sqlerror.CodeAccessDenied, "Access denied for user '%s': the connection does not satisfy the account's REQUIRE clause", client.userName)
	}
	if client.isReset {
		client.identity = newLoginIdentity(user, directory)
	} else {
		client.identity = newIdentity(user, directory, client.activeRoles, client.hasSelectedRoles)
	}
	return nil
}

func (client *clientContext) resetRoles() {
	client.identity = newLoginIdentity(client.storedUser, client.directory)
	client.isReset = true
}

func (client *clientContext) setRole(command *parse.SetRole) error {
	if err := client.beginMetadataRead(); err != nil {
		return err
	}
	if command.IsDefault {
		client.identity = newLoginIdentity(client.storedUser, client.directory)
		return nil
	}
	names, err := client.storedUser.SelectRoles(command.Roles)
	if err == nil {
		client.identity = newIdentity(client.storedUser, client.directory, names, true)
	}
	return err
}

// formatActiveRoles returns the value of CURRENT_ROLE().
func (client *clientContext) formatActiveRoles() string {
	return cmp.Or(account.FormatNames(client.activeRoles...), "NONE")
}

// showGrants adds the privileges of the active roles if command names neither an account nor roles.
func (replies *replyWriter) showGrants(command *parse.ShowGrants) error {
	client := replies.client
	if err := client.beginMetadataRead(); err != nil {
		return err
	}
	name := cmp.Or(command.User, client.userName)
	if err := client.user.CheckPrivileges(account.CreateUser, account.Scope{}); err != nil && name != client.userName && !client.user.HasRole(name) {
		return err
	}
	user, directory, err := client.engine.accounts.findAccount(name)
	if err != nil {
		return err
	} else if user == nil {
		return sqlerror.NewError(sqlerror.CodeUnknownGrant, "There is no such grant defined for user '%s'", name)
	}
	roleNames, err := user.SelectRoles(parse.RoleSelection{Names: command.Roles})
	if err != nil {
		return err
	}
	if user = directory.ActivateRoles(user, roleNames); command.User == "" && len(roleNames) == 0 {
		user = client.user
	}
	return replies.writeTextRows([]string{"Grants for " + name + "@%"}, slices.Collect(slices.Chunk(user.FormatGrants(), 1))...)
}
