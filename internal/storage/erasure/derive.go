package erasure

import (
	"fmt"
	"iter"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Effect is what one request does to the past payloads of its rule and key.
type Effect struct {
	// Erased are the payloads whose erasure the request completes.
	Erased []payload.Reference
	// Abandoned are the payloads of abandoned branches that the requests up to this one erase. They depend on the node's AbandonedIndex.
	Abandoned []payload.Reference
	// RetainedCount is the number of past payloads that are still not erased. AwaitedParties, in ascending order, can request that.
	RetainedCount  int
	AwaitedParties []proof.PartyID
	// IsCounted says that the request is among those that the erasure of a past payload needs or accepts.
	IsCounted bool
}

// Add makes effect that of two requests.
func (effect *Effect) Add(other Effect) {
	effect.Erased, effect.RetainedCount = append(effect.Erased, other.Erased...), effect.RetainedCount+other.RetainedCount
	effect.Abandoned = append(effect.Abandoned, other.Abandoned...)
	effect.AwaitedParties, effect.IsCounted = mergeParties(effect.AwaitedParties, other.AwaitedParties...), effect.IsCounted || other.IsCounted
}

// derivation computes the Effect of one request, which depends only on the state and its history.
type derivation struct {
	store   *state.Store
	history *proof.MembershipHistory
	// snapshot is at the height of time, or below it for a request that has not been submitted.
	snapshot *state.Snapshot
	request  catalog.ErasureRequest
	time     instant
	// earlierRequests caches findEarlierRequest.
	earlierRequests map[proof.PartyID]instant
	sets            map[uint64][]proof.PartyID
	effect          Effect
}

// cellVersion is a version of the key that has been in effect.
type cellVersion struct {
	*definition
	row []byte
	// cell is zero for a tombstone and a row that predates the rule.
	cell       table.Cell
	start, end instant
}

// listVersions yields the versions that began before the request, newest first. It stops after yielding an error.
func (run *derivation) listVersions(tenures []tenure) iter.Seq2[cellVersion, error] {
	return func(yield func(cellVersion, error) bool) {
		for _, held := range slices.Backward(tenures) {
			first := held.definitions[0].start
			if !first.isBefore(run.time) {
				continue
			}
			version, found, err := run.snapshot.GetVersion(held.table, run.request.Key)
			for end := held.end; found && err == nil && first.isBefore(end); version, found, err = run.readPrevious(held.table, &version) {
				// A job's copy takes effect with its table.
				listed := cellVersion{row: version.Row, start: getInstant(&version), end: end}
				if end = getEarlier(end, listed.start); listed.start.isBefore(first) {
					listed.start = first
				}
				if !listed.start.isBefore(getEarlier(listed.end, run.time)) {
					continue
				}
				listed.definition = held.findDefinition(listed.start)
				if err := listed.decodeCell(); !yield(listed, err) || err != nil {
					return
				}
			}
			if err != nil {
				yield(cellVersion{}, err)
				return
			}
		}
	}
}

func (run *derivation) readPrevious(id table.ID, version *state.Version) (previous state.Version, found bool, err error) {
	if err = run.snapshot.GetContext().Err(); version.HasPrevious && err == nil {
		previous, err = run.store.ReadVersion(id, version.Previous)
	}
	return previous, version.HasPrevious, err
}

func (version *cellVersion) decodeCell() error {
	if version.row == nil {
		return nil
	}
	value, err := version.schema.DecodeCellValue(version.row, version.rule)
	if err == nil && !value.IsNull() {
		version.cell, err = table.DecodeCell(value)
	}
	return err
}

// payloadState collects the versions that refer to one payload. Those are consecutive, because a cell can only keep that of its row.
type payloadState struct {
	reference table.PayloadReference
	isCurrent bool
	// lackedRequest says that the payload was not erased before this request, and awaitedParties is empty if it is erased after it.
	lackedRequest  bool
	awaitedParties []proof.PartyID
}

// deriveEffect visits the payloads whose last version has ended since the instant since. The earlier ones were covered by a request of the same party.
func (run *derivation) deriveEffect(tenures []tenure, since instant) (Effect, error) {
	var visited payloadState
	for version, err := range run.listVersions(tenures) {
		if err != nil {
			return Effect{}, err
		}
		isNext := version.cell.PayloadReference != visited.reference
		if isNext {
			run.addPayload(&visited)
			visited = payloadState{reference: version.cell.PayloadReference, isCurrent: !version.end.isBefore(run.time)}
		}
		isSkipped := visited.isCurrent || visited.reference.Position == 0
		if (isNext || isSkipped) && version.end.isBefore(since) {
			return run.effect, nil
		} else if isSkipped {
			continue
		}
		deciding, err := run.findDeciders(&version)
		if err == nil {
			err = run.checkCoverage(deciding, version.end, &visited)
		}
		if err != nil {
			return Effect{}, err
		}
	}
	run.addPayload(&visited)
	return run.effect, nil
}

func (run *derivation) addPayload(visited *payloadState) {
	if effect, reference := &run.effect, &visited.reference; len(visited.awaitedParties) > 0 {
		effect.RetainedCount, effect.AwaitedParties = effect.RetainedCount+1, mergeParties(effect.AwaitedParties, visited.awaitedParties...)
	} else if visited.lackedRequest {
		effect.Erased = append(effect.Erased, payload.NewCellReference(reference))
	}
}

func mergeParties(sorted []proof.PartyID, added ...proof.PartyID) []proof.PartyID {
	for _, party := range added {
		if index, found := slices.BinarySearch(sorted, party); !found {
			sorted = slices.Insert(sorted, index, party)
		}
	}
	return sorted
}

// deciders are the erasers of a version, of which one suffices, or else its readers.
type deciders struct {
	parties  []proof.PartyID
	needsAll bool
}

func (left deciders) equals(right deciders) bool {
	return left.needsAll == right.needsAll && slices.Equal(left.parties, right.parties)
}

// checkCoverage compares the requests for a version that has ended at end with those that it needs.
func (run *derivation) checkCoverage(deciding deciders, end instant, visited *payloadState) (err error) {
	parties, needsAll := deciding.parties, deciding.needsAll
	var absent []proof.PartyID
	for index := 0; index < len(parties) && err == nil; index++ {
		var requested instant
		if requested, err = run.findEarlierRequest(parties[index]); !end.isBefore(requested) {
			absent = append(absent, parties[index])
		}
	}
	isCounted := slices.Contains(parties, run.request.Party)
	if run.effect.IsCounted = run.effect.IsCounted || isCounted; len(absent) == 0 || !needsAll && len(absent) < len(parties) {
		return err
	}
	if visited.lackedRequest = true; needsAll || !isCounted {
		absent = slices.DeleteFunc(absent, func(party proof.PartyID) bool { return party == run.request.Party })
		visited.awaitedParties = mergeParties(visited.awaitedParties, absent...)
	}
	return err
}

func (run *derivation) findDeciders(version *cellVersion) (deciders, error) {
	var parties []proof.PartyID
	membership, schema := run.history.At(version.start.height), version.schema
	if erasers := version.rule.Erasers; erasers != nil {
		values := make([]table.Value, len(schema.Columns))
		if err := schema.DecodeColumns(values, version.row, table.NewColumnSet(erasers.Columns...)); err != nil {
			return deciders{}, err
		}
		parties = slices.Clone(erasers.Parties)
		for _, party := range membership.Parties {
			if slices.ContainsFunc(erasers.Columns, func(id table.ColumnID) bool {
				name := values[schema.GetOrdinal(id)]
				return !name.IsNull() && name.Text() == party.Name
			}) {
				parties = mergeParties(parties, party.ID)
			}
		}
	}
	if len(parties) > 0 {
		return deciders{parties, false}, nil
	} else if !version.rule.IsPublic {
		parties, err := run.listSetMembers(version.cell.ReaderSet)
		return deciders{parties, true}, err
	}
	return requireAllParties(membership), nil
}

func requireAllParties(membership *proof.Membership) deciders {
	all := deciders{needsAll: true}
	for _, party := range membership.Parties {
		all.parties = append(all.parties, party.ID)
	}
	return all
}

func (run *derivation) listSetMembers(id uint64) ([]proof.PartyID, error) {
	if run.sets[id] == nil {
		var set catalog.ReaderSet
		if err := set.Load(run.store.Snapshot().WithContext(run.snapshot.GetContext()).GetData, proof.Position(id)); err != nil {
			return nil, err
		} else if len(set.Members) == 0 {
			return nil, fmt.Errorf("%w: reader set id=%d does not exist", state.ErrCorrupt, id)
		}
		for _, member := range set.Members {
			run.sets[id] = append(run.sets[id], member.Party)
		}
	}
	return run.sets[id], nil
}

// findEarlierRequest returns the time of the party's last request for the rule and key before this one, or zero.
func (run *derivation) findEarlierRequest(party proof.PartyID) (instant, error) {
	if time, isCached := run.earlierRequests[party]; isCached {
		return time, nil
	}
	request := run.request
	request.Party = party
	version, found, err := run.snapshot.GetVersion(catalog.ErasureRequestsID, request.EncodeRow().Key)
	// One transaction can hold the requests of several removed parties.
	for found && err == nil && !getInstant(&version).isBefore(run.time) && (getInstant(&version) != run.time || party >= run.request.Party) {
		version, found, err = run.readPrevious(catalog.ErasureRequestsID, &version)
	}
	if err != nil || !found {
		version = state.Version{}
	}
	run.earlierRequests[party] = getInstant(&version)
	return getInstant(&version), err
}
