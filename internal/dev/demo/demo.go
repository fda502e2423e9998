// Package demo runs a trade, a dispute, a forked log and its recovery on a temporary network, and explains each step.
// Every result that it prints comes from a verified document.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

const (
	runTimeout      = 3 * time.Minute
	nodeCacheMiB    = 32
	lineWidth       = 78
	genesisFileName = "genesis.json"
)

// Options configures Run.
type Options struct {
	// Binary is the absolute path of the vinterdb executable.
	Binary string
	// BasePort is the first loopback port of the network. 0 selects a free range.
	BasePort int
	// OutputDirectory, if set, must be missing or empty, and keeps the genesis file and the documents.
	OutputDirectory string
	Output          io.Writer
}

// scenario is the state that the steps share.
type scenario struct {
	output            io.Writer
	network           *cluster.Cluster
	documentDirectory string

	// lastReceipt is that of the newest commit, and contractReceipt that of the disputed contract.
	lastReceipt, contractReceipt *proof.Receipt
}

// Run runs the demonstration. Before it returns, it stops the network and deletes its data.
func Run(ctx context.Context, options Options) (err error) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	start := time.Now()
	directory, err := os.MkdirTemp("", "vinterdb-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	scenario := &scenario{output: options.Output, documentDirectory: options.OutputDirectory}
	if options.OutputDirectory == "" {
		scenario.documentDirectory = filepath.Join(directory, "documents")
	}
	if err := createEmptyDirectory(scenario.documentDirectory); err != nil {
		return err
	}
	scenario.network, err = openNetwork(options, filepath.Join(directory, "network"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scenario.killNodes(), scenario.network.Close()) }()

	for _, runStep := range []func(context.Context) error{
		scenario.startNetwork, scenario.recordTrade, scenario.eraseDriver, scenario.requestProofs, scenario.verifyProofsOffline, scenario.forkLog,
		scenario.recoverFromFork,
	} {
		if err := runStep(ctx); err != nil {
			return err
		}
	}
	scenario.printHeading(fmt.Sprintf("Finished in %.1f s", time.Since(start).Seconds()))
	if options.OutputDirectory == "" {
		scenario.printText("To keep the proofs and verify them yourself, add --output DIR.")
	} else {
		scenario.printText("To verify a file yourself:")
		fmt.Fprintf(scenario.output, "     %s\n", cluster.FormatCommand(filepath.Join(filepath.Dir(options.Binary), "vinterdb-audit"),
			"--genesis", scenario.getPath(genesisFileName), "verify", scenario.getPath(offersFileName)))
	}
	scenario.printText("For a network that keeps running, with SQL and a web console: vinterdb dev")
	return nil
}

func createEmptyDirectory(path string) error {
	if entries, err := os.ReadDir(path); len(entries) > 0 {
		return fmt.Errorf("output directory %s is not empty", path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.MkdirAll(path, 0o777)
}

func openNetwork(options Options, dataDirectory string) (*cluster.Cluster, error) {
	const firstPort, portRange, attemptCount = 17000, 900, 100
	topology := cluster.Topology{PartyCount: 3, ReplicaCount: 1, LogNodeCount: 3, BasePort: options.BasePort}
	for attempt := 0; options.BasePort == 0 && attempt < attemptCount; attempt++ {
		topology.BasePort = firstPort + rand.IntN(portRange)
		if cluster.CheckPortsFree(topology.BasePort, topology.CountPorts()) == nil {
			break
		}
	}
	return cluster.Open(cluster.Options{Topology: topology, DataDirectory: dataDirectory, Binary: options.Binary, CacheMiB: nodeCacheMiB})
}

func (scenario *scenario) startNetwork(ctx context.Context) error {
	scenario.printHeading("1. Three companies share one database")
	scenario.printText("%s buys timber; %s and %s supply it. Each runs its own copy of the database and a verifier. "+
		"An ordering service of three log nodes puts their transactions in one order. Nobody has to trust anybody else.", buyer, supplier, competitor)
	if err := scenario.network.Start(ctx); err != nil {
		return err
	}
	scenario.printText("Started %d processes on this machine.", len(scenario.network.Nodes))
	genesis, err := os.ReadFile(scenario.network.GenesisFile)
	if err != nil {
		return err
	}
	return scenario.saveFile(genesisFileName, genesis)
}

func (scenario *scenario) killNodes() error {
	return scenario.network.TerminateNodes(syscall.SIGKILL, cluster.ListNames(scenario.network.Nodes)...)
}

func (scenario *scenario) getPath(fileName string) string {
	return filepath.Join(scenario.documentDirectory, fileName)
}

func (scenario *scenario) saveFile(fileName string, content []byte) error {
	return os.WriteFile(scenario.getPath(fileName), content, 0o666)
}

// verifyFile does what `vinterdb-audit verify` does. It reads only fileName and the genesis file.
func (scenario *scenario) verifyFile(ctx context.Context, fileName string) (*offline.Report, error) {
	_, trust, err := offline.LoadTrust(scenario.getPath(genesisFileName), "")
	if err != nil {
		return nil, err
	}
	return offline.VerifyPath(ctx, trust, scenario.getPath(fileName), nil)
}

func (scenario *scenario) printHeading(heading string) {
	fmt.Fprintf(scenario.output, "\n%s\n\n", heading)
}

// printText prints indented lines of at most lineWidth columns. Leading spaces in format add to the indentation.
func (scenario *scenario) printText(format string, arguments ...any) {
	indentation := strings.Repeat(" ", 2+len(format)-len(strings.TrimLeft(format, " ")))
	line := indentation
	for word := range strings.FieldsSeq(fmt.Sprintf(format, arguments...)) {
		if line != indentation && len(line)+1+len(word) > lineWidth {
			fmt.Fprintln(scenario.output, line)
			line = indentation
		}
		line += " " + word
	}
	fmt.Fprintln(scenario.output, line)
}

// printParagraph is printText after an empty line.
func (scenario *scenario) printParagraph(format string, arguments ...any) {
	fmt.Fprintln(scenario.output)
	scenario.printText(format, arguments...)
}
