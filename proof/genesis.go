package proof

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Genesis is the trust anchor of a network. Its file form is its encoding/json form.
type Genesis struct {
	Version uint32 `json:"version"`
	Name    string `json:"name"`
	// Parties are in ascending order of ID.
	Parties  []Party `json:"parties"`
	LogNodes []Node  `json:"log_nodes"`
	Limits   Limits  `json:"limits"`
	// Databases exist from the start, and every party may create tables in them.
	Databases []string `json:"databases,omitempty"`

	// SignatureVerifier is not part of the file or of its hash. If set, it replaces crypto/ed25519 in
	// every Membership and Trust derived from this value.
	SignatureVerifier SignatureVerifier `json:"-"`
}

// ParseGenesis decodes and validates the content of a genesis file.
func ParseGenesis(content []byte) (*Genesis, error) {
	var versioned struct{ Version uint32 }
	if json.Unmarshal(content, &versioned) == nil && versioned.Version > FormatVersion {
		return nil, CheckVersion("genesis", versioned.Version)
	}
	genesis := new(Genesis)
	if err := UnmarshalStrict(content, genesis); err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	return genesis, nil
}

// LoadGenesis reads and parses the genesis file at path.
func LoadGenesis(path string) (*Genesis, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis: %w", err)
	}
	genesis, err := ParseGenesis(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// Validate checks all that NewMembership requires.
func (genesis *Genesis) Validate() error {
	_, err := NewMembership(genesis)
	return err
}

func (genesis *Genesis) validateNames() error {
	seen := map[string]bool{}
	for _, database := range genesis.Databases {
		if err := validateName("database", database); err != nil {
			return err
		}
		if seen[strings.ToLower(database)] {
			return NewInvalidError("database name=%q appears twice", database)
		}
		seen[strings.ToLower(database)] = true
	}
	return validateName("network", genesis.Name)
}

// NetworkID returns the hash of the canonical encoding, which JSON formatting does not affect.
func (genesis *Genesis) NetworkID() Hash {
	buffer := canon.AppendUvarint(nil, genesis.Version)
	buffer = canon.AppendString(buffer, genesis.Name)
	buffer = appendList(buffer, genesis.Parties, (*Party).append)
	buffer = AppendNodes(buffer, genesis.LogNodes)
	buffer = genesis.Limits.append(buffer, genesis.Version)
	buffer = appendList(buffer, genesis.Databases, func(name *string, buffer []byte) []byte {
		return canon.AppendString(buffer, *name)
	})
	return merkle.HashWithPrefix(prefixGenesis, buffer)
}
