package table

import "slices"

// finalizeConfidentialRules validates the rules, and takes their columns out of the row encoding.
func (schema *Schema) finalizeConfidentialRules() error {
	policy := &schema.Policy
	schema.confidentialColumns, schema.ruleNumberByID = 0, nil
	switch count := len(policy.ConfidentialRules); {
	case count == 0 && policy.HidesUnreadableRows:
		return newSchemaError("HIDE UNREADABLE ROWS needs a confidential column")
	case count == 0:
		return nil
	case count > MaxConfidentialRules:
		return newSchemaError("%d SELECT rules exceed the limit of %d", count, MaxConfidentialRules)
	case schema.HasHiddenPrimaryKey():
		return newSchemaError("a table with confidential columns must declare a primary key")
	}
	isPrivate, ruleNumberByID := make([]bool, len(schema.Columns)), make([]uint8, len(schema.ordinalByID))
	for index := range policy.ConfidentialRules {
		rule := &policy.ConfidentialRules[index]
		if err := schema.validateRuleColumns(rule, isPrivate); err != nil {
			return err
		}
		schema.confidentialColumns |= NewColumnSet(rule.Columns...)
		for _, id := range rule.Columns {
			ruleNumberByID[id] = uint8(index + 1)
		}
	}
	schema.ruleNumberByID = ruleNumberByID
	for index := range policy.ConfidentialRules {
		if err := schema.validateRuleParties(&policy.ConfidentialRules[index]); err != nil {
			return err
		}
	}
	schema.ordinalsInIDOrder = slices.DeleteFunc(schema.ordinalsInIDOrder, func(ordinal int) bool {
		return isPrivate[ordinal] && !schema.Columns[ordinal].Hidden
	})
	return schema.validatePublicUses(isPrivate)
}

// validateRuleColumns sets the elements of isPrivate for the ordinals of the rule's columns and of its cell column.
func (schema *Schema) validateRuleColumns(rule *ConfidentialRule, isPrivate []bool) error {
	cell := schema.GetColumn(rule.CellColumn)
	if cell == nil || !cell.Hidden || !cell.Nullable || !cell.Type.Equal(&cellType) || !cell.Fill.IsNull() || cell.Default+cell.OnUpdate != "" ||
		isPrivate[schema.GetOrdinal(cell.ID)] || schema.Policy.UpdateColumns.Restricted && schema.Policy.UpdateColumns.Allows(cell.ID) {
		return newSchemaError("column ID %d must be the hidden, nullable %v of one SELECT rule", rule.CellColumn, cellType)
	}
	isPrivate[schema.GetOrdinal(cell.ID)] = true
	if len(rule.Columns) == 0 {
		return newSchemaError("a SELECT rule has no columns")
	}
	var previous ColumnID
	for _, id := range rule.Columns {
		switch column := schema.GetColumn(id); {
		case id <= previous || column == nil || column.Hidden:
			return newSchemaError("a SELECT rule lists column ID %d, which is unknown or out of ascending order", id)
		case isPrivate[schema.GetOrdinal(id)]:
			return newSchemaError("column %q is in two SELECT rules", column.Name)
		case column.AutoIncrement:
			return newSchemaError("confidential column %q cannot be AUTO_INCREMENT", column.Name)
		case schema.Policy.UpdateColumns.Allows(id) != schema.Policy.UpdateColumns.Allows(rule.Columns[0]):
			return newSchemaError("UPDATE COLUMNS must list all or none of the columns in the SELECT rule of %q", column.Name)
		}
		previous, isPrivate[schema.GetOrdinal(id)] = id, true
	}
	return nil
}

func (schema *Schema) validateRuleParties(rule *ConfidentialRule) error {
	if rule.IsPublic != rule.Readers.isEmpty() || rule.Erasers != nil && rule.Erasers.isEmpty() {
		return newSchemaError("the SELECT rule of %q must have either readers or ALL, and ERASE BY must name a party", schema.GetColumn(rule.Columns[0]).Name)
	}
	err := schema.validatePartyList(rule.Readers)
	if err == nil && rule.Erasers != nil {
		err = schema.validatePartyList(*rule.Erasers)
	}
	return err
}

func (schema *Schema) validatePartyList(list PartyList) error {
	if len(list.Columns) > MaxPartyColumns {
		return newSchemaError("%d reader or eraser columns exceed the limit of %d", len(list.Columns), MaxPartyColumns)
	}
	var previous ColumnID
	for _, id := range list.Columns {
		switch column := schema.GetColumn(id); {
		case id <= previous || column == nil:
			return newSchemaError("reader or eraser column ID %d is unknown or out of ascending order", id)
		case !column.Type.IsCharacterString() || !schema.IsPublicColumn(id):
			return newSchemaError("reader or eraser column %q must be a public character string", column.Name)
		case schema.isCascadedTo(id):
			return newSchemaError("a foreign key cannot change reader or eraser column %q by CASCADE or SET NULL", column.Name)
		}
		previous = id
	}
	return Permission{Restricted: true, Parties: list.Parties}.Validate()
}

// isCascadedTo reports whether a referential action assigns the column.
func (schema *Schema) isCascadedTo(id ColumnID) bool {
	return slices.ContainsFunc(schema.ForeignKeys, func(key ForeignKey) bool {
		return (key.OnUpdate.WritesChildren() || key.OnDelete == ActionSetNull) && slices.Contains(key.Columns, id)
	})
}

// validatePublicUses refuses each part of the schema that needs the value of a column with isPrivate.
func (schema *Schema) validatePublicUses(isPrivate []bool) (err error) {
	checkUse := func(use string, ids ...ColumnID) {
		for _, id := range ids {
			if ordinal := schema.GetOrdinal(id); err == nil && ordinal >= 0 && isPrivate[ordinal] {
				err = newSchemaError("confidential column %q cannot be in %s", schema.Columns[ordinal].Name, use)
			}
		}
	}
	for _, index := range schema.ListIndexes() {
		checkUse("a key or index", index.Columns...)
	}
	for _, key := range schema.ForeignKeys {
		checkUse("a foreign key", key.Columns...)
	}
	checkUse("OWNER COLUMN", schema.Policy.OwnerColumn)
	checkUse("a TRANSACTION CHECK", schema.Policy.Transaction.GroupBy...)
	if index := slices.IndexFunc(schema.PrimaryKey, schema.isCascadedTo); err == nil && index >= 0 {
		return newSchemaError("a foreign key cannot change key column %q of a table with confidential columns by CASCADE", schema.GetColumn(schema.PrimaryKey[index]).Name)
	}
	return err
}
