package proof_test

import (
	"encoding/hex"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestSmallOrderKeysAndSignatures(t *testing.T) {
	encoded, err := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	require.NoError(t, err)
	generator, err := new(edwards25519.Point).SetBytes(encoded)
	require.NoError(t, err)
	keys, point := map[proof.PublicKey]bool{}, edwards25519.NewIdentityPoint()
	for range 16 {
		keys[proof.PublicKey(point.Add(point, generator).Bytes())] = true
	}
	require.Len(t, keys, 8)
	delete(keys, proof.PublicKey{}) // Every format version refuses it as absent.

	latest, err := proof.NewMembership(prooftest.NewGenesis(3, 1, 1))
	require.NoError(t, err)
	signature := prooftest.SignCheckpoint(latest, proof.LogHead{}).Signatures[0]
	require.True(t, signature.IsPortable(latest))
	for key := range keys {
		copy(signature.Signature[:], key[:])
		require.False(t, signature.IsPortable(latest))
		_, err := latest.Propose(proof.ConfigAction{SetAdminKey: &proof.PartyAdminKey{Party: 1, AdminKey: key}})
		require.ErrorContains(t, err, "small order")

		genesis := prooftest.NewGenesis(3, 1, 1)
		genesis.Parties[2].Nodes[0].PublicKey = key
		require.ErrorContains(t, genesis.Validate(), "small order")
		prooftest.SetFormatVersion(genesis, 1)
		earlier, err := proof.NewMembership(genesis)
		require.NoError(t, err)
		_, err = earlier.Propose(proof.ConfigAction{ActivateFormat: new(uint32(2))})
		require.NoError(t, err, "an existing key must not block the activation")
	}
}
