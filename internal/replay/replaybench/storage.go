package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/notify"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// storageReport describes the stored state. The times are for uniformly chosen versions, after a restart.
type storageReport struct {
	Versions                uint64  `json:"versions"`
	LogBytesPerVersion      float64 `json:"log_bytes_per_version"`
	IndexBytesPerVersion    float64 `json:"index_bytes_per_version"`
	KeyIndexBytesPerVersion float64 `json:"key_index_bytes_per_version,omitzero"`
	PointRead               latency `json:"point_read_us"`
	PastRead                latency `json:"past_read_us"`
	// VersionProof is the storage work of a row proof: the inclusion paths of a version and its successor.
	VersionProof latency `json:"version_proof_us"`
}

type latency struct {
	Median int64 `json:"p50"`
	P99    int64 `json:"p99"`
}

// visitStateFiles skips the files that a compaction deletes meanwhile.
func (run *benchmark) visitStateFiles(subdirectory string, visit func(path string, size int64) error) error {
	return filepath.Walk(filepath.Join(run.directory, "state", subdirectory), func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && info.Size() > 0 {
			err = visit(path, info.Size())
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// runWithEviction calls measure. With --evict-page-cache it keeps dropping the state's files from the
// operating system's cache meanwhile, so that only --cache-mib of them are in memory.
func (run *benchmark) runWithEviction(ctx context.Context, measure func() error) error {
	if !run.options.evictsPageCache {
		return measure()
	}
	if err := run.visitStateFiles("", evictFile); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var eviction errgroup.Group
	eviction.Go(func() (err error) {
		for err == nil && notify.Sleep(ctx, time.Second) == nil {
			err = run.visitStateFiles("", evictFile)
		}
		return err
	})
	err := measure()
	cancel()
	return errors.Join(err, eviction.Wait())
}

// sampleVersions chooses versions uniformly over all tables.
func (run *benchmark) sampleVersions() (samples []state.Change, versionCount uint64, err error) {
	const sampleCount = 3000
	snapshot, random := run.store.Snapshot(), rand.New(rand.NewPCG(run.options.seed, 0))
	var ids []table.ID
	var ends []uint64
	for _, id := range snapshot.ListTableIDs() {
		versionCount += snapshot.VersionCount(id)
		ids, ends = append(ids, id), append(ends, versionCount)
	}
	for range sampleCount {
		number := 1 + random.Uint64N(versionCount)
		tableIndex, _ := slices.BinarySearch(ends, number)
		version, err := run.store.ReadVersion(ids[tableIndex], proof.VersionIndex(ends[tableIndex]-number))
		if err != nil {
			return nil, 0, err
		}
		samples = append(samples, state.Change{Table: ids[tableIndex], Version: version})
	}
	return samples, versionCount, nil
}

// measureStorage fills in result, whose Versions is set. Each kind of read gets its own third of samples.
func (run *benchmark) measureStorage(result *storageReport, samples []state.Change) (err error) {
	measureBytes := func(subdirectory string) float64 {
		var total int64
		err = errors.Join(err, run.visitStateFiles(subdirectory, func(_ string, size int64) error { total += size; return nil }))
		return math.Round(10*float64(total)/float64(result.Versions)) / 10
	}
	durations := make([]int64, len(samples)/3)
	measureReads := func(read func(state.Change) error) latency {
		for index := range durations {
			start := time.Now()
			if err == nil {
				err = read(samples[index])
			}
			durations[index] = time.Since(start).Microseconds()
		}
		samples = samples[len(durations):]
		slices.Sort(durations)
		return latency{durations[len(durations)/2], durations[len(durations)*99/100]}
	}
	result.LogBytesPerVersion, result.IndexBytesPerVersion = measureBytes("logs"), measureBytes("index")
	result.KeyIndexBytesPerVersion = measureBytes(keyIndexSubdirectory)
	result.PointRead = measureReads(func(sample state.Change) error { return run.readSample(sample, run.store.Height()) })
	result.PastRead = measureReads(func(sample state.Change) error { return run.readSample(sample, sample.Height) })
	result.VersionProof = measureReads(run.proveSample)
	return err
}

func (run *benchmark) readSample(sample state.Change, height proof.Height) error {
	snapshot, err := run.store.SnapshotAt(height)
	if err != nil {
		return err
	}
	version, found, err := snapshot.GetVersion(sample.Table, sample.Key)
	if err == nil && (!found || version.Index < sample.Index || version.Height > height) {
		return fmt.Errorf("table=%d key=%x: version=%d is not the newest at height=%d", sample.Table, sample.Key, version.Index, height)
	}
	return err
}

func (run *benchmark) proveSample(sample state.Change) error {
	tree, size := run.store.VersionTree(sample.Table), run.store.Snapshot().VersionCount(sample.Table)
	if _, err := merkle.ProveInclusion(tree, uint64(sample.Index), size); err != nil {
		return err
	}
	successor, found, err := run.store.FindSuccessor(sample.Table, sample.Version)
	if found {
		_, err = merkle.ProveInclusion(tree, uint64(successor.Index), size)
	}
	return err
}
