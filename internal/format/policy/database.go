package policy

import (
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Rule is a permission that can refer to an owner who is not known yet. The zero value allows all parties.
type Rule struct {
	// IsOwnerOnly requires a zero Permission.
	IsOwnerOnly bool
	Permission  table.Permission
}

// Resolve returns the parties that the rule allows for an object of owner.
func (rule Rule) Resolve(owner table.PartyID) table.Permission {
	if rule.IsOwnerOnly {
		return table.RestrictTo(owner)
	}
	return rule.Permission
}

// Database is the policy of a database. The zero value restricts nothing.
type Database struct {
	// Create names the parties that may add a table or view. Its owner is the database's.
	Create Rule
	// Writes are the default permissions of tables, which an origin applies. Their owner is the table's.
	Writes [table.WriteKindCount]Rule
}

// GetTableDefaults returns the policy of a table of owner that declares no rule.
func (database Database) GetTableDefaults(owner table.PartyID) (defaults table.Policy) {
	for kind := range table.WriteKindCount {
		*defaults.GetPermission(kind) = database.Writes[kind].Resolve(owner)
	}
	return defaults
}

func (database *Database) listRules() []*Rule {
	return []*Rule{&database.Create, &database.Writes[table.WriteInsert], &database.Writes[table.WriteUpdate], &database.Writes[table.WriteDelete]}
}

// IsUnrestricted reports whether every rule allows all parties.
func (database Database) IsUnrestricted() bool {
	for _, rule := range database.listRules() {
		if rule.IsOwnerOnly || rule.Permission.Restricted {
			return false
		}
	}
	return true
}

// AppendEncoding appends the canonical encoding.
func (database Database) AppendEncoding(buffer []byte) []byte {
	for _, rule := range database.listRules() {
		buffer = canon.AppendBool(buffer, rule.IsOwnerOnly)
		if !rule.IsOwnerOnly {
			buffer = rule.Permission.AppendEncoding(buffer)
		}
	}
	return buffer
}

// ReadDatabase is the inverse of Database.AppendEncoding.
func ReadDatabase(reader *canon.Reader) (database Database) {
	for _, rule := range database.listRules() {
		rule.IsOwnerOnly = reader.ReadBool()
		if rule.IsOwnerOnly {
			continue
		}
		rule.Permission = table.ReadPermission(reader)
		if err := rule.Permission.Validate(); err != nil {
			reader.Failf("%v", err)
		}
	}
	return database
}
