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
	// Height must be within the range of each export. 0 selects the first height of each.
	Height proof.Height
	// Progress must not be nil.
	Progress offline.ProgressFunc
}

// Serve verifies and loads the exports, and then calls runClient with the DSN of a private server on
// loopback. When runClient returns, Serve stops the server and deletes the loaded copy.
func Serve(ctx context.Context, options Options, runClient func(dsn string, sources []*Source) error) (err error) {
	sources, err := openSources(options)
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
	loader := loader{store: node.store, disclosed: disclosed, progress: options.Progress}
	for index, source := range sources {
		if err := loader.loadSource(ctx, source); err != nil {
			return fmt.Errorf("export %s: %w", options.Directories[index], err)
		}
	}
	if node.keyring, err = disclosed.finish(node); err != nil {
		return err
	}
	return serveSQL(ctx, node, sources[0], func(dsn string) error { return runClient(dsn, sources) })
}

// serveSQL takes the height and the default database from source.
func serveSQL(ctx context.Context, node readOnlyNode, source *Source, runClient func(dsn string) error) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	client, secret := mysql.NewConfig(), sha256.Sum256([]byte(rand.Text()))
	client.User, client.Passwd, client.Net, client.Addr, client.DBName = "auditor", rand.Text(), "tcp", listener.Addr().String(), source.database
	server, err := sql.NewServer(sql.Config{
		Listener: listener,
		Engine:   engine.Config{Node: node, AdminUser: client.User, AdminPassword: client.Passwd, PartySecret: secret[:], ExportHeight: source.Height},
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
