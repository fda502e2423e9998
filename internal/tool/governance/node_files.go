package governance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

// NodeAddition describes a node that PartyAdmin.AddNode adds.
type NodeAddition struct {
	// Node has no PublicKey if AddNode generates the key.
	Node NodeDescriptor
	// PossessionProof accompanies Node.PublicKey from format version 4.
	PossessionProof *proof.Signature
	// IsReadOnly sets sql.read_only.
	IsReadOnly bool
	// OutputDirectory receives the node's files. It is optional if Node has a PublicKey.
	OutputDirectory string
	// AuthorityDirectory has ca.crt and ca.key. It is used if the running node has TLS.
	AuthorityDirectory string
}

// AddNode adds a node with the settings of the running one. The key is on disk before the ledger names it, so a repeated
// call completes an interrupted one.
func (admin PartyAdmin) AddNode(ctx context.Context, addition NodeAddition) (proof.Height, error) {
	if _, err := parsePort(addition.Node.Address); err != nil {
		return 0, err
	}
	if addition.IsReadOnly && (addition.Node.Role != proof.RoleReplica || addition.OutputDirectory == "") {
		return 0, errors.New("--read-only needs --role replica and --output")
	}
	var config nodeconfig.Config
	usesKeyFile := addition.Node.PublicKey == (proof.PublicKey{})
	if addition.OutputDirectory != "" {
		var err error
		if config, err = admin.writeNodeFiles(ctx, &addition); err != nil {
			return 0, err
		}
	} else if usesKeyFile {
		return 0, errors.New("--output is required without --public-key")
	}
	height, changes, err := admin.submitNodes(ctx, func(state *MembershipState, party *proof.Party) (*proof.Signature, error) {
		existing, found := state.Membership.FindNodeByKey(addition.Node.PublicKey)
		if !found && usesKeyFile && state.hasEverListedNodeKey(addition.Node.PublicKey) {
			return nil, fmt.Errorf("%s has a revoked or retired key; pass a new --output directory", filepath.Join(addition.OutputDirectory, config.KeyFile))
		}
		if !found || existing != addition.Node.buildNode(existing.ID, party.ID) {
			party.Nodes = append(party.Nodes, addition.Node.buildNode(state.Membership.FindUnusedPartyNodeID(party.ID), party.ID))
		}
		return addition.PossessionProof, nil
	})
	if err != nil || addition.OutputDirectory == "" {
		return height, err
	}
	return height, ReplaceDocument(filepath.Join(addition.OutputDirectory, config.GetMembershipPath()), nodeconfig.NewMembershipFile(changes))
}

// writeNodeFiles writes all but the membership file, and sets the key of addition. The result has relative paths.
func (admin PartyAdmin) writeNodeFiles(ctx context.Context, addition *NodeAddition) (nodeconfig.Config, error) {
	directory, name := addition.OutputDirectory, addition.Node.Name
	partyName, err := admin.checkAddition(ctx, addition)
	if err != nil {
		return nodeconfig.Config{}, err
	}
	config, err := admin.planAddedConfig(addition)
	if err != nil {
		return config, err
	}
	if err := os.MkdirAll(filepath.Join(directory, defaultDataDirectory), 0o700); err != nil {
		return config, err
	}
	if addition.Node.PublicKey == (proof.PublicKey{}) {
		key, err := secretfile.LoadKey(filepath.Join(directory, config.KeyFile))
		if errors.Is(err, fs.ErrNotExist) {
			key, err = secretfile.GenerateKey(filepath.Join(directory, config.KeyFile))
		}
		if err != nil {
			return config, err
		}
		addition.Node.PublicKey, addition.PossessionProof = proof.GetPublicKey(key), new(proof.ProvePossession(key, partyName))
	}
	running := admin.Config
	for _, paths := range [][2]string{
		{running.GenesisFile, config.GenesisFile}, {running.HTTP.TokenFile, config.HTTP.TokenFile}, {running.PartySecretFile, config.PartySecretFile},
		{running.SQL.AdminPasswordFile, config.SQL.AdminPasswordFile}, {running.SQL.ClientCAFile, config.SQL.ClientCAFile},
	} {
		if err := copyNodeFile(paths[0], directory, paths[1]); err != nil {
			return config, err
		}
	}
	if host, _, _ := net.SplitHostPort(addition.Node.Address); config.TLS != (nodeconfig.TLSConfig{}) {
		if _, err := issueCertificate(addition.AuthorityDirectory, getTLSFiles(directory, name), name, []string{host}); err != nil {
			return config, err
		}
	}
	return config, nodeconfig.Write(filepath.Join(directory, name+".toml"), config)
}

// checkAddition refuses an invalid name or role before either selects a file.
func (admin PartyAdmin) checkAddition(ctx context.Context, addition *NodeAddition) (partyName string, _ error) {
	state, err := FetchMembershipState(ctx, admin.Config)
	if err != nil {
		return "", err
	}
	party, err := findAdministeredParty(state.Membership, admin.AdminKey)
	if err != nil {
		return "", err
	}
	added := addition.Node
	identity, err := nodeconfig.LoadIdentity(admin.Config)
	if err != nil {
		return "", err
	}
	if self := identity.Self; self.Party != party.ID {
		return "", fmt.Errorf("--config describes node %q, expected a node of party %s", self.Name, party.Name)
	} else if added.Role == proof.RoleReplica && self.Role != proof.RoleReplica {
		return "", fmt.Errorf("--config describes the %s %s, expected a replica node, whose SQL settings the new one gets", self.Role, self.Name)
	}
	if index, err := findNodeIndex(&party, added.Name); err == nil {
		if key, err := secretfile.LoadKey(filepath.Join(addition.OutputDirectory, added.Name+".key")); err == nil {
			added.PublicKey = proof.GetPublicKey(key)
		}
		if existing := party.Nodes[index]; existing != added.buildNode(existing.ID, party.ID) {
			return "", fmt.Errorf("party %s already has a node %q", party.Name, added.Name)
		}
	}
	added.PublicKey = proof.PublicKey{5}
	_, err = BuildGenesis("trial", []Descriptor{
		{Name: "trial", AdminKey: proof.PublicKey{1, 1, 1}, Nodes: []NodeDescriptor{added}},
		{Name: "trial.log", Nodes: []NodeDescriptor{{Name: "trial.log", Role: proof.RoleLog, PublicKey: proof.PublicKey{4}}}},
	}, nil, nil)
	return party.Name, err
}

func (admin PartyAdmin) planAddedConfig(addition *NodeAddition) (nodeconfig.Config, error) {
	running := admin.Config
	deployment := Deployment{UsesTLS: running.TLS != nodeconfig.TLSConfig{}}
	if parent := filepath.Dir(running.DataDirectory); parent != filepath.Join(filepath.Dir(running.KeyFile), defaultDataDirectory) {
		deployment.DataDirectory = parent
	}
	if _, err := os.Stat(getAuthorityFiles(addition.AuthorityDirectory).KeyFile); err != nil && deployment.UsesTLS {
		return nodeconfig.Config{}, fmt.Errorf("the running node has TLS, so --ca-directory must hold the authority for the new one's certificate: %w", err)
	}
	config, err := planNodeConfig(addition.Node, deployment, map[string]bool{})
	if addition.Node.Role == proof.RoleReplica {
		planned := config.SQL
		config.SQL = running.SQL
		config.SQL.Listen, config.SQL.AdminPasswordFile, config.SQL.IsReadOnly = planned.Listen, planned.AdminPasswordFile, addition.IsReadOnly
		if running.SQL.ClientCAFile != "" {
			config.SQL.ClientCAFile = "client-ca.crt"
		}
	}
	if isSameRole := (addition.Node.Role == proof.RoleReplica) == (running.SQL != nodeconfig.SQLConfig{}); isSameRole {
		config.Storage = running.Storage
		config.Storage.ArchiveDirectory = ""
	}
	config.LogLevel, config.PeerAddresses = running.LogLevel, running.PeerAddresses
	return config, err
}

// copyNodeFile does nothing if name is empty, and never replaces a file with another content.
func copyNodeFile(sourcePath, directory, name string) error {
	if name == "" {
		return nil
	}
	targetPath := filepath.Join(directory, name)
	content, err := durable.ReadFile(vfs.Default, sourcePath)
	if err != nil {
		return err
	}
	existing, err := durable.ReadFile(vfs.Default, targetPath)
	if errors.Is(err, fs.ErrNotExist) {
		return secretfile.Create(targetPath, content)
	} else if err != nil || string(existing) != string(content) {
		return cmp.Or(err, fmt.Errorf("%s exists, and differs from %s", targetPath, sourcePath))
	}
	return nil
}

// MoveNode changes the address at which other nodes reach the named node. It returns the path of a membership
// file from which that node learns the address, even if it is stopped or has an empty disk.
func (admin PartyAdmin) MoveNode(ctx context.Context, name, address string) (_ proof.Height, membershipPath string, _ error) {
	if _, err := parsePort(address); err != nil {
		return 0, "", err
	}
	identity, err := nodeconfig.LoadIdentity(admin.Config)
	if err != nil {
		return 0, "", err
	}
	height, changes, err := admin.submitNodes(ctx, func(_ *MembershipState, party *proof.Party) (*proof.Signature, error) {
		index, err := findNodeIndex(party, name)
		if err != nil {
			return nil, err
		}
		for _, other := range party.Nodes {
			if other.Address == address && other.Name != name {
				return nil, fmt.Errorf("node %s has address=%s", other.Name, address)
			}
		}
		party.Nodes[index].Address = address
		return nil, nil
	})
	if err != nil {
		return 0, "", err
	}
	config := admin.Config
	if identity.Self.Name != name {
		config = nodeconfig.Config{KeyFile: filepath.Join(filepath.Dir(config.KeyFile), name+".key")}
	}
	return height, config.GetMembershipPath(), ReplaceDocument(config.GetMembershipPath(), nodeconfig.NewMembershipFile(changes))
}
