package main

import (
	"math/rand/v2"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/bench"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
)

func init() { registerCommand(newBenchCommand) }

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a self-checking workload",
		Long: "Run a workload, report throughput, latency and cost, and check every answer.\n" +
			"The run drops and recreates its own tables, whose names start with bench_.",
		Example: "  vinterdb bench\n" +
			"  vinterdb bench --rate 1000,5000,20000 --duration 30s --connections 1000\n" +
			"  vinterdb bench --workload hot-prices --dsn 'bench@tcp(127.0.0.1:3306)/bench'",
		Args: cobra.NoArgs,
	}
	options := bench.NewOptions(bench.Trade)
	dataDirectory, useJSON, flags := addDataDirectoryFlag(command), cli.AddJSONFlag(command), command.Flags()
	dsns := flags.StringSlice("dsn", nil, "drive these MySQL-compatible nodes instead, without receipts or ledger checks")
	includeSeries := flags.Bool("series", false, "also print one line per second (always part of --json)")
	flags.StringVar((*string)(&options.Workload), "workload", string(bench.Trade), "trade, hot-prices or tpcc")
	flags.BoolVar(&options.UseConstraints, "constraints", false, "add policies, foreign keys and unique keys, and send an idempotency key with every write")
	flags.BoolVar(&options.UseProduction, "production", false, "add to --constraints four rules across rows, and confidential offers and contracts")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the data and the traffic (default random)")
	flags.Int64Var(&options.RowCount, "rows", options.RowCount, "trade rows to load before the run")
	flags.IntVar(&options.PriceCount, "prices", options.PriceCount, "rows in the price table")
	flags.IntVar(&options.AccountCount, "accounts", options.AccountCount, "rows in the account table")
	flags.Int64Var(&options.TPCCScale.WarehouseCount, "warehouses", 0, "tpcc: warehouses, a multiple of the number of parties (default one per party)")
	flags.Int64Var(&options.TPCCScale.ItemCount, "items", options.TPCCScale.ItemCount, "tpcc: items, and stock rows per warehouse")
	flags.Int64Var(&options.TPCCScale.CustomersPerDistrict, "customers", options.TPCCScale.CustomersPerDistrict, "tpcc: customers and loaded orders per district")
	flags.BoolVar(&options.ReuseData, "reuse-data", false, "keep the tables of an earlier run and extend them to --rows")
	flags.BoolVar(&options.SkipsOldRows, "skip-old-rows", false, "with --reuse-data: check only the rows that this run inserts or changes")
	loadsOnly := flags.Bool("load-only", false, "end after loading the rows; --reuse-data resumes an interrupted load")
	flags.IntVar(&options.LoadConnectionCount, "load-connections", options.LoadConnectionCount, "connections that load the rows")
	flags.IntVar(&options.ConnectionCount, "connections", options.ConnectionCount, "connections over all parties")
	flags.IntVar(&options.ThreadCount, "threads", options.ThreadCount, "threads of the load generator")
	flags.IntVar(&options.LockingClientsPerParty, "locking-clients", 0, "closed-loop SELECT ... FOR UPDATE clients per party (default 2 for hot-prices)")
	flags.StringToIntVar(&options.ExtraRates, "extra", nil, "further operations as name=rate, with 0 for a closed loop (hot-prices has defaults)")
	flags.IntVar(&options.ExtraConnectionsPerParty, "extra-connections", options.ExtraConnectionsPerParty, "connections per party for each --extra operation")
	flags.IntSliceVar(&options.Rates, "rate", nil, "open loop: write transactions per second, one value per step (default closed loop)")
	flags.DurationVar(&options.StepDuration, "duration", options.StepDuration, "duration of each step")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "unmeasured time before the first step, at its rate")
	flags.BoolVar(&options.Throttles, "throttle", false, "open loop: while the party sheds, refuse the excess in the client, as the Go client does")
	flags.BoolVar(&options.RetryRefusals, "retry-refusals", false, "open loop: retry after error 1637, instead of counting the operation as refused")
	flags.DurationVar(&options.Timeout, "timeout", options.Timeout, "limit for each reply, and for retrying one transaction")
	flags.BoolVar(&options.UseTextProtocol, "text-protocol", false, "send statements as text instead of preparing them")
	flags.BoolVar(&options.AvoidHints, "no-hints", false, "send the idempotency key, BEGIN and COMMIT as statements of their own")
	flags.IntVar(&options.ReceiptSampleSize, "receipt-sample", options.ReceiptSampleSize, "most receipts whose proofs are verified")
	flags.BoolVar(&options.VerifyAllReceipts, "verify-all-receipts", false, "verify every receipt on arrival, not only a sample after the run")
	flags.BoolVar(&options.AllowDownNodes, "allow-down-nodes", false, "check only the nodes that are reachable after the run")
	isCoordinator := flags.Bool("coordinator", false, "let one --worker process for each replica node send the load")
	workerNode := flags.String("worker", "", "send this replica node's share of the load of a --coordinator")
	command.MarkFlagsMutuallyExclusive("data-dir", "dsn")
	command.MarkFlagsMutuallyExclusive("production", "dsn")
	command.MarkFlagsMutuallyExclusive("skip-old-rows", "dsn")
	command.MarkFlagsMutuallyExclusive("coordinator", "worker", "dsn")
	command.MarkFlagsMutuallyExclusive("coordinator", "worker", "load-only")

	command.RunE = func(*cobra.Command, []string) error {
		if !flags.Changed("seed") {
			options.Seed = uint64(rand.Uint32())
		}
		if !flags.Changed("locking-clients") {
			options.LockingClientsPerParty = bench.NewOptions(options.Workload).LockingClientsPerParty
		}
		if !flags.Changed("extra") {
			options.ExtraRates = bench.NewOptions(options.Workload).ExtraRates
		}
		target := bench.NewDSNTarget(*dsns)
		if len(*dsns) == 0 {
			manifest, err := cluster.LoadManifest(*dataDirectory)
			if err != nil {
				return err
			}
			target = bench.NewClusterTarget(manifest)
		}
		benchmark, err := bench.New(target, options, command.ErrOrStderr())
		if err != nil {
			return err
		}
		// A collection stalls the clients, which appears as server latency. An unused allocation makes collections rare.
		debug.SetGCPercent(400)
		defer runtime.KeepAlive(make([]byte, 128<<20))
		var report *bench.Report
		switch {
		case *loadsOnly:
			return benchmark.LoadData(command.Context())
		case *isCoordinator:
			report, err = benchmark.RunCoordinator(command.Context())
		case flags.Changed("worker"):
			report, err = benchmark.RunWorker(command.Context(), *workerNode)
		default:
			report, err = benchmark.Run(command.Context())
		}
		if err != nil {
			return err
		}
		if *useJSON {
			err = cli.WriteJSON(command.OutOrStdout(), report)
		} else {
			err = report.WriteText(command.OutOrStdout(), *includeSeries)
		}
		if err != nil {
			return err
		}
		return cli.MarkCheckFailed(report.Checks.Err())
	}
	return command
}
