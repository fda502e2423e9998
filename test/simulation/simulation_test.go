package simulation

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/test/fault"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "first seed")
	seedCount   = flag.Uint64("seeds", 16, "number of seeds")
	runDuration = flag.Duration("duration", 0, "start further seeds until this time has passed")
	faultCount  = flag.Int("faults", 8, "number of faults per seed")
	kindPattern = flag.String("kinds", "", "regular expression that selects the kinds of faults by name")
	threadCount = flag.Int("threads", 1, "GOMAXPROCS of each seed")
	logLevel    = new(slog.Level)
	// seedDirectory is set in the process that runs one seed.
	seedDirectory = flag.String("seed-directory", "", "run -seed in this process, with its files in this empty directory")
)

func init() { flag.TextVar(logLevel, "log-level", slog.LevelInfo, "level of the nodes' logs") }

const statisticsFileName = "statistics.json"

// Each seed has its own process, because a panic or a stopped clock ends it, and because the channels
// of shared compressors belong to the first virtual clock that uses them.
func TestGuaranteesHoldInSimulation(t *testing.T) {
	if *seedDirectory != "" {
		runSeed(t, drawPlan(*firstSeed), func(s *simulation) {
			kinds := s.selectKinds(regexp.MustCompile(*kindPattern))
			// Consecutive seeds start with different kinds, so that the default number of them covers all.
			const firstKindCount = 3
			var firstKinds []fault.Kind
			for index := range uint64(firstKindCount) {
				firstKinds = append(firstKinds, kinds[(s.plan.seed*firstKindCount+index)%uint64(len(kinds))])
			}
			s.InjectFaults(s.plan.newRandom(streamFaults), firstKinds, kinds, *faultCount)
			s.CheckHistory(*seedDirectory)
		})
		return
	}
	totals, deadline := fault.NewStatistics(), time.Now().Add(*runDuration)
	var seeds errgroup.Group
	seeds.SetLimit(max(1, runtime.GOMAXPROCS(0) / *threadCount))
	for seed := *firstSeed; seed-*firstSeed < *seedCount || time.Now().Before(deadline); seed++ {
		seeds.Go(func() error {
			t.Run(fmt.Sprint("seed", seed), func(child *testing.T) { runSeedProcess(child, t.Name(), seed, totals) })
			return nil
		})
	}
	require.NoError(t, seeds.Wait())
	t.Logf("totals:\n%v", totals)
}

// runSeedProcess runs the named test for one seed in a new process. It prints the output, which has the fault
// schedule, after a failure or if there is only one seed.
func runSeedProcess(t *testing.T, testName string, seed uint64, totals *fault.Statistics) {
	directory, err := os.MkdirTemp("", fmt.Sprintf("vinterdb-simulation-%d-", seed))
	require.NoError(t, err)
	arguments := []string{fmt.Sprint("-seed=", seed)}
	flag.Visit(func(set *flag.Flag) {
		if slices.Contains([]string{"faults", "kinds", "threads", "log-level"}, set.Name) {
			arguments = append(arguments, fmt.Sprintf("-%s=%s", set.Name, set.Value))
		}
	})
	// In a deterministic run, a goroutine that spins also stops the watchdog.
	ctx, cancel := context.WithTimeout(t.Context(), maxTickDuration*time.Duration(1+*faultCount))
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], append(arguments, "-test.v", "-test.run=^"+testName+"$", "-seed-directory="+directory)...)
	command.Env, command.SysProcAttr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *threadCount), "TMPDIR="+directory), cluster.NewChildAttributes()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) } // It prints all goroutines.
	if isDeterministic {
		command.Env = append(command.Env, "GOGC=off") // See collectGarbageWhileIdle.
	}
	output, err := command.CombinedOutput()
	totals.AddCount("seeds", 1)
	if err != nil {
		totals.AddCount("seeds that failed", 1)
		t.Fatalf("%v; the nodes' logs are in %s; repeat it with the arguments %q\n%s", err, directory, append(arguments, "-seeds=1"), output)
	}
	if *seedCount == 1 && *runDuration == 0 {
		t.Logf("%s", output)
	}
	content, err := os.ReadFile(filepath.Join(directory, statisticsFileName))
	require.NoError(t, err)
	statistics := fault.NewStatistics()
	require.NoError(t, json.Unmarshal(content, statistics))
	totals.Merge(statistics)
	totals.AddDuration("CPU time of a seed", command.ProcessState.UserTime()+command.ProcessState.SystemTime())
	require.NoError(t, os.RemoveAll(directory))
}

// simulation is one seed's network with its clients.
type simulation struct {
	*fault.Session
	*network
	lastMarkerID       int64
	hasAccusedVerifier bool
	// recentlyReplaced holds the names of the log nodes that were replaced within the trust period.
	recentlyReplaced map[string]bool
}

// runSeed starts the network and calls runSchedule. synctest fails the test if a
// goroutine of any node is left after that.
func runSeed(t *testing.T, planned plan, runSchedule func(*simulation)) {
	statistics := fault.NewStatistics()
	t.Log(planned)
	cryptotest.SetGlobalRandom(t, planned.seed)
	clock := &watchdog{outputDirectory: *seedDirectory}
	go clock.watchTicks(t.Context())
	synctest.Test(t, func(t *testing.T) {
		go clock.countTicks(t.Context())
		if isDeterministic {
			go collectGarbageWhileIdle(t.Context())
		}
		n := newNetwork(t, planned, *seedDirectory)
		s := &simulation{Session: fault.NewSession(t, n, planned.workload, statistics), network: n, recentlyReplaced: map[string]bool{}}
		require.Zero(t, statistics.Counts[fault.SetupRetryCounter], "errors of a ready node without faults")
		_, err := s.Network.Dial("party1-replica1").Exec("CREATE TABLE markers (id BIGINT PRIMARY KEY, repetitions BIGINT NOT NULL)")
		require.NoError(t, err)
		runSchedule(s)
		statistics.AddCount("virtual seconds", int(s.GetElapsed().Seconds()))
	})
	content, err := json.Marshal(statistics)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(*seedDirectory, statisticsFileName), content, 0o600))
}

func (s *simulation) selectKinds(pattern *regexp.Regexp) []fault.Kind {
	kinds := slices.Concat(fault.CommonKinds, s.listLinkFaults(), s.listDiskFaults(), s.listOutageFaults(),
		s.listMembershipFaults(), s.listForkFaults(), s.listBranchFaults(), s.listDishonestPartyFaults())
	kinds = slices.DeleteFunc(kinds, func(kind fault.Kind) bool { return !pattern.MatchString(kind.Name) })
	require.NotEmpty(s.t, kinds, "-kinds=%s matches no kind of fault", pattern)
	return kinds
}
