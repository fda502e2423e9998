package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

// storageReport describes the stored state. The times are for uniformly chosen rows.
type storageReport struct {
	Versions                uint64  `json:"versions"`
	LogBytesPerVersion      float64 `json:"log_bytes_per_version"`
	IndexBytesPerVersion    float64 `json:"index_bytes_per_version"`
	KeyIndexBytesPerVersion float64 `json:"key_index_bytes_per_version,omitzero"`
	// ArchiveBytesPerVersion is that of the base runs, and BaseRunBytesPerVersion that of their local directories and filters.
	ArchiveBytesPerVersion float64 `json:"archive_bytes_per_version,omitzero"`
	BaseRunBytesPerVersion float64 `json:"base_run_bytes_per_version,omitzero"`
	PointRead              latency `json:"point_read_us,omitzero"`
	// A proof is built, encoded as JSON and verified, at the newest countersigned height.
	RowProof     latency `json:"row_proof_us,omitzero"`
	AbsenceProof latency `json:"absence_proof_us,omitzero"`
}

type latency struct {
	Median int64 `json:"p50"`
	P99    int64 `json:"p99"`
	Max    int64 `json:"max"`
}

// summarizeLatencies sorts samples.
func summarizeLatencies(samples []int64) latency {
	if len(samples) == 0 {
		return latency{}
	}
	slices.Sort(samples)
	return latency{samples[len(samples)/2], samples[len(samples)*99/100], samples[len(samples)-1]}
}

// visitFiles skips the files that a compaction deletes meanwhile.
func visitFiles(directory string, visit func(path string, size int64) error) error {
	return filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && info.Size() > 0 {
			err = visit(path, info.Size())
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// measureStorage times reads only for a generated ledger, whose keys are known without reading the rows.
func (run *benchmark) measureStorage(ctx context.Context) (result storageReport, err error) {
	snapshot := run.store.Snapshot()
	for _, id := range snapshot.ListTableIDs() {
		result.Versions += snapshot.VersionCount(id)
	}
	measureBytes := func(directory ...string) float64 {
		var total int64
		err = errors.Join(err, visitFiles(run.getPath(filepath.Join(directory...)), func(_ string, size int64) error { total += size; return nil }))
		return math.Round(10*float64(total)/float64(result.Versions)) / 10
	}
	result.LogBytesPerVersion, result.IndexBytesPerVersion = measureBytes(stateDirectoryName, "logs"), measureBytes(stateDirectoryName, "runs")
	result.KeyIndexBytesPerVersion = measureBytes(keyIndexDirectoryName)
	result.ArchiveBytesPerVersion, result.BaseRunBytesPerVersion = measureBytes(archiveDirectoryName), measureBytes(stateDirectoryName, "base-runs")
	if run.generator == nil || run.options.readCount < 1 {
		return result, err
	}

	sampleCount := run.options.readCount
	random := rand.New(rand.NewPCG(^run.options.seed, uint64(snapshot.Height())))
	measureReads := func(read func(schema *table.Schema, key int64) error) latency {
		durations := make([]int64, sampleCount)
		for index := 0; index < sampleCount && err == nil; index++ {
			id, key := run.generator.DrawLoadedRow(random)
			start := time.Now()
			err = read(snapshot.Catalog().GetSchema(id), key)
			durations[index] = time.Since(start).Microseconds()
		}
		return summarizeLatencies(durations)
	}
	result.PointRead = measureReads(run.readRow)
	if err != nil || run.keyIndex == nil {
		return result, err
	}
	err = run.waitForStatement(ctx, snapshot.Height()) // An earlier statement may lack the last loaded rows.
	prover := audit.NewProver(audit.Source{
		Ledger: run.ledger, State: run.store, KeyIndex: run.keyIndex,
		GetStatement: func() (proof.QuorumStatement, bool) { return *run.statement.Load(), true },
	})
	defer prover.Close()
	result.RowProof = measureReads(func(schema *table.Schema, key int64) error {
		return run.proveKey(ctx, prover, schema.QualifiedName(), fmt.Sprint(key), 1)
	})
	result.AbsenceProof = measureReads(func(*table.Schema, int64) error {
		return run.proveKey(ctx, prover, "trade.shipment_events", fmt.Sprintf("0x%016x%016x", random.Uint64(), random.Uint64()), 0)
	})
	return result, err
}

func (run *benchmark) waitForStatement(ctx context.Context, height proof.Height) (err error) {
	for err == nil && (run.statement.Load() == nil || run.statement.Load().LastHeight < height) {
		err = notify.Sleep(ctx, 10*time.Millisecond)
	}
	return err
}

func (run *benchmark) readRow(schema *table.Schema, key int64) error {
	_, found, err := run.store.Snapshot().GetVersion(schema.ID, schema.AppendPrimaryKey(nil, []table.Value{table.NewInt(key)}))
	if err == nil && !found {
		return fmt.Errorf("table=%s lacks key=%d", schema.Name, key)
	}
	return err
}

func (run *benchmark) proveKey(ctx context.Context, prover *audit.Prover, tableName, key string, expectedRowCount int) error {
	document, err := prover.ProveRows(ctx, audit.Query{Table: tableName, Key: []string{key}, Height: run.statement.Load().LastHeight})
	if err != nil {
		return err
	}
	content, err := json.Marshal(document)
	if err != nil {
		return err
	}
	verified, err := offline.VerifyDocument(run.ledger.Membership().NewTrust(), content)
	if err == nil && len(verified.Rows) != expectedRowCount {
		return fmt.Errorf("proof of table=%s key=%s: expected %d rows, actual %d", tableName, key, expectedRowCount, len(verified.Rows))
	}
	return err
}
