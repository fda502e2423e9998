package proof

import (
	"cmp"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
)

// Limits are the parameters on which all nodes must agree. Only a quorum changes them. A field is 0 until the
// format version that introduces it is active.
type Limits struct {
	// A quorum is QuorumNumerator/QuorumDenominator of the parties, rounded up.
	QuorumNumerator   int `json:"quorum_numerator"`
	QuorumDenominator int `json:"quorum_denominator"`

	// MaxTransactionBytes bounds Transaction.Body plus CountAttachmentBytes.
	MaxTransactionBytes  int `json:"max_transaction_bytes"`
	MaxTransactionReads  int `json:"max_transaction_reads"`
	MaxTransactionWrites int `json:"max_transaction_writes"`
	MaxRowBytes          int `json:"max_row_bytes"`
	// MaxTransactionWorkBytes bounds the rows that replay reads and writes for one transaction.
	MaxTransactionWorkBytes int `json:"max_transaction_work_bytes"`
	// MaxTables also bounds the numbers of views and databases.
	MaxTables int `json:"max_tables"`
	// ConflictWindowWrites is the number of recent writes against which replay checks reads.
	ConflictWindowWrites int `json:"conflict_window_writes"`
	// SchemaStepRows is the number of rows that one step of a backfill or validation processes.
	SchemaStepRows int `json:"schema_step_rows"`

	// MaxSubmissionBytes and MaxBatchBytes bound the complete encodings plus the lengths of the attachments.
	MaxSubmissionBytes        int `json:"max_submission_bytes"`
	MaxSubmissionTransactions int `json:"max_submission_transactions"`
	MaxBatchBytes             int `json:"max_batch_bytes"`
	MaxBatchSubmissions       int `json:"max_batch_submissions"`
	MaxBatchTransactions      int `json:"max_batch_transactions"`
	// SubmissionsPerSecond is the network-wide budget of submission signatures.
	SubmissionsPerSecond     int `json:"submissions_per_second"`
	MaxClockSkewMilliseconds int `json:"max_clock_skew_milliseconds"`

	// The Interval fields define the countersigned intervals: see StartsInterval and EndsInterval.
	IntervalMilliseconds int `json:"interval_milliseconds"`
	IntervalBatches      int `json:"interval_batches"`
	IntervalTransactions int `json:"interval_transactions"`

	// MaxPartyNodeChanges bounds how often one party may set its nodes, and with that the memory
	// that it can make every other node spend on the membership history.
	MaxPartyNodeChanges int `json:"max_party_node_changes"`

	// MaxPartyMiBPerHour bounds the rate at which one party adds stored bytes, and also its burst.
	MaxPartyMiBPerHour int `json:"max_party_mib_per_hour,omitzero"`

	// TrustPeriodHours is the time for which a statement of past verifiers can extend a trust anchor.
	TrustPeriodHours int `json:"trust_period_hours,omitzero"`
	// BaseMiB is the growth of the parties' stored bytes between two boundaries.
	BaseMiB int `json:"base_mib,omitzero"`
}

// BatchOverheadBytes exceeds the size of a batch's header and framing, without a ConfigChange.
// Valid limits leave that much room beside a submission of the maximum size.
const BatchOverheadBytes = 1 << 10

// DefaultLimits returns the limits of a new network.
func DefaultLimits() Limits { return Limits{}.ConvertToVersion(FormatVersion) }

// ConvertToVersion returns the limits with each field of a format version after version set to 0, and with the
// default in each other field that is 0.
func (limits Limits) ConvertToVersion(version uint32) Limits {
	fieldCount := len(limits.listFields(version))
	for index, field := range limits.listFields(FormatVersion) {
		if index < fieldCount {
			*field.value = cmp.Or(*field.value, field.defaultValue)
		} else {
			*field.value = 0
		}
	}
	return limits
}

// getFormatVersion returns the lowest format version that has every nonzero field.
func (limits Limits) getFormatVersion() uint32 {
	isSet := func(field limitField) bool { return *field.value != 0 }
	version := uint32(1)
	for slices.ContainsFunc(limits.listFields(FormatVersion)[len(limits.listFields(version)):], isSet) {
		version++
	}
	return version
}

type limitField struct {
	name                           string
	value                          *int
	minimum, defaultValue, maximum int
}

// listFields returns the fields of a format version in encoding order.
func (limits *Limits) listFields(version uint32) []limitField {
	addedFields := [FormatVersion + 1][]limitField{1: {
		{"quorum_numerator", &limits.QuorumNumerator, 1, 2, 1000},
		{"quorum_denominator", &limits.QuorumDenominator, 1, 3, 1000},
		{"max_transaction_bytes", &limits.MaxTransactionBytes, 1, 8 << 20, 1 << 28},
		{"max_transaction_reads", &limits.MaxTransactionReads, 1, 200_000, 1 << 24},
		{"max_transaction_writes", &limits.MaxTransactionWrites, 1, 20_000, 1 << 24},
		{"max_row_bytes", &limits.MaxRowBytes, 1, 4 << 20, 1 << 26},
		{"max_transaction_work_bytes", &limits.MaxTransactionWorkBytes, 1, 256 << 20, 1 << 30},
		{"max_tables", &limits.MaxTables, 1, 4096, 1 << 20},
		{"conflict_window_writes", &limits.ConflictWindowWrites, 1, 1 << 20, 1 << 28},
		{"schema_step_rows", &limits.SchemaStepRows, 1, 8192, 1 << 20},
		{"max_submission_bytes", &limits.MaxSubmissionBytes, 1, 9 << 20, 1 << 29},
		{"max_submission_transactions", &limits.MaxSubmissionTransactions, 1, 4096, 1 << 20},
		{"max_batch_bytes", &limits.MaxBatchBytes, 1, 10 << 20, 1 << 30},
		{"max_batch_submissions", &limits.MaxBatchSubmissions, 1, 1024, 1 << 20},
		{"max_batch_transactions", &limits.MaxBatchTransactions, 1, 16384, 1 << 20},
		{"submissions_per_second", &limits.SubmissionsPerSecond, 1, 9000, 1 << 20},
		{"max_clock_skew_milliseconds", &limits.MaxClockSkewMilliseconds, 1, 5000, 86_400_000},
		{"interval_milliseconds", &limits.IntervalMilliseconds, 1, 250, 60_000},
		{"interval_batches", &limits.IntervalBatches, 1, 1024, 1 << 20},
		{"interval_transactions", &limits.IntervalTransactions, 1, 1 << 16, 1 << 24},
		{"max_party_node_changes", &limits.MaxPartyNodeChanges, 1, 1000, 1 << 20},
	}, 2: {
		{"max_party_mib_per_hour", &limits.MaxPartyMiBPerHour, 1, 128 << 10, 1 << 30},
	}, 4: {
		{"trust_period_hours", &limits.TrustPeriodHours, 2, 72, 8760},
		{"base_mib", &limits.BaseMiB, 1, 2048, 65536},
	}}
	return slices.Concat(addedFields[:min(version, FormatVersion)+1]...)
}

// Validate checks the range of each field and the relations between fields, under a format version.
func (limits Limits) Validate(version uint32) error {
	if required := limits.getFormatVersion(); required > version {
		return NewInvalidError("the limits have a field of format version=%d, and the active version is %d", required, version)
	}
	for _, field := range limits.listFields(version) {
		if *field.value < field.minimum || *field.value > field.maximum {
			return NewInvalidError("limit %s=%d is outside [%d, %d]", field.name, *field.value, field.minimum, field.maximum)
		}
	}
	switch {
	case limits.QuorumNumerator > limits.QuorumDenominator || 2*limits.QuorumNumerator <= limits.QuorumDenominator:
		return NewInvalidError("quorum=%d/%d must be above 1/2 and at most 1", limits.QuorumNumerator, limits.QuorumDenominator)
	case limits.MaxTransactionBytes+SubmissionOverheadBytes+TransactionOverheadBytes > limits.MaxSubmissionBytes:
		return NewInvalidError("max_submission_bytes=%d must exceed max_transaction_bytes=%d by at least %d",
			limits.MaxSubmissionBytes, limits.MaxTransactionBytes, SubmissionOverheadBytes+TransactionOverheadBytes)
	case limits.MaxSubmissionBytes+BatchOverheadBytes > limits.MaxBatchBytes:
		return NewInvalidError("max_batch_bytes=%d must exceed max_submission_bytes=%d by at least %d",
			limits.MaxBatchBytes, limits.MaxSubmissionBytes, BatchOverheadBytes)
	case limits.MaxSubmissionTransactions > limits.MaxBatchTransactions:
		return NewInvalidError("max_submission_transactions=%d exceeds max_batch_transactions=%d",
			limits.MaxSubmissionTransactions, limits.MaxBatchTransactions)
	}
	return nil
}

// MaxClockSkew returns MaxClockSkewMilliseconds as a duration.
func (limits Limits) MaxClockSkew() time.Duration {
	return time.Duration(limits.MaxClockSkewMilliseconds) * time.Millisecond
}

// GetPartyBytesPerHour returns MaxPartyMiBPerHour in bytes.
func (limits *Limits) GetPartyBytesPerHour() uint64 { return uint64(limits.MaxPartyMiBPerHour) << 20 }

// TrustPeriod returns TrustPeriodHours as a duration.
func (limits Limits) TrustPeriod() time.Duration {
	return time.Duration(limits.TrustPeriodHours) * time.Hour
}

// GetBaseBytes returns BaseMiB in bytes.
func (limits *Limits) GetBaseBytes() uint64 { return uint64(limits.BaseMiB) << 20 }

// GetMaxAccessedRowBytes returns the limit on the existing rows that replay looks up for one transaction, from format version 2.
func (limits *Limits) GetMaxAccessedRowBytes() uint64 {
	const factor = 6
	return factor * uint64(max(limits.MaxTransactionBytes, limits.MaxRowBytes))
}

// IntervalDuration returns IntervalMilliseconds as a duration.
func (limits Limits) IntervalDuration() time.Duration {
	return time.Duration(limits.IntervalMilliseconds) * time.Millisecond
}

func (limits Limits) append(buffer []byte, version uint32) []byte {
	for _, field := range limits.listFields(version) {
		buffer = canon.AppendCount(buffer, *field.value)
	}
	return buffer
}

func readLimits(reader *canon.Reader, version uint32) (limits Limits) {
	for _, field := range limits.listFields(version) {
		*field.value = int(reader.ReadUvarint32())
	}
	return limits
}

// readVersionedLimits reads a format version above 1 and then the fields of that version.
func readVersionedLimits(reader *canon.Reader) Limits {
	version := format.Rules{}.ReadVersion(reader)
	if version == 1 {
		reader.Failf("limits of format version 1 have their own tag")
	}
	limits := readLimits(reader, version)
	format.CheckLowestVersion(reader, version, limits.getFormatVersion())
	return limits
}
