package replay

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// isCatalogRead reports whether access is one of the permitted reads of a system table that holds definitions.
func (executor *executor) isCatalogRead(access *txbody.TableAccess) bool {
	if access.ID > catalog.ViewsID || len(access.Ranges) > 0 || len(access.Writes) > 0 {
		return false
	}
	return access.ID == catalog.ViewsID ||
		executor.rules.ChecksCatalogReads() && (access.ID == catalog.DatabasesID || access.ID == catalog.TablesID && len(access.Reads) == 0)
}

// checkCatalogRead aborts if a definition that access read was changed or dropped after snapshotHeight.
// An access to catalog.Tables is a read of all definitions, and of the absence of all others.
func (executor *executor) checkCatalogRead(access *txbody.TableAccess, snapshotHeight proof.Height) error {
	if access.ID == catalog.TablesID {
		height, err := catalog.ReadDefinitionHeight(executor.getData)
		if err == nil && height > snapshotHeight {
			return newAbort(proof.OutcomeSchemaChanged, "").withTable(access.ID)
		}
		return err
	}
	for _, lookup := range access.Reads {
		if !isValidKeyLength(lookup.Key) {
			return newAbort(proof.OutcomeMalformed, "key of a view").withTable(access.ID)
		}
		row, isFound, err := executor.reader.Get(access.ID, lookup.Key)
		if err != nil {
			return err
		}
		if !isFound || row.Height > snapshotHeight {
			return newAbort(proof.OutcomeSchemaChanged, "").withTable(access.ID)
		}
		if err := executor.chargeWork(workPerLookup + len(row.Data)); err != nil {
			return err
		}
	}
	return nil
}

// checkReferringTables aborts a writer of existing rows if a table with a foreign key to them changed after
// snapshotHeight. The origin applies referential actions, so it must have known every such key.
func (executor *executor) checkReferringTables(access *txbody.TableAccess, snapshotHeight proof.Height) error {
	if !executor.rules.ChecksCatalogReads() || !writesExistingRows(access) {
		return nil
	}
	references := executor.catalog.ListReferences(access.ID)
	if err := executor.chargeWork(workPerColumn * len(references)); err != nil {
		return err
	}
	return checkChildSchemas(executor.catalog, references, snapshotHeight)
}

func writesExistingRows(access *txbody.TableAccess) bool {
	return slices.ContainsFunc(access.Writes, func(write txbody.Write) bool { return write.Kind != txbody.Insert })
}

func checkChildSchemas(objects *catalog.Catalog, references []catalog.Reference, snapshotHeight proof.Height) error {
	for _, reference := range references {
		if objects.GetTable(reference.Child.ID).SchemaHeight > snapshotHeight {
			return newAbort(proof.OutcomeSchemaChanged, "").withTable(reference.Child.ID)
		}
	}
	return nil
}

// recordDefinitionChange is called for every staged row of a system table.
func (executor *executor) recordDefinitionChange(changed table.ID) error {
	if !executor.rules.ChecksCatalogReads() || !slices.Contains(catalog.DefinitionTableIDs, changed) {
		return nil
	}
	return executor.stageSystemRow(catalog.EncodeDefinitionHeightRow(executor.header.Height))
}
