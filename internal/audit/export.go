package audit

import (
	"context"
	"encoding/json"
	"io"
	"math"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// WriteExport writes a claim.ExportDocument as one line of JSON, followed by its version stream.
func (prover *Prover) WriteExport(ctx context.Context, query Query, output io.Writer) error {
	exporter := exporter{ctx: ctx, prover: prover, store: prover.source.State}
	var snapshot *state.Snapshot
	document, err := buildDocument(ctx, prover, &query, func(builder *builder) *claim.ExportDocument {
		subject, schema := builder.proveSubject(claim.TypeExport)
		if schema == nil {
			return nil
		}
		snapshot, exporter.disclosure, exporter.id = builder.snapshot, builder.disclosure, schema.ID
		exported := builder.proveState(builder.snapshot.Height())
		return &claim.ExportDocument{
			Subject: subject, ExportedState: exported.StateProof, Table: builder.proveTable(exported, exporter.id), HasDisclosures: query.Disclose && schema.HasConfidentialColumns(),
		}
	})
	if err != nil {
		return err
	}
	verified, err := document.Verify(prover.getTrust())
	if err != nil {
		return newSelfCheckError(err)
	}
	if verified.HasDisclosures {
		exporter.findDisclosedSchema = func(*proof.Version) *table.Schema { return verified.Schema }
	}
	if err := json.NewEncoder(output).Encode(document); err != nil {
		return err
	}
	if err := exporter.selectLiveVersions(snapshot); err != nil {
		return err
	}
	return exporter.writeCheckedStream(output, func(stream io.Reader) error {
		return verified.VerifyStream(stream, func([]table.Value) error { return nil })
	})
}

// exporter writes one version stream.
type exporter struct {
	ctx   context.Context
	store *state.Store
	id    table.ID
	// The stream has the versions [begin, end) that are in live, or all of them if that is nil. It leads to the tree of versionCount versions.
	begin, end   proof.VersionIndex
	live         *claim.VersionSet
	versionCount uint64
	// disclosure, unless nil, checks each version, which is live at liveHeight.
	disclosure *disclosureChecker
	liveHeight proof.Height
	// findDisclosedSchema is nil unless the stream has disclosures, which need prover.
	findDisclosedSchema func(*proof.Version) *table.Schema
	prover              *Prover

	writer claim.StreamWriter
}

// selectLiveVersions makes the stream the complete one of snapshot.
func (exporter *exporter) selectLiveVersions(snapshot *state.Snapshot) (err error) {
	exporter.versionCount, exporter.liveHeight = snapshot.VersionCount(exporter.id), snapshot.Height()
	exporter.begin, exporter.end = 0, proof.VersionIndex(exporter.versionCount)
	exporter.live, err = findLiveVersions(exporter.ctx, exporter.store, snapshot, exporter.id)
	return err
}

// blockLength is the size of the smallest subtrees whose roots stay local if their versions are evicted. The cover of a live version
// needs other versions of its block, so the archive supplies whole blocks.
const blockLength = 1 << coldlog.KeptLevel

func (exporter *exporter) selectBlockWord(wordIndex uint64) uint64 {
	first := proof.VersionIndex(wordIndex*64) / blockLength * blockLength
	if end := min(first+blockLength, exporter.end); exporter.live != nil && exporter.live.FindNext(first, end) == end {
		return 0
	}
	return math.MaxUint64
}

// writeStream reads the versions in ascending order, and each run of adjacent ones with one cursor.
func (exporter *exporter) writeStream(output io.Writer) error {
	advancePrefetcher := exporter.store.PrefetchVersions(exporter.id, exporter.end, countExportWorkers(), exporter.selectBlockWord)
	exporter.writer = claim.StreamWriter{Output: output, VersionTree: exporter.store.VersionTree(exporter.id)}
	for begin, blockEnd := exporter.begin, exporter.begin; begin < exporter.end; {
		if begin >= blockEnd {
			advancePrefetcher(begin)
			blockEnd = begin + blockLength
		}
		end := min(exporter.end, begin+blockLength)
		if exporter.live != nil {
			begin = exporter.live.FindNext(begin, exporter.end)
			for end = begin; end < min(exporter.end, begin+blockLength) && exporter.live.Contains(end); {
				end++
			}
		}
		if err := exporter.writeVersions(begin, end); err != nil {
			return err
		}
		begin = end
	}
	return exporter.writer.Finish(exporter.versionCount)
}

func (exporter *exporter) writeVersions(begin, end proof.VersionIndex) error {
	for version, err := range exporter.store.ReadVersions(exporter.id, begin, end) {
		if err == nil && exporter.disclosure != nil {
			err = exporter.disclosure.checkVersion(exporter.id, version, exporter.liveHeight)
		}
		if err == nil {
			err = exporter.writer.WriteVersion(version.Index, version.Encoded)
		}
		if err == nil && exporter.findDisclosedSchema != nil {
			err = exporter.writeDisclosures(version.Version)
		}
		if err != nil {
			return err
		}
	}
	return exporter.ctx.Err()
}
