package keyring

import (
	"context"
	"errors"
	"strconv"
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// keyNumbers caches the numbers of the parties' newest keys, for as long as no party publishes one.
type keyNumbers struct {
	versionCount uint64
	// byParty maps a proof.PartyID to a uint32.
	byParty sync.Map
}

func (keyring *Keyring) getKeyNumber(ctx context.Context, reader policy.Reader) (uint32, error) {
	snapshot, numbers := keyring.config.Store.Snapshot(), keyring.newestKeys.Load()
	if versionCount := snapshot.VersionCount(catalog.NewestReaderKeysID); numbers == nil || numbers.versionCount != versionCount {
		numbers = &keyNumbers{versionCount: versionCount}
		keyring.newestKeys.Store(numbers)
	} else if number, isCached := numbers.byParty.Load(reader.Party); isCached {
		return number.(uint32), nil
	}
	newest, err := catalog.ReadNewestReaderKey(snapshot.WithContext(ctx).GetData, reader.Party)
	if err != nil {
		return 0, err
	} else if newest.Number == 0 {
		party, _ := keyring.config.GetMembership().FindParty(reader.Party)
		return 0, &ReaderError{Column: reader.Column, Name: party.Name, LacksKey: true}
	}
	numbers.byParty.Store(reader.Party, newest.Number)
	return newest.Number, nil
}

func formatKeyName(number uint32) string {
	return "reader_key/" + strconv.FormatUint(uint64(number), 10)
}

// readPrivateKey reads the party's earlier secrets through getSecrets.
func (keyring *Keyring) readPrivateKey(get, getSecrets catalog.Getter, number uint32) (key confidential.PrivateKey, _ error) {
	published, err := catalog.ReadReaderKey(get, keyring.config.Party, number)
	if err != nil {
		return key, err
	}
	var readErr error
	seed, err := keyring.config.Secret.DecryptValue(func(id table.ID, rowKey []byte) (data []byte, _ error) {
		data, readErr = getSecrets(id, rowKey)
		return data, readErr
	}, formatKeyName(number), published.EncryptedPrivateKey)
	if readErr != nil {
		return key, readErr
	} else if err != nil || len(seed) != len(key) {
		return key, &UnreadableError{Reason: OtherSecret}
	}
	return confidential.PrivateKey(seed), nil
}

// GetNewestKey returns the party's newest key, and whether it was published under this node's own secret.
func (keyring *Keyring) GetNewestKey(ctx context.Context) (newest catalog.NewestReaderKey, hasOwnSecret bool, err error) {
	get := keyring.getSnapshot(ctx).GetData
	if newest, err = catalog.ReadNewestReaderKey(get, keyring.config.Party); err != nil || newest.Number == 0 {
		return newest, false, err
	}
	hasOwnSecret, err = keyring.isUnderOwnSecret(get, newest.Number)
	return newest, hasOwnSecret, err
}

func (keyring *Keyring) isUnderOwnSecret(get catalog.Getter, number uint32) (bool, error) {
	_, err := keyring.readPrivateKey(get, func(table.ID, []byte) ([]byte, error) { return nil, nil }, number)
	if _, isUnreadable := errors.AsType[*UnreadableError](err); isUnreadable {
		return false, nil
	}
	return err == nil, err
}

// HasNewSecret reports whether a rotation created this node's secret, and none of the keys up to newestNumber is under it.
// Only such a secret may replace a key. Any other is a wrong or retired file: the right secret could never open what is written
// for its key, and whoever has a retired one could.
func (keyring *Keyring) HasNewSecret(ctx context.Context, newestNumber uint32) (bool, error) {
	get := keyring.getSnapshot(ctx).GetData
	for number := newestNumber; number > 0; number-- {
		if isUsed, err := keyring.isUnderOwnSecret(get, number); isUsed || err != nil {
			return false, err
		}
	}
	return keyring.config.Secret.HasPredecessor(get)
}

// PublishKey commits a new key with the given number. It fails if another node of the party has done so first.
func (keyring *Keyring) PublishKey(ctx context.Context, number uint32) error {
	privateKey := confidential.GeneratePrivateKey()
	_, err := keyring.config.Origin.CommitKeyCommand(ctx, txbody.PublishReaderKey{
		KeyNumber: number, PublicKey: privateKey.DerivePublicKey(), EncryptedPrivateKey: keyring.config.Secret.EncryptValue(formatKeyName(number), privateKey[:]),
	})
	return err
}
