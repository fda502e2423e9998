package verifierclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/ledger"
	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// StatementService is open to every party. The verifier sends its newest quorum statement, if it has one.
const StatementService = "verifier-statement/1"

// statementGracePeriod is how long FetchQuorumStatement waits for a newer statement than the first.
const statementGracePeriod = 200 * time.Millisecond

// FetchQuorumStatement asks every other verifier once, and returns the newest verified statement about
// store. It waits up to ReceiveTimeout for the replies and for store to reach them.
func FetchQuorumStatement(ctx context.Context, runtime *node.Runtime, store *ledger.Store) (*proof.QuorumStatement, error) {
	return fetchNewestStatement(ctx, runtime, store, verifyStatement)
}

// FetchStatementOfAnyLog is FetchQuorumStatement, except that the statement's log root may differ from that of store.
func FetchStatementOfAnyLog(ctx context.Context, runtime *node.Runtime, store *ledger.Store) (*proof.QuorumStatement, error) {
	return fetchNewestStatement(ctx, runtime, store, verifySignatures)
}

func fetchNewestStatement(
	ctx context.Context, runtime *node.Runtime, store *ledger.Store, verify func(*ledger.Store, *proof.QuorumStatement) error,
) (*proof.QuorumStatement, error) {
	ctx, cancel := context.WithTimeout(ctx, ReceiveTimeout)
	defer cancel()
	var mutex sync.Mutex
	var newest *proof.QuorumStatement
	lastErr := errors.New("the membership has no other verifier")
	var calls sync.WaitGroup
	for _, peer := range ListOtherVerifiers(runtime) {
		calls.Go(func() {
			var statement proof.QuorumStatement
			err := runtime.Endpoint.Call(ctx, peer, StatementService, func(ctx context.Context, conn *transport.Conn) error {
				_, payload, err := conn.Receive(ReceiveTimeout)
				reader := canon.NewReader(payload)
				statement = proof.ReadQuorumStatement(&reader)
				return cmp.Or(err, reader.Finish(), store.WaitForHeight(ctx, statement.LastHeight), verify(store, &statement))
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				lastErr = fmt.Errorf("%s: %w", peer.Name, err)
			} else if newest == nil || statement.LastHeight > newest.LastHeight {
				newest = &statement
				time.AfterFunc(statementGracePeriod, cancel)
			}
		})
	}
	if calls.Wait(); newest == nil {
		return nil, fmt.Errorf("no verifier sent a quorum statement about this ledger; last error: %w", lastErr)
	}
	return newest, nil
}

// ListOtherVerifiers returns the verifiers of all parties, except the node itself.
func ListOtherVerifiers(runtime *node.Runtime) []proof.Node {
	return slices.DeleteFunc(runtime.Endpoint.Membership().ListNodes(proof.RoleVerifier), func(peer proof.Node) bool { return peer.ID == runtime.Self.ID })
}

func verifyStatement(store *ledger.Store, statement *proof.QuorumStatement) error {
	root, err := store.RootAt(statement.LastHeight)
	if err != nil {
		return err
	}
	if root != statement.LogRoot {
		return proof.NewInvalidError("statement at height=%d: expected log root %s, actual %s", statement.LastHeight, root, statement.LogRoot)
	}
	return verifySignatures(store, statement)
}

func verifySignatures(store *ledger.Store, statement *proof.QuorumStatement) error {
	return statement.Verify(store.Membership().At(statement.LastHeight))
}
