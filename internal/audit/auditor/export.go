package auditor

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The files of an export directory. It has exactly one of the two CSV files.
const (
	ProofFileName    = "proof.json"
	VersionsFileName = "versions.bin"
	CSVFileName      = "rows.csv"
	// RawCSVFileName holds text without protection against spreadsheet formulas.
	RawCSVFileName = "rows.raw.csv"
)

// ProgressFunc receives frequent progress messages, as cli.Progress.Printf does.
type ProgressFunc func(format string, arguments ...any)

func (progress ProgressFunc) report(format string, arguments ...any) {
	if progress != nil {
		progress(format, arguments...)
	}
}

// Export is an export directory whose proof file is verified.
type Export struct {
	*claim.VerifiedExport
	trust                  *proof.Trust
	directory, csvFileName string
}

func verifyExportDocument(trust *proof.Trust, content []byte) (*claim.VerifiedExport, error) {
	document, err := proof.ParseDocument[claim.ExportDocument](content)
	if err != nil {
		return nil, err
	}
	return document.Verify(trust)
}

// OpenExport verifies the table's name, schema and height. VerifyRows and ScanRows verify its rows.
func OpenExport(trust *proof.Trust, directory string) (*Export, error) {
	content, err := ReadDocumentFile(filepath.Join(directory, ProofFileName))
	if err != nil {
		return nil, err
	}
	verified, err := verifyExportDocument(trust, content)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if strings.EqualFold(filepath.Ext(entry.Name()), ".csv") {
			names = append(names, entry.Name())
		}
	}
	// A reader could mistake a second, unverified CSV file for the verified one.
	if len(names) != 1 || names[0] != CSVFileName && names[0] != RawCSVFileName {
		return nil, proof.NewInvalidError("expected one CSV file, %s or %s, actual %q", CSVFileName, RawCSVFileName, names)
	}
	return &Export{verified, trust, directory, names[0]}, nil
}

// ScanRows reads the version stream with the contract of claim.VerifiedExport.VerifyStream.
func (export *Export) ScanRows(visit func(values []table.Value) error) error {
	stream, err := os.Open(filepath.Join(export.directory, VersionsFileName))
	if err != nil {
		return err
	}
	defer stream.Close()
	return export.VerifyStream(stream, visit)
}

// VerifyRows checks the version stream, and that the CSV file is exactly its rendering.
func (export *Export) VerifyRows(ctx context.Context, progress ProgressFunc) (*Report, error) {
	file, err := os.Open(filepath.Join(export.directory, export.csvFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	comparer := &recordComparer{actual: bufio.NewReaderSize(file, 1<<16), fileName: export.csvFileName}
	report, err := export.renderRows(ctx, export.ScanRows, comparer, progress)
	if err == nil {
		err = comparer.checkEnd()
	}
	if err != nil {
		return nil, err
	}
	return report, nil
}

// renderRows writes the rows of scan to output, with one Write per CSV record.
func (export *Export) renderRows(ctx context.Context, scan func(func([]table.Value) error) error, output io.Writer, progress ProgressFunc) (*Report, error) {
	const rowsPerProgress = 4096
	writer := csvWriter{output: output, schema: export.Schema, escapesFormulas: export.csvFileName == CSVFileName}
	if err := writer.writeHeader(); err != nil {
		return nil, err
	}
	var rowCount uint64
	err := scan(func(values []table.Value) error {
		if rowCount++; rowCount%rowsPerProgress == 0 {
			progress.report("%d rows", rowCount)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return writer.writeRow(values)
	})
	if err != nil {
		return nil, err
	}
	report := describeSubject(export.trust, claim.TypeExport, export.VerifiedSubject,
		fmt.Sprintf("had %s, as listed in %s", formatExactCount(rowCount, "row"), export.csvFileName))
	report.RowCount = &rowCount
	return report, nil
}

// recordComparer is an io.Writer that fails unless actual holds the same bytes. Each Write is one record.
type recordComparer struct {
	actual      *bufio.Reader
	fileName    string
	recordCount uint64
}

func (comparer *recordComparer) Write(record []byte) (int, error) {
	comparer.recordCount++
	for expected := record; len(expected) > 0; {
		actual, err := comparer.actual.Peek(min(len(expected), comparer.actual.Size()))
		if errors.Is(err, io.EOF) || !bytes.HasPrefix(expected, actual) {
			return 0, proof.NewInvalidError("record %d of %s differs from %s", comparer.recordCount, comparer.fileName, VersionsFileName)
		}
		if err == nil {
			_, err = comparer.actual.Discard(len(actual))
		}
		if err != nil {
			return 0, err
		}
		expected = expected[len(actual):]
	}
	return len(record), nil
}

func (comparer *recordComparer) checkEnd() error {
	_, err := comparer.actual.ReadByte()
	if err == nil {
		return proof.NewInvalidError("%s continues after its %d proven records", comparer.fileName, comparer.recordCount)
	} else if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// ExportOptions configures Client.DownloadExport.
type ExportOptions struct {
	// OutputDirectory must be missing or empty.
	OutputDirectory string
	// IsRaw selects RawCSVFileName.
	IsRaw    bool
	Progress ProgressFunc
}

// DownloadExport streams, verifies and stores an export in one pass. Files get their names only after
// verification has succeeded, the proof file last.
func (client *Client) DownloadExport(ctx context.Context, query audit.Query, options ExportOptions) (report *Report, err error) {
	entries, err := os.ReadDir(options.OutputDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if len(entries) > 0 {
		return nil, fmt.Errorf("output directory %s is not empty", options.OutputDirectory)
	}
	export := &Export{trust: client.trust, directory: options.OutputDirectory, csvFileName: CSVFileName}
	if options.IsRaw {
		export.csvFileName = RawCSVFileName
	}
	err = client.sendQuery(ctx, audit.PathExport, query, func(body io.Reader) error {
		document, stream, err := splitStream(body)
		if err != nil {
			return err
		}
		if export.VerifiedExport, err = verifyExportDocument(client.trust, document); err != nil {
			return err
		}
		if err := client.checkQuestion(&query, export.VerifiedSubject, claim.KeyRange{}); err != nil {
			return err
		}
		report, err = export.writeFiles(ctx, document, stream, options.Progress)
		return err
	})
	return report, err
}

// splitStream returns the line of JSON that starts a response, and the remainder.
func splitStream(body io.Reader) (document []byte, remainder io.Reader, err error) {
	limited := &io.LimitedReader{R: body, N: MaxDocumentBytes}
	buffered := bufio.NewReaderSize(limited, 1<<16)
	if document, err = buffered.ReadBytes('\n'); err != nil {
		return nil, nil, fmt.Errorf("read the first line of the response: %w", err)
	}
	limited.N = math.MaxInt64
	return document, buffered, nil
}

func (export *Export) writeFiles(ctx context.Context, document []byte, stream io.Reader, progress ProgressFunc) (report *Report, err error) {
	if err := os.MkdirAll(export.directory, 0o777); err != nil {
		return nil, err
	}
	err = export.writeFile(VersionsFileName, func(versionsFile io.Writer) error {
		scan := func(visit func([]table.Value) error) error {
			return export.VerifyStream(io.TeeReader(stream, versionsFile), visit)
		}
		return export.writeFile(export.csvFileName, func(csvFile io.Writer) error {
			report, err = export.renderRows(ctx, scan, csvFile, progress)
			return err
		})
	})
	if err == nil {
		err = durable.WriteFile(vfs.Default, filepath.Join(export.directory, ProofFileName), document)
	}
	if err != nil {
		return nil, err
	}
	return report, nil
}

// writeFile returns an error of writeContent as it is, because that usually concerns the proof and not the file.
func (export *Export) writeFile(name string, writeContent func(io.Writer) error) error {
	var contentErr error
	err := durable.StreamFile(vfs.Default, filepath.Join(export.directory, name), func(file io.Writer) error {
		buffered := bufio.NewWriterSize(file, 1<<18)
		contentErr = writeContent(buffered)
		return cmp.Or(contentErr, buffered.Flush())
	})
	return cmp.Or(contentErr, err)
}
