package keyring

import (
	"context"
	"crypto/rand"
	"errors"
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
	ids   map[string]proof.Position
	// creations are closed when the goroutine that looks for or creates that set has finished.
	creations map[string]chan struct{}

	// scanMutex guards nextID, from which catalog.ReaderSets has not been scanned.
	scanMutex sync.Mutex
	nextID    proof.Position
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
	id, err := keyring.findOrCreateSet(ctx, members)
	if err != nil {
		return SetKey{}, err
	}
	set, err := keyring.getSet(ctx, id)
	if err != nil {
		return SetKey{}, err
	}
	key, err := keyring.getSetKey(ctx, set)
	if key == nil && err == nil {
		err = &UnreadableError{Reason: Invalid, Author: keyring.config.Party}
	}
	return SetKey{id, len(members) > 1, key}, err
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

func (keyring *Keyring) findOrCreateSet(ctx context.Context, members []confidential.SetMember) (proof.Position, error) {
	index, name := &keyring.ownSets, catalog.AppendSetMembers(make([]byte, 0, 32), members)
	for {
		if id := index.findSet(name); id != 0 {
			return id, nil
		}
		finished, isCreator := index.joinCreation(string(name))
		if isCreator {
			defer index.finishCreation(string(name))
			if err := keyring.scanOwnSets(ctx); err != nil {
				return 0, err
			} else if id := index.findSet(name); id != 0 {
				return id, nil
			}
			id, err := keyring.createSet(ctx, slices.Clone(members))
			if err == nil {
				index.addSet(string(name), id)
			}
			return id, err
		}
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-finished:
		}
	}
}

func (index *ownSetIndex) findSet(name []byte) proof.Position {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return index.ids[string(name)]
}

func (index *ownSetIndex) addSet(name string, id proof.Position) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.ids[name] = id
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

// scanOwnSets indexes the sets that were created since the last call.
func (keyring *Keyring) scanOwnSets(ctx context.Context) error {
	index := &keyring.ownSets
	index.scanMutex.Lock()
	defer index.scanMutex.Unlock()
	rows := keyring.getSnapshot(ctx).Scan(catalog.ReaderSetsID, state.Range{Index: table.PrimaryIndex, Lower: catalog.EncodeReaderSetKey(index.nextID)})
	defer rows.Close()
	var set catalog.ReaderSet
	for rows.Next() {
		if err := set.DecodeRow(rows.Row().Data); err != nil {
			return err
		} else if set.Creator == keyring.config.Party {
			index.addSet(string(catalog.AppendSetMembers(nil, set.Members)), set.ID)
		}
		index.nextID = set.ID + 1
	}
	return rows.Err()
}

var errReadOnlyNode = errors.New("this node cannot write confidential columns")

// createSet sets the wrapped keys of members.
func (keyring *Keyring) createSet(ctx context.Context, members []confidential.SetMember) (proof.Position, error) {
	if keyring.config.CommitCommand == nil {
		return 0, errReadOnlyNode
	}
	var setKey [confidential.SetKeyLength]byte
	rand.Read(setKey[:])
	get, setContext := keyring.getSnapshot(ctx).GetData, confidential.NewSetContext(keyring.networkID, keyring.config.Party, members)
	for index := range members {
		published, err := catalog.ReadReaderKey(get, members[index].Party, members[index].KeyNumber)
		if err != nil {
			return 0, err
		}
		members[index].WrappedKey = setContext.WrapSetKey(setKey, published.PublicKey)
	}
	id, err := keyring.config.CommitCommand(ctx, txbody.CreateReaderSet{Members: members})
	return proof.Position(id), err
}
