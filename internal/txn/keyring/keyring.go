// Package keyring holds what one node needs to read and write confidential columns: its party's private keys, and the keys
// of the reader sets that it belongs to. All of them are in the ledger under the party's secret, so a node stores none.
package keyring

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Secret encrypts named values under the party's secret, and decrypts those of that secret and of the ones that it replaced.
type Secret interface {
	EncryptValue(name string, value []byte) []byte
	DecryptValue(get catalog.Getter, name string, encrypted []byte) ([]byte, error)
	// HasPredecessor reports whether a rotation created the secret.
	HasPredecessor(get catalog.Getter) (bool, error)
}

// Config connects a Keyring to its node.
type Config struct {
	Party    proof.PartyID
	Secret   Secret
	Store    *state.Store
	Payloads payload.Reader
	// Erasures is nil if the payloads are never erased, as in an export.
	Erasures *erasure.Tracker
	// GetMembership returns the membership in force after the newest height of Store.
	GetMembership func() *proof.Membership
	// ExplainExclusion, unless it is nil, replaces NotReader as the reason for a cell whose set lacks the party.
	ExplainExclusion func(*table.Cell) Reason
	// Origin is nil for a node that only reads.
	Origin Origin
}

// Origin is the part of a node that submits transactions.
type Origin interface {
	// CommitKeyCommand commits a transaction with one command, and returns its affected-row count once Config.Store has applied it.
	// An abort is an error.
	CommitKeyCommand(ctx context.Context, command txbody.Command) (uint64, error)
	// GetTimes returns the timestamp of the newest applied batch, and the time of the node's own clock.
	GetTimes() (ledgerTime, clockTime proof.Timestamp)
	// AdvanceLedgerTime requests batches until the ledger's time reaches target or a timeout ends, and returns the time that it has reached.
	// It fails if no batch arrives.
	AdvanceLedgerTime(ctx context.Context, target proof.Timestamp) (proof.Timestamp, error)
}

// Keyring is safe for concurrent use. It caches by set ID, so it must not outlive a change of branch.
type Keyring struct {
	config    Config
	networkID proof.Hash
	// sets maps a proof.Position to its *knownSet.
	sets           sync.Map
	cachedSetCount atomic.Int64
	newestKeys     atomic.Pointer[keyNumbers]
	ownSets        ownSetIndex
}

// New returns a keyring with empty caches.
func New(config Config) *Keyring {
	return &Keyring{
		config: config, networkID: config.GetMembership().NetworkID,
		ownSets: ownSetIndex{keys: map[string]SetKey{}, scannedIDs: map[string]proof.Position{}, creations: map[string]chan struct{}{}},
	}
}

// knownSet is a reader set from this party's point of view.
type knownSet struct {
	catalog.ReaderSet
	isMember bool
	// key is nil until a member has unwrapped it.
	key atomic.Pointer[confidential.SetKey]
	// isUnusable is set if the creator did not wrap a key for this party.
	isUnusable atomic.Bool
}

var publicSet = func() *knownSet {
	set := &knownSet{isMember: true}
	set.key.Store(confidential.PublicSetKey)
	return set
}()

// maxCachedSets bounds the cache to about 100 MiB. Any party can create sets.
const maxCachedSets = 1 << 17

func (keyring *Keyring) getSet(ctx context.Context, id proof.Position) (*knownSet, error) {
	if id == 0 {
		return publicSet, nil
	} else if cached, isCached := keyring.sets.Load(id); isCached {
		return cached.(*knownSet), nil
	}
	set := new(knownSet)
	if err := set.Load(keyring.getSnapshot(ctx).GetData, id); err != nil {
		return nil, err
	} else if set.ID != id {
		return nil, fmt.Errorf("reader set id=%d does not exist at height=%d", id, keyring.config.Store.Height())
	}
	set.isMember = set.FindMember(keyring.config.Party) != nil
	if keyring.cachedSetCount.Add(int64(1+len(set.Members)/16)) > maxCachedSets {
		keyring.cachedSetCount.Store(0)
		keyring.sets.Clear()
	}
	keyring.sets.Store(id, set)
	return set, nil
}

// getSnapshot returns the newest state. Keys and sets never change, so it also serves reads of earlier heights.
func (keyring *Keyring) getSnapshot(ctx context.Context) *state.Snapshot {
	return keyring.config.Store.Snapshot().WithContext(ctx)
}

// getSetKey requires set.isMember. It returns nil if the set's creator gave this party no usable key.
func (keyring *Keyring) getSetKey(ctx context.Context, set *knownSet) (*confidential.SetKey, error) {
	if key := set.key.Load(); key != nil || set.isUnusable.Load() {
		return key, nil
	}
	get := keyring.getSnapshot(ctx).GetData
	privateKey, err := keyring.readPrivateKey(get, get, set.FindMember(keyring.config.Party).KeyNumber)
	if err != nil {
		return nil, err
	}
	wrappedKey, err := catalog.ReadWrappedSetKey(get, set.ID, keyring.config.Party)
	if err != nil {
		return nil, err
	}
	key, err := confidential.NewSetContext(keyring.networkID, set.Creator, set.Members).UnwrapSetKey(wrappedKey, privateKey)
	set.isUnusable.Store(err != nil)
	set.key.Store(key)
	return key, nil
}
