package nodeconfig

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/base/signature"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	membershipFileType  = "membership"
	membershipBlockType = "VINTERDB MEMBERSHIP"
)

// MembershipFile lists a network's configuration changes in ledger order. Each change carries its
// approvals, so the file needs no trust beyond the genesis file.
type MembershipFile struct {
	Type    string                `json:"type"`
	Version uint32                `json:"version"`
	Changes []*proof.ConfigChange `json:"changes"`
}

// NewMembershipFile returns the file that holds changes.
func NewMembershipFile(changes []*proof.ConfigChange) MembershipFile {
	file := MembershipFile{Type: membershipFileType, Version: 1, Changes: changes}
	for _, change := range changes {
		file.Version = max(file.Version, change.Action.GetFormatVersion())
	}
	return file
}

func parseMembership(genesis *proof.Genesis, path string, content []byte) (anchor.Chain, error) {
	var file MembershipFile
	if err := json.Unmarshal(content, &file); err != nil {
		return anchor.Chain{}, fmt.Errorf("membership file %s: %w", path, err)
	}
	if file.Type != membershipFileType {
		return anchor.Chain{}, fmt.Errorf("membership file %s: type=%q, expected %q", path, file.Type, membershipFileType)
	}
	if err := proof.CheckVersion("membership file "+path, file.Version); err != nil {
		return anchor.Chain{}, err
	}
	chain, err := anchor.VerifyChain(genesis, file.Changes)
	if err != nil {
		return anchor.Chain{}, fmt.Errorf("membership file %s: %w", path, err)
	}
	return chain, nil
}

// ApplyChanges verifies changes, which are in ledger order, and returns the membership after them.
func ApplyChanges(genesis *proof.Genesis, changes []*proof.ConfigChange) (*proof.Membership, error) {
	chain, err := anchor.VerifyChain(genesis, changes)
	return chain.Membership, err
}

// Identity is a node's key and its entry in the network.
type Identity struct {
	Genesis *proof.Genesis
	// InitialMembership names PrivateKey. Knowledge or the ledger may hold a newer one.
	InitialMembership *proof.Membership
	// InitialChanges lead from Genesis to InitialMembership.
	InitialChanges []*proof.ConfigChange
	Knowledge      anchor.Knowledge
	PrivateKey     ed25519.PrivateKey
	// KeyCreatedAt is 0 if the key file does not say.
	KeyCreatedAt proof.Timestamp
	Self         proof.Node
	// PartyName is empty for a log node.
	PartyName string
}

// LoadIdentity reads the genesis, membership and key files that config names, and the node's anchor and record.
func LoadIdentity(config Config) (identity Identity, err error) {
	identity.Genesis, err = proof.LoadGenesis(config.GenesisFile)
	if err != nil {
		return Identity{}, err
	}
	identity.Genesis.SignatureVerifier = new(signature.Verifier)
	// A rotation replaces the key file first, so reading in the opposite order never pairs a retired key with the new membership.
	initial, err := loadOptionalMembership(identity.Genesis, config)
	if err != nil {
		return Identity{}, err
	}
	embedded, err := identity.loadKeyFile(config.KeyFile)
	if err != nil {
		return Identity{}, err
	}
	if cmp.Or(cmp.Compare(embedded.Membership.Epoch, initial.Membership.Epoch), cmp.Compare(embedded.Membership.Sequence, initial.Membership.Sequence)) > 0 {
		initial, embedded = embedded, initial
	}
	networkID := initial.Membership.NetworkID
	installed, _, err := config.loadAnchor(networkID)
	if err == nil && installed != nil {
		initial, err = identity.selectAnchoredChain(config, installed, initial, embedded)
	}
	if err == nil {
		identity.Knowledge, err = anchor.NewKnowledge(identity.Genesis, initial, installed, config.loadRecord(networkID))
	}
	if err != nil {
		return Identity{}, err
	}
	identity.InitialMembership, identity.InitialChanges = initial.Membership, initial.Changes
	publicKey := proof.GetPublicKey(identity.PrivateKey)
	self, found := identity.InitialMembership.FindNodeByKey(publicKey)
	if !found {
		return Identity{}, fmt.Errorf("key_file=%s: no node has the public key %x: either it is retired, so use the node's current key, "+
			"or it was added after genesis and needs membership_file", config.KeyFile, publicKey[:])
	}
	party, _ := identity.InitialMembership.FindParty(self.Party)
	identity.Self, identity.PartyName = self, party.Name
	return identity, nil
}

// selectAnchoredChain returns the first of candidates that is on the branch of installed and names the key, or else the
// anchor's own chain. If that branch lacks a rotation of the key, it selects the earlier key that the branch names.
func (identity *Identity) selectAnchoredChain(config Config, installed *anchor.Anchor, candidates ...anchor.Chain) (anchor.Chain, error) {
	if err := installed.Verify(identity.Genesis); err != nil {
		return anchor.Chain{}, fmt.Errorf("the anchor of key_file=%s: %w", config.KeyFile, err)
	}
	anchored := installed.GetChain()
	for _, chain := range append(candidates, anchored) {
		if _, found := chain.Membership.FindNodeByKey(proof.GetPublicKey(identity.PrivateKey)); found && chain.Membership.GetBranchID() == anchored.Membership.GetBranchID() {
			return chain, nil
		}
	}
	keys, err := LoadKeyHistory(config.KeyFile)
	for _, key := range keys {
		if _, found := anchored.Membership.FindNodeByKey(proof.GetPublicKey(key)); found {
			identity.PrivateKey, identity.KeyCreatedAt = key, 0
		}
	}
	return anchored, err
}

// loadOptionalMembership returns the membership of genesis if the default membership file does not exist.
func loadOptionalMembership(genesis *proof.Genesis, config Config) (anchor.Chain, error) {
	path := config.GetMembershipPath()
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) && config.MembershipFile == "" {
		return anchor.VerifyChain(genesis, nil)
	} else if err != nil {
		return anchor.Chain{}, err
	}
	return parseMembership(genesis, path, content)
}

// loadKeyFile sets the key at path, and returns the chain that the file embeds, or else an empty one.
func (identity *Identity) loadKeyFile(path string) (anchor.Chain, error) {
	content, err := secretfile.Read(path)
	if err == nil {
		identity.PrivateKey, err = secretfile.ParseKey(path, content)
	}
	if err != nil {
		return anchor.Chain{}, err
	}
	if createdAt, found := secretfile.ParseCreationTime(content); found {
		identity.KeyCreatedAt = proof.NewTimestamp(createdAt)
	}
	_, remainder := pem.Decode(content)
	if block, _ := pem.Decode(remainder); block != nil && block.Type == membershipBlockType {
		return parseMembership(identity.Genesis, path, block.Bytes)
	}
	return anchor.VerifyChain(identity.Genesis, nil)
}

// EmbedMembership atomically stores a copy of a membership file, and retiredKeys, after the key at keyPath, so that
// a backup of that one file can start the node. The caller syncs the directory.
func EmbedMembership(keyPath, membershipPath string, retiredKeys ...ed25519.PrivateKey) error {
	content, keyErr := secretfile.Read(keyPath)
	membership, membershipErr := os.ReadFile(membershipPath)
	temporaryPath := keyPath + ".tmp"
	if err := errors.Join(keyErr, membershipErr); err != nil {
		return err
	}
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	_, remainder := pem.Decode(content)
	content = append(content[:len(content)-len(remainder)], pem.EncodeToMemory(&pem.Block{Type: membershipBlockType, Bytes: membership})...)
	for _, key := range retiredKeys {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: retiredKeyBlockType, Bytes: key.Seed()})...)
	}
	if err := secretfile.Create(temporaryPath, content); err != nil {
		return err
	}
	return os.Rename(temporaryPath, keyPath)
}

// NewEndpoint returns an endpoint that connects as this node. logger may be nil.
func (identity *Identity) NewEndpoint(config Config, logger *slog.Logger) (*transport.Endpoint, error) {
	return transport.NewEndpoint(transport.Options{
		PrivateKey: identity.PrivateKey, Membership: cmp.Or(identity.Knowledge.Chain.Membership, identity.InitialMembership), PeerAddresses: config.PeerAddresses,
		Sockets: config.Machine.Sockets, Logger: logger, OnReceive: config.Machine.OnReceive,
	})
}

// DerivePartySecret returns the 32-byte party secret for the content of a party secret file.
func DerivePartySecret(secret string) []byte {
	hash := sha256.Sum256([]byte(secret))
	return hash[:]
}
