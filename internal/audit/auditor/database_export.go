package auditor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DownloadDatabaseExport stores and verifies the segments of query.Database in parallel. The proof file gets its name last.
// If the output directory has an unfinished export for query, the call keeps its height and each of its segments that verifies.
func (client *Client) DownloadDatabaseExport(ctx context.Context, query audit.Query, options ExportOptions) (*offline.Report, error) {
	export, err := client.startDatabaseExport(ctx, &query, options)
	if err != nil {
		return nil, err
	}
	query.Height, query.Time = export.Header.Height, nil
	report, err := export.VerifyAll(ctx, func(ctx context.Context, index int) (*claim.VerifiedSegment, error) {
		if verified, err := export.VerifySegmentFiles(ctx, index); err == nil || ctx.Err() != nil {
			return verified, err
		}
		return client.downloadSegmentWithRetries(ctx, export, query, index)
	})
	if mismatch, isMismatch := errors.AsType[*claim.StateMismatchError](err); isMismatch {
		// Any of the table's segments can be the wrong one, so another attempt must not reuse them.
		return nil, errors.Join(err, os.RemoveAll(filepath.Join(export.Directory, offline.FormatTableDirectory(mismatch.Table))))
	} else if err != nil {
		return nil, fmt.Errorf("%w; repeat the command to resume the export, with any verifier or backup", err)
	}
	if err := os.Rename(filepath.Join(export.Directory, offline.PartialProofFileName), filepath.Join(export.Directory, offline.ProofFileName)); err != nil {
		return nil, err
	}
	return report, durable.SyncDirectory(vfs.Default, export.Directory)
}

// startDatabaseExport verifies the document of the unfinished export in the output directory, or else fetches and stores one.
func (client *Client) startDatabaseExport(ctx context.Context, query *audit.Query, options ExportOptions) (*offline.DatabaseExport, error) {
	path := filepath.Join(options.OutputDirectory, offline.PartialProofFileName)
	document, err := offline.ReadDocumentFile(path)
	isResumed := err == nil
	if errors.Is(err, fs.ErrNotExist) {
		if err = checkEmptyDirectory(options.OutputDirectory); err == nil {
			document, err = client.fetchJSON(ctx, audit.PathDatabase, *query)
		}
	}
	if err != nil {
		return nil, err
	}
	export, err := offline.VerifyDatabaseExportDocument(client.trust, document)
	if err == nil {
		export.Directory, export.IsRaw, export.Progress = options.OutputDirectory, options.IsRaw, options.Progress
		err = client.checkDatabaseAnswer(query, export)
	}
	if isResumed && err == nil {
		err = export.CheckForOtherFiles()
	}
	switch {
	case isResumed && err != nil:
		return nil, fmt.Errorf("output directory %s has an unfinished export with other arguments: %v", options.OutputDirectory, err) //nolint:errorlint // It is a usage error.
	case err != nil:
		return nil, err
	case isResumed:
		return export, nil
	}
	if err := os.MkdirAll(options.OutputDirectory, 0o777); err != nil {
		return nil, err
	}
	return export, durable.WriteFile(vfs.Default, path, document)
}

func (client *Client) checkDatabaseAnswer(query *audit.Query, export *offline.DatabaseExport) error {
	isDisclosed := query.Disclose && slices.ContainsFunc(export.Tables, (*claim.ExportedTable).HasConfidentialColumns)
	switch {
	case export.Database != table.FoldName(query.Database):
		return newMismatchError("database", query.Database, fmt.Sprintf("%q", export.Database))
	case query.ChangesTo != export.GetChangesTo() && query.ChangesTo != export.LastHeader.Height:
		return newMismatchError("changes_to", query.ChangesTo, export.GetChangesTo())
	case export.HasDisclosures != isDisclosed:
		return newMismatchError("disclose", isDisclosed, export.HasDisclosures)
	}
	return client.checkAnswer(query, &offline.Report{Height: export.Header.Height, Question: offline.Question{Time: export.Time}})
}

// downloadSegmentWithRetries repeats a request while the verifier is busy or lacks its archive, until no segment has finished for StallTimeout.
func (client *Client) downloadSegmentWithRetries(ctx context.Context, export *offline.DatabaseExport, query audit.Query, index int) (*claim.VerifiedSegment, error) {
	const retryInterval = 250 * time.Millisecond
	query.Segment = index
	for finishedCount, progressTime := export.CountFinishedSegments(), time.Now(); ; {
		verified, err := client.downloadSegment(ctx, export, query)
		if current := export.CountFinishedSegments(); current != finishedCount {
			finishedCount, progressTime = current, time.Now()
		}
		refusal, isRefusal := errors.AsType[*apiclient.StatusError](err)
		if !isRefusal || refusal.StatusCode != http.StatusServiceUnavailable || time.Since(progressTime) > client.StallTimeout {
			return verified, err
		}
		export.Progress.Printf("waiting for the verifier: %v", err)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(retryInterval):
		}
	}
}

func (client *Client) downloadSegment(ctx context.Context, export *offline.DatabaseExport, query audit.Query) (verified *claim.VerifiedSegment, _ error) {
	segment := export.Segments[query.Segment]
	streamPath := export.GetStreamPath(segment)
	err := client.sendQuery(ctx, audit.PathSegment, query, func(stream io.Reader) error {
		if err := os.MkdirAll(filepath.Dir(streamPath), 0o777); err != nil {
			return err
		}
		return writeFile(streamPath, func(streamFile io.Writer) error {
			return writeFile(export.GetCSVPath(segment), func(csvFile io.Writer) (err error) {
				verified, err = export.RenderSegment(ctx, segment, io.TeeReader(stream, streamFile), csvFile)
				return err
			})
		})
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", streamPath, err)
	}
	return verified, nil
}
