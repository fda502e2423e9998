package keyring

import (
	"context"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ownSetIndex finds the sets that the party has created, at any of its nodes. Its keys are catalog.AppendSetMembers.
type ownSetIndex struct {
	mutex sync.RWMutex
	// keys has the sets that this node has created or checked.
	keys map[string]SetKey
	// creations are closed when the goroutine that looks for or creates that set has finished.
	creations map[string]chan struct{}

	// scanMutex guards scannedIDs, which has the newest sets below nextID.
	scanMutex  sync.Mutex
	scannedIDs map[string]proof.Position
	nextID     proof.Position
}

// SetKey wraps payload keys for one reader set.
type SetKey struct {
	ID proof.Position
	// IsShared says that another party can unwrap them.
	IsShared bool
	*confidential.SetKey
}

// ChooseSet returns a set of this party for the new row of change, and commits one first if there is none. oldSet is that of the
// cell that the write replaces, or 0. The error can be a *ReaderError or ErrWriterNotReader.
func (keyring *Keyring) ChooseSet(ctx context.Context, change *policy.ReaderChange, oldSet proof.Position) (SetKey, error) {
	if change.Rule.IsPublic {
		return SetKey{0, true, confidential.PublicSetKey}, nil
	}
	var readerBuffer [8]policy.Reader
	readers, err := keyring.ListReaders(ctx, readerBuffer[:0], change, oldSet)
	if err != nil {
		return SetKey{}, err
	} else if !slices.ContainsFunc(readers, func(reader policy.Reader) bool { return reader.Party == keyring.config.Party }) {
		return SetKey{}, ErrWriterNotReader
	}
	var memberBuffer [len(readerBuffer)]confidential.SetMember
	members := memberBuffer[:0]
	for _, reader := range readers {
		number, err := keyring.getKeyNumber(ctx, reader)
		if err != nil {
			return SetKey{}, err
		}
		members = append(members, confidential.SetMember{Party: reader.Party, KeyNumber: number})
	}
	return keyring.getOwnSet(ctx, members)
}

// ListReaders is policy.ReaderChange.ListReaders on the newest state. Arguments and errors are as for ChooseSet.
func (keyring *Keyring) ListReaders(ctx context.Context, buffer []policy.Reader, change *policy.ReaderChange, oldSet proof.Position) ([]policy.Reader, error) {
	replaced, err := keyring.getSet(ctx, oldSet)
	if err != nil {
		return nil, err
	} else if !replaced.isMember {
		return nil, ErrWriterNotReader
	}
	readers, invalid := change.ListReaders(buffer, keyring.config.GetMembership(), replaced.Members)
	if invalid != nil {
		return nil, &ReaderError{Column: invalid, Name: change.NewValues[change.Schema.GetOrdinal(invalid.ID)].Clone().Text()}
	}
	return readers, nil
}

func (keyring *Keyring) getOwnSet(ctx context.Context, members []confidential.SetMember) (SetKey, error) {
	index, name := &keyring.ownSets, catalog.AppendSetMembers(make([]byte, 0, 32), members)
	for {
		if key, isFound := index.findKey(name); isFound {
			return key, nil
		}
		finished, isCreator := index.joinCreation(string(name))
		if isCreator {
			defer index.finishCreation(string(name))
			key, err := keyring.findOrCreateSet(ctx, string(name), slices.Clone(members))
			if err == nil {
				index.addKey(string(name), key)
			}
			return key, err
		}
		select {
		case <-ctx.Done():
			return SetKey{}, ctx.Err()
		case <-finished:
		}
	}
}

func (index *ownSetIndex) findKey(name []byte) (key SetKey, isFound bool) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	key, isFound = index.keys[string(name)]
	return key, isFound
}

func (index *ownSetIndex) addKey(name string, key SetKey) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if len(index.keys) >= maxCachedSets {
		clear(index.keys)
	}
	index.keys[name] = key
}

func (index *ownSetIndex) joinCreation(name string) (finished chan struct{}, isCreator bool) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if finished = index.creations[name]; finished != nil {
		return finished, false
	}
	index.creations[name] = make(chan struct{})
	return nil, true
}

func (index *ownSetIndex) finishCreation(name string) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	close(index.creations[name])
	delete(index.creations, name)
}

// findNewestSet returns the ID of the party's newest set with the given members, or 0.
func (keyring *Keyring) findNewestSet(ctx context.Context, name string) (proof.Position, error) {
	index := &keyring.ownSets
	index.scanMutex.Lock()
	defer index.scanMutex.Unlock()
	rows := keyring.getSnapshot(ctx).Scan(catalog.ReaderSetsID, state.Range{Index: table.PrimaryIndex, Lower: catalog.EncodeReaderSetKey(index.nextID)})
	defer rows.Close()
	var set catalog.ReaderSet
	for rows.Next() {
		if err := set.DecodeRow(rows.Row().Data); err != nil {
			return 0, err
		} else if set.Creator == keyring.config.Party {
			index.scannedIDs[string(catalog.AppendSetMembers(nil, set.Members))] = set.ID
		}
		index.nextID = set.ID + 1
	}
	return index.scannedIDs[name], rows.Err()
}

// findOrCreateSet reuses a set only if it has the key that the party's private key gives. Nodes that a quorum has added in the
// party's name can create sets too, but lack that key. It sets the wrapped keys of members.
func (keyring *Keyring) findOrCreateSet(ctx context.Context, name string, members []confidential.SetMember) (SetKey, error) {
	party, get := keyring.config.Party, keyring.getSnapshot(ctx).GetData
	privateKey, err := keyring.readPrivateKey(get, get, (&catalog.ReaderSet{Members: members}).FindMember(party).KeyNumber)
	if err != nil {
		return SetKey{}, err
	}
	publicKeys := make([][]byte, len(members))
	for index, member := range members {
		published, err := catalog.ReadReaderKey(get, member.Party, member.KeyNumber)
		if err != nil {
			return SetKey{}, err
		}
		publicKeys[index] = published.PublicKey
	}
	setContext := confidential.NewSetContext(keyring.networkID, party, members)
	derived := setContext.DeriveSetKey(privateKey, publicKeys)
	key := SetKey{IsShared: len(members) > 1, SetKey: confidential.NewSetKey(derived)}
	if key.ID, err = keyring.findNewestSet(ctx, name); err != nil {
		return key, err
	} else if key.ID != 0 {
		if isGenuine, err := keyring.hasSetKey(ctx, key); isGenuine || err != nil {
			return key, err
		}
	}
	for index := range members {
		members[index].WrappedKey = setContext.WrapSetKey(derived, publicKeys[index])
	}
	id, err := keyring.config.Origin.CommitKeyCommand(ctx, txbody.CreateReaderSet{Members: members})
	key.ID = proof.Position(id)
	return key, err
}

func (keyring *Keyring) hasSetKey(ctx context.Context, expected SetKey) (bool, error) {
	set, err := keyring.getSet(ctx, expected.ID)
	if err != nil {
		return false, err
	}
	actual, err := keyring.getSetKey(ctx, set)
	return actual != nil && actual.Equal(expected.SetKey), err
}
