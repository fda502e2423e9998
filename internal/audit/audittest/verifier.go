// Package audittest runs the stores and prover of one verifier in a test's process.
package audittest

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/keyindex"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload/payloadtest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// Options configures a Verifier. All fields are optional.
type Options struct {
	Genesis *proof.Genesis
	// Directory keeps the stores on disk instead of in memory.
	Directory  string
	CacheBytes int64
	// Ledger configures the batch store. New sets its FS, Directory and Genesis.
	Ledger ledger.Options
}

// Verifier is a replaytest.Ledger whose test decides where intervals end. The same calls always give
// the same proofs.
type Verifier struct {
	*replaytest.Ledger
	Source audit.Source
	Trust  *proof.Trust

	t         testing.TB
	payloads  payloadtest.Memory
	statement atomic.Pointer[proof.QuorumStatement]
}

// New returns a verifier at height 1 without a statement. It closes when the test ends.
func New(t testing.TB, options Options) *Verifier {
	fileSystem, genesis := vfs.Default, cmp.Or(options.Genesis, prooftest.NewGenesis(3, 1, 3))
	if options.Directory == "" {
		fileSystem = vfs.NewMem()
	}
	getPath := func(name string) string { return fileSystem.PathJoin(options.Directory, name) }
	options.Ledger.FS, options.Ledger.Directory, options.Ledger.Genesis = fileSystem, getPath("ledger"), genesis
	batches, err := ledger.Open(options.Ledger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, batches.Close()) })

	objects, err := archive.New(archive.Options{FS: fileSystem, Directory: getPath("archive")})
	require.NoError(t, err)
	t.Cleanup(objects.Close)
	verifier := &Verifier{t: t}
	verifier.Ledger = replaytest.New(t, replaytest.Options{
		Genesis: genesis, DiscardsBatches: true,
		State: state.Options{FS: fileSystem, Directory: getPath("state"), CacheBytes: options.CacheBytes, Archive: objects, BaseRunRole: state.BuildsBaseRuns},
		OnBatch: func(batch *proof.Batch, _ *replay.Result) {
			verifier.payloads.AddBatch(batch)
			require.NoError(t, batches.Append(batch))
		},
	})
	index, err := keyindex.Open(keyindex.Options{FS: fileSystem, Directory: getPath("keyindex"), Store: verifier.Store})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })

	verifier.statement.Store(new(proof.QuorumStatement))
	verifier.Trust = verifier.History.NewTrust()
	verifier.Source = audit.Source{
		Ledger: batches, State: verifier.Store, KeyIndex: index, WaitTimeout: 50 * time.Millisecond,
		GetStatement: func() (proof.QuorumStatement, bool) {
			statement := verifier.statement.Load()
			return *statement, statement.LastHeight > 0
		},
	}
	return verifier
}

// SignCheckpoint stores and returns a checkpoint at the newest height.
func (verifier *Verifier) SignCheckpoint() proof.Checkpoint {
	header := verifier.Source.Ledger.LastHeader()
	root, err := verifier.Source.Ledger.RootAt(header.Height)
	require.NoError(verifier.t, err)
	checkpoint := prooftest.SignCheckpoint(verifier.History.At(header.Height), proof.LogHead{Epoch: header.Epoch, Term: header.Term, Height: header.Height, Root: root})
	require.NoError(verifier.t, verifier.Source.Ledger.SetCheckpoint(&checkpoint))
	return checkpoint
}

// Countersign ends an interval at the newest height and signs it with a quorum.
func (verifier *Verifier) Countersign() proof.QuorumStatement {
	checkpoint, index := verifier.SignCheckpoint(), verifier.Source.KeyIndex
	membership := verifier.History.At(checkpoint.Height)
	statement := proof.Statement{
		Epoch: membership.Epoch, FirstHeight: index.Height() + 1, LastHeight: checkpoint.Height, LogRoot: checkpoint.Root, MembershipHash: membership.Hash,
	}
	var err error
	statement.ResultRoot, err = verifier.Store.ResultRootAt(statement.LastHeight)
	require.NoError(verifier.t, err)
	statement.KeyIndexRoot, err = index.Advance(verifier.t.Context(), statement.LastHeight, verifier.History.At(statement.LastHeight).Rules())
	require.NoError(verifier.t, err)
	signed := prooftest.SignStatement(membership, statement)
	index.SetSignedHeight(statement.LastHeight)
	index.SetQuorumStatement(signed)
	verifier.statement.Store(&signed)
	return signed
}

type grantingRouter struct {
	*http.ServeMux
	grant httpapi.Grant
}

func (router grantingRouter) HandleHTTP(pattern string, _ httpapi.Scope, handler http.Handler) {
	router.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(response, request.WithContext(httpapi.WithGrant(request.Context(), router.grant)))
	})
}

// StartServer serves the prover's API on loopback until the test ends, and returns its URL.
// Every request has grant.
func StartServer(t testing.TB, prover *audit.Prover, grant httpapi.Grant) string {
	router := grantingRouter{http.NewServeMux(), grant}
	prover.Mount(router)
	server := httptest.NewServer(router)
	t.Cleanup(server.Close)
	t.Cleanup(prover.Close)
	return server.URL
}
