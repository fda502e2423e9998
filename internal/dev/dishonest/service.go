// Package dishonest is an ordering service that misbehaves on command, for tests and `vinterdb demo`.
// It holds the keys of all log nodes, listens at their addresses, and signs any number of branches.
// No node role imports it.
package dishonest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/proof"
)

const batchInterval = 5 * time.Millisecond

// Service is honest until one of its methods is called. It keeps its branches in memory, and is safe
// for concurrent use.
type Service struct {
	identities []nodeconfig.Identity
	logger     *slog.Logger
	group      *errgroup.Group
	cancel     context.CancelFunc
	payloads   payloadSet
	// readWallClock is that of the first node's machine.
	readWallClock func() time.Time

	mutex    sync.Mutex
	branches []*Branch
	// mainBranch is shown to every node that has no entry in routes.
	mainBranch *Branch
	// routes is keyed by the names of nodes and of parties.
	routes      map[string]*Branch
	connections map[*transport.Conn]*Branch
	endpoints   []*transport.Endpoint
	// addedPeers holds the nodes that any branch has added.
	addedPeers []proof.Node
}

// Start takes the place of the log nodes with the given configuration files, which must not be running.
// It continues the longest of their ledgers and leaves their disks as they are. The first node acts as
// the leader. The caller must call Close.
func Start(ctx context.Context, configFiles []string) (*Service, error) {
	configs := make([]nodeconfig.Config, len(configFiles))
	for index, path := range configFiles {
		var err error
		if configs[index], err = nodeconfig.Load(path); err != nil {
			return nil, err
		}
	}
	return StartWithConfigs(ctx, configs)
}

// StartWithConfigs is Start with loaded configurations.
func StartWithConfigs(ctx context.Context, configs []nodeconfig.Config) (*Service, error) {
	if len(configs) == 0 {
		return nil, errors.New("configs is empty")
	}
	service := &Service{logger: slog.New(slog.DiscardHandler), routes: map[string]*Branch{}, connections: map[*transport.Conn]*Branch{}}
	service.readWallClock = configs[0].Machine.GetTime
	for _, config := range configs {
		identity, err := nodeconfig.LoadIdentity(config)
		if err != nil {
			return nil, err
		}
		service.identities = append(service.identities, identity)
	}
	if err := service.loadMainBranch(ctx, configs); err != nil {
		return nil, err
	}
	ctx, service.cancel = context.WithCancel(ctx)
	service.group, ctx = errgroup.WithContext(ctx)
	service.group.Go(func() error { return service.runBranches(ctx) })
	for index, config := range configs {
		listening := make(chan struct{})
		service.group.Go(func() error {
			config.Machine.FS = vfs.NewMem()
			return node.RunWithConfig(ctx, config, service.logger, proof.RoleLog, func(ctx context.Context, runtime *node.Runtime) error {
				service.registerHandlers(runtime, index == 0)
				close(listening)
				<-ctx.Done()
				return nil
			})
		})
		select {
		case <-listening:
		case <-ctx.Done():
			return nil, errors.Join(service.Close(), ctx.Err())
		}
	}
	return service, nil
}

// Close stops the service, closes the branches that it has shown, and returns its first error.
func (service *Service) Close() error {
	service.cancel()
	err := service.group.Wait()
	for _, branch := range service.branches {
		err = cmp.Or(err, branch.store.Close())
	}
	return err
}

func (service *Service) loadMainBranch(ctx context.Context, configs []nodeconfig.Config) error {
	var longest *ordering.OfflineLedger
	for _, config := range configs {
		stored, err := ordering.OpenOfflineLedger(config, service.identities[0].Genesis)
		if err != nil {
			return err
		}
		defer stored.Close()
		if err := service.payloads.loadStored(ctx, config, stored.Store); err != nil {
			return err
		}
		if longest == nil || stored.Height() > longest.Height() {
			longest = stored
		}
	}
	branch, err := service.copyBranch(longest.Store, longest.Height(), longest.LastHeader().Term+1)
	if err != nil {
		return err
	}
	service.Show(branch)
	return branch.AppendEmptyBatch()
}

func (service *Service) runBranches(ctx context.Context) error {
	for notify.Sleep(ctx, batchInterval) == nil {
		service.mutex.Lock()
		branches := service.branches
		service.mutex.Unlock()
		for _, branch := range branches {
			if err := branch.advance(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (service *Service) addPeers(peers []proof.Node) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	service.addedPeers = slices.Concat(service.addedPeers, peers)
	for _, endpoint := range service.endpoints {
		endpoint.SetExtraPeers(service.addedPeers)
	}
}

func (service *Service) registerHandlers(runtime *node.Runtime, isLeader bool) {
	service.mutex.Lock()
	service.endpoints = append(service.endpoints, runtime.Endpoint)
	service.mutex.Unlock()
	runtime.SetStatusSource(func() httpapi.Status {
		header := service.GetMainBranch().store.LastHeader()
		return httpapi.Status{Height: header.Height, Epoch: header.Epoch, Ready: true, Leader: &isLeader}
	})
	runtime.Endpoint.Handle(relay.ServiceName, service.routeHandler(func(branch *Branch) transport.Handler { return branch.relay.ServeConnection }))
	runtime.Endpoint.Handle(payloadsync.Service, payloadsync.NewHandler(service.payloads.readPayloads))
	if isLeader {
		runtime.Endpoint.Handle(logclient.Service, service.routeHandler(func(branch *Branch) transport.Handler { return branch.clients.Serve }))
	}
}

// routeHandler serves each connection from the branch that its peer is shown.
func (service *Service) routeHandler(getHandler func(*Branch) transport.Handler) transport.Handler {
	return func(ctx context.Context, conn *transport.Conn) error {
		service.mutex.Lock()
		branch := service.findBranch(conn.Peer())
		service.connections[conn] = branch
		service.mutex.Unlock()
		defer func() {
			service.mutex.Lock()
			defer service.mutex.Unlock()
			delete(service.connections, conn)
		}()
		return getHandler(branch)(ctx, conn)
	}
}

func (service *Service) findBranch(peer proof.Node) *Branch {
	party, _ := service.identities[0].InitialMembership.FindParty(peer.Party)
	return cmp.Or(service.routes[peer.Name], service.routes[party.Name], service.mainBranch)
}

// GetMainBranch returns the branch that nodes see unless Show has named them.
func (service *Service) GetMainBranch() *Branch {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	return service.mainBranch
}

// Show serves branch to the named nodes and parties, and orders their submissions on it. Without names
// it makes branch the main branch and shows it to everyone.
func (service *Service) Show(branch *Branch, names ...string) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if !slices.Contains(service.branches, branch) {
		service.branches = append(service.branches, branch)
	}
	if len(names) == 0 {
		service.mainBranch = branch
		clear(service.routes)
	}
	for _, name := range names {
		service.routes[name] = branch
	}
	for conn, served := range service.connections {
		if served != service.findBranch(conn.Peer()) {
			conn.Close()
		}
	}
}

// Split forks the main branch at its end and shows the new branch to the named nodes and parties.
// Both branches get a different batch at once, so they conflict even without traffic.
func (service *Service) Split(names ...string) (*Branch, error) {
	original := service.GetMainBranch()
	// The main branch must not grow until the named nodes have left it, or they would see both.
	original.mutex.Lock()
	defer original.mutex.Unlock()
	branch, err := original.RollBack(original.store.Height())
	if err != nil {
		return nil, err
	}
	timestamp := max(original.readClock(), original.store.LastHeader().Timestamp)
	if err := branch.appendBatch(timestamp+1, nil); err != nil {
		return nil, err
	}
	service.Show(branch, names...)
	return branch, original.appendBatch(timestamp, nil)
}
