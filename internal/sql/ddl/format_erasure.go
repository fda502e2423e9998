package ddl

import (
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
)

// formatErasure describes the operands of a vote for a removed party. It cannot name a rule that no table has any longer.
func (formatter commandFormatter) formatErasure(command txbody.RequestErasure) string {
	suffix := fmt.Sprintf(" FOR PARTY /* ID %d */", command.RemovedParty)
	for _, database := range formatter.objects.ListDatabases() {
		for _, stored := range formatter.objects.ListTables(database.Name) {
			if names := stored.Schema.ListRuleColumnNames(command.Rule); names != nil {
				key := strings.ReplaceAll(keytext.NewPrimaryKey(stored.Schema, command.Key).String(), "*/", `*\/`)
				return fmt.Sprintf("(%s) FROM %s WHERE /* key %s */%s", strings.Join(names, ", "), formatter.formatTableName(stored.Schema.ID), key, suffix)
			}
		}
	}
	return fmt.Sprintf("/* the dropped rule of position %d, key 0x%x */%s", command.Rule.Position, command.Key, suffix)
}
