package simulation

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

const (
	virtualTickInterval = 100 * time.Millisecond
	inspectionInterval  = 2 * time.Second
	// maxTickDuration is the real time that one tick may take. It allows for a heavily loaded machine.
	maxTickDuration = 2 * time.Minute
	maxDumpSize     = 256 << 20
	hangExitCode    = 3
)

var (
	// A goroutine in any other state may still make progress.
	waitingStatePattern = regexp.MustCompile(`^goroutine \d+ \[(sync\.(RW)?Mutex|select|chan )`)
	sourceLinePattern   = regexp.MustCompile(`\S+\.go:\d+`)
	// methodPattern matches a method of the product, and captures its type.
	methodPattern = regexp.MustCompile(`(vinterdb/internal/\S+?\.\(\*\w+\))\.\w+`)
)

// watchdog ends the process when virtual time stops, which it does while any goroutine runs or waits for a mutex.
type watchdog struct {
	outputDirectory string
	tickCount       atomic.Int64
}

// countTicks runs on the virtual clock.
func (w *watchdog) countTicks(ctx context.Context) {
	for notify.Sleep(ctx, virtualTickInterval) == nil {
		w.tickCount.Add(1)
	}
}

// collectGarbageWhileIdle replaces the concurrent collector, whose timing would reorder goroutines. It runs on the virtual clock.
func collectGarbageWhileIdle(ctx context.Context) {
	for notify.Sleep(ctx, time.Second) == nil {
		synctest.Wait()
		runtime.GC()
	}
}

// watchTicks runs on the real clock.
func (w *watchdog) watchTicks(ctx context.Context) {
	wasDeadlock := false
	lastCount, lastTickTime := w.tickCount.Load(), time.Now()
	for notify.Sleep(ctx, inspectionInterval) == nil {
		if count := w.tickCount.Load(); count != lastCount {
			lastCount, lastTickTime, wasDeadlock = count, time.Now(), false
			continue
		}
		buffer := make([]byte, maxDumpSize)
		dump := string(buffer[:runtime.Stack(buffer, true)])
		report, isDeadlock := describeStoppedClock(dump)
		if isDeadlock && wasDeadlock || time.Since(lastTickTime) > maxTickDuration {
			path := filepath.Join(w.outputDirectory, "goroutines.txt")
			fmt.Printf("virtual time has stopped after %v; all goroutines are in %s (error: %v)\n\n%s\n",
				time.Duration(lastCount)*virtualTickInterval, path, os.WriteFile(path, []byte(dump), 0o600), report)
			os.Exit(hangExitCode)
		}
		wasDeadlock = isDeadlock
	}
}

// describeStoppedClock selects from dump the goroutines that keep time from advancing, and the likely holders of their mutex.
func describeStoppedClock(dump string) (report string, isDeadlock bool) {
	var blocking, durable []string
	for goroutine := range strings.SplitSeq(dump, "\n\n") {
		if header, _, _ := strings.Cut(goroutine, "\n"); strings.Contains(header, "(durable)") {
			durable = append(durable, goroutine)
		} else if strings.Contains(header, "synctest bubble") || strings.Contains(goroutine, "vinterdb/internal/") {
			// A goroutine leaves its bubble while it starts or assists a garbage collection, and may hold a mutex meanwhile.
			blocking = append(blocking, goroutine)
		}
	}
	report = fmt.Sprintf("%d goroutines run, or wait for a mutex or a package-level channel:\n\n%s", len(blocking), formatRarestStacks(blocking))
	if len(blocking) == 0 || slices.ContainsFunc(blocking, func(goroutine string) bool { return !waitingStatePattern.MatchString(goroutine) }) {
		return report, false
	}
	for _, methodOrType := range methodPattern.FindStringSubmatch(blocking[0]) {
		if holders := slices.DeleteFunc(slices.Clone(durable), func(goroutine string) bool { return !strings.Contains(goroutine, methodOrType) }); len(holders) > 0 {
			return fmt.Sprintf("%s\n\nThe holder probably waits for time or the network in %s:\n\n%s", report, methodOrType, formatRarestStacks(holders)), true
		}
	}
	return report, true
}

// formatRarestStacks returns one goroutine for each of the rarest call stacks.
func formatRarestStacks(goroutines []string) string {
	const maxStackCount = 3
	byStack := map[string][]string{}
	for _, goroutine := range goroutines {
		stack := strings.Join(sourceLinePattern.FindAllString(goroutine, -1), " ")
		byStack[stack] = append(byStack[stack], goroutine)
	}
	var examples []string
	for _, group := range slices.SortedFunc(maps.Values(byStack), func(left, right []string) int { return len(left) - len(right) }) {
		examples = append(examples, group[0])
	}
	return strings.Join(examples[:min(len(examples), maxStackCount)], "\n\n")
}
