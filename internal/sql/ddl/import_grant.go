package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// changeImportGrants plans GRANT IMPORT or REVOKE IMPORT, as one transaction that alters each table.
func (planner *planner) changeImportGrants(statement *parse.ImportGrant) error {
	grant, err := planner.resolveImportGrant(statement)
	if err = cmp.Or(planner.Membership.Rules().RequireVersion(4, "GRANT IMPORT"), err); err != nil {
		return err
	}
	var listed []table.ID
	for _, imported := range statement.Tables {
		name, err := planner.authorizeName(imported.Name, account.Alter)
		if err != nil {
			return err
		}
		current, err := FindSchema(planner.Catalog, name)
		if err != nil {
			return err
		} else if slices.Contains(listed, current.ID) {
			return sqlerror.NewError(sqlerror.CodeWrongArguments, "The statement lists table '%s' twice", current.Name)
		}
		editor := &tableEditor{planner: planner, schema: current.Clone()}
		editor.schema.Policy.Import, listed = grant, append(listed, current.ID)
		if err = editor.schema.Finalize(); err == nil && imported.Check != nil {
			err = editor.compilePrintedCheck(policy.ImportCheck, imported.Check, planner.TimeZone)
		}
		if err != nil {
			return err
		} else if editor.schema.Policy.Import != current.Policy.Import {
			planner.addCommand(txbody.AlterTable{Schema: editor.schema})
		}
	}
	return nil
}

// resolveImportGrant returns the zero grant for REVOKE.
func (planner *planner) resolveImportGrant(statement *parse.ImportGrant) (table.ImportGrant, error) {
	if statement.Party == "" && statement.EndTime == "" {
		return table.ImportGrant{}, nil
	}
	rule, err := planner.resolveRule(&parse.PartyRule{IsRestricted: true, Parties: []string{statement.Party}})
	if err != nil {
		return table.ImportGrant{}, err
	}
	endTime, err := (&table.Type{Kind: table.TypeDatetime, Scale: 6}).Parse(statement.EndTime)
	if err != nil || endTime.Int() <= 0 {
		return table.ImportGrant{}, sqlerror.NewError(sqlerror.CodeWrongArguments, "UNTIL is '%s', expected a time in UTC after 1970, such as '2030-01-31 12:00:00'", statement.EndTime)
	}
	return table.ImportGrant{Party: rule.Permission.Parties[0], EndTime: endTime.Int()}, nil
}

// formatImportChange returns the statement that gives a table the import grant of target.
func (formatter commandFormatter) formatImportChange(target *table.Schema) string {
	name, rule := formatter.formatTableName(target.ID), newPolicyFormatter(formatter.membership).FormatImport(target)
	if rule == "" {
		return "REVOKE IMPORT ON " + name
	}
	if target.Policy.Import.Expression != "" {
		check := " CHECK (" + newPolicyFormatter(formatter.membership).PrintCondition(target, target.Policy.Import.Expression) + ")"
		name, rule = name+check, strings.TrimSuffix(rule, check)
	}
	return "GRANT IMPORT ON " + name + " TO " + strings.TrimPrefix(rule, "IMPORT BY ")
}
