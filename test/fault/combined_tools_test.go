package fault

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

// runAgainstNode runs a tool until it ends or ctx does. A fault may make it fail, but exit code 1 means that a node sent something false.
func (s *Session) runAgainstNode(ctx context.Context, member cluster.Node, binaryName string, arguments ...string) error {
	arguments = append(arguments, "--genesis", s.Network.GetManifest().GenesisFile, "--url", member.HTTPURL, "--token", member.Token)
	if member.CAFile != "" {
		arguments = append(arguments, "--ca-file", member.CAFile)
	}
	command := exec.CommandContext(ctx, clustertest.BuildBinary(s.t, "cmd/"+binaryName), arguments...)
	command.SysProcAttr = cluster.NewChildAttributes()
	output, err := command.CombinedOutput()
	if err == nil {
		return nil
	}
	lines := strings.Split(strings.TrimSpace(string(output)), "\n") // The earlier ones report progress.
	err = fmt.Errorf("%s %s at %s: %w: %s", binaryName, arguments[0], member.Name, err, lines[len(lines)-1])
	if _, isDamaged := s.damagedNodes.Load(member.Name); command.ProcessState.ExitCode() == 1 && !isDamaged {
		s.t.Errorf("%v: %v", s.GetElapsed(), err)
	}
	return err
}

// backupDirectory is one backup, which all replica nodes extend in turn.
type backupDirectory struct {
	*Session
	path string
	// directoryMutex protects the directory and ciphertextEnds.
	directoryMutex sync.Mutex
	// ciphertextEnds holds the salt and the last bytes of each ciphertext that the backup has ever had, by its transaction's
	// position. The boundary between two frames of an archive object can split one of them.
	ciphertextEnds map[uint64][2]needle
}

func newBackupDirectory(s *Session) *backupDirectory {
	return &backupDirectory{Session: s, path: filepath.Join(s.getProcesses().DataDirectory, "backup"), ciphertextEnds: map[uint64][2]needle{}}
}

func (b *backupDirectory) extendFrom(ctx context.Context, replica cluster.Node) error {
	b.directoryMutex.Lock()
	defer b.directoryMutex.Unlock()
	err := b.runAgainstNode(ctx, replica, "vinterdb", "backup", b.path)
	if err == nil {
		assert.NoError(b.t, b.collectCiphertexts())
	}
	return err
}

func (b *backupDirectory) extendRepeatedly(ctx context.Context, random *rand.Rand) {
	for notify.Sleep(ctx, 5*time.Second) == nil {
		start := time.Now()
		if err := b.extendFrom(ctx, DrawElement(random, b.Network.listReadingNodes())); err == nil {
			b.Statistics.AddDuration("time to extend the backup", time.Since(start))
			b.Statistics.AddCount("backups during the faults", 1)
		} else {
			b.LogEvent("%v", err)
			b.Statistics.AddCount("backups that a fault interrupted", 1)
		}
	}
}

// extendNow needs a healthy network.
func (b *backupDirectory) extendNow(sourceName string) {
	clustertest.WaitUntil(b.t, func() error { return b.extendFrom(b.t.Context(), b.Network.GetNode(sourceName)) })
}

// runWithValidBackup calls use with the backup as the last attempt has left it, which may have failed.
func (b *backupDirectory) runWithValidBackup(use func()) {
	b.directoryMutex.Lock()
	defer b.directoryMutex.Unlock()
	use()
}

func (b *backupDirectory) collectCiphertexts() (err error) {
	batches, err := ledger.Open(ledger.Options{FS: vfs.Default, Directory: filepath.Join(b.path, partynode.LedgerDirectoryName), Genesis: b.genesis})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, batches.Close()) }()
	store, err := payload.Open(payload.Options{FS: vfs.Default, Directory: filepath.Join(b.path, payload.DirectoryName), Ledger: batches})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	for height, isLast := proof.Height(1), false; !isLast; {
		span, records, err := store.ReadSpan(b.t.Context(), height)
		if err != nil {
			return err
		}
		for _, record := range records {
			for _, slot := range record.Payloads {
				if slot.State == payload.StatePresent && len(slot.Content) >= len(needle{}) {
					b.ciphertextEnds[uint64(slot.Position)] = [2]needle{needle(slot.Content), needle(slot.Content[len(slot.Content)-len(needle{}):])}
				}
			}
		}
		height, isLast = span.LastHeight+1, span.IsLast()
	}
	return nil
}

// exportRepeatedly acts as an auditor, who asks any verifier for the lists at any countersigned height.
func (run *combinedRun) exportRepeatedly(ctx context.Context, random *rand.Rand) {
	for notify.Sleep(ctx, 2*time.Second) == nil {
		verifier, directory := DrawElement(random, run.Network.ListNodes(proof.RoleVerifier)), filepath.Join(run.t.TempDir(), "export")
		status, err := verifier.GetStatus(ctx)
		if err != nil || int64(status.QuorumHeight) <= run.schemaHeight {
			continue
		}
		height := uint64(run.schemaHeight + random.Int64N(int64(status.QuorumHeight)-run.schemaHeight))
		if run.runAgainstNode(ctx, verifier, "vinterdb-audit", "export", "--table=trade.lists", "--timeout=10s", fmt.Sprint("--height=", height), "--output", directory) == nil {
			export := run.readExportedLists(directory, verifier.Name, height)
			run.UpdateHistory(func(h *history.History) { h.Exports = append(h.Exports, export) })
			run.Statistics.AddCount("exports during the faults", 1)
		}
	}
}

// auditFinalState verifies the backup, and queries an export of the whole database from the newest party's verifier and one of the lists from the backup.
func (run *combinedRun) auditFinalState(finalHeight uint64) {
	verifiers := run.Network.ListNodes(proof.RoleVerifier)
	genesisFlag, verifier := "--genesis="+run.Network.GetManifest().GenesisFile, verifiers[len(verifiers)-1]
	clustertest.RunSuccessfully(run.t, "vinterdb", "backup", "verify", genesisFlag, run.backup.path)
	firstHeight, directory := (uint64(run.schemaHeight)+finalHeight)/2, filepath.Join(run.t.TempDir(), "lists")
	clustertest.RunSuccessfully(run.t, "vinterdb-audit", "export", genesisFlag, "--backup", run.backup.path, "--table=trade.lists", fmt.Sprint("--height=", firstHeight), "--output", directory)
	run.history.Exports = append(run.history.Exports, run.readExportedLists(directory, "the backup", firstHeight))
	run.LogEvent("verified the backup")

	directory = filepath.Join(run.t.TempDir(), "database")
	require.NoError(run.t, run.runAgainstNode(run.t.Context(), verifier, "vinterdb-audit", "export", "--database=trade",
		fmt.Sprint("--height=", firstHeight), fmt.Sprint("--changes-to=", finalHeight), "--output", directory))
	export := history.Export{Verifier: verifier.Name, Height: (firstHeight + finalHeight) / 2, Lists: map[history.Key][]int64{}}
	for line := range strings.Lines(clustertest.RunSuccessfully(run.t, "vinterdb", "sql", genesisFlag, "--export", directory, fmt.Sprint("--height=", export.Height), "-e", "SELECT a, b, id FROM lists")) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		id, err := strconv.ParseInt(fields[len(fields)-1], 10, 64)
		require.NoError(run.t, err)
		fields = append([]string{""}, fields...)[len(fields)-2:] // The first line has lost an empty first field.
		export.Lists[history.Key(2*id)], export.Lists[history.Key(2*id+1)] = parseList(fields[0]), parseList(fields[1])
	}
	run.history.Exports = append(run.history.Exports, export)
	run.LogEvent("queried an export of the database")
}

// followSnapshotFeeds begins a subscription with a snapshot every 10 s, and moves the newest one between all nodes.
func (run *combinedRun) followSnapshotFeeds(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		feed := &subscription{cursor: "snapshot"}
		run.snapshotFeeds = append(run.snapshotFeeds, feed)
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && notify.Sleep(ctx, errorBackoff) == nil; {
			if len(feed.changes) > 0 && feed.changes[len(feed.changes)-1].Position == 0 {
				run.Statistics.AddCount("resumptions after a row of a snapshot", 1)
			}
			requestContext, cancel := context.WithTimeout(ctx, time.Second)
			_ = run.readFeed(requestContext, feed, DrawElement(random, run.Network.listReadingNodes()), true, 1+random.IntN(40)) // Faults break streams.
			cancel()
		}
	}
}

// finishSnapshotFeeds resumes old cursors, whose heights most nodes have pruned.
func (run *combinedRun) finishSnapshotFeeds() {
	nodes, errs := run.Network.listReadingNodes(), make([]error, len(run.snapshotFeeds))
	var readers sync.WaitGroup
	for index, feed := range run.snapshotFeeds {
		readers.Go(func() { errs[index] = run.readFeed(run.t.Context(), feed, nodes[index%len(nodes)], false, math.MaxInt) })
	}
	readers.Wait()
	require.NoError(run.t, errors.Join(errs...))
	for _, feed := range run.snapshotFeeds {
		run.history.SnapshotFeeds = append(run.history.SnapshotFeeds, feed.changes)
	}
	run.LogEvent("finished the feeds")
}
