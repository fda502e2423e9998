package verifierclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// StatementService is open to every party. The verifier sends its newest quorum statement, if it has one.
const StatementService = "verifier-statement/1"

// JoinPointService is StatementService with an encoded ledger.JoinPoint.
const JoinPointService = "verifier-join-point/1"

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
	return fetchNewest(ctx, runtime, StatementService, func(ctx context.Context, payload []byte) (*proof.QuorumStatement, proof.Height, error) {
		reader := canon.NewReader(payload)
		statement := proof.ReadQuorumStatement(&reader)
		if err := reader.Finish(); err != nil {
			return nil, 0, err
		}
		if err := store.WaitForHeight(ctx, statement.LastHeight); err != nil {
			return nil, 0, err
		}
		return &statement, statement.LastHeight, verify(store, &statement)
	})
}

// FetchJoinPoint asks every verifier once, and returns the newest verified join point of the node's branch.
func FetchJoinPoint(ctx context.Context, runtime *node.Runtime) (*ledger.JoinPoint, error) {
	return fetchNewest(ctx, runtime, JoinPointService, func(_ context.Context, payload []byte) (*ledger.JoinPoint, proof.Height, error) {
		point, err := VerifyJoinPoint(runtime, payload)
		if err != nil {
			return nil, 0, err
		}
		return point, point.Statement.LastHeight, nil
	})
}

// VerifyJoinPoint is ledger.VerifyJoinPoint for a point that must be on the node's branch.
func VerifyJoinPoint(runtime *node.Runtime, encoded []byte) (*ledger.JoinPoint, error) {
	point, err := ledger.VerifyJoinPoint(runtime.Genesis, encoded)
	if err != nil {
		return nil, err
	}
	branch := runtime.Endpoint.Membership()
	if actual := point.GetMembership().GetBranchID(); actual != branch.GetBranchID() || point.Statement.Epoch != branch.Epoch {
		return nil, fmt.Errorf("expected a join point of the branch %s in epoch=%d, actual %s and %d", branch.GetBranchID(), branch.Epoch, actual, point.Statement.Epoch)
	}
	return point, nil
}

// fetchNewest returns the verified reply with the greatest height among those of the other verifiers.
func fetchNewest[Reply any](
	ctx context.Context, runtime *node.Runtime, service string, verifyReply func(context.Context, []byte) (*Reply, proof.Height, error),
) (newest *Reply, _ error) {
	ctx, cancel := context.WithTimeout(ctx, ReceiveTimeout)
	defer cancel()
	var mutex sync.Mutex
	var newestHeight proof.Height
	lastErr := errors.New("the membership has no other verifier")
	var calls sync.WaitGroup
	for _, peer := range ListOtherVerifiers(runtime) {
		calls.Go(func() {
			var reply *Reply
			var height proof.Height
			err := runtime.Endpoint.Call(ctx, peer, service, func(ctx context.Context, conn *transport.Conn) error {
				_, payload, err := conn.Receive(ReceiveTimeout)
				if err == nil {
					reply, height, err = verifyReply(ctx, payload)
				}
				return err
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				lastErr = fmt.Errorf("%s: %w", peer.Name, err)
			} else if height > newestHeight {
				newest, newestHeight = reply, height
				time.AfterFunc(statementGracePeriod, cancel)
			}
		})
	}
	calls.Wait()
	if newest == nil {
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
