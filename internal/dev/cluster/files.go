package cluster

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/BurntSushi/toml"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	genesisFileName  = "genesis.json"
	secretsDirectory = "secrets"
	// Database is the database that every local network starts with.
	Database = "trade"
)

// lockDirectory creates directory and locks it until the returned file is closed or the process ends.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s is in use by another `vinterdb dev`: %w", directory, err)
	}
	return file, nil
}

// writeJSONFile replaces path atomically with a file of mode 0600.
func writeJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(append(content, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func loadOrGenerate[T any](path string, load, generate func(string) (T, error)) (T, error) {
	value, err := load(path)
	if errors.Is(err, os.ErrNotExist) {
		return generate(path)
	}
	return value, err
}

func loadOrGenerateKey(path string) (proof.PublicKey, error) {
	key, err := loadOrGenerate(path, secretfile.LoadKey, secretfile.GenerateKey)
	if err != nil {
		return proof.PublicKey{}, err
	}
	return proof.PublicKey(key.Public().(ed25519.PublicKey)), nil
}

func (c *Cluster) resolvePath(name string) string { return filepath.Join(c.DataDirectory, name) }

// GetKeyFile returns the path of a node's private key or, given a party's name, of its administration key.
func (c *Cluster) GetKeyFile(name string) string {
	return filepath.Join(c.DataDirectory, secretsDirectory, name+".key")
}

// prepareFiles creates each key, genesis and configuration file that does not exist yet, so it
// also completes an interrupted first start. It fills the manifest.
func (c *Cluster) prepareFiles(plans []nodePlan, peerAddresses map[string]map[string]string) (err error) {
	if err := os.MkdirAll(c.resolvePath(secretsDirectory), 0o700); err != nil {
		return err
	}
	c.Manifest = Manifest{Version: manifestVersion, GenesisFile: c.resolvePath(genesisFileName)}
	c.Genesis, err = loadOrGenerate(c.GenesisFile, proof.LoadGenesis, func(path string) (*proof.Genesis, error) {
		return c.createGenesis(path, plans)
	})
	if err != nil {
		return err
	}
	for _, plan := range plans {
		member, err := c.prepareNode(plan, peerAddresses[plan.Name])
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, member)
	}
	return nil
}

func (c *Cluster) createGenesis(path string, plans []nodePlan) (_ *proof.Genesis, err error) {
	genesis := &proof.Genesis{Version: proof.FormatVersion, Name: "dev", Limits: proof.DefaultLimits(), Databases: []string{Database}}
	c.options.scaleBases(&genesis.Limits)
	for _, plan := range plans {
		plan.PublicKey, err = loadOrGenerateKey(c.GetKeyFile(plan.Name))
		if err != nil {
			return nil, err
		}
		if plan.Role == proof.RoleLog {
			genesis.LogNodes = append(genesis.LogNodes, plan.Node)
			continue
		}
		if len(genesis.Parties) < int(plan.Party) {
			adminKey, err := loadOrGenerateKey(c.GetKeyFile(plan.partyName))
			if err != nil {
				return nil, err
			}
			genesis.Parties = append(genesis.Parties, proof.Party{ID: plan.Party, Name: plan.partyName, AdminKey: adminKey})
		}
		party := &genesis.Parties[plan.Party-1]
		party.Nodes = append(party.Nodes, plan.Node)
	}
	if c.options.EditGenesis != nil {
		c.options.EditGenesis(genesis)
	}
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	return genesis, writeJSONFile(path, genesis)
}

// newNodeConfig uses relative paths, so that a stopped network's directory can be moved.
func newNodeConfig(plan nodePlan) nodeconfig.Config {
	config := nodeconfig.Config{
		GenesisFile: genesisFileName, KeyFile: filepath.Join(secretsDirectory, plan.Name+".key"), DataDirectory: plan.Name,
		HTTP: nodeconfig.HTTPConfig{Listen: plan.httpAddress, TokenFile: filepath.Join(secretsDirectory, "log.token")},
	}
	partyPrefix := filepath.Join(secretsDirectory, plan.partyName)
	if plan.Role != proof.RoleLog {
		config.PartySecretFile, config.HTTP.TokenFile = partyPrefix+".secret", partyPrefix+".token"
	}
	if plan.Role == proof.RoleReplica {
		config.SQL = nodeconfig.SQLConfig{Listen: plan.sqlAddress, AdminUser: plan.partyName, AdminPasswordFile: partyPrefix + ".password"}
	}
	return config
}

// sharedMachineCacheMiB replaces the default cache size, which assumes that a node has its machine to itself.
const sharedMachineCacheMiB = 256

// prepareNode keeps the user's edits of an existing configuration file, except for the settings that Options controls.
func (c *Cluster) prepareNode(plan nodePlan, peerAddresses map[string]string) (Node, error) {
	configFile := c.resolvePath(plan.Name + ".toml")
	config := newNodeConfig(plan)
	if _, err := nodeconfig.Load(configFile); err == nil {
		if _, err := toml.DecodeFile(configFile, &config); err != nil { // Unlike LoadConfig, this keeps paths relative.
			return Node{}, err
		}
	} else if !errors.Is(err, os.ErrNotExist) {
		return Node{}, err
	}
	config.PeerAddresses = peerAddresses
	config.Storage.CacheMiB = cmp.Or(c.options.CacheMiB, config.Storage.CacheMiB, sharedMachineCacheMiB)
	config.Storage.HistoryRetention = cmp.Or(c.options.HistoryRetention, config.Storage.HistoryRetention)
	c.options.configureStorage(plan, &config.Storage)
	if c.options.EditConfig != nil {
		c.options.EditConfig(plan.Name, &config)
	}
	if err := nodeconfig.Write(configFile, config); err != nil {
		return Node{}, err
	}
	config, err := nodeconfig.Load(configFile)
	if err != nil {
		return Node{}, err
	}
	secrets := map[string]string{}
	for _, path := range []string{config.HTTP.TokenFile, config.PartySecretFile, config.SQL.AdminPasswordFile} {
		if path == "" {
			continue
		}
		secrets[path], err = loadOrGenerate(path, secretfile.LoadSecret, secretfile.GenerateSecret)
		if err != nil {
			return Node{}, err
		}
	}
	member := Node{
		Name: plan.Name, Role: plan.Role, Party: plan.partyName, Command: []string{c.options.Binary, string(plan.Role), "--config", configFile},
		DataDirectory: config.DataDirectory, HTTPURL: "http://" + config.HTTP.Listen, Token: secrets[config.HTTP.TokenFile],
		ConfigFile: configFile, LogFile: c.resolvePath(plan.Name + ".log"),
	}
	if config.TLS != (nodeconfig.TLSConfig{}) {
		member.HTTPURL, member.CAFile = "https://"+config.HTTP.Listen, config.TLS.CertificateFile
	}
	if plan.Role == proof.RoleReplica {
		member.DSN = fmt.Sprintf("%s:%s@tcp(%s)/%s", config.SQL.AdminUser, secrets[config.SQL.AdminPasswordFile], config.SQL.Listen, Database)
	}
	return member, nil
}
