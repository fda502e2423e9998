package governance

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

// Files in an organization's directory, beside NODE.key and NODE.toml for each node.
const (
	DescriptorFileName  = "descriptor.json"
	GenesisFileName     = "genesis.json"
	AdminKeyFileName    = "admin.key"
	tokenFileName       = "operator.token"
	partySecretFileName = "party.secret"
	passwordFileName    = "admin.password"
)

// A generated configuration serves clients at these offsets from the node's peer port.
const (
	httpPortOffset = 1
	sqlPortOffset  = 2
)

// Deployment holds the options of generated node configurations.
type Deployment struct {
	// UsesTLS serves HTTP and SQL on each node's own host, with certificates from a new private authority.
	UsesTLS bool
	// DataDirectory is the parent of the nodes' data directories. It defaults to defaultDataDirectory.
	DataDirectory string
}

// defaultDataDirectory is relative to the configuration files. It is created with them, because the
// systemd units can make only an existing directory writable.
const defaultDataDirectory = "data"

// InitParty creates directory with a party's keys, secrets, node configurations and descriptor.
func InitParty(directory, name string, replicaAddresses []string, verifierAddress string, deployment Deployment) error {
	descriptor := Descriptor{Name: name}
	for index, address := range replicaAddresses {
		descriptor.Nodes = append(descriptor.Nodes, NodeDescriptor{Name: fmt.Sprintf("%s-replica%d", name, index+1), Role: proof.RoleReplica, Address: address})
	}
	descriptor.Nodes = append(descriptor.Nodes, NodeDescriptor{Name: name + "-verifier", Role: proof.RoleVerifier, Address: verifierAddress})
	return initOrganization(directory, descriptor, deployment)
}

// InitLogNode is InitParty for one log node.
func InitLogNode(directory, name, address string, deployment Deployment) error {
	return initOrganization(directory, Descriptor{Name: name, Nodes: []NodeDescriptor{{Name: name, Role: proof.RoleLog, Address: address}}}, deployment)
}

// initOrganization fills the keys of descriptor. It writes nothing unless the input is valid.
func initOrganization(directory string, descriptor Descriptor, deployment Deployment) (err error) {
	descriptor.DocumentHeader = DocumentHeader{descriptorType, 1}
	configs, err := planNodeConfigs(&descriptor, deployment)
	if err != nil {
		return err
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty", directory)
	}
	if err := os.MkdirAll(filepath.Join(directory, defaultDataDirectory), 0o700); err != nil {
		return err
	}
	secretNames := []string{tokenFileName}
	if !descriptor.isLogNode() {
		secretNames = append(secretNames, partySecretFileName, passwordFileName)
		descriptor.AdminKey, err = generateKey(filepath.Join(directory, AdminKeyFileName))
		if err != nil {
			return err
		}
	}
	for _, name := range secretNames {
		if _, err := secretfile.GenerateSecret(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	for index, config := range configs {
		described := &descriptor.Nodes[index]
		described.PublicKey, err = generateKey(filepath.Join(directory, config.KeyFile))
		if err != nil {
			return err
		}
		if host, _, _ := net.SplitHostPort(described.Address); deployment.UsesTLS {
			if _, err := IssueCertificate(directory, described.Name, []string{host}); err != nil {
				return err
			}
		}
		if err := nodeconfig.Write(filepath.Join(directory, described.Name+".toml"), config); err != nil {
			return err
		}
	}
	return CreateDocument(filepath.Join(directory, DescriptorFileName), descriptor)
}

// generateKey writes a new private key to path, which must not exist.
func generateKey(path string) (proof.PublicKey, error) {
	privateKey, err := secretfile.GenerateKey(path)
	if err != nil {
		return proof.PublicKey{}, err
	}
	return proof.GetPublicKey(privateKey), nil
}

// validateBeforeKeys applies the genesis file's rules for names and addresses, on a trial network.
func (descriptor *Descriptor) validateBeforeKeys() error {
	if err := descriptor.validate(); err != nil {
		return err
	}
	trial := Descriptor{Name: descriptor.Name, AdminKey: proof.PublicKey{1, 1, 1}, Nodes: slices.Clone(descriptor.Nodes)}
	for index := range trial.Nodes {
		trial.Nodes[index].PublicKey = proof.PublicKey{2, byte(index)}
	}
	counterpart := Descriptor{Name: "trial", AdminKey: proof.PublicKey{3}, Nodes: []NodeDescriptor{{Name: "trial.node", Role: proof.RoleLog, PublicKey: proof.PublicKey{4}}}}
	if descriptor.isLogNode() {
		counterpart.Nodes[0].Role = proof.RoleVerifier
	}
	_, err := BuildGenesis("trial", []Descriptor{trial, counterpart}, nil, nil)
	return err
}

// planNodeConfigs returns a configuration for each node, with paths relative to its file.
func planNodeConfigs(descriptor *Descriptor, deployment Deployment) (configs []nodeconfig.Config, _ error) {
	if err := descriptor.validateBeforeKeys(); err != nil {
		return nil, err
	}
	isPortUsed := map[string]bool{}
	for _, described := range descriptor.Nodes {
		config, err := planNodeConfig(described, deployment, isPortUsed)
		if err != nil {
			return nil, err
		}
		configs = append(configs, config)
	}
	return configs, nil
}

// planNodeConfig adds the node's addresses to isPortUsed.
func planNodeConfig(described NodeDescriptor, deployment Deployment, isPortUsed map[string]bool) (nodeconfig.Config, error) {
	host, _, _ := net.SplitHostPort(described.Address)
	port, _ := parsePort(described.Address)
	for offset := range sqlPortOffset + 1 {
		address := net.JoinHostPort(host, strconv.Itoa(port+offset))
		if isPortUsed[address] || port+offset > math.MaxUint16 {
			return nodeconfig.Config{}, fmt.Errorf("node %s needs the ports %d to %d of %s for peers, HTTP and SQL; choose another port", described.Name, port, port+sqlPortOffset, host)
		}
		isPortUsed[address] = true
	}
	clientHost, tlsFiles := "127.0.0.1", nodeconfig.TLSConfig{}
	if deployment.UsesTLS {
		clientHost, tlsFiles = host, getTLSFiles("", described.Name)
	}
	config := nodeconfig.Config{
		TLS:         tlsFiles,
		GenesisFile: GenesisFileName, KeyFile: described.Name + ".key", DataDirectory: filepath.Join(cmp.Or(deployment.DataDirectory, defaultDataDirectory), described.Name),
		HTTP: nodeconfig.HTTPConfig{Listen: net.JoinHostPort(clientHost, strconv.Itoa(port+httpPortOffset)), TokenFile: tokenFileName},
	}
	if described.Role != proof.RoleLog {
		config.PartySecretFile = partySecretFileName
	}
	if described.Role == proof.RoleReplica {
		config.SQL = nodeconfig.SQLConfig{Listen: net.JoinHostPort(clientHost, strconv.Itoa(port+sqlPortOffset)), AdminUser: "admin", AdminPasswordFile: passwordFileName}
	}
	return config, nil
}
