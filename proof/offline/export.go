package offline

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// PartialProofFileName is the name of the proof file while the export of a database is unfinished.
const PartialProofFileName = ProofFileName + ".partial"

// The files of a table's export directory. It has exactly one of the two CSV files.
const (
	ProofFileName    = "proof.json"
	VersionsFileName = "versions.bin"
	CSVFileName      = "rows.csv"
	// RawCSVFileName holds text without protection against spreadsheet formulas.
	RawCSVFileName = "rows.raw.csv"
)

// ProgressFunc receives frequent progress messages, as cli.Progress.Printf does.
type ProgressFunc func(format string, arguments ...any)

// Printf does nothing if progress is nil.
func (progress ProgressFunc) Printf(format string, arguments ...any) {
	if progress != nil {
		progress(format, arguments...)
	}
}

// Export is an export directory whose proof file is verified.
type Export struct {
	*claim.VerifiedExport
	trust     *proof.Trust
	directory string
	// CSVFileName selects the rendering of the rows.
	CSVFileName string
	// HasImportField adds the field ledger_imported to that rendering. A valid export has it exactly if it has an imported row.
	HasImportField bool
}

// VerifyExportDocument verifies the content of ProofFileName. The result has no directory, so only RenderRows applies.
func VerifyExportDocument(trust *proof.Trust, content []byte) (*Export, error) {
	document, err := proof.ParseDocument[claim.ExportDocument](content)
	if err != nil {
		return nil, err
	}
	verified, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	return &Export{VerifiedExport: verified, trust: trust, CSVFileName: CSVFileName}, nil
}

// OpenExport verifies the table's name, schema and height. VerifyRows and ScanRows verify its rows.
func OpenExport(trust *proof.Trust, directory string) (*Export, error) {
	content, err := readProofFile(directory)
	if err != nil {
		return nil, err
	}
	export, err := VerifyExportDocument(trust, content)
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
	export.directory, export.CSVFileName = directory, names[0]
	return export, nil
}

// ScanRows reads the version stream with the contract of claim.VerifiedExport.VerifyStream.
func (export *Export) ScanRows(visit func(values []table.Value) error) error {
	stream, err := openRegularFile(filepath.Join(export.directory, VersionsFileName))
	if err != nil {
		return err
	}
	defer stream.Close()
	return export.VerifyStream(stream, visit)
}

// VerifyRows checks the version stream, and that the CSV file is exactly its rendering.
func (export *Export) VerifyRows(ctx context.Context, progress ProgressFunc) (report *Report, _ error) {
	path := filepath.Join(export.directory, export.CSVFileName)
	errEqualHeader := errors.New("the header is equal")
	export.HasImportField = true
	headerErr := compareCSVFile(path, VersionsFileName, func(comparer io.Writer) error {
		return cmp.Or(export.newCSVWriter(comparer).writeHeader(), errEqualHeader)
	})
	export.HasImportField = errors.Is(headerErr, errEqualHeader)
	err := compareCSVFile(path, VersionsFileName, func(comparer io.Writer) (err error) {
		report, err = export.RenderRows(ctx, export.ScanRows, comparer, progress)
		return err
	})
	if err != nil {
		return nil, err
	} else if export.HasImportField != (export.ImportedRowCount > 0) {
		return nil, proof.NewInvalidError("%s must have the field ledger_imported exactly if a row is imported, and imported_row_count=%d", export.CSVFileName, export.ImportedRowCount)
	}
	return report, nil
}

func (export *Export) newCSVWriter(output io.Writer) *csvWriter {
	return &csvWriter{output: output, schema: export.Schema, escapesFormulas: export.CSVFileName == CSVFileName, hasImportField: export.HasImportField}
}

// compareCSVFile fails unless the file at path holds exactly the records that render writes from the stream with streamName.
func compareCSVFile(path, streamName string, render func(io.Writer) error) error {
	file, err := openFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	comparer := &recordComparer{actual: bufio.NewReaderSize(file, 1<<16), fileName: filepath.Base(path), streamName: streamName}
	if err := skipByteOrderMark(comparer.actual); err != nil {
		return fmt.Errorf("read %s: %w", comparer.fileName, err)
	}
	if err := render(comparer); err != nil {
		return err
	}
	return comparer.checkEnd()
}

// RenderRows writes the rows of scan to output, with one Write per CSV record.
func (export *Export) RenderRows(ctx context.Context, scan func(func([]table.Value) error) error, output io.Writer, progress ProgressFunc) (*Report, error) {
	const rowsPerProgress = 4096
	writer := export.newCSVWriter(output)
	if err := writer.writeHeader(); err != nil {
		return nil, err
	}
	var rowCount, importedRowCount uint64
	err := scan(func(values []table.Value) error {
		rowCount++
		if rowCount%rowsPerProgress == 0 {
			progress.Printf("%d rows", rowCount)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		isImported := export.ImportedRowCount > importedRowCount
		importedRowCount = export.ImportedRowCount
		return writer.writeRow(values, isImported)
	})
	if err != nil {
		return nil, err
	}
	report := describeSubject(export.trust, claim.TypeExport, export.VerifiedSubject,
		fmt.Sprintf("had %s, as listed in %s", formatExactCount(rowCount, "row"), export.CSVFileName))
	report.RowCount, report.ImportedRowCount = &rowCount, export.ImportedRowCount
	report.Summary = append(report.Summary, report.listImportWarnings()...)
	report.describePayloads(export.PayloadCounts)
	return report, nil
}

// recordComparer is an io.Writer that fails unless actual holds the same bytes. Each Write is one record.
type recordComparer struct {
	actual               *bufio.Reader
	fileName, streamName string
	recordCount          uint64
}

func (comparer *recordComparer) Write(record []byte) (int, error) {
	comparer.recordCount++
	expected := record
	if comparer.recordCount == 1 {
		expected = bytes.TrimPrefix(expected, []byte(utf8ByteOrderMark)) // A column name can start with U+FEFF.
	}
	for len(expected) > 0 {
		actual, err := comparer.actual.Peek(min(len(expected), comparer.actual.Size()))
		if errors.Is(err, io.EOF) || !bytes.HasPrefix(expected, actual) {
			return 0, proof.NewInvalidError("record %d of %s differs from %s", comparer.recordCount, comparer.fileName, comparer.streamName)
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
