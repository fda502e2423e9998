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

// verifiedChanges holds the changes of a MembershipFile and the membership after them.
type verifiedChanges struct {
	changes    []*proof.ConfigChange
	membership *proof.Membership
}

func verifyChanges(genesis *proof.Genesis, changes []*proof.ConfigChange) (*verifiedChanges, error) {
	membership, err := ApplyChanges(genesis, changes)
	return &verifiedChanges{changes, membership}, err
}

func parseMembership(genesis *proof.Genesis, path string, content []byte) (*verifiedChanges, error) {
	var file MembershipFile
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("membership file %s: %w", path, err)
	}
	if file.Type != membershipFileType {
		return nil, fmt.Errorf("membership file %s: type=%q, expected %q", path, file.Type, membershipFileType)
	}
	if err := proof.CheckVersion("membership file "+path, file.Version); err != nil {
		return nil, err
	}
	verified, err := verifyChanges(genesis, file.Changes)
	if err != nil {
		return nil, fmt.Errorf("membership file %s: %w", path, err)
	}
	return verified, nil
}

// ApplyChanges verifies changes, which are in ledger order, and returns the membership after them.
func ApplyChanges(genesis *proof.Genesis, changes []*proof.ConfigChange) (*proof.Membership, error) {
	membership, err := proof.NewMembership(genesis)
	if err != nil {
		return nil, err
	}
	for index, change := range changes {
		if change == nil {
			return nil, fmt.Errorf("change %d is null", index)
		}
		if membership, err = membership.Apply(change); err != nil {
			return nil, fmt.Errorf("change %d: %w", index, err)
		}
	}
	return membership, nil
}

// Identity is a node's key and its entry in the network.
type Identity struct {
	Genesis *proof.Genesis
	// InitialMembership results from the genesis and membership files. The ledger may hold a newer one.
	InitialMembership *proof.Membership
	// InitialChanges lead from Genesis to InitialMembership.
	InitialChanges []*proof.ConfigChange
	PrivateKey     ed25519.PrivateKey
	Self           proof.Node
	// PartyName is empty for a log node.
	PartyName string
}

// LoadIdentity reads the genesis, membership and key files that config names.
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
	var embedded *verifiedChanges
	identity.PrivateKey, embedded, err = loadKeyFile(identity.Genesis, config.KeyFile)
	if err != nil {
		return Identity{}, err
	}
	if cmp.Or(cmp.Compare(embedded.membership.Epoch, initial.membership.Epoch), cmp.Compare(embedded.membership.Sequence, initial.membership.Sequence)) > 0 {
		initial = embedded
	}
	identity.InitialMembership, identity.InitialChanges = initial.membership, initial.changes
	publicKey := proof.PublicKey(identity.PrivateKey.Public().(ed25519.PublicKey))
	self, found := identity.InitialMembership.FindNodeByKey(publicKey)
	if !found {
		return Identity{}, fmt.Errorf("key_file=%s: no node has the public key %x: either it is retired, so use the node's current key, "+
			"or it was added after genesis and needs membership_file", config.KeyFile, publicKey[:])
	}
	party, _ := identity.InitialMembership.FindParty(self.Party)
	identity.Self, identity.PartyName = self, party.Name
	return identity, nil
}

// loadOptionalMembership returns the membership of genesis if the default membership file does not exist.
func loadOptionalMembership(genesis *proof.Genesis, config Config) (*verifiedChanges, error) {
	path := config.GetMembershipPath()
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) && config.MembershipFile == "" {
		return verifyChanges(genesis, nil)
	} else if err != nil {
		return nil, err
	}
	return parseMembership(genesis, path, content)
}

// loadKeyFile returns the key at path and the membership that the file embeds, or else that of genesis.
func loadKeyFile(genesis *proof.Genesis, path string) (key ed25519.PrivateKey, embedded *verifiedChanges, _ error) {
	content, err := secretfile.Read(path)
	if err == nil {
		key, err = secretfile.ParseKey(path, content)
	}
	if err != nil {
		return nil, nil, err
	}
	_, remainder := pem.Decode(content)
	if block, _ := pem.Decode(remainder); block != nil && block.Type == membershipBlockType {
		embedded, err = parseMembership(genesis, path, block.Bytes)
	} else {
		embedded, err = verifyChanges(genesis, nil)
	}
	return key, embedded, err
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
		PrivateKey: identity.PrivateKey, Membership: identity.InitialMembership, PeerAddresses: config.PeerAddresses,
		Sockets: config.Machine.Sockets, Logger: logger,
	})
}

// DerivePartySecret returns the 32-byte party secret for the content of a party secret file.
func DerivePartySecret(secret string) []byte {
	hash := sha256.Sum256([]byte(secret))
	return hash[:]
}
