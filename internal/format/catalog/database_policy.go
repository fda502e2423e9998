package catalog

import (
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// GetDatabasePolicy returns the policy of a database. One without a row of DatabasePolicies is unrestricted.
func (catalog *Catalog) GetDatabasePolicy(name string) policy.Database {
	return catalog.databasePolicies[table.FoldName(name)]
}

// AllowsCreation reports whether no database policy keeps a table or view of owner out of databaseName.
func (catalog *Catalog) AllowsCreation(databaseName string, owner table.PartyID) bool {
	database := catalog.FindDatabase(databaseName)
	return database == nil || catalog.GetDatabasePolicy(databaseName).Create.Resolve(database.Owner).Allows(owner)
}

// EncodeDatabasePolicyRow returns a row of DatabasePolicies, or its deletion if rules is unrestricted.
func EncodeDatabasePolicyRow(name string, rules policy.Database) Row {
	if rules.IsUnrestricted() {
		return encodeDeletion(DatabasePolicies, newFoldedName(name))
	}
	return encodeRow(DatabasePolicies, newFoldedName(name), table.NewBytes(rules.AppendEncoding(nil)))
}

func (catalog *Catalog) addDatabasePolicy(values rowValues) error {
	reader := canon.NewReader(values[1].Bytes())
	catalog.databasePolicies[values[0].Text()] = policy.ReadDatabase(&reader)
	return reader.Finish()
}
