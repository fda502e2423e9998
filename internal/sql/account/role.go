package account

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// RoleGrant is a role that was granted to a user or to another role.
type RoleGrant struct {
	Name string
	// IsDefault activates the role at a user's login.
	IsDefault bool
}

func (account *Account) findRoleIndex(name string) int {
	return slices.IndexFunc(account.Roles, func(role RoleGrant) bool { return role.Name == name })
}

// HasRole reports whether the role was granted to the account itself.
func (account *Account) HasRole(name string) bool { return account.findRoleIndex(name) >= 0 }

// ListDefaultRoles returns the roles that are active after a login.
func (account *Account) ListDefaultRoles() (names []string) {
	for _, role := range account.Roles {
		if role.IsDefault {
			names = append(names, role.Name)
		}
	}
	return names
}

func newRoleNotGrantedError(role, name string) error {
	return sqlerror.NewError(sqlerror.CodeRoleNotGranted, "%s is not granted to %s", FormatNames(role), FormatNames(name))
}

// SelectRoles returns the names of the account's roles in selection, or an error if that names another one.
func (account *Account) SelectRoles(selection parse.RoleSelection) (names []string, _ error) {
	for _, name := range selection.Names {
		if !selection.IsComplement && !account.HasRole(name) {
			return nil, newRoleNotGrantedError(name, account.Name)
		}
	}
	for _, role := range account.Roles {
		if slices.Contains(selection.Names, role.Name) != selection.IsComplement {
			names = append(names, role.Name)
		}
	}
	return names, nil
}

// FormatNames lists users or roles as MySQL prints them.
func FormatNames(names ...string) string {
	formatted := make([]string, len(names))
	for index, name := range names {
		formatted[index] = parse.QuoteIdentifier(name) + "@`%`"
	}
	return strings.Join(formatted, ",")
}

// listContainedRoles returns the named roles and all that they hold, directly or not, each once.
func (directory Directory) listContainedRoles(names []string) (roles []*Account) {
	isListed := map[string]bool{}
	for pending := slices.Clone(names); len(pending) > 0; pending = pending[1:] {
		if role := directory[pending[0]]; role != nil && role.IsRole && !isListed[role.Name] {
			isListed[role.Name], roles = true, append(roles, role)
			for _, contained := range role.Roles {
				pending = append(pending, contained.Name)
			}
		}
	}
	return roles
}

// ActivateRoles returns user with the grants of roleNames added. It modifies no account.
func (directory Directory) ActivateRoles(user *Account, roleNames []string) *Account {
	if len(roleNames) == 0 {
		return user
	}
	merged := *user
	merged.Grants = slices.Clone(user.Grants)
	for _, role := range directory.listContainedRoles(roleNames) {
		for _, grant := range role.Grants {
			merged.addGrant(grant)
		}
	}
	return &merged
}

func (editor Editor) findRole(name string, isOptional bool) (*Account, error) {
	role, err := editor.findAccount(name, isOptional)
	if role != nil && !role.IsRole {
		return nil, newOperationError(name, "it is a user, not a role")
	}
	return role, err
}

func (editor Editor) createRole(name string, ifNotExists bool) error {
	if err := editor.Actor.CheckPrivileges(CreateUser, Scope{}); err != nil {
		return err
	} else if existing := editor.Directory[name]; ifNotExists && existing != nil && existing.IsRole {
		return nil
	}
	return editor.addAccount(&Account{Name: name, IsRole: true, IsLocked: true})
}

// dropRole also revokes the role, so that a later one of that name has no members.
func (editor Editor) dropRole(name string, ifExists bool) error {
	if err := editor.Actor.CheckPrivileges(CreateUser, Scope{}); err != nil {
		return err
	}
	if role, err := editor.findRole(name, ifExists); role == nil {
		return err
	}
	delete(editor.Directory, name)
	for member := range maps.Values(editor.Directory) {
		member.Roles = slices.DeleteFunc(member.Roles, func(role RoleGrant) bool { return role.Name == name })
	}
	return nil
}

func (editor Editor) changeRoleGrants(command *parse.ChangeRoleGrants, granteeName string) error {
	if err := editor.Actor.CheckPrivileges(CreateUser, Scope{}); err != nil {
		return err
	}
	grantee, err := editor.findAccount(granteeName, false)
	if err != nil {
		return err
	}
	return applyToEach(command.Roles, func(name string) error {
		if !command.IsRevoke {
			return editor.grantRole(name, grantee)
		}
		index := grantee.findRoleIndex(name)
		if index < 0 {
			return newRoleNotGrantedError(name, grantee.Name)
		}
		grantee.Roles = slices.Delete(grantee.Roles, index, index+1)
		return nil
	})
}

// grantRole requires that the actor could grant each privilege of the role directly.
func (editor Editor) grantRole(name string, grantee *Account) error {
	if _, err := editor.findRole(name, false); err != nil {
		return err
	}
	for _, role := range editor.Directory.listContainedRoles([]string{name}) {
		if role == grantee {
			return newOperationError(grantee.Name, fmt.Sprintf("the role would contain itself through '%s'", name))
		}
		for _, grant := range role.Grants {
			if err := editor.Actor.CheckPrivileges(grant.Privileges|GrantOption, grant.Scope); err != nil {
				return err
			}
		}
	}
	if !grantee.HasRole(name) {
		grantee.Roles = append(grantee.Roles, RoleGrant{Name: name})
	}
	return nil
}

// setDefaultRoles also grants the named roles if isNew, as in MySQL.
func (editor Editor) setDefaultRoles(user *Account, selection parse.RoleSelection, isNew bool) error {
	if isNew && !selection.IsComplement {
		if err := applyToEach(selection.Names, func(name string) error { return editor.grantRole(name, user) }); err != nil {
			return err
		}
	}
	names, err := user.SelectRoles(selection)
	for index, role := range user.Roles {
		user.Roles[index].IsDefault = slices.Contains(names, role.Name)
	}
	return err
}

// formatRoleGrants returns the last statements of SHOW GRANTS.
func (account *Account) formatRoleGrants() (statements []string) {
	if names, _ := account.SelectRoles(parse.RoleSelection{IsComplement: true}); len(names) > 0 {
		statements = append(statements, fmt.Sprintf("GRANT %s TO %s", FormatNames(names...), FormatNames(account.Name)))
	}
	if names := account.ListDefaultRoles(); len(names) > 0 {
		statements = append(statements, fmt.Sprintf("SET DEFAULT ROLE %s TO %s", FormatNames(names...), FormatNames(account.Name)))
	}
	return statements
}
