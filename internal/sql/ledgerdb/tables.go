package ledgerdb

import (
	"cmp"
	"encoding/hex"
	"math"
	"os"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

var virtualTables = []*plan.VirtualTable{
	defineTable(virtualTable{name: "alarms", listRows: source.listAlarms, columns: []table.Column{
		{Name: "id", Type: NameType}, {Name: "kind", Type: NameType}, {Name: "subject", Type: TextType}, {Name: "message", Type: TextType},
		{Name: "height", Type: numberType}, {Name: "raised_at", Type: timeType}, {Name: "acknowledged", Type: flagType},
		{Name: "evidence_file", Type: TextType, Nullable: true}, {Name: "evidence", Type: TextType, Nullable: true},
	}}),
	defineTable(virtualTable{name: "batches", indexes: []pageReader{source.readBatchByHeight, source.readBatchesByTime}, columns: []table.Column{
		{Name: "height", Type: numberType}, {Name: "timestamp", Type: timeType}, {Name: "transaction_count", Type: numberType},
		{Name: "state_digest", Type: NameType}, {Name: "first_position", Type: numberType},
	}}),
	defineTable(virtualTable{name: "contended_keys", listRows: source.listContendedKeys, columns: []table.Column{
		{Name: "table_name", Type: NameType}, {Name: "row_key", Type: TextType}, {Name: "abort_count", Type: numberType},
		{Name: "last_position", Type: numberType},
	}}),
	defineTable(virtualTable{name: "countersignatures", indexes: []pageReader{source.readCountersignatures, source.readCountersignatures}, columns: []table.Column{
		{Name: "first_height", Type: numberType}, {Name: "last_height", Type: numberType}, {Name: "signature", Type: NameType},
		{Name: "log_root", Type: NameType}, {Name: "result_root", Type: NameType},
	}}),
	defineTable(virtualTable{name: "erasures", indexes: []pageReader{source.readErasures}, columns: erasureColumns}),
	defineTable(virtualTable{name: "parties", listRows: source.listParties, columns: []table.Column{
		{Name: "party", Type: NameType}, {Name: "countersigned_height", Type: numberType, Nullable: true}, {Name: "party_id", Type: numberType},
	}}),
	defineTable(virtualTable{name: "policies", listRows: source.listPolicies, columns: []table.Column{
		{Name: "table_name", Type: NameType}, {Name: "owner", Type: NameType, Nullable: true}, {Name: "policy", Type: TextType},
	}}),
	defineTable(virtualTable{name: "schema_changes", listRows: source.listSchemaChanges, columns: []table.Column{
		{Name: "table_name", Type: NameType}, {Name: "position", Type: numberType}, {Name: "party", Type: NameType, Nullable: true},
		{Name: "processed_rows", Type: numberType}, {Name: "total_rows", Type: numberType},
	}}),
	defineTable(virtualTable{name: "suspect_checks", listRows: source.listSuspectChecks, columns: []table.Column{
		{Name: "table_name", Type: NameType}, {Name: "constraint_name", Type: NameType}, {Name: "owner", Type: NameType, Nullable: true},
		{Name: "check_clause", Type: TextType}, {Name: "problem", Type: TextType},
	}}),
	defineTable(virtualTable{name: "transactions", indexes: []pageReader{source.readTransactionsByPosition, source.readTransactionsByHeight}, columns: []table.Column{
		{Name: "position", Type: numberType}, {Name: "height", Type: numberType}, {Name: "party", Type: NameType, Nullable: true},
		{Name: "transaction_hash", Type: NameType}, {Name: "outcome", Type: NameType}, {Name: "abort_reason", Type: TextType, Nullable: true},
		{Name: "user", Type: NameType},
	}}),
	defineTable(virtualTable{name: "users", listRows: source.listUsers, columns: []table.Column{
		{Name: "user", Type: NameType}, {Name: "is_locked", Type: flagType},
	}}),
	defineTable(virtualTable{name: "roles", listRows: source.listRoles, columns: []table.Column{
		{Name: "role", Type: NameType}, {Name: "member", Type: NameType}, {Name: "is_default", Type: flagType},
	}}),
	defineTable(virtualTable{name: "votes", readRows: source.readVotes, columns: []table.Column{
		{Name: "statement", Type: TextType}, {Name: "party", Type: NameType}, {Name: "position", Type: numberType}, {Name: "missing_votes", Type: numberType},
	}}),
	defineTable(virtualTable{name: "usage", readRows: source.readUsage, columns: []table.Column{
		{Name: "party", Type: NameType}, {Name: "work", Type: numberType}, {Name: "stored_bytes", Type: numberType},
		{Name: "quota_used_bytes", Type: numberType}, {Name: "quota_bytes", Type: numberType},
	}}),
}

// getFuturePage returns the empty page of all values above newest.
func getFuturePage[T ~uint64 | ~int64](newest T) page {
	return page{first: int64(newest) + 1, last: math.MaxInt64}
}

func (source source) readBatchByHeight(height int64) (page, error) {
	if proof.Height(height) > source.snapshot.Height() {
		return getFuturePage(source.snapshot.Height()), nil
	}
	header, headerErr := source.Ledger().ReadHeader(proof.Height(height))
	digest, digestErr := source.Store().ReadDigest(proof.Height(height))
	row := record{height, header.Timestamp, int64(header.TransactionCount), digest.String(), int64(header.FirstPosition)}
	return page{rows: []record{row}, first: height, last: height}, cmp.Or(headerErr, digestErr)
}

// readBatchesByTime returns the batches with the newest timestamp at or before timestamp.
// The page extends to the next batch.
func (source source) readBatchesByTime(timestamp int64) (page, error) {
	height, err := source.Ledger().FindHeightByTime(proof.Timestamp(timestamp))
	found := page{first: 1, last: math.MaxInt64}
	height = min(height, source.snapshot.Height())
	if err == nil && height < source.snapshot.Height() {
		var next proof.Header
		next, err = source.Ledger().ReadHeader(height + 1)
		found.last = int64(next.Timestamp) - 1
	}
	for ; height > 0 && err == nil; height-- {
		var batch page
		batch, err = source.readBatchByHeight(int64(height))
		batchTime := getIndexValue(batch.rows[0][1])
		if found.rows != nil && batchTime != found.first {
			break
		}
		found.first, found.rows = batchTime, append(found.rows, batch.rows...)
	}
	slices.Reverse(found.rows)
	return found, err
}

func (source source) readTransactionsByPosition(position int64) (page, error) {
	newest, err := source.Ledger().ReadHeader(source.snapshot.Height())
	if err != nil || proof.Position(position) >= newest.NextPosition() {
		return getFuturePage(newest.NextPosition() - 1), err
	}
	height, err := source.Ledger().FindHeightByPosition(proof.Position(position))
	if err != nil {
		return page{}, err
	}
	found, err := source.readTransactionsByHeight(int64(height))
	if err != nil {
		return page{}, err
	}
	return page{rows: found.rows, first: found.rows[0][0].(int64), last: found.rows[len(found.rows)-1][0].(int64)}, nil
}

func (source source) readTransactionsByHeight(value int64) (page, error) {
	height, found := proof.Height(value), page{first: value, last: value}
	if height > source.snapshot.Height() {
		return getFuturePage(source.snapshot.Height()), nil
	}
	batch, batchErr := source.Ledger().ReadBatch(height)
	result, resultErr := source.Store().ReadResult(height)
	if err := cmp.Or(batchErr, resultErr); err != nil {
		return page{}, err
	}
	for _, submission := range batch.Submissions {
		for _, transaction := range submission.Transactions {
			index := len(found.rows)
			outcome := result.Outcomes[index]
			var reason any
			if !outcome.IsCommitted() {
				// The schema of that time keeps the text the same on every node and at every later height.
				past, err := source.Store().SnapshotAt(height)
				if err != nil {
					return page{}, err
				}
				finder := keytext.Finder{Store: source.Store(), Snapshot: past}
				reason = DescribeAbort(outcome, finder.FindAbortKey(past.Catalog().GetSchema(outcome.Table), &outcome, transaction.Body))
			}
			found.rows = append(found.rows, record{
				int64(batch.Header.FirstPosition) + int64(index), value, source.getPartyName(transaction.Party, height),
				batch.TransactionHashes[index].String(), string(outcome.Status()), reason, transaction.User,
			})
		}
	}
	return found, nil
}

// readCountersignatures serves both height columns, because intervals are contiguous.
func (source source) readCountersignatures(height int64) (page, error) {
	const pageSize = 256
	signatures, err := source.ReadCountersignatures(source.cancel, proof.Height(height), pageSize)
	signatures = slices.DeleteFunc(signatures, func(signed proof.Countersignature) bool { return signed.LastHeight > source.snapshot.Height() })
	if err != nil || len(signatures) == 0 {
		return getFuturePage(min(int64(source.GetCountersignedHeight(source.Party())), int64(source.snapshot.Height()), height-1)), err
	}
	found := page{first: min(int64(signatures[0].FirstHeight), height), last: max(int64(signatures[len(signatures)-1].LastHeight), height)}
	for _, signed := range signatures {
		found.rows = append(found.rows, record{
			int64(signed.FirstHeight), int64(signed.LastHeight), hex.EncodeToString(signed.Signature[:]), signed.LogRoot.String(), signed.ResultRoot.String(),
		})
	}
	return found, nil
}

func (source source) listParties() (rows []record) {
	for _, party := range source.Ledger().Membership().At(source.snapshot.Height() + 1).Parties {
		var countersignedHeight any // NULL while this node knows no countersignature of the party.
		if height := source.GetCountersignedHeight(party.ID); height > 0 {
			countersignedHeight = int64(min(height, source.snapshot.Height()))
		}
		rows = append(rows, record{party.Name, countersignedHeight, int64(party.ID)})
	}
	return rows
}

func (source source) listAlarms() (rows []record) {
	for _, alarm := range source.ListAlarms() {
		var path, evidence any
		if alarm.EvidenceFile != "" {
			content, err := os.ReadFile(alarm.EvidenceFile)
			path = alarm.EvidenceFile
			if err == nil {
				evidence = string(content)
			} else {
				source.ctx.Warn(sqlerror.CodeUnknown, "The evidence of alarm %s cannot be read: %v", alarm.ID, err)
			}
		}
		rows = append(rows, record{
			alarm.ID, string(alarm.Kind), alarm.Subject, alarm.Message, int64(alarm.Height),
			proof.Timestamp(alarm.RaisedAt.UnixMicro()), alarm.Acknowledged, path, evidence,
		})
	}
	return rows
}

func (source source) listContendedKeys() (rows []record) {
	for _, contended := range source.ListContendedKeys() {
		if schema := source.snapshot.Catalog().GetSchema(contended.Table); schema != nil {
			key := keytext.Finder{Store: source.Store(), Snapshot: source.snapshot}.FindPrimaryKey(schema, contended.Key)
			rows = append(rows, record{schema.QualifiedName(), key.String(), int64(contended.AbortCount), int64(contended.LastPosition)})
		}
	}
	return rows
}

func (source source) listPolicies() (rows []record) {
	source.session.Transaction().ReadCatalog()
	objects, height := source.snapshot.Catalog(), source.snapshot.Height()
	for _, database := range objects.ListDatabases() {
		for _, stored := range objects.ListTables(database.Name) {
			policy := ddl.FormatPolicy(stored.Schema, source.Ledger().Membership().At(height))
			rows = append(rows, record{stored.Schema.QualifiedName(), source.getPartyName(stored.Schema.Owner, height), policy})
		}
	}
	return rows
}

func (source source) listSuspectChecks() (rows []record) {
	objects, height := source.snapshot.Catalog(), source.snapshot.Height()
	for _, database := range objects.ListDatabases() {
		for _, stored := range objects.ListTables(database.Name) {
			for kind := range table.WriteKindCount {
				if problem := ddl.DiagnosePolicyCheck(source.ctx.Cancel, stored.Schema, kind); problem != "" {
					rows = append(rows, record{
						stored.Schema.QualifiedName(), kind.String() + " CHECK", source.getPartyName(stored.Schema.Owner, height), stored.Schema.Policy.Checks[kind].SQL, problem,
					})
				}
			}
			if problem := ddl.DiagnoseSources(stored.Schema); problem != "" {
				policy := ddl.FormatPolicy(stored.Schema, source.Ledger().Membership().At(height))
				rows = append(rows, record{stored.Schema.QualifiedName(), "POLICY", source.getPartyName(stored.Schema.Owner, height), policy, problem})
			}
			for _, check := range stored.Schema.Checks {
				if problem := ddl.DiagnoseStoredCheck(source.ctx.Cancel, stored.Schema, &check); problem != "" {
					rows = append(rows, record{stored.Schema.QualifiedName(), check.Name, source.getPartyName(stored.Schema.Owner, height), check.SQL, problem})
				}
			}
		}
	}
	return rows
}

func (source source) listSchemaChanges() (rows []record) {
	for _, job := range source.snapshot.Catalog().ListJobs() {
		rows = append(rows, record{
			job.Target.QualifiedName(), int64(job.Position), source.getPartyName(job.Party, source.snapshot.Height()),
			int64(job.RowCount), int64(source.snapshot.RowCount(job.Table)),
		})
	}
	return rows
}

func (source source) readVotes() (rows []record, err error) {
	votes, err := readthrough.RunCancelable(source.cancel, func() ([]ddl.PendingVote, error) {
		return ddl.ListPendingVotes(source.Ledger(), source.Store(), source.snapshot)
	})
	for _, vote := range votes {
		rows = append(rows, record{vote.Statement, vote.Party, int64(vote.Position), int64(vote.MissingCount)})
	}
	return rows, err
}

func (source source) listUsers() (rows []record) {
	for _, user := range source.session.ListAccounts() {
		if !user.IsRole {
			rows = append(rows, record{user.Name, user.IsLocked})
		}
	}
	return rows
}

// listRoles has one row for each grant of a role, and one with an empty member for a role without any.
func (source source) listRoles() (rows []record) {
	accounts, hasMember := source.session.ListAccounts(), map[string]bool{}
	for _, member := range accounts {
		for _, role := range member.Roles {
			rows, hasMember[role.Name] = append(rows, record{role.Name, member.Name, role.IsDefault}), true
		}
	}
	for _, role := range accounts {
		if role.IsRole && !hasMember[role.Name] {
			rows = append(rows, record{role.Name, "", false})
		}
	}
	return rows
}
