package auditor

import (
	"bufio"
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
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ExportOptions configures Client.DownloadExport and Client.DownloadDatabaseExport.
type ExportOptions struct {
	// OutputDirectory must be missing or empty, or hold an unfinished export of the same database.
	OutputDirectory string
	// IsRaw omits the protection of text against spreadsheet formulas.
	IsRaw    bool
	Progress offline.ProgressFunc
}

// DownloadExport streams, verifies and stores an export in one pass, or two if it has an imported row. Files get their names only after
// verification has succeeded, the proof file last.
func (client *Client) DownloadExport(ctx context.Context, query audit.Query, options ExportOptions) (report *offline.Report, err error) {
	if err := checkEmptyDirectory(options.OutputDirectory); err != nil {
		return nil, err
	}
	err = client.sendQuery(ctx, audit.PathExport, query, func(body io.Reader) error {
		document, stream, err := splitStream(body)
		if err != nil {
			return err
		}
		verified, err := offline.VerifyExportDocument(client.trust, document)
		if err != nil {
			return err
		}
		question := offline.Question{Name: history.GetName(verified.Schema), Time: verified.Time, Schema: verified.Schema}
		if err := client.checkAnswer(&query, &offline.Report{Height: verified.Header.Height, Question: question}); err != nil {
			return err
		}
		export := exportWriter{verified, options.OutputDirectory}
		if options.IsRaw {
			export.CSVFileName = offline.RawCSVFileName
		}
		report, err = export.writeFiles(ctx, document, stream, options.Progress)
		return err
	})
	return report, err
}

// checkEmptyDirectory also accepts a missing directory, and one with only the first write of an interrupted database export.
func checkEmptyDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if len(entries) > 1 || len(entries) == 1 && !strings.HasPrefix(entries[0].Name(), offline.PartialProofFileName+".") {
		return fmt.Errorf("output directory %s is not empty", directory)
	}
	return nil
}

// splitStream returns the line of JSON that starts a response, and the remainder.
func splitStream(body io.Reader) (document []byte, remainder io.Reader, err error) {
	limited := &io.LimitedReader{R: body, N: offline.MaxDocumentBytes}
	buffered := bufio.NewReaderSize(limited, 1<<16)
	if document, err = buffered.ReadBytes('\n'); err != nil {
		return nil, nil, fmt.Errorf("read the first line of the response: %w", err)
	}
	limited.N = math.MaxInt64
	return document, buffered, nil
}

// exportWriter stores a verified export in directory.
type exportWriter struct {
	*offline.Export
	directory string
}

func (export exportWriter) writeFiles(ctx context.Context, document []byte, stream io.Reader, progress offline.ProgressFunc) (report *offline.Report, err error) {
	if err := os.MkdirAll(export.directory, 0o777); err != nil {
		return nil, err
	}
	writeCSV := func(versions io.Reader) error {
		scan := func(visit func([]table.Value) error) error { return export.VerifyStream(versions, visit) }
		return writeFile(filepath.Join(export.directory, export.CSVFileName), func(csvFile io.Writer) (err error) {
			report, err = export.RenderRows(ctx, scan, csvFile, progress)
			return err
		})
	}
	versionsPath := filepath.Join(export.directory, offline.VersionsFileName)
	err = writeFile(versionsPath, func(versionsFile io.Writer) error { return writeCSV(io.TeeReader(stream, versionsFile)) })
	// Only the whole stream tells whether the header needs that field.
	if export.HasImportField = export.ImportedRowCount > 0; err == nil && export.HasImportField {
		var versionsFile *os.File
		if versionsFile, err = os.Open(versionsPath); err == nil {
			err = errors.Join(writeCSV(versionsFile), versionsFile.Close())
		}
	}
	if err == nil {
		err = durable.WriteFile(vfs.Default, filepath.Join(export.directory, offline.ProofFileName), document)
	}
	if err != nil {
		return nil, err
	}
	return report, nil
}

// writeFile returns an error of writeContent as it is, because that usually concerns the proof and not the file.
func writeFile(path string, writeContent func(io.Writer) error) error {
	var contentErr error
	err := durable.StreamFile(vfs.Default, path, func(file io.Writer) error {
		buffered := bufio.NewWriterSize(file, 1<<18)
		contentErr = writeContent(buffered)
		if contentErr != nil {
			return contentErr
		}
		return buffered.Flush()
	})
	return cmp.Or(contentErr, err)
}
