package claim

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// provenCatalog implements history.Catalog with the content of a document.
type provenCatalog struct {
	byIndex map[proof.VersionIndex]*history.Definition
	// removed holds the definitions that a tombstone ended.
	removed map[table.ID]*history.Definition
	batches *provenBatches
}

func newProvenCatalog(definitions []*history.Definition, batches *provenBatches) provenCatalog {
	proven := provenCatalog{map[proof.VersionIndex]*history.Definition{}, map[table.ID]*history.Definition{}, batches}
	for _, definition := range definitions {
		proven.byIndex[definition.Index] = definition
		if definition.End != history.Never && definition.NextSchema == nil {
			proven.removed[definition.Schema.ID] = definition
		}
	}
	return proven
}

func (proven provenCatalog) ReadDefinition(index proof.VersionIndex) (*history.Definition, error) {
	if proven.byIndex[index] == nil {
		return nil, proof.NewInvalidError("the definition with index=%d is missing", index)
	}
	return proven.byIndex[index], nil
}

// FindLastDefinition cannot tell an omitted predecessor from one without a definition. If an omitted one had
// the name, it leaves a vacancy that cannot be proven.
func (proven provenCatalog) FindLastDefinition(id table.ID) (*history.Definition, error) {
	return proven.removed[id], nil
}

func (proven provenCatalog) IsJobStep(moment history.Moment) (bool, error) {
	transaction, err := proven.batches.findTransaction(moment.Position)
	return transaction.Height != moment.Height, err
}

// CatalogRange holds adjacent versions of the catalog, and their range path at the statement's last height.
type CatalogRange struct {
	FirstIndex proof.VersionIndex `json:"first_index"`
	Versions   []proof.Bytes      `json:"versions"`
	Path       []proof.Hash       `json:"path,omitempty"`
}

// verifyVacancies matches ranges with vacancies, both in order, and returns the vacancies that have none.
// A table takes a name only through a catalog version with that name, so a vacancy without one is genuine.
func verifyVacancies(catalog proof.TableSummary, name history.Name, vacancies []history.Vacancy, ranges []CatalogRange) (unproven []history.Vacancy, err error) {
	for rangeIndex, catalogRange := range ranges {
		versions, err := verifyAdjacentVersions(catalog, catalogRange.FirstIndex, catalogRange.Versions, catalogRange.Path)
		if err != nil {
			return nil, fmt.Errorf("vacancies[%d]: %w", rangeIndex, err)
		}
		index := slices.IndexFunc(vacancies, func(vacancy history.Vacancy) bool { return catalogRange.enclosesVacancy(catalog, versions, vacancy) })
		if index < 0 {
			return nil, proof.NewInvalidError("vacancies[%d] encloses no period without a definition", rangeIndex)
		}
		if err := checkVacancy(name, vacancies[index], versions); err != nil {
			return nil, err
		}
		unproven, vacancies = append(unproven, vacancies[:index]...), vacancies[index+1:]
	}
	return append(unproven, vacancies...), nil
}

func (catalogRange *CatalogRange) enclosesVacancy(catalog proof.TableSummary, versions []proof.Version, vacancy history.Vacancy) bool {
	return len(versions) > 0 &&
		(catalogRange.FirstIndex == 0 || history.GetMoment(&versions[0]).Compare(vacancy.Start) < 0) &&
		(uint64(catalogRange.FirstIndex)+uint64(len(versions)) == catalog.VersionCount || history.GetMoment(&versions[len(versions)-1]).Compare(vacancy.End) >= 0)
}

func checkVacancy(name history.Name, vacancy history.Vacancy, versions []proof.Version) error {
	for _, version := range versions {
		if moment := history.GetMoment(&version); version.IsTombstone || moment.Compare(vacancy.Start) < 0 || moment.Compare(vacancy.End) >= 0 {
			continue
		}
		actual, err := history.DecodeName(&version)
		if err != nil {
			return err
		}
		if actual.Fold() == name.Fold() {
			return proof.NewInvalidError("a table had the name at height=%d, but its definition is missing", version.Height)
		}
	}
	return nil
}
