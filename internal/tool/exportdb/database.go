// Package exportdb runs read-only SQL on verified exports, without a network. It loads them into a
// temporary state store on disk, so memory is bounded and queries use the tables' indexes.
package exportdb

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-sql-driver/mysql"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

const (
	cacheBytes = 64 << 20
	syncBytes  = 16 << 20
)

// Options configures Serve.
type Options struct {
	Genesis *proof.Genesis
	Trust   *proof.Trust
	// Directories are exports of different tables at one height.
	Directories []string
	// Progress must not be nil.
	Progress offline.ProgressFunc
}

// Serve verifies and loads the exports, and then calls runClient with the DSN of a private server on
// loopback. When runClient returns, Serve stops the server and deletes the loaded copy.
func Serve(ctx context.Context, options Options, runClient func(dsn string, exports []*offline.Export) error) (err error) {
	exports, err := openExports(options)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "vinterdb-export-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	var node readOnlyNode
	node.store, err = state.Open(state.Options{Directory: directory, CacheBytes: cacheBytes, SyncBytes: syncBytes, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.store.Close()) }()
	node.ledger, err = ledger.Open(ledger.Options{FS: vfs.NewMem(), Directory: "ledger", Genesis: options.Genesis})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.ledger.Close()) }()
	disclosed, err := createDisclosedValues(directory, node.store, node.ledger.Membership().Latest().NetworkID)
	if err != nil {
		return err
	}
	defer disclosed.file.Close()
	for index, export := range exports {
		if err := loadExport(ctx, node.store, disclosed, export, options.Progress); err != nil {
			return fmt.Errorf("export %s: %w", options.Directories[index], err)
		}
	}
	if node.keyring, err = disclosed.finish(node); err != nil {
		return err
	}
	return serveSQL(ctx, node, exports[0], func(dsn string) error { return runClient(dsn, exports) })
}

func openExports(options Options) (exports []*offline.Export, err error) {
	if len(options.Directories) == 0 {
		return nil, errors.New("expected at least one export directory")
	}
	for _, directory := range options.Directories {
		export, err := offline.OpenExport(options.Trust, directory)
		if err != nil {
			return nil, fmt.Errorf("export %s: %w", directory, err)
		}
		for index, other := range exports {
			if export.Header != other.Header {
				return nil, fmt.Errorf("exports %s (height=%d) and %s (height=%d) are of different ledger states; export both with one --height",
					options.Directories[index], other.Header.Height, directory, export.Header.Height)
			}
			if export.Schema.ID == other.Schema.ID {
				return nil, fmt.Errorf("exports %s and %s both hold table %q", options.Directories[index], directory, export.Schema.QualifiedName())
			}
		}
		exports = append(exports, export)
	}
	return exports, nil
}

// serveSQL takes the height and the default database from export.
func serveSQL(ctx context.Context, node readOnlyNode, export *offline.Export, runClient func(dsn string) error) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	client, secret := mysql.NewConfig(), sha256.Sum256([]byte(rand.Text()))
	client.User, client.Passwd, client.Net, client.Addr, client.DBName = "auditor", rand.Text(), "tcp", listener.Addr().String(), export.Schema.Database
	server, err := sql.NewServer(sql.Config{
		Listener: listener,
		Engine:   engine.Config{Node: node, AdminUser: client.User, AdminPassword: client.Passwd, PartySecret: secret[:], ExportHeight: export.Header.Height},
	})
	if err != nil {
		return err
	}
	ctx, stopServer := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error { return server.Serve(ctx) })
	err = runClient(client.FormatDSN())
	stopServer()
	return errors.Join(err, group.Wait())
}
