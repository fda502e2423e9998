package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

const abandonedFileName = "payloads.index"

var abandonedFormat = durable.Format{Name: "vinterdb abandoned payload index", Version: 1}

// abandonedPayload has what a request needs to know about a payload whose versions a recovery has removed from the state.
type abandonedPayload struct {
	reference payload.Reference
	// commonHeight is the last height that the branches share. Only the requests above it cover the payload.
	commonHeight proof.Height
	rule         table.RuleID
	// name and column identify a rule that exists only on the abandoned branch, once the table has been created again.
	name   [2]string
	column string
	key    []byte
	// deciders has an entry for each version that refers to the payload, without adjacent duplicates.
	deciders []deciders
}

// AbandonedIndex lists the payloads of abandoned branches that a node keeps. It is immutable, and its zero value is empty.
type AbandonedIndex struct {
	payloads []*abandonedPayload
	byKey    map[string][]*abandonedPayload
	isListed map[payload.Reference]bool
}

// HasPayload reports whether a request can erase the payload.
func (index AbandonedIndex) HasPayload(reference payload.Reference) bool {
	return index.isListed[reference]
}

// IsEmpty reports whether the index lists no payload.
func (index AbandonedIndex) IsEmpty() bool { return len(index.payloads) == 0 }

// LoadAbandonedIndex reads the index in directory. A missing or damaged file gives an empty index.
func LoadAbandonedIndex(fileSystem vfs.FS, directory string) (AbandonedIndex, error) {
	encoded, err := abandonedFormat.ReadFile(fileSystem, fileSystem.PathJoin(directory, abandonedFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrCorrupt) {
		return AbandonedIndex{}, nil
	} else if err != nil {
		return AbandonedIndex{}, err
	}
	index := AbandonedIndex{byKey: map[string][]*abandonedPayload{}, isListed: map[payload.Reference]bool{}}
	reader := canon.NewReader(encoded)
	for range reader.ReadCount(len(proof.Hash{})) {
		listed := readAbandonedPayload(&reader)
		index.payloads, index.isListed[listed.reference] = append(index.payloads, listed), true
		index.byKey[string(listed.key)] = append(index.byKey[string(listed.key)], listed)
	}
	if err := reader.Finish(); err != nil {
		return AbandonedIndex{}, fmt.Errorf("decode %s in %s: %w", abandonedFileName, directory, err)
	}
	return index, nil
}

// ExtendAbandonedIndex durably adds the payloads that store has committed above commonHeight to the index in directory. It must
// precede the rollback of store, and can be repeated.
func ExtendAbandonedIndex(ctx context.Context, fileSystem vfs.FS, directory string, store *state.Store, history *proof.MembershipHistory, commonHeight proof.Height) error {
	index, err := LoadAbandonedIndex(fileSystem, directory)
	if err != nil {
		return err
	}
	added, listErr := listAbandonedPayloads(ctx, store, history, commonHeight)
	payloads := append(index.payloads, slices.DeleteFunc(added, func(listed *abandonedPayload) bool { return index.HasPayload(listed.reference) })...)
	if len(payloads) == 0 {
		return listErr
	}
	encoded := canon.AppendCount(nil, len(payloads))
	for _, listed := range payloads {
		listed.commonHeight = min(listed.commonHeight, commonHeight)
		encoded = listed.appendEncoding(encoded)
	}
	if err := durable.MakeDirectory(fileSystem, directory); err != nil {
		return err
	}
	return cmp.Or(abandonedFormat.WriteFile(fileSystem, fileSystem.PathJoin(directory, abandonedFileName), encoded), listErr)
}

// RemoveAbandonedIndex durably deletes the index in directory, if there is one.
func RemoveAbandonedIndex(fileSystem vfs.FS, directory string) error {
	if err := fileSystem.Remove(fileSystem.PathJoin(directory, abandonedFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirectory(fileSystem, directory)
}

func listAbandonedPayloads(ctx context.Context, store *state.Store, history *proof.MembershipHistory, commonHeight proof.Height) (payloads []*abandonedPayload, _ error) {
	rules := newRuleIndex()
	run := derivation{store: store, history: history, snapshot: store.Snapshot().WithContext(ctx), sets: map[uint64][]proof.PartyID{}}
	if err := rules.advance(ctx, store, run.snapshot); err != nil || len(rules.tenures) == 0 {
		return nil, err
	}
	common, err := store.SnapshotAt(commonHeight)
	if err != nil {
		return nil, err
	}
	byReference := map[table.PayloadReference]*abandonedPayload{}
	addVersion := func(held *tenure, stored *state.Version) error {
		version := cellVersion{row: stored.Row, start: getInstant(stored)}
		if first := held.definitions[0].start; version.start.isBefore(first) {
			version.start = first
		}
		if !version.start.isBefore(held.end) {
			return nil
		}
		version.definition = held.findDefinition(version.start)
		if err := version.decodeCell(); err != nil {
			return err
		}
		listed := byReference[version.cell.PayloadReference]
		if schema := version.schema; listed == nil && version.cell.Position == uint64(stored.Position) {
			listed = &abandonedPayload{
				reference: payload.NewCellReference(&version.cell.PayloadReference), commonHeight: commonHeight, rule: version.rule.ID,
				name: rules.getLastName(held.table), column: schema.GetColumn(version.rule.Columns[0]).Name, key: slices.Clone(stored.Key),
			}
			payloads, byReference[version.cell.PayloadReference] = append(payloads, listed), listed
		} else if listed == nil { // Both branches have the payload.
			return nil
		}
		deciding, err := run.findDeciders(&version)
		deciding = deciding.omitAdmittedParties(history.At(commonHeight+1), history.At(version.start.height))
		if count := len(listed.deciders); count == 0 || !listed.deciders[count-1].equals(deciding) {
			listed.deciders = append(listed.deciders, deciding)
		}
		return err
	}
	for _, tenures := range rules.tenures {
		for ordinal := range tenures {
			id := tenures[ordinal].table
			for stored, err := range store.ReadVersions(id, proof.VersionIndex(common.VersionCount(id)), proof.VersionIndex(run.snapshot.VersionCount(id))) {
				if err = cmp.Or(err, ctx.Err()); err == nil {
					err = addVersion(&tenures[ordinal], &stored)
				}
				if err != nil {
					return nil, err
				}
			}
		}
	}
	return payloads, nil
}

// omitAdmittedParties removes the parties that later has and common lacks, because they cannot request an erasure on the new branch.
// If none remains, all parties of common decide.
func (deciding deciders) omitAdmittedParties(common, later *proof.Membership) deciders {
	deciding.parties = slices.DeleteFunc(slices.Clone(deciding.parties), func(id proof.PartyID) bool {
		_, isCommon := common.FindParty(id)
		_, isLater := later.FindParty(id)
		return isLater && !isCommon
	})
	if len(deciding.parties) == 0 {
		return requireAllParties(common)
	}
	return deciding
}

func (listed *abandonedPayload) appendEncoding(buffer []byte) []byte {
	buffer = canon.AppendUvarint(listed.reference.Append(buffer), listed.commonHeight)
	buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, listed.rule.Position), listed.rule.Index)
	buffer = canon.AppendString(canon.AppendString(canon.AppendString(buffer, listed.name[0]), listed.name[1]), listed.column)
	buffer = canon.AppendCount(canon.AppendBytes(buffer, listed.key), len(listed.deciders))
	for _, deciding := range listed.deciders {
		buffer = canon.AppendCount(canon.AppendBool(buffer, deciding.needsAll), len(deciding.parties))
		for _, party := range deciding.parties {
			buffer = canon.AppendUvarint(buffer, party)
		}
	}
	return buffer
}

func readAbandonedPayload(reader *canon.Reader) *abandonedPayload {
	listed := &abandonedPayload{
		reference: payload.ReadReference(reader), commonHeight: proof.Height(reader.ReadUvarint()),
		rule: table.RuleID{Position: reader.ReadUvarint(), Index: reader.ReadUvarint32()},
		name: [2]string{reader.ReadString(), reader.ReadString()}, column: reader.ReadString(), key: reader.ReadBytes(),
		deciders: make([]deciders, reader.ReadCount(2)),
	}
	for index := range listed.deciders {
		deciding := &listed.deciders[index]
		deciding.needsAll, deciding.parties = reader.ReadBool(), make([]proof.PartyID, reader.ReadCount(1))
		for ordinal := range deciding.parties {
			deciding.parties[ordinal] = proof.PartyID(reader.ReadUvarint32())
		}
	}
	return listed
}

// hasRule reports whether a rule of this branch stands for the payload's. Above the common height, the IDs of rules repeat across branches.
func (listed *abandonedPayload) hasRule(rules *ruleIndex, id table.RuleID) bool {
	if tenures := rules.listTenures(listed.rule); len(tenures) > 0 && tenures[0].definitions[0].start.height <= listed.commonHeight {
		return id == listed.rule
	}
	return slices.ContainsFunc(rules.findRules(listed.name, listed.column), func(rule Rule) bool { return rule.ID == id })
}

// addAbandonedEffect adds the abandoned payloads of the request's rule and key to the effect. All their versions ended at the common height.
func (run *derivation) addAbandonedEffect(index AbandonedIndex, rules *ruleIndex) error {
	for _, listed := range index.byKey[string(run.request.Key)] {
		end := instant{height: listed.commonHeight + 1}
		if run.time.isBefore(end) || !listed.hasRule(rules, run.request.Rule) {
			continue
		}
		var visited payloadState
		for _, deciding := range listed.deciders {
			if err := run.checkCoverage(deciding, end, &visited); err != nil {
				return err
			}
		}
		if len(visited.awaitedParties) > 0 {
			run.addPayload(&visited)
		} else {
			run.effect.Abandoned = append(run.effect.Abandoned, listed.reference)
		}
	}
	return nil
}
