package offline

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/display"
)

// The suffixes of a segment's files.
const (
	streamSuffix = ".bin"
	csvSuffix    = ".csv"
	rawCSVSuffix = ".raw.csv"
)

// DatabaseExport is the export of a database whose proof file is verified. Its methods are safe for concurrent use.
type DatabaseExport struct {
	*claim.VerifiedDatabaseExport
	Directory string
	// IsRaw selects CSV files without protection against spreadsheet formulas.
	IsRaw    bool
	Progress ProgressFunc

	trust                   *proof.Trust
	rowCount, finishedCount atomic.Uint64
}

// VerifyDatabaseExportDocument verifies the content of ProofFileName. The caller sets Directory.
func VerifyDatabaseExportDocument(trust *proof.Trust, content []byte) (*DatabaseExport, error) {
	document, err := proof.ParseDocument[claim.DatabaseExportDocument](content)
	if err != nil {
		return nil, err
	}
	verified, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	return &DatabaseExport{VerifiedDatabaseExport: verified, trust: trust}, nil
}

// IsDatabaseExport reports whether the proof file in directory has that type.
func IsDatabaseExport(directory string) (bool, error) {
	content, err := readProofFile(directory)
	if _, partialErr := os.Stat(filepath.Join(directory, PartialProofFileName)); errors.Is(err, fs.ErrNotExist) && partialErr == nil {
		return false, fmt.Errorf("the export in %s is unfinished; repeat its command to resume it", directory)
	} else if err != nil {
		return false, err
	}
	documentType, err := proof.ParseDocumentType(content)
	return documentType == claim.TypeDatabaseExport, err
}

// OpenDatabaseExport verifies the list of tables, their definitions and the heights.
func OpenDatabaseExport(trust *proof.Trust, directory string) (*DatabaseExport, error) {
	content, err := readProofFile(directory)
	if err != nil {
		return nil, err
	}
	export, err := VerifyDatabaseExportDocument(trust, content)
	if err != nil {
		return nil, err
	}
	export.Directory, export.IsRaw = directory, len(export.Segments) > 0
	if export.IsRaw {
		_, err = os.Stat(export.GetCSVPath(export.Segments[0]))
		export.IsRaw = err == nil
	}
	return export, nil
}

// FormatTableDirectory returns the name of a table's subdirectory, which is valid and distinct on every file system.
func FormatTableDirectory(exported *claim.ExportedTable) string {
	return fmt.Sprintf("%s-%d", strings.Map(func(character rune) rune {
		if display.IsPlainName(string(character)) {
			return character
		}
		return '_'
	}, exported.Name.Table), exported.ID)
}

func (export *DatabaseExport) getSegmentPath(segment claim.Segment, suffix string) string {
	return filepath.Join(export.Directory, FormatTableDirectory(segment.Table), fmt.Sprintf("%s-%03d%s", segment.Kind, segment.Number, suffix))
}

// GetStreamPath returns the path of a segment's version stream.
func (export *DatabaseExport) GetStreamPath(segment claim.Segment) string {
	return export.getSegmentPath(segment, streamSuffix)
}

// GetCSVPath returns the path of a segment's rendering.
func (export *DatabaseExport) GetCSVPath(segment claim.Segment) string {
	if export.IsRaw {
		return export.getSegmentPath(segment, rawCSVSuffix)
	}
	return export.getSegmentPath(segment, csvSuffix)
}

// CheckForOtherFiles rejects a subdirectory, CSV file or version stream that a reader could mistake for a verified one.
func (export *DatabaseExport) CheckForOtherFiles() error {
	isExpected := map[string]bool{}
	for _, segment := range export.Segments {
		path := export.GetStreamPath(segment)
		isExpected[path], isExpected[filepath.Dir(path)], isExpected[export.GetCSVPath(segment)] = true, true, true
	}
	for directories := []string{export.Directory}; len(directories) > 0; directories = directories[1:] {
		entries, err := os.ReadDir(directories[0])
		if err != nil {
			return err
		}
		for _, entry := range entries {
			path, suffix := filepath.Join(directories[0], entry.Name()), strings.ToLower(filepath.Ext(entry.Name()))
			info, err := os.Stat(path)
			switch {
			case err != nil:
				return err
			case !isExpected[path] && (info.IsDir() || suffix == csvSuffix || suffix == streamSuffix):
				return proof.NewInvalidError("%q is not part of the export", path)
			case info.IsDir():
				directories = append(directories, path)
			}
		}
	}
	return nil
}

// openFile takes a missing file for a failed check, because the proof file says that it exists.
func openFile(path string) (*os.File, error) {
	file, err := openRegularFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, proof.NewInvalidError("the file %s is missing", path)
	}
	return file, err
}

// openRegularFile refuses a named pipe or a device, which an unpacked export can hold and which could block forever.
func openRegularFile(path string) (*os.File, error) {
	if err := checkRegularFile(path); err != nil {
		return nil, err
	}
	return os.Open(path)
}

// checkRegularFile accepts a missing file.
func checkRegularFile(path string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return proof.NewInvalidError("%s is not a regular file", path)
	}
	return nil
}

// readProofFile returns the content of ProofFileName in directory.
func readProofFile(directory string) ([]byte, error) {
	path := filepath.Join(directory, ProofFileName)
	if err := checkRegularFile(path); err != nil {
		return nil, err
	}
	return ReadDocumentFile(path)
}

// ScanSegment passes a segment's stored stream to claim.VerifiedDatabaseExport.VerifySegment.
func (export *DatabaseExport) ScanSegment(segment claim.Segment, visit claim.RowVisitor) (*claim.VerifiedSegment, error) {
	stream, err := openFile(export.GetStreamPath(segment))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	verified, err := export.VerifySegment(segment, stream, visit)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", stream.Name(), err)
	}
	return verified, nil
}

// RenderSegment verifies stream and writes its CSV rendering to output, with one Write per record.
func (export *DatabaseExport) RenderSegment(ctx context.Context, segment claim.Segment, stream io.Reader, output io.Writer) (*claim.VerifiedSegment, error) {
	const rowsPerProgress = 4096
	writer := newSegmentWriter(segment, output, !export.IsRaw)
	if err := writer.writeHeader(); err != nil {
		return nil, err
	}
	var rowCount uint64
	verified, err := export.VerifySegment(segment, stream, func(row *claim.ExportedRow) error {
		if rowCount++; rowCount%rowsPerProgress == 0 {
			export.Progress.Printf("%d rows and changes, %d of %d segments", export.rowCount.Add(rowsPerProgress), export.finishedCount.Load(), len(export.Segments))
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		return writer.writeRow(row)
	})
	if err == nil {
		export.finishedCount.Add(1)
		export.rowCount.Add(rowCount % rowsPerProgress)
	} else {
		export.rowCount.Add(-(rowCount - rowCount%rowsPerProgress)) // Another attempt counts them again.
	}
	return verified, err
}

// CountFinishedSegments returns the number of successful calls of RenderSegment.
func (export *DatabaseExport) CountFinishedSegments() uint64 { return export.finishedCount.Load() }

// VerifySegmentFiles checks the stored stream of Segments[index], and that its CSV file is exactly its rendering.
func (export *DatabaseExport) VerifySegmentFiles(ctx context.Context, index int) (verified *claim.VerifiedSegment, _ error) {
	segment := export.Segments[index]
	stream, err := openFile(export.GetStreamPath(segment))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	err = compareCSVFile(export.GetCSVPath(segment), filepath.Base(stream.Name()), func(comparer io.Writer) (err error) {
		verified, err = export.RenderSegment(ctx, segment, stream, comparer)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", strings.TrimSuffix(stream.Name(), streamSuffix), err)
	}
	return verified, nil
}

// VerifyAll checks the segments that read supplies, on all cores, and describes the export.
func (export *DatabaseExport) VerifyAll(ctx context.Context, read claim.SegmentReader) (*Report, error) {
	const maxWorkerCount = 16
	if err := export.CheckForOtherFiles(); err != nil {
		return nil, err
	}
	counts, err := export.VerifySegments(ctx, min(runtime.GOMAXPROCS(0), maxWorkerCount), read)
	if err != nil {
		return nil, err
	}
	return export.describeTables(counts), nil
}

// GetChangesTo returns the last height, or 0 for an export without changes.
func (export *DatabaseExport) GetChangesTo() proof.Height {
	if export.LastHeader.Height == export.Header.Height {
		return 0
	}
	return export.LastHeader.Height
}
