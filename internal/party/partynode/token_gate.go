package partynode

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// tokenHeightFileName holds, in decimal, a recent height at which the node accepted issued tokens.
	tokenHeightFileName = "token-height"
	// tokenIsolationTimeout is how long a starting node tries to catch up before it trusts the tokens in its own state.
	tokenIsolationTimeout = 3 * time.Second
	tokenPollInterval     = 50 * time.Millisecond
)

var errTokensNotCurrent = errors.New("the node is catching up or stopping, so it cannot tell whether the token is valid")

// tokenGate refuses issued tokens while the state may predate their revocation, as it does after a restore or during a rebuild.
type tokenGate struct {
	partyNode *Node
	startTime time.Time
	// savedHeight is that of the file, or the maximum if there is none.
	savedHeight proof.Height
	isOpen      atomic.Bool
	// mutex keeps the state from being closed while a token is looked up.
	mutex    sync.RWMutex
	isClosed bool
}

func (gate *tokenGate) loadHeight() error {
	runtime := gate.partyNode.runtime
	gate.startTime, gate.savedHeight = time.Now(), math.MaxUint64
	content, err := durable.ReadFile(runtime.FS, runtime.GetDataPath(tokenHeightFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if height, err := strconv.ParseUint(string(content), 10, 64); err == nil {
		gate.savedHeight = proof.Height(height)
	}
	return err
}

func (gate *tokenGate) saveHeight() error {
	runtime, height := gate.partyNode.runtime, gate.partyNode.State.Height()
	if height == gate.savedHeight {
		return nil
	}
	return durable.WriteFile(runtime.FS, runtime.GetDataPath(tokenHeightFileName), strconv.AppendUint(nil, uint64(height), 10))
}

// tryOpen reports whether the node has caught up in this run or, if it cannot, has at least the state of its last run.
func (gate *tokenGate) tryOpen() bool {
	if gate.isOpen.Load() {
		return true
	}
	partyNode, height := gate.partyNode, gate.partyNode.State.Height()
	hasBacklog := height < partyNode.Subscriber.ReceivedHeight() && (height < partyNode.Ledger.CheckpointHeight() || !partyNode.ForkDetector.IsForked())
	if partyNode.Subscriber.IsFresh(height) || height >= gate.savedHeight && !hasBacklog && time.Since(gate.startTime) > tokenIsolationTimeout {
		gate.isOpen.Store(true)
	}
	return gate.isOpen.Load()
}

func (gate *tokenGate) authenticateToken(token string) (httpapi.Grant, error) {
	gate.mutex.RLock()
	defer gate.mutex.RUnlock()
	if gate.isClosed || !gate.tryOpen() {
		return httpapi.Grant{}, errTokensNotCurrent
	}
	partyNode := gate.partyNode
	// The clients of a replica node move to a sibling unless the refusal is final. A verifier's console needs the final one to sign out.
	isStaleReplica := partyNode.runtime.Self.Role == proof.RoleReplica && !partyNode.Subscriber.IsFresh(partyNode.State.Height())
	grant, err := partyNode.Tokens.Authenticate(token)
	if isStaleReplica && errors.Is(err, httpapi.ErrInvalidToken) {
		err = errors.New("the bearer token is invalid, or this stale node has not received it")
	}
	return grant, err
}

// saveHeightWhenOpen covers a run that ends without closeGate.
func (gate *tokenGate) saveHeightWhenOpen(ctx context.Context) error {
	for !gate.tryOpen() {
		if err := notify.Sleep(ctx, tokenPollInterval); err != nil {
			return err
		}
	}
	return gate.saveHeight()
}

// closeGate must precede the closing of the state, which a rebuild may follow.
func (gate *tokenGate) closeGate() error {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.isClosed = true
	if !gate.isOpen.Load() {
		return nil
	}
	return gate.saveHeight()
}
