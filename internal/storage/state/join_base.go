package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A store that adopts base runs and has Options.MaxLocalBytes joins from a base: at the last boundary of a list of runs in
// effect, which then are its whole indexes. It reads no offloaded version and sorts nothing. Such a plan is a durable record
// with that list, and a join plan for its boundary. It must come from the party's own nodes, because no root covers its row counts.
// A store that builds base runs takes the list and the row counts from its Inventory instead.

// planKind says where a join plan starts, and what it omits.
type planKind uint8

const (
	// planLiveRows starts with the conflict window of planRequest.rootHeight.
	planLiveRows planKind = iota
	// planFromBase starts at the last boundary in effect there.
	planFromBase
	// planComplete starts at planRequest.rootHeight, and has the dropped tables too. It has no list of runs, and any party can supply it.
	planComplete
)

// planRequest selects a join plan.
type planRequest struct {
	rootHeight proof.Height
	kind       planKind
	// maxRowCount, unless 0, says that the receiver waits for a planFromBase if there are more rows and a base is in effect.
	maxRowCount uint64
}

func (request planRequest) encode() (ExportKind, []byte) {
	encoded := canon.AppendUvarint(nil, request.rootHeight)
	if request.kind == planLiveRows {
		return ExportPlan, canon.AppendUvarint(encoded, request.maxRowCount) // The previous release ignores that, and does not send it.
	}
	return ExportBasePlan, append(encoded, byte(request.kind))
}

func decodePlanRequest(kind ExportKind, encoded []byte) (planRequest, error) {
	reader := canon.NewReader(encoded)
	request := planRequest{rootHeight: proof.Height(reader.ReadUvarint())}
	if kind == ExportBasePlan {
		request.kind = planKind(reader.ReadUint8())
	} else if reader.Remaining() > 0 {
		request.maxRowCount = reader.ReadUvarint()
	}
	if request.kind > planComplete {
		reader.Failf("unknown kind=%d of a join plan", request.kind)
	}
	return request, reader.Finish()
}

// indexBytesPerRow is a low estimate of a row's local index entries, with the runs from which a join merges them.
const indexBytesPerRow = 40

// maxIndexedRowCount is what a join indexes in some seconds. With more rows, it is faster to wait for the party's verifier.
const maxIndexedRowCount = 4 << 20

// writeBaseRuns starts a plan with the runs in effect at windowBase, and returns their boundary.
func (store *Store) writeBaseRuns(output io.Writer, windowBase proof.Height) (proof.Height, error) {
	runs, err := store.readRunsInEffect(windowBase)
	if err != nil {
		return 0, err
	}
	if keyrun.CountBases(runs) < 2 { // The row of boundary 0 follows its height.
		return 0, fmt.Errorf("no base is in effect at height=%d", windowBase)
	}
	_, err = output.Write(durable.AppendRecord(nil, keyrun.AppendBaseRuns(nil, runs)))
	return runs[len(runs)-1].LastHeight, err
}

func (joiner *joiner) canJoinFromBase() bool {
	return joiner.options.MaxLocalBytes > 0 && joiner.options.BaseRunRole == AdoptsBaseRuns
}

// checkPlan refuses a plan that the store could not finish.
func (joiner *joiner) checkPlan(plan *joinPlan) error {
	var liveCount uint64
	for _, joined := range plan.tables {
		liveCount += joined.liveCount
	}
	if maxBytes := joiner.options.MaxLocalBytes; len(plan.runs) == 0 && maxBytes > 0 && liveCount*indexBytesPerRow > maxBytes {
		return fmt.Errorf("the indexes of %d rows exceed the local limit of %d MiB, so the join needs base runs from the party's verifier", liveCount, maxBytes>>20)
	}
	if len(plan.runs) > 0 && plan.runs[len(plan.runs)-1].LastHeight != plan.leaf.Height {
		return fmt.Errorf("%w: the base runs do not end at height=%d", ErrUnauthentic, plan.leaf.Height)
	}
	var downloads errgroup.Group
	for _, run := range plan.runs {
		downloads.Go(func() error {
			_, err := joiner.store.baseRuns.storage.Open(joiner.ctx, run)
			return err
		})
	}
	if err := downloads.Wait(); err != nil {
		return errors.New(err.Error()) // The join's own files are intact.
	}
	return nil
}

// writeBlocks writes one record per block up to end: its nodes of coldlog.KeptLevel, and the leaves of its live bitmap.
func (exporter planExporter) writeBlocks(target *tableStore, end uint64, liveBits *bitmap.Tree) error {
	var record []byte
	for first := uint64(0); first < end; record = record[:0] {
		blockEnd := first + 1<<findMaxObjectLevel(first, end)
		for index := first >> coldlog.KeptLevel; index < blockEnd>>coldlog.KeptLevel; index++ {
			node, err := exporter.store.readNode(target.getLogID(), target.log, coldlog.KeptLevel, index)
			if record = append(record, node[:]...); err != nil {
				return err
			}
		}
		for ; first < blockEnd; first += proof.BitmapLeafBits {
			leaf, err := liveBits.ReadLeaf(first / proof.BitmapLeafBits)
			if record = append(record, leaf[:]...); err != nil {
				return err
			}
		}
		if err := exporter.writeRecord(record); err != nil {
			return err
		}
	}
	return nil
}

// importBlock takes a record of writeBlocks. The table's roots verify it later.
func (joined *joinedTable) importBlock(record *canon.Reader, level uint8, liveBits *bitmapBuilder) error {
	firstNode := len(joined.nodes)
	for range 1 << (level - coldlog.KeptLevel) {
		joined.nodes = append(joined.nodes, proof.ReadHash(record))
	}
	block := recordlog.Subtree{First: joined.prefix.End(), Level: level, Root: merkle.ComputeRoot(joined.nodes[firstNode:])}
	joined.prefix.Segments = append(joined.prefix.Segments, recordlog.Segment{Subtree: block})
	for liveBits.tree.Size() < block.End() {
		var leaf proof.BitmapLeaf
		record.ReadInto(leaf[:])
		for offset := 0; offset < len(leaf); offset += 8 {
			joined.liveCount += uint64(bits.OnesCount64(binary.LittleEndian.Uint64(leaf[offset:])))
		}
		if err := liveBits.tree.AppendLeaf(&leaf); err != nil {
			return err
		}
	}
	return liveBits.commitIfDue()
}

// CheckJoinedRuns follows the import of the heights after a join. It checks that each active base run has been in effect since
// the base height. Otherwise the error wraps ErrUnauthentic, and the store is useless.
func (store *Store) CheckJoinedRuns() error {
	unconfirmed := store.baseRuns.ListActive()
	confirmRuns := func(getRow catalog.Getter) error {
		effective, err := catalog.ReadRuns(getRow)
		unconfirmed = slices.DeleteFunc(unconfirmed, func(run keyrun.BaseRun) bool { return slices.Contains(effective, run) })
		return err
	}
	// The versions are authenticated, whereas a lookup would depend on the runs.
	count := proof.VersionIndex(store.Snapshot().VersionCount(catalog.RunsID))
	for index := count; index > 0 && len(unconfirmed) > 0; index-- {
		version, err := store.ReadVersion(catalog.RunsID, index-1)
		if err == nil {
			err = confirmRuns(func(table.ID, []byte) ([]byte, error) { return version.Row, nil })
		}
		if err != nil {
			return err
		}
		if version.Height <= store.BaseHeight() {
			break
		}
	}
	if len(unconfirmed) > 0 {
		return fmt.Errorf("%w: the base run %s of the join plan has not been in effect", ErrUnauthentic, unconfirmed[0].Span)
	}
	return nil
}

func (importer *planImporter) importBaseRuns() error {
	return importer.readRecord(func(record *canon.Reader) error {
		if importer.plan.runs = keyrun.ReadBaseRuns(record); len(importer.plan.runs) == 0 {
			return errors.New("the plan has no base runs")
		}
		return nil
	})
}
