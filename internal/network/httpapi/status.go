package httpapi

import (
	"math"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/proof"
)

// Status is the body of GET /v1/status. A role's status source fills the fields from Height on; the
// runtime fills the others.
type Status struct {
	Name      string     `json:"name"`
	Role      proof.Role `json:"role"`
	Party     string     `json:"party,omitempty"`
	NetworkID proof.Hash `json:"network_id"`
	// FormatVersion is the active version, and SupportedFormatVersion the newest that this release supports.
	FormatVersion          uint32 `json:"format_version"`
	SupportedFormatVersion uint32 `json:"supported_format_version"`
	// Warning describes a weakness of the active format version.
	Warning string `json:"warning,omitempty"`
	// CertificateExpiry is that of the TLS certificate for SQL and HTTP clients, if any. CertificateWarning is set once it is near.
	CertificateExpiry  time.Time `json:"certificate_expiry,omitzero"`
	CertificateWarning string    `json:"certificate_warning,omitempty"`
	// Alarms are the integrity alarms that no operator has acknowledged. An outage is never an alarm.
	Alarms []alarmstore.Alarm `json:"alarms"`
	// Throttles are the parties that the log leader slows. A log node knows them only while it leads.
	Throttles []ThrottleStatus `json:"throttles,omitempty"`
	// IsArchiveFailing is set while sealed history cannot be moved to the archive or read from it.
	IsArchiveFailing bool `json:"archive_failing,omitzero"`

	// Height is the newest checkpointed height on a log node, and the newest replayed one elsewhere.
	Height proof.Height `json:"height"`
	Epoch  proof.Epoch  `json:"epoch"`
	Stale  bool         `json:"stale"`
	// Ready decides /readyz: the node has caught up and does its job.
	Ready bool `json:"ready"`
	// Detail says why the node is stale or not ready.
	Detail string `json:"detail,omitempty"`
	// BranchID and BranchState, which is an anchor.State, are set on party nodes only.
	BranchID    proof.Hash `json:"branch_id,omitzero"`
	BranchState string     `json:"branch_state,omitempty"`
	// PrunedHeight is the height below which a replica node may read history from its verifier.
	PrunedHeight proof.Height `json:"pruned_height,omitzero"`
	// ErasureHeight is the height up to which a party node has deleted every erased payload from its files and its archive.
	ErasureHeight proof.Height `json:"erasure_height,omitzero"`
	// BlockingJob is the position of a schema job that must end before a format version is activated, or 0.
	BlockingJob proof.Position `json:"blocking_job,omitzero"`
	// LacksReaderKey is set on a replica node until its party has published its first key for confidential columns, and
	// while the node has a wrong or retired party secret.
	LacksReaderKey bool `json:"lacks_reader_key,omitzero"`
	// ReadOnly is set on a replica node that refuses SQL writes.
	ReadOnly bool `json:"read_only,omitzero"`
	// Leader is set on log nodes only.
	Leader *bool `json:"leader,omitempty"`

	// CountersignedHeight is the newest height that this party's verifier has countersigned. It is 0, and absent
	// in JSON, if the node knows of none.
	CountersignedHeight proof.Height `json:"countersigned_height,omitzero"`
	// CountersignatureLagSeconds is the age of the oldest batch above CountersignedHeight, or 0. It is nil if
	// that batch is unknown or cannot be read, and on a log node.
	CountersignatureLagSeconds *float64 `json:"countersignature_lag_seconds"`
	// QuorumHeight is the newest height for which this node holds the countersignatures of a quorum, or 0.
	QuorumHeight proof.Height  `json:"quorum_height"`
	Parties      []PartyStatus `json:"parties,omitempty"`
}

// GetLagSeconds returns +Inf for a party node whose lag is unknown, so that it exceeds every alert threshold.
func (status Status) GetLagSeconds() float64 {
	if status.CountersignatureLagSeconds != nil {
		return *status.CountersignatureLagSeconds
	}
	return math.Inf(1)
}

// PartyStatus is the progress of one party's verifier, as far as this node knows.
type PartyStatus struct {
	Party string `json:"party"`
	// CountersignedHeight is as in Status.
	CountersignedHeight proof.Height `json:"countersigned_height,omitzero"`
}

// ThrottleStatus is the limit on one party's rate.
type ThrottleStatus struct {
	Party                 string `json:"party"`
	TransactionsPerSecond uint64 `json:"transactions_per_second"`
	Reason                string `json:"reason"`
}

// DetailForked is the Status.Detail of a party node that knows of a proven fork.
const DetailForked = "the log is forked"
