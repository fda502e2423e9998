package bench

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/cluster"
	"github.com/vinterhall/vinterdb/proof"
)

// Workload names a mix of transactions. docs/benchmark.md defines each.
type Workload string

const (
	Trade     Workload = "trade"
	HotPrices Workload = "hot-prices"
)

// Options configures a run.
type Options struct {
	Workload Workload
	Seed     uint64
	// RowCount is the approximate number of trade rows that are loaded before the run.
	RowCount     int64
	PriceCount   int
	AccountCount int
	// ReuseData keeps the tables of an earlier run and loads only the rows that are missing.
	ReuseData bool

	ConnectionCount int
	// ThreadCount event loops share the connections.
	ThreadCount int
	// LockingClientsPerParty closed-loop clients run SELECT ... FOR UPDATE and then UPDATE on prices.
	LockingClientsPerParty int
	// ExtraRates names the price and order operations that run beside the workload, with their arrivals per second over
	// all parties, or 0 for a closed loop. Each has ExtraConnectionsPerParty connections at every party.
	ExtraRates               map[string]int
	ExtraConnectionsPerParty int
	// Rates holds the write transactions per second of each open-loop step. Without any, the run is
	// one closed-loop step.
	Rates        []int
	StepDuration time.Duration
	Warmup       time.Duration
	// Timeout limits each wait for a reply, and the time after which a transaction is not tried again.
	Timeout         time.Duration
	UseTextProtocol bool

	// ReceiptSampleSize bounds the receipts that are kept for cryptographic verification.
	ReceiptSampleSize int
	// VerifyAllReceipts verifies each receipt on arrival. It is off by default, because the signature
	// checks take CPU from servers on the same machine (journal/load-generator.md).
	VerifyAllReceipts bool
	// AllowDownNodes lets the checks pass without the nodes that are unreachable after the run.
	AllowDownNodes bool
}

// NewOptions returns the defaults for workload.
func NewOptions(workload Workload) Options {
	options := Options{
		Workload: workload, RowCount: 100_000, PriceCount: 2000, AccountCount: 10_000, ConnectionCount: 64,
		StepDuration: 10 * time.Second, Warmup: 2 * time.Second, Timeout: 10 * time.Second, ReceiptSampleSize: 20_000,
		ExtraConnectionsPerParty: 6, ThreadCount: min((runtime.GOMAXPROCS(0)+1)/2, 12),
	}
	if workload == HotPrices {
		options.LockingClientsPerParty = 2
		options.ExtraRates = map[string]int{
			operationNames[orderAtReadPrice]: 100, operationNames[orderInOneStatement]: 100, operationNames[orderWithoutPrice]: 100, operationNames[readAndAddStock]: 15,
		}
	}
	return options
}

func (o *Options) validate() error {
	var problems []error
	requireRange := func(name string, value, minimum, maximum int64) {
		if value < minimum || value > maximum {
			problems = append(problems, fmt.Errorf("%s=%d, expected %d to %d", name, value, minimum, maximum))
		}
	}
	if o.Workload != Trade && o.Workload != HotPrices {
		problems = append(problems, fmt.Errorf("workload=%q, expected %s or %s", o.Workload, Trade, HotPrices))
	}
	requireRange("rows", o.RowCount, 1000, 1e11)
	requireRange("prices", int64(o.PriceCount), 1, 1e6)
	requireRange("accounts", int64(o.AccountCount), 2, 1e6)
	requireRange("connections", int64(o.ConnectionCount), 1, 1e5)
	requireRange("threads", int64(o.ThreadCount), 1, 1000)
	requireRange("locking-clients", int64(o.LockingClientsPerParty), 0, 1000)
	requireRange("receipt-sample", int64(o.ReceiptSampleSize), 1, 1e7)
	requireRange("extra-connections", int64(o.ExtraConnectionsPerParty), 1, 1000)
	for name, rate := range o.ExtraRates {
		if names := operationNames[setPrice:pointRead]; !slices.Contains(names, name) {
			problems = append(problems, fmt.Errorf("extra operation=%q, expected one of %v", name, names))
		}
		requireRange(name, int64(rate), 0, 1e7)
	}
	for _, rate := range o.Rates {
		requireRange("rate", int64(rate), 0, 1e7)
	}
	if o.StepDuration <= 0 || o.Timeout <= 0 || o.Warmup < 0 {
		problems = append(problems, fmt.Errorf("duration=%v and timeout=%v must be positive, and warmup=%v not negative",
			o.StepDuration, o.Timeout, o.Warmup))
	}
	return errors.Join(problems...)
}

// Target is the system under load.
type Target struct {
	parties []party
	// manifest is nil if the target is driven as a plain MySQL-compatible server.
	manifest *cluster.Manifest
}

type party struct {
	name string
	dsns []string
}

// NewClusterTarget returns a VinterDB network as a target, with receipts, ledger checks and metrics.
func NewClusterTarget(manifest *cluster.Manifest) Target {
	target := Target{manifest: manifest}
	for _, replica := range manifest.ListNodes(proof.RoleReplica) {
		index := slices.IndexFunc(target.parties, func(p party) bool { return p.name == replica.Party })
		if index < 0 {
			index = len(target.parties)
			target.parties = append(target.parties, party{name: replica.Party})
		}
		target.parties[index].dsns = append(target.parties[index].dsns, replica.DSN)
	}
	return target
}

// NewDSNTarget returns the nodes of any MySQL-compatible system as a target. Each counts as one party.
func NewDSNTarget(dsns []string) Target {
	var target Target
	for index, dsn := range dsns {
		target.parties = append(target.parties, party{fmt.Sprintf("party%d", index+1), []string{dsn}})
	}
	return target
}

func (t Target) listDSNs() []string {
	var dsns []string
	for _, party := range t.parties {
		dsns = append(dsns, party.dsns...)
	}
	return dsns
}

// getTrafficShare gives the first party 25% of the traffic and the others equal shares of the rest.
// With fewer than four parties that would not make it the busiest, so all shares are equal.
func (t Target) getTrafficShare(partyIndex int) float64 {
	const busiestShare = 0.25
	partyCount := float64(len(t.parties))
	switch {
	case 1/partyCount >= busiestShare:
		return 1 / partyCount
	case partyIndex == 0:
		return busiestShare
	}
	return (1 - busiestShare) / (partyCount - 1)
}

func (t Target) listNodes(role proof.Role) []cluster.Node {
	if t.manifest == nil {
		return nil
	}
	return t.manifest.ListNodes(role)
}
