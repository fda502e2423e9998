package fault

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

func (run *combinedRun) listRepeatableKinds() []Kind {
	return []Kind{
		{"frozen archive", 0.5, func(r *Round) any { return run.impairArchive(r, run.archive.SuspendRequests(r.t)) }},
		{"failing archive", 0.5, func(r *Round) any {
			run.archive.IsDown.Store(true)
			return run.impairArchive(r, func() { run.archive.IsDown.Store(false) })
		}},
		{"lying archive", 0, run.alterArchiveReplies},
		{"empty disk of a verifier", 0, func(r *Round) any {
			return r.ReplaceDisks(r.DrawNodes(r.Network.ListNodes(proof.RoleVerifier), 1), false)
		}},
		{"old or empty disk of the read-only node", 0, func(r *Round) any { return r.ReplaceDisks([]string{readOnlyNodeName}, r.Random.IntN(2) == 0) }},
		{"partition of the read-only node", 1, func(r *Round) any { return r.partitionNodes([]string{readOnlyNodeName}, true, true) }},
		{"kill during a join", 0, (*Round).killDuringJoin},
		{"kill during a sync point", 0.2, (*Round).killDuringSyncPoint},
		{"restore from the backup", 0, run.restoreNode},
		{"rotation of a party secret", 0, (*Round).rotateSecret},
	}
}

// impairArchive calls resume after a few seconds, whatever the round's length: a node at its limit rightly commits nothing until then.
func (*combinedRun) impairArchive(r *Round, resume func()) any {
	duration, resumed := 3*time.Second+time.Duration(r.Random.Int64N(int64(7*time.Second))), make(chan struct{})
	time.AfterFunc(duration, func() {
		resume()
		close(resumed)
	})
	r.AddRecoveryStep(func() { <-resumed })
	return duration.Round(time.Millisecond)
}

// alterArchiveReplies flips a bit in a quarter of the replies with an object's content. The stored objects stay intact.
func (run *combinedRun) alterArchiveReplies(r *Round) any {
	r.RecoverNow()
	_, endpoint, _ := strings.Cut(run.archive.DirectURL, "endpoint=http://")
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: endpoint})
	forwarder.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	forwarder.ModifyResponse = func(reply *http.Response) error {
		content, err := io.ReadAll(reply.Body)
		if err == nil && reply.StatusCode < http.StatusMultipleChoices && len(content) > 0 {
			content[rand.IntN(len(content))] ^= 1
			run.Statistics.AddCount("altered replies of the archive", 1)
		}
		err, reply.Body = errors.Join(err, reply.Body.Close()), io.NopCloser(bytes.NewReader(content))
		return err
	}
	intercept := func(response http.ResponseWriter, request *http.Request) bool {
		isAltered := request.Method == http.MethodGet && rand.IntN(4) == 0
		if isAltered {
			forwarder.ServeHTTP(response, request)
		}
		return isAltered
	}
	r.UpdateHistory(func(h *history.History) {
		for _, kind := range []string{"corrupt_state", "corrupt_ledger"} {
			h.Misbehaviors = append(h.Misbehaviors, history.Misbehavior{AlarmKind: kind, Start: r.GetElapsed()})
		}
		// A verifier that joins later can inherit a repair: journal/bugs/inventory-lacks-repaired-batches.md.
		for _, verifier := range r.getProcesses().ListNodes(proof.RoleVerifier) {
			if verifier.Party != completeParty {
				h.Misbehaviors = append(h.Misbehaviors, history.Misbehavior{AlarmKind: "corrupt_ledger", SubjectPrefix: verifier.Name, Start: r.GetElapsed(), End: math.MaxInt64})
			}
		}
	})
	run.archive.Intercept.Store(&intercept)
	return run.impairArchive(r, func() { run.archive.Intercept.Store(nil) })
}

func (run *combinedRun) restoreNode(r *Round) any {
	r.RecoverNow()
	restored := DrawElement(r.Random, r.Network.listReadingNodes())
	run.backup.runWithValidBackup(func() {
		r.TerminateNodes(syscall.SIGKILL, []string{restored.Name})
		r.Network.EraseDisk(restored.Name)
		run.restoredNodes.Store(restored.Name, true)
		clustertest.RunSuccessfully(r.t, "vinterdb", "restore", "--config", restored.ConfigFile, run.backup.path)
	})
	r.RecoverNow()
	r.Network.KillNodes(restored.Name)
	r.Network.BackUpDisk(restored.Name) // A later old disk then fits within the limit.
	run.restoredNodes.Delete(restored.Name)
	r.RecoverNow()
	return restored.Name
}

// rotateSecret follows docs/guide/operations.md, but kills the nodes half of the time.
func (r *Round) rotateSecret() any {
	r.RecoverNow()
	party := DrawElement(r.Random, r.Network.ListParties())
	through, path := r.replicas[party][0], filepath.Join(r.t.TempDir(), "new.secret")
	runUntilExitCode0(r, "key", "rotate-secret", "--config", through.ConfigFile, "--output", path)
	replaceFile(r, loadConfig(r.Session, through).PartySecretFile, path)
	for _, member := range r.Network.GetManifest().ListPartyNodes(party) {
		require.NoError(r.t, r.Network.TerminateNodes(DrawElement(r.Random, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}), member.Name))
		r.Network.StartAll()
	}
	r.RecoverNow()
	return party
}

func runUntilExitCode0(r *Round, arguments ...string) (output string) {
	clustertest.WaitUntil(r.t, func() error {
		result := clustertest.RunCommand(r.t, "vinterdb", arguments...)
		if output = result.Stdout; result.ExitCode != 0 {
			return fmt.Errorf("vinterdb %q: %s", arguments, result.Stderr)
		}
		return nil
	})
	return output
}

func loadConfig(s *Session, member cluster.Node) nodeconfig.Config {
	config, err := nodeconfig.Load(member.ConfigFile)
	require.NoError(s.t, err)
	return config
}

func replaceFile(r *Round, destination, source string) {
	content, err := os.ReadFile(source)
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(destination, content, 0o600))
}

// admitParty gives the new party's keys to its planned nodes, so that the proxies apply to them. They join while the clients run.
func (run *combinedRun) admitParty(r *Round) any {
	r.RecoverNow()
	processes, directory := r.getProcesses(), filepath.Join(r.t.TempDir(), admittedParty)
	verifier, replica := processes.GetNode(admittedParty+"-verifier"), processes.GetNode(admittedParty+"-replica1")
	// A planned node's peer port follows its HTTP port by the number of nodes.
	getPeerAddress := func(member cluster.Node) string {
		var port int
		_, err := fmt.Sscanf(loadConfig(r.Session, member).HTTP.Listen, "127.0.0.1:%d", &port)
		require.NoError(r.t, err)
		return fmt.Sprint("127.0.0.1:", port+len(processes.Nodes))
	}
	clustertest.RunSuccessfully(r.t, "vinterdb", "key", "init-party", admittedParty, "--output", directory, "--verifier", getPeerAddress(verifier), "--replica", getPeerAddress(replica))
	replaceFile(r, processes.GetKeyFile(admittedParty), filepath.Join(directory, governance.AdminKeyFileName))
	submitArguments := processes.ApproveProposal("party1-replica1", "admit", filepath.Join(directory, governance.DescriptorFileName))
	targets := r.FindLeader()
	r.interruptCommand(targets, submitArguments...)
	var submission struct{ Height uint64 }
	require.NoError(r.t, json.Unmarshal([]byte(runUntilExitCode0(r, append(submitArguments, "--json")...)), &submission))
	r.UpdateHistory(func(h *history.History) { h.AdmissionHeights[admittedParty] = submission.Height })
	for _, member := range []cluster.Node{verifier, replica} {
		replaceFile(r, processes.GetKeyFile(member.Name), filepath.Join(directory, member.Name+".key"))
		clustertest.RunSuccessfully(r.t, "vinterdb", "proposal", "install", submitArguments[2], "--config", member.ConfigFile)
		require.NoError(r.t, processes.StartNode(member.Name))
	}
	for _, member := range []cluster.Node{verifier, replica} {
		ctx, cancel := context.WithTimeout(r.t.Context(), r.Network.catchUpTimeout)
		require.NoError(r.t, processes.WaitUntilReady(ctx, member.Name))
		cancel()
	}
	r.RunWithoutClients(func() { processes.publishNodes(true) })
	r.RecoverNow()
	return fmt.Sprint(admittedParty, " at height=", submission.Height, ", while ", targets, " restarts")
}

// measureDirectory omits what docs/guide/archive.md exempts from the limit.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error { // A file may vanish.
		if err == nil && info.Name() == "state.damaged" {
			return filepath.SkipDir
		} else if err == nil && !info.IsDir() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}

// watchLimits measures twice, because one walk can meet a file under two names.
func (run *combinedRun) watchLimits(ctx context.Context, _ *rand.Rand) {
	for notify.Sleep(ctx, 500*time.Millisecond) == nil {
		for _, member := range run.Network.ListAllNodes() {
			if member.Role == proof.RoleLog || member.Party == completeParty {
				continue
			}
			byteCount := min(measureDirectory(member.DataDirectory), measureDirectory(member.DataDirectory))
			if _, isRestored := run.restoredNodes.Load(member.Name); isRestored {
				continue
			}
			run.Statistics.AddCount("samples of a limited disk", 1)
			if byteCount > *combinedLimitMiB<<20 && run.errorCount.Add(1) <= maximumReportedErrors {
				run.t.Errorf("%v: the data directory of %s has %d bytes, above storage.max_local_mib=%d", run.GetElapsed(), member.Name, byteCount, *combinedLimitMiB)
			}
		}
	}
}

// requireFeatureUse fails a run that has not exercised a feature, because its checks would then be empty.
func (run *combinedRun) requireFeatureUse() {
	for _, member := range slices.Concat(run.Network.listReadingNodes(), run.Network.ListNodes(proof.RoleVerifier)) {
		metrics, err := member.GetMetrics(run.t.Context())
		require.NoError(run.t, err)
		for _, name := range []string{"archive_reads_total", "witness_bytes_total", "bases_in_runs"} {
			run.Statistics.AddCount("since the nodes' last start: "+name, int(metrics["vinterdb_"+name]))
		}
		log, err := os.ReadFile(member.LogFile)
		require.NoError(run.t, err)
		run.Statistics.AddCount("joins from a base", bytes.Count(log, []byte("joined from the base")))
	}
	run.Statistics.AddCount("archive requests", int(run.archive.RequestCount.Load()))
	for _, name := range []string{
		"since the nodes' last start: archive_reads_total", "since the nodes' last start: witness_bytes_total", "since the nodes' last start: bases_in_runs",
		"replica nodes with pruned history", "joins from a base", "writes denied by a rule in the ledger", "erasure requests for offers", "erased payloads searched for",
		"exports during the faults", "backups during the faults", "resumptions after a row of a snapshot", "schema jobs on evicted rows", "writes refused by the read-only node",
		"outcomes settled by a retry with the idempotency key", "faults: admission", commitHintCounter,
	} {
		assert.Positive(run.t, run.Statistics.Counts[name], name)
	}
}
