package proof

import (
	"encoding/hex"
	"slices"
)

// smallOrderPoints holds every encoding of the eight Ed25519 points of small order, with the sign bit cleared.
var smallOrderPoints = []string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
}

func hasSmallOrder(point [32]byte) bool {
	point[31] &^= 0x80
	return slices.Contains(smallOrderPoints, hex.EncodeToString(point[:]))
}

// IsPortable reports whether all common Ed25519 libraries agree on the signature. They differ if its point R or
// the signer's key has small order, which no honest signer produces. Nodes put only portable signatures into
// checkpoints and quorum statements.
func (signature NodeSignature) IsPortable(membership *Membership) bool {
	signer, _ := membership.FindNode(signature.Node)
	return !hasSmallOrder(signer.PublicKey) && !hasSmallOrder([32]byte(signature.Signature[:32]))
}

// checkAddedKeys refuses keys of small order, for which anyone can sign. It accepts those of existingKeys, so that
// a party cannot block other changes with a key that it added under an earlier format version.
func (membership *Membership) checkAddedKeys(existingKeys []PublicKey) error {
	if !membership.Rules().RefusesSmallOrderKeys() {
		return nil
	}
	for _, key := range membership.listSmallOrderKeys() {
		if !slices.Contains(existingKeys, key) {
			return NewInvalidError("key=%s has small order, so anyone can sign with it", key)
		}
	}
	return nil
}

func (membership *Membership) listSmallOrderKeys() (keys []PublicKey) {
	for _, party := range membership.Parties {
		keys = append(keys, party.AdminKey)
	}
	for member := range membership.Nodes() {
		keys = append(keys, member.PublicKey)
	}
	return slices.DeleteFunc(keys, func(key PublicKey) bool { return !hasSmallOrder(key) })
}
