package txbody

import (
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// SetDatabasePolicy replaces the policy of a database. Existing tables keep their policies.
type SetDatabasePolicy struct {
	Name   string
	Policy policy.Database
}

func (command SetDatabasePolicy) appendEncoding(buffer []byte) []byte {
	return command.Policy.AppendEncoding(appendStrings(append(buffer, tagSetDatabasePolicy), command.Name))
}

func readSetDatabasePolicy(reader *canon.Reader) SetDatabasePolicy {
	start := reader.Offset()
	command := SetDatabasePolicy{Name: reader.ReadString(), Policy: policy.ReadDatabase(reader)}
	if length := reader.Offset() - start; length > MaxDefinitionBytes {
		reader.Failf("database policy of %d bytes exceeds the limit of %d", length, MaxDefinitionBytes)
	}
	return command
}
