package replay_test

import (
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
)

// The model restates the rules of docs/internals/replay.md as simply as possible. It shares no code with replay: it
// copies the whole database for each transaction, keeps every write, and checks constraints by brute force.
//
// Table 0 is parents(id, code UNIQUE, category INDEXED, quantity CHECK >= 0).
// Table 1 is children(id, parent_id REFERENCES parents.id, parent_code REFERENCES parents.code, quantity CHECK >= 0).
// In both, index n is on column n. There is at most one view, which party 1 owns.

const (
	modelNull     = -1000
	modelQuantity = 3
)

type (
	modelRow      [4]int64
	modelColumns  [4]bool
	modelDatabase [2]map[int64]modelRow
)

type modelRead struct {
	table, index int
	// A point read has index 0 and covers [lower, lower+1).
	isPoint      bool
	lower, upper int64
	columns      modelColumns
}

type modelWrite struct {
	table int
	// kind is "insert", "update", "delete", "subtract" (guarded), "delete if" or "upsert".
	kind    string
	row     modelRow
	columns modelColumns
	// assertsMatch applies to "subtract" and "delete if", whose guard is quantity >= row[modelQuantity].
	assertsMatch bool
}

type modelTransaction struct {
	party          proof.PartyID
	snapshot       int
	isExpired      bool
	idempotencyKey string
	reads          []modelRead
	writes         []modelWrite
	readsView      bool
	// viewCommand is "", "put" or "drop". A transaction with a command has no writes.
	viewCommand string
}

type modelOutcome struct {
	Code         string
	AffectedRows uint64
	Winner       proof.Position
}

type modelVersion struct {
	table, height  int
	position       proof.Position
	oldRow, newRow *modelRow
	columns        modelColumns
}

type model struct {
	database modelDatabase
	// snapshots[h] is the database at height h.
	snapshots       []modelDatabase
	versions        []modelVersion
	schemaHeights   [2]int
	idempotencyKeys map[proof.PartyID]map[string]proof.Position
	windowWrites    int
	rules           format.Rules
	// generationBases lists the base heights of the window's generations.
	generationBases []int
	// viewHeight is the height of the view's definition, or 0 while the view does not exist.
	viewHeight int
}

func newModel(rules format.Rules, height, windowWrites int) *model {
	empty := modelDatabase{{}, {}}
	return &model{
		rules: rules, database: empty, snapshots: slices.Repeat([]modelDatabase{empty}, height+1), windowWrites: windowWrites, generationBases: []int{0},
		idempotencyKeys: map[proof.PartyID]map[string]proof.Position{1: {}, 2: {}, 3: {}},
	}
}

func (model *model) listVersionsAfter(height int) []modelVersion {
	first := len(model.versions)
	for first > 0 && model.versions[first-1].height > height {
		first--
	}
	return model.versions[first:]
}

func (model *model) finishBatch() {
	height := len(model.snapshots)
	model.snapshots = append(model.snapshots, model.database)
	if bases := model.generationBases; len(model.listVersionsAfter(bases[len(bases)-1])) >= model.windowWrites/16 {
		bases = append(bases, height)
		for len(model.listVersionsAfter(bases[1])) >= model.windowWrites {
			bases = bases[1:]
		}
		model.generationBases = bases
	}
}

func (model *model) executeTransaction(transaction *modelTransaction, position proof.Position) modelOutcome {
	if first := model.idempotencyKeys[transaction.party][transaction.idempotencyKey]; first != 0 {
		return modelOutcome{Code: "duplicate_request", Winner: first}
	}
	if transaction.isExpired {
		return modelOutcome{Code: "expired"}
	}
	if outcome := model.checkReads(transaction); outcome.Code != "" {
		return outcome
	}
	switch transaction.viewCommand {
	case "put":
		model.viewHeight = len(model.snapshots)
	case "drop":
		if model.viewHeight == 0 {
			return modelOutcome{Code: "object_not_found"}
		}
		model.viewHeight = 0
	}
	next := modelDatabase{maps.Clone(model.database[0]), maps.Clone(model.database[1])}
	written := [2]map[int64]modelColumns{{}, {}}
	outcome := modelOutcome{Code: "committed"}
	for _, write := range transaction.writes {
		affectedRows, columns, abortCode := applyModelWrite(next[write.table], write)
		if row, exists := next[write.table][write.row[0]]; abortCode == "" && exists && row[modelQuantity] < 0 {
			abortCode = "check_violation"
		}
		if abortCode != "" {
			return modelOutcome{Code: abortCode}
		}
		outcome.AffectedRows += affectedRows
		if columns != (modelColumns{}) {
			for column, isWritten := range written[write.table][write.row[0]] {
				columns[column] = columns[column] || isWritten
			}
			written[write.table][write.row[0]] = columns
		}
	}
	if !next.satisfiesKeys() {
		return modelOutcome{Code: "key_violation"}
	}
	for table := range written {
		for id, columns := range written[table] {
			version := modelVersion{table, len(model.snapshots), position, model.database.findRow(table, id), next.findRow(table, id), columns}
			if version.oldRow != nil || version.newRow != nil {
				model.versions = append(model.versions, version)
			}
		}
	}
	model.database = next
	if transaction.idempotencyKey != "" {
		model.idempotencyKeys[transaction.party][transaction.idempotencyKey] = position
	}
	return outcome
}

func (model *model) checkReads(transaction *modelTransaction) modelOutcome {
	if transaction.readsView && (model.viewHeight == 0 || model.viewHeight > transaction.snapshot) {
		return modelOutcome{Code: "view_changed"}
	}
	for table, schemaHeight := range model.schemaHeights {
		if transaction.snapshot < schemaHeight {
			return modelOutcome{Code: "schema_changed"}
		}
		for _, read := range transaction.reads {
			if read.table != table {
				continue
			}
			if transaction.snapshot < model.generationBases[0] && !model.isOldSnapshotValid(transaction, table) {
				return modelOutcome{Code: "snapshot_too_old"}
			}
			for _, version := range slices.Backward(model.listVersionsAfter(transaction.snapshot)) {
				if read.conflictsWith(version) {
					return modelOutcome{Code: "conflict", Winner: version.position}
				}
			}
		}
	}
	return modelOutcome{}
}

// isOldSnapshotValid reports whether the window has all of the table's later writes, or else every read is of an unchanged row.
func (model *model) isOldSnapshotValid(transaction *modelTransaction, table int) bool {
	versions := slices.DeleteFunc(slices.Clone(model.listVersionsAfter(transaction.snapshot)), func(version modelVersion) bool { return version.table != table })
	isUncertain := func(read modelRead) bool {
		read.columns = modelColumns{true, true, true, true}
		return read.table == table && (!read.isPoint || model.database.findRow(table, read.lower) == nil || slices.ContainsFunc(versions, read.conflictsWith))
	}
	return model.rules.AcceptsOldUnchangedReads() &&
		(len(versions) == 0 || versions[0].height > model.generationBases[0] || !slices.ContainsFunc(transaction.reads, isUncertain))
}

func (read modelRead) containsRow(row *modelRow) bool {
	return row != nil && row[read.index] >= read.lower && row[read.index] < read.upper
}

func (read modelRead) conflictsWith(version modelVersion) bool {
	if version.table != read.table || !read.containsRow(version.oldRow) && !read.containsRow(version.newRow) {
		return false
	}
	for column, isRead := range read.columns {
		if isRead && version.columns[column] {
			return true
		}
	}
	return version.oldRow == nil || version.newRow == nil || version.oldRow[read.index] != version.newRow[read.index]
}

// computeResult returns what the read sees in a database.
func (read modelRead) computeResult(database modelDatabase) map[int64]modelRow {
	result := map[int64]modelRow{}
	for id, row := range database[read.table] {
		if !read.containsRow(&row) {
			continue
		}
		for column, isRead := range read.columns {
			if !isRead && column != read.index {
				row[column] = 0
			}
		}
		result[id] = row
	}
	return result
}

func applyModelWrite(rows map[int64]modelRow, write modelWrite) (affectedRows uint64, columns modelColumns, abortCode string) {
	id, amount := write.row[0], write.row[modelQuantity]
	row, exists := rows[id]
	allColumns, quantityOnly := modelColumns{true, true, true, true}, modelColumns{modelQuantity: true}
	isGuarded := write.kind == "subtract" || write.kind == "delete if"
	switch {
	case isGuarded && (!exists || row[modelQuantity] < amount):
		if write.assertsMatch {
			abortCode = "assertion_failed"
		}
		return 0, columns, abortCode
	case !exists && (write.kind == "insert" || write.kind == "upsert"):
		rows[id] = write.row
		return 1, allColumns, ""
	case !exists:
		return 0, columns, "missing_row"
	case write.kind == "insert":
		return 0, columns, "duplicate_primary_key"
	case write.kind == "delete" || write.kind == "delete if":
		delete(rows, id)
		return 1, allColumns, ""
	case write.kind == "update":
		for column, isWritten := range write.columns {
			if isWritten {
				row[column] = write.row[column]
			}
		}
		rows[id] = row
		return 1, write.columns, ""
	case amount == 0:
		return 0, quantityOnly, ""
	case write.kind == "subtract":
		row[modelQuantity] -= amount
		rows[id] = row
		return 1, quantityOnly, ""
	}
	row[modelQuantity] += amount
	rows[id] = row
	return 2, quantityOnly, ""
}

func (database modelDatabase) findRow(table int, id int64) *modelRow {
	if row, exists := database[table][id]; exists {
		return &row
	}
	return nil
}

func (database modelDatabase) satisfiesKeys() bool {
	codes := map[int64]bool{modelNull: true}
	for _, parent := range database[0] {
		if parent[1] != modelNull && codes[parent[1]] {
			return false
		}
		codes[parent[1]] = true
	}
	for _, child := range database[1] {
		if _, hasParent := database[0][child[1]]; !hasParent && child[1] != modelNull || !codes[child[2]] {
			return false
		}
	}
	return true
}
