package bench

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/dev/bench/tpcc"
)

// Workload names a mix of transactions. docs/reference/benchmark.md defines each.
type Workload string

const (
	Trade     Workload = "trade"
	HotPrices Workload = "hot-prices"
	TPCC      Workload = "tpcc"
)

// Options configures a run.
type Options struct {
	Workload Workload
	Seed     uint64
	// RowCount is the approximate number of trade rows that are loaded before the run.
	RowCount     int64
	PriceCount   int
	AccountCount int
	// TPCCScale has one warehouse per party if its WarehouseCount is 0.
	TPCCScale tpcc.Scale
	// ReuseData keeps the tables of an earlier run and loads only the rows that are missing.
	ReuseData bool
	// SkipsOldRows makes a run on reused tables read and check only the rows that it has inserted or changed.
	SkipsOldRows bool
	// LoadConnectionCount connections load the rows.
	LoadConnectionCount int
	// UseConstraints adds policies, foreign keys and unique keys to the trade tables, and an idempotency key to every write.
	UseConstraints bool
	// UseProduction makes the terms of offers and contracts confidential, and adds four rules across rows. It implies UseConstraints.
	UseProduction bool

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
	// AvoidHints is sqlclient.Options.AvoidHints.
	AvoidHints bool
	// RetryRefusals makes an open loop retry after error 1637, as a closed loop does. The offered load then exceeds the rate.
	RetryRefusals bool
	// Throttles makes an open loop without RetryRefusals refuse its excess itself, as the Go client does.
	Throttles bool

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
		LoadConnectionCount: 24, ExtraConnectionsPerParty: 6, ThreadCount: min((runtime.GOMAXPROCS(0)+1)/2, 12), TPCCScale: tpcc.NewScale(0),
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
	if o.Workload != Trade && o.Workload != HotPrices && o.Workload != TPCC {
		problems = append(problems, fmt.Errorf("workload=%q, expected %s, %s or %s", o.Workload, Trade, HotPrices, TPCC))
	}
	if o.Workload == TPCC && (o.UseConstraints || o.LockingClientsPerParty > 0 || len(o.ExtraRates) > 0) {
		problems = append(problems, errors.New("workload=tpcc cannot be combined with constraints, production, locking-clients or extra, which use the trade tables"))
	}
	if o.SkipsOldRows && (!o.ReuseData || o.Workload != Trade || o.UseProduction) {
		problems = append(problems, errors.New("skip-old-rows needs reuse-data and workload=trade, and cannot be combined with production"))
	}
	requireRange("warehouses", o.TPCCScale.WarehouseCount, 0, 1000)
	requireRange("items", o.TPCCScale.ItemCount, 1, 100_000)
	requireRange("customers", o.TPCCScale.CustomersPerDistrict, 1, 3000)
	requireRange("rows", o.RowCount, 1000, 1e11)
	requireRange("prices", int64(o.PriceCount), 1, 1e6)
	requireRange("accounts", int64(o.AccountCount), 2, 1e6)
	requireRange("connections", int64(o.ConnectionCount), 1, 1e5)
	requireRange("load-connections", int64(o.LoadConnectionCount), 1, 1000)
	requireRange("threads", int64(o.ThreadCount), 1, 1000)
	requireRange("locking-clients", int64(o.LockingClientsPerParty), 0, 1000)
	requireRange("receipt-sample", int64(o.ReceiptSampleSize), 1, 1e7)
	requireRange("extra-connections", int64(o.ExtraConnectionsPerParty), 1, 1000)
	for name, rate := range o.ExtraRates {
		if names := operationNames[setPrice : orderWithoutPrice+1]; !slices.Contains(names, name) {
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
