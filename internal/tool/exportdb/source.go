package exportdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Source is one export at the selected height.
type Source struct {
	// Description names the table or database.
	Description string
	Height      proof.Height
	// Header is nil for a height inside the range of a database export, which has only the first and the last header.
	Header *proof.Header

	database string
	schemas  []*table.Schema
	// scanRows passes each row at Height to the loader, and verifies the whole export.
	scanRows func(context.Context, *loader) error
}

// openSources also checks that the exports are of different tables in one state.
func openSources(options Options) (sources []*Source, err error) {
	if len(options.Directories) == 0 {
		return nil, errors.New("expected at least one export directory")
	}
	directoriesByTable := map[table.ID]string{}
	for _, directory := range options.Directories {
		source, err := openSource(options, directory)
		if err != nil {
			return nil, fmt.Errorf("export %s: %w", directory, err)
		}
		for index, other := range sources {
			if source.Height != other.Height || source.Header != nil && other.Header != nil && *source.Header != *other.Header {
				return nil, fmt.Errorf("exports %s (height=%d) and %s (height=%d) are of different ledger states; export both with one --height",
					options.Directories[index], other.Height, directory, source.Height)
			}
		}
		for _, schema := range source.schemas {
			if other, isLoaded := directoriesByTable[schema.ID]; isLoaded {
				return nil, fmt.Errorf("exports %s and %s both hold table %q", other, directory, schema.QualifiedName())
			}
			directoriesByTable[schema.ID] = directory
		}
		sources = append(sources, source)
	}
	return sources, nil
}

func openSource(options Options, directory string) (*Source, error) {
	if isDatabase, err := offline.IsDatabaseExport(directory); err != nil {
		return nil, err
	} else if isDatabase {
		return openDatabaseSource(options, directory)
	}
	export, err := offline.OpenExport(options.Trust, directory)
	if err != nil {
		return nil, err
	}
	if options.Height != 0 && options.Height != export.Header.Height {
		return nil, fmt.Errorf("height=%d, but the export has only height=%d", options.Height, export.Header.Height)
	}
	return &Source{
		Description: fmt.Sprintf("table %q", export.Schema.QualifiedName()), Height: export.Header.Height, Header: &export.Header,
		database: export.Schema.Database, schemas: []*table.Schema{export.Schema},
		scanRows: func(ctx context.Context, loader *loader) error {
			return export.ScanRows(func(values []table.Value) error {
				return loader.addRow(ctx, export.Schema, export.Schema.AppendPrimaryKey(nil, values), values)
			})
		},
	}, nil
}

func openDatabaseSource(options Options, directory string) (*Source, error) {
	export, err := offline.OpenDatabaseExport(options.Trust, directory)
	if err != nil {
		return nil, err
	}
	source := &Source{Height: cmp.Or(options.Height, export.Header.Height), database: export.Database}
	switch {
	case source.Height < export.Header.Height || source.Height > export.LastHeader.Height:
		return nil, fmt.Errorf("height=%d is outside the export's heights [%d, %d]", source.Height, export.Header.Height, export.LastHeader.Height)
	case source.Height == export.Header.Height:
		source.Header = &export.Header
	case source.Height == export.LastHeader.Height:
		source.Header = &export.LastHeader
	}
	for _, exported := range export.Tables {
		if schema := exported.FindSchema(source.Height); schema != nil {
			source.database, source.schemas = schema.Database, append(source.schemas, schema)
		}
	}
	source.Description = fmt.Sprintf("database %q with table_count=%d", export.Database, len(source.schemas))
	source.scanRows = func(ctx context.Context, loader *loader) error {
		return scanDatabase(ctx, export, source.Height, loader)
	}
	return source, nil
}

// scanDatabase passes only the versions that are live at height to loader, so that no intermediate state meets the indexes of that height.
func scanDatabase(ctx context.Context, export *offline.DatabaseExport, height proof.Height, loader *loader) error {
	superseded, err := findSupersededVersions(ctx, export, height)
	if err != nil {
		return err
	}
	_, err = export.VerifySegments(ctx, 1, func(ctx context.Context, index int) (*claim.VerifiedSegment, error) {
		segment := export.Segments[index]
		supersededVersions := superseded[segment.Table.ID]
		return export.ScanSegment(segment, func(row *claim.ExportedRow) error {
			if supersededVersions == nil || row.IsTombstone || row.Height > height || supersededVersions.Contains(row.Index) {
				return ctx.Err()
			}
			return loader.addRow(ctx, row.Schema, row.Key, row.Values)
		})
	})
	return err
}

// findSupersededVersions returns, for each table that exists at height, the versions that the changes up to it replace.
func findSupersededVersions(ctx context.Context, export *offline.DatabaseExport, height proof.Height) (map[table.ID]*claim.VersionSet, error) {
	superseded := map[table.ID]*claim.VersionSet{}
	for _, exported := range export.Tables {
		if exported.FindSchema(height) != nil {
			superseded[exported.ID] = claim.NewVersionSet(exported.End.VersionCount)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, segment := range export.Segments {
		versions := superseded[segment.Table.ID]
		if versions == nil || segment.Kind != claim.SegmentChanges || height == segment.Table.StartHeight {
			continue
		}
		group.Go(func() error {
			_, err := export.ScanSegment(segment, func(row *claim.ExportedRow) error {
				if row.HasPrevious && row.Height <= height {
					versions.Add(row.Previous)
				}
				return ctx.Err()
			})
			return err
		})
	}
	return superseded, group.Wait()
}
