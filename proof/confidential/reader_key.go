package confidential

import (
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Lengths of a party's MLKEM768-X25519 keys, and of a set key that is encrypted to one.
const (
	PrivateKeyLength    = 32
	PublicKeyLength     = 1216
	WrappedSetKeyLength = 1168
)

// PrivateKey is the seed of a party's reader key.
type PrivateKey [PrivateKeyLength]byte

// GeneratePrivateKey returns a random key.
func GeneratePrivateKey() (key PrivateKey) {
	rand.Read(key[:])
	return key
}

func (key PrivateKey) expandSeed() hpke.PrivateKey {
	expanded, err := hpke.MLKEM768X25519().NewPrivateKey(key[:])
	if err != nil {
		panic(err) // Every seed of this length is valid.
	}
	return expanded
}

// DerivePublicKey returns the key that the party publishes.
func (key PrivateKey) DerivePublicKey() []byte { return key.expandSeed().PublicKey().Bytes() }

// SetMember is one reader in a set.
type SetMember struct {
	Party     table.PartyID
	KeyNumber uint32
	// WrappedKey is empty if the party's public key is unusable.
	WrappedKey []byte
}

// SetContext binds a wrapped set key to its set, so that nobody can copy it into a set of their own.
type SetContext []byte

// NewSetContext returns the info of HPKE. It ignores the wrapped keys of members.
func NewSetContext(networkID [sha256.Size]byte, creator table.PartyID, members []SetMember) SetContext {
	info := append(canon.AppendString(nil, "vinterdb/4/reader-set"), networkID[:]...)
	info = canon.AppendCount(canon.AppendUvarint(info, creator), len(members))
	for _, member := range members {
		info = canon.AppendUvarint(canon.AppendUvarint(info, member.Party), member.KeyNumber)
	}
	return info
}

// DeriveSetKey returns the key that an honest creator gives the set. Only the holder of its private key can compute it.
// publicKeys are those of the members, in their order. The context does not identify them, because another branch of the
// ledger can give the same party ID and key number to another holder.
func (context SetContext) DeriveSetKey(creatorKey PrivateKey, publicKeys [][]byte) [SetKeyLength]byte {
	setKey, err := hkdf.Key(sha256.New, creatorKey[:], slices.Concat(publicKeys...), string(context), SetKeyLength)
	if err != nil {
		panic(err) // The lengths are valid.
	}
	return [SetKeyLength]byte(setKey)
}

// WrapSetKey returns SetMember.WrappedKey.
func (context SetContext) WrapSetKey(setKey [SetKeyLength]byte, publicKey []byte) []byte {
	recipient, err := hpke.MLKEM768X25519().NewPublicKey(publicKey)
	if err != nil {
		return nil
	}
	wrappedKey, err := hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), context, setKey[:])
	if err != nil {
		return nil // The X25519 key has a small order.
	}
	return wrappedKey
}

// UnwrapSetKey is the inverse of WrapSetKey.
func (context SetContext) UnwrapSetKey(wrappedKey []byte, privateKey PrivateKey) (*SetKey, error) {
	if len(wrappedKey) != WrappedSetKeyLength {
		return nil, fmt.Errorf("wrapped set key has %d bytes, expected %d", len(wrappedKey), WrappedSetKeyLength)
	}
	setKey, err := hpke.Open(privateKey.expandSeed(), hpke.HKDFSHA256(), hpke.AES256GCM(), context, wrappedKey)
	if err != nil {
		return nil, fmt.Errorf("unwrap set key: %w", err)
	}
	return NewSetKey([SetKeyLength]byte(setKey)), nil
}
