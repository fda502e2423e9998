package audit

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxRewoundVersions bounds the versions by which an export moves the stored bitmap back, because
	// each can pin one bitmap leaf in memory.
	maxRewoundVersions = 1 << 16
	// leavesPerScan bounds the bitmap that one scan of the keys rebuilds to 256 MiB, or 2^31 versions.
	leavesPerScan = 1 << 20
)

// WriteExport writes a claim.ExportDocument as one line of JSON, followed by its version stream.
func (prover *Prover) WriteExport(ctx context.Context, query Query, output io.Writer) error {
	exporter := exporter{ctx: ctx, prover: prover, store: prover.source.State}
	document, err := buildDocument(ctx, prover, &query, func(builder *builder) *claim.ExportDocument {
		subject, schema := builder.proveSubject(claim.TypeExport)
		if schema == nil {
			return nil
		}
		exporter.snapshot, exporter.disclosure, exporter.id = builder.snapshot, builder.disclosure, schema.ID
		if query.Disclose && schema.HasConfidentialColumns() {
			exporter.disclosedSchema = schema
		}
		exported := builder.proveState(builder.snapshot.Height())
		return &claim.ExportDocument{
			Subject: subject, ExportedState: exported.StateProof, Table: builder.proveTable(exported, exporter.id), HasDisclosures: exporter.disclosedSchema != nil,
		}
	})
	if err != nil {
		return err
	}
	verified, err := document.Verify(prover.trust)
	if err != nil {
		return newSelfCheckError(err)
	}
	if err := json.NewEncoder(output).Encode(document); err != nil {
		return err
	}
	return exporter.writeCheckedStream(verified, output)
}

type exporter struct {
	ctx        context.Context
	store      *state.Store
	snapshot   *state.Snapshot
	id         table.ID
	writer     claim.StreamWriter
	disclosure *disclosureChecker
	prover     *Prover
	// disclosedSchema is nil unless the export has disclosures.
	disclosedSchema *table.Schema
}

func (exporter *exporter) writeStream() (err error) {
	versionCount := exporter.snapshot.VersionCount(exporter.id)
	leafCount, laterCount := proof.CountBitmapLeaves(versionCount), exporter.store.Snapshot().VersionCount(exporter.id)-versionCount
	// Both ways cost O(keys), but the stored bitmap saves one random read per key.
	if laterCount <= maxRewoundVersions && laterCount+leafCount <= exporter.snapshot.RowCount(exporter.id) {
		err = exporter.writeFromBitmap(leafCount)
	} else {
		for firstLeaf := uint64(0); firstLeaf < leafCount && err == nil; firstLeaf += leavesPerScan {
			err = exporter.writeFromScan(firstLeaf)
		}
	}
	if err != nil {
		return err
	}
	return exporter.writer.Finish(versionCount)
}

func (exporter *exporter) writeFromBitmap(leafCount uint64) error {
	bitmap, err := exporter.store.OpenBitmap(exporter.id, exporter.snapshot.Height())
	if err != nil {
		return err
	}
	defer bitmap.Close()
	for leafIndex := range leafCount {
		leaf, err := bitmap.ReadLeaf(leafIndex)
		if err == nil {
			err = exporter.writeLeaf(leafIndex, &leaf)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeFromScan rebuilds leavesPerScan leaves from the newest version of each key and writes them.
func (exporter *exporter) writeFromScan(firstLeaf uint64) error {
	leaves := map[uint64]*proof.BitmapLeaf{}
	err := exporter.snapshot.RebuildLiveBits(exporter.ctx, exporter.id, func(index proof.VersionIndex, isLive bool) {
		if leafIndex := uint64(index / proof.BitmapLeafBits); leafIndex >= firstLeaf && leafIndex < firstLeaf+leavesPerScan {
			if leaves[leafIndex] == nil {
				leaves[leafIndex] = new(proof.BitmapLeaf)
			}
			if isLive {
				leaves[leafIndex].Set(index)
			} else {
				leaves[leafIndex].Clear(index)
			}
		}
	})
	if err != nil {
		return err
	}
	for _, leafIndex := range slices.Sorted(maps.Keys(leaves)) {
		if err := exporter.writeLeaf(leafIndex, leaves[leafIndex]); err != nil {
			return err
		}
	}
	return exporter.ctx.Err()
}

// writeLeaf writes the live versions of one leaf, reading each run of adjacent ones sequentially.
func (exporter *exporter) writeLeaf(leafIndex uint64, leaf *proof.BitmapLeaf) error {
	leafEnd := proof.VersionIndex(leafIndex+1) * proof.BitmapLeafBits
	for begin := leafEnd - proof.BitmapLeafBits; begin < leafEnd; begin++ {
		if !leaf.IsLive(begin) {
			continue
		}
		end := begin + 1
		for end < leafEnd && leaf.IsLive(end) {
			end++
		}
		for version, err := range exporter.store.ReadVersions(exporter.id, begin, end) {
			if err == nil {
				err = exporter.disclosure.checkVersion(exporter.id, version, exporter.snapshot.Height())
			}
			if err == nil {
				err = exporter.writer.WriteVersion(version.Index, version.Encoded)
			}
			if err == nil && exporter.disclosedSchema != nil {
				err = exporter.writeDisclosures(&version)
			}
			if err != nil {
				return err
			}
		}
		begin = end
	}
	return exporter.ctx.Err()
}
