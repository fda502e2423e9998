package claim

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
)

// OperationRemoveTable replaces history.OperationDropTable where the document does not prove that the name
// was free afterwards, so that the table may also have been truncated.
const OperationRemoveTable history.Operation = "remove_table"

// ChangesDocument proves the change list of a table name, or of one primary key under that name, in the
// heights from FromHeight to Anchor.Height, and the signed transaction behind each change.
type ChangesDocument struct {
	Anchor
	history.Name
	RangeStart
	// Key holds the values of the primary key in printable text form. It is empty for all rows.
	Key []string `json:"key,omitempty"`
	// Part excludes Key.
	Part Part `json:"part,omitzero"`
	// Definitions are the catalog rows of the name's history.Timeline, in ascending order of index.
	Definitions []RowProof `json:"definitions"`
	// Vacancies prove that no other table had the name. A missing one weakens the claim.
	Vacancies []CatalogRange `json:"vacancies,omitempty"`
	// Tables has an element for each table of the timeline that can have Key.
	Tables []TableChanges `json:"tables,omitempty"`
	// Batches holds exactly the headers and transactions of the versions and definitions within the heights.
	Batches     []BatchProof  `json:"batches,omitempty"`
	Disclosures []Disclosure  `json:"disclosures,omitempty"`
	Erasures    *ErasureProof `json:"erasures,omitempty"`
}

// TableChanges proves the versions in one history.TableSpan.
type TableChanges struct {
	StateRange
	LogProof
	// PreviousVersions and LiveVersions are version streams of the table at StartState, and exclude each other.
	// The first holds the versions that those of Range replace. The second holds all live versions, which the
	// copies of the table's rows need. A Part has only the first, and of the table at EndState.
	PreviousVersions proof.Bytes `json:"previous_versions,omitempty"`
	LiveVersions     proof.Bytes `json:"live_versions,omitempty"`
}

// Change is a verified change.
type Change struct {
	history.Change
	history.Origin
	// AreCopiesOmitted says that the copies which HasCopies announces are not in the document.
	AreCopiesOmitted bool
	// MayMoveRow says that this rewrite may have moved a row from the document's key to another one, or the reverse.
	MayMoveRow bool
	// Payloads is that of the list, if the row has confidential columns. It opens Row and OldRow once they are decoded.
	Payloads *Payloads
}

// VerifiedChanges is what an authentic ChangesDocument establishes.
type VerifiedChanges struct {
	*VerifiedAnchor
	Timeline *history.Timeline
	Changes  []Change
	// Creator is the origin of Timeline.FindCreation, if there is one.
	Creator history.Origin
	// UnprovenVacancies are the periods in which another table, whose changes are not listed, may have had the name.
	UnprovenVacancies []history.Vacancy
	Payloads          *Payloads
}

// Verify checks every member of the document.
func (document *ChangesDocument) Verify(trust *proof.Trust) (*VerifiedChanges, error) {
	return document.VerifyForBundle(trust, false)
}

// VerifyForBundle is Verify with a choice of history.Scope.IsForBundleV2.
func (document *ChangesDocument) VerifyForBundle(trust *proof.Trust, isForBundleV2 bool) (*VerifiedChanges, error) {
	anchor, err := document.verifyAnchor(trust, TypeChanges, 2)
	if err == nil {
		err = document.verifyStart(anchor)
	}
	if err != nil {
		return nil, err
	}
	batches, err := verifyBatches(trust, &anchor.Statement, anchor.membership, document.Batches)
	if err != nil {
		return nil, err
	}
	timeline, err := document.verifyTimeline(anchor, batches, isForBundleV2)
	if err != nil {
		return nil, err
	}
	unproven, vacancyErr := verifyVacancies(anchor.catalog, document.Name, timeline.ListVacancies(), document.Vacancies)
	source, sourceErr := document.verifyTables(timeline)
	if err := cmp.Or(vacancyErr, sourceErr); err != nil {
		return nil, err
	}
	moments := append(timeline.ListDefinitionMoments(), source.listMoments()...)
	if err := cmp.Or(batches.checkTransactions(moments), batches.checkHeaders(moments)); err != nil {
		return nil, err
	}
	verified := &VerifiedChanges{VerifiedAnchor: anchor, Timeline: timeline, UnprovenVacancies: unproven}
	if creation := timeline.FindCreation(); creation != nil {
		verified.Creator = batches.transactions[creation.Start.Position].Origin
	}
	if err := verified.collectChanges(source, batches, len(document.Key) > 0); err != nil {
		return nil, err
	}
	if verified.Payloads, err = verifyDisclosures(trust.NetworkID(), document.Disclosures, verified.VisitRows); err != nil {
		return nil, err
	}
	if verified.Payloads.ErasureRequests, err = document.Erasures.verify(anchor, &document.State, verified.VisitRows); err != nil {
		return nil, err
	}
	for index := range verified.Changes {
		if change := &verified.Changes[index]; change.IsRowChange() && change.Schema.HasConfidentialColumns() {
			change.Payloads = verified.Payloads
		}
	}
	return verified, nil
}

func (document *ChangesDocument) verifyTimeline(anchor *VerifiedAnchor, batches *provenBatches, isForBundleV2 bool) (*history.Timeline, error) {
	definitions, err := anchor.verifyDefinitions(document.Definitions)
	if err != nil {
		return nil, err
	}
	named := slices.DeleteFunc(slices.Clone(definitions), func(definition *history.Definition) bool {
		return history.GetName(definition.Schema).Fold() != document.Fold()
	})
	scope := history.Scope{FirstHeight: document.FromHeight, LastHeight: document.Height, FollowsRenames: true, IsForBundleV2: isForBundleV2}
	timeline, err := history.NewTimeline(newProvenCatalog(definitions, batches), named, scope)
	switch {
	case err != nil:
		return nil, err
	case len(named) == 0 || history.GetName(timeline.GetLastDefinition().Schema) != document.Name:
		return nil, proof.NewInvalidError("the last definition does not have the name %s", document.Quote())
	case len(timeline.ListRequiredDefinitions()) != len(definitions):
		return nil, proof.NewInvalidError("expected %d definitions, actual %d", len(timeline.ListRequiredDefinitions()), len(definitions))
	}
	return timeline, checkSuccessors(timeline, document.Name, definitions)
}

// checkSuccessors rejects a timeline that ends although its table kept the name.
func checkSuccessors(timeline *history.Timeline, name history.Name, definitions []*history.Definition) error {
	isContinued := map[proof.VersionIndex]bool{}
	for _, definition := range definitions {
		isContinued[definition.PreviousIndex] = isContinued[definition.PreviousIndex] || definition.HasPrevious
	}
	for _, definition := range definitions {
		keepsName := definition.NextSchema != nil && history.GetName(definition.NextSchema).Fold() == name.Fold()
		if keepsName && definition.End.Height <= timeline.LastHeight && !isContinued[definition.Index] {
			return proof.NewInvalidError("the definition of table=%d from height=%d is missing", definition.Schema.ID, definition.End.Height)
		}
	}
	return nil
}

func (document *ChangesDocument) verifyTables(timeline *history.Timeline) (source provenSource, err error) {
	if err := document.Part.Validate(); err != nil {
		return nil, err
	}
	if !document.Part.IsWhole() && len(document.Key) > 0 {
		return nil, proof.NewInvalidError(`the members "part" and "key" exclude each other`)
	}
	var keys history.Keys
	spans := timeline.ListTables()
	if len(document.Key) > 0 {
		if keys, err = timeline.EncodeKeys(document.Key); err != nil {
			return nil, proof.NewInvalidError("%v", err)
		}
		spans = slices.DeleteFunc(spans, func(span history.TableSpan) bool { return keys[span.Schema.ID] == nil })
	}
	if len(spans) != len(document.Tables) {
		return nil, proof.NewInvalidError("expected the versions of %d tables, actual %d", len(spans), len(document.Tables))
	}
	source = provenSource{}
	for _, definition := range timeline.Definitions {
		source[definition.Schema.ID] = provenTable{new(provenLog), true} // That of a table which cannot have the key.
	}
	for index, span := range spans {
		source[span.Schema.ID], err = document.Tables[index].verify(&document.Anchor, span, keys[span.Schema.ID], document.Part)
		if err != nil {
			return nil, err
		}
	}
	return source, nil
}

func (verified *VerifiedChanges) collectChanges(source provenSource, batches *provenBatches, hasKey bool) error {
	for listed, err := range verified.Timeline.ReadChanges(source, 1, verified.Header.Height) {
		if err != nil {
			return err
		}
		change := Change{Change: listed, Origin: batches.getOrigin(&listed)}
		change.MayMoveRow = hasKey && change.CanChangeKeys() &&
			(!change.ConvertsKeysByText() || source[change.OldSchema.ID].hasRowAt(change.Moment) != source[change.Schema.ID].hasRowAt(change.Moment))
		switch {
		case change.Operation == history.OperationCopy && !source[change.Schema.ID].hasStartRows:
			continue
		case change.HasCopies:
			change.AreCopiesOmitted = !source[change.Schema.ID].hasStartRows
		case change.Operation == history.OperationDropTable &&
			slices.ContainsFunc(verified.UnprovenVacancies, func(vacancy history.Vacancy) bool { return vacancy.Start == change.Moment }):
			change.Operation = OperationRemoveTable
		}
		verified.Changes = append(verified.Changes, change)
	}
	return nil
}
