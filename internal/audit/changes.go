package audit

import (
	"context"
	"fmt"
	"sort"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ProveChanges proves the change list of a table name, or of one key, up to the selected height.
func (prover *Prover) ProveChanges(ctx context.Context, query Query) (*claim.ChangesDocument, error) {
	name, err := query.ParseTableName()
	if err != nil {
		return nil, err
	}
	if query.Index != "" || len(query.From)+len(query.To) > 0 {
		return nil, fmt.Errorf("%w: changes take no key, or all values of the primary key", ErrInvalidQuery)
	}
	if err := query.Part.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrInvalidQuery, err) //nolint:errorlint // proof.ErrInvalid would mean a failed verification.
	}
	// With the newest height as their end, two parts could divide different lists.
	if !query.Part.IsWhole() && (len(query.Key) > 0 || query.Height == 0 && query.Time == nil) {
		return nil, fmt.Errorf("%w: part=%s excludes a key, and needs a last height or time", ErrInvalidQuery, query.Part)
	}
	document, err := buildRangeDocument(ctx, prover, &query, func(builder *builder, start claim.RangeStart) *claim.ChangesDocument {
		changes := changesBuilder{builder: builder, moments: map[history.Moment]bool{}}
		if builder.recordError(changes.loadTimeline(name, start.FromHeight)) {
			return nil
		}
		document := changes.proveChanges(start)
		document.Erasures = proveErasures(builder, prover.getTrust(), document)
		return document
	})
	if err == nil && query.Disclose {
		document.Disclosures, err = listDisclosures(ctx, prover, document)
	}
	return document, err
}

type changesBuilder struct {
	*builder
	timeline *history.Timeline
	// keys is nil for all rows.
	keys history.Keys
	// moments are those whose origins the document must prove.
	moments map[history.Moment]bool
}

func (builder *changesBuilder) loadTimeline(name history.Name, fromHeight proof.Height) (err error) {
	scanner := changelist.NewScanner(builder.Ledger, builder.State, name)
	if err := scanner.AdvanceTo(builder.snapshot); err != nil {
		return err
	}
	builder.timeline, err = scanner.BuildTimeline(name, fromHeight, true)
	switch {
	case err != nil:
		return err
	case !scanner.HasFound(name):
		return newUnknownTableError(name, "did not exist up to", builder.snapshot.Height())
	case len(builder.query.Key) == 0:
		return nil
	}
	builder.keys, err = builder.timeline.EncodeKeys(builder.query.Key)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidQuery, err)
	}
	// EncodeKeys accepts every key that a stored document can have. encodeBound is stricter.
	for _, span := range builder.timeline.ListTables() {
		if err == nil && builder.keys[span.Schema.ID] != nil {
			_, err = encodeBound(span.Schema, span.Schema.GetIndex(table.PrimaryIndex), builder.query.Key)
		}
	}
	return err
}

// proveChanges adds the optional members last, as far as the remaining bytes allow.
func (builder *changesBuilder) proveChanges(start claim.RangeStart) *claim.ChangesDocument {
	document := &claim.ChangesDocument{Name: history.GetName(builder.timeline.GetLastDefinition().Schema), RangeStart: start, Key: builder.query.Key, Part: builder.query.Part}
	document.Anchor, document.Definitions = builder.proveDefinitions(claim.TypeChanges, builder.timeline.ListRequiredDefinitions())
	for _, moment := range builder.timeline.ListDefinitionMoments() {
		builder.moments[moment] = true
	}
	spans := builder.timeline.ListTables()
	for _, span := range spans {
		if builder.keys == nil {
			document.Tables = append(document.Tables, builder.proveAllRows(span))
		} else if key := builder.keys[span.Schema.ID]; key != nil {
			document.Tables = append(document.Tables, claim.TableChanges{LogProof: builder.proveKey(span, key)})
		}
	}
	document.Batches = builder.proveOrigins(builder.moments)
	for _, vacancy := range builder.timeline.ListVacancies() {
		if catalogRange, isProvable := builder.proveVacancy(vacancy); isProvable {
			document.Vacancies = append(document.Vacancies, catalogRange)
		}
	}
	for index, span := range spans {
		if builder.keys == nil && span.HasCopies && document.Part.IsWhole() {
			builder.addLiveVersions(&document.Tables[index], span)
		}
	}
	return document
}

// getOptionalByteLimit bounds the binary content of one optional member, so that later ones can fit too.
func (builder *changesBuilder) getOptionalByteLimit() int { return builder.remainingBytes / 4 }

// proveVacancy declines if the catalog versions of the period are too many, or outside the query's grant.
func (builder *changesBuilder) proveVacancy(vacancy history.Vacancy) (catalogRange claim.CatalogRange, isProvable bool) {
	versionCount := builder.newest.getVersionCount(catalog.TablesID)
	countBefore := func(moment history.Moment) uint64 {
		return uint64(sort.Search(int(versionCount), func(index int) bool {
			version := builder.readVersion(catalog.TablesID, proof.VersionIndex(index))
			return history.GetMoment(&version.Version).Compare(moment) >= 0
		}))
	}
	begin, end, byteCount := max(countBefore(vacancy.Start), 1)-1, min(countBefore(vacancy.End)+1, versionCount), 0
	for version, err := range builder.State.ReadVersions(catalog.TablesID, proof.VersionIndex(begin), proof.VersionIndex(end)) {
		byteCount += len(version.Encoded)
		if builder.recordError(err) || byteCount > builder.getOptionalByteLimit() || !builder.mayReveal(&version) {
			return catalogRange, false
		}
		catalogRange.Versions = append(catalogRange.Versions, version.Encoded)
	}
	path, err := merkle.ProveRange(builder.State.VersionTree(catalog.TablesID), begin, end, versionCount)
	builder.recordError(err)
	builder.chargeBytes(byteCount, len(path))
	catalogRange.FirstIndex, catalogRange.Path = proof.VersionIndex(begin), path
	return catalogRange, true
}

func (builder *changesBuilder) mayReveal(version *state.Version) bool {
	name, err := history.DecodeName(&version.Version)
	return !builder.recordError(err) && (version.IsTombstone || builder.query.Grant.AllowsTable(name.Database, name.Table))
}

// FindInsertionHeight returns the height at which the row of version was inserted, or that of its predecessor at
// maxDistance if that is later. Call it within ServeDocument, or while the stores cannot be closed.
func (prover *Prover) FindInsertionHeight(id table.ID, version proof.Version, maxDistance int) (proof.Height, error) {
	for distance := 0; distance < maxDistance && version.HasPrevious; distance++ {
		previous, err := prover.source.State.ReadVersion(id, version.Previous)
		if err != nil || previous.IsTombstone {
			return version.Height, err
		}
		version = previous.Version
	}
	return version.Height, nil
}
