// Package nodeconfig loads the files that define a node: its configuration, key and initial membership.
package nodeconfig

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
)

// Version is the configuration file format that this binary reads and writes.
const Version = 1

// Config is a node's TOML configuration file; docs/reference/configuration.md is its reference. It holds no
// secrets, only the paths of files that do. Relative paths start at the file's directory. A zero
// value selects the default of the package that uses the setting.
type Config struct {
	Version     int    `toml:"version"`
	GenesisFile string `toml:"genesis_file"`
	// MembershipFile holds the configuration changes since genesis. A node needs it only if its key
	// was added after genesis. The default is KeyFile plus ".membership", if that exists.
	MembershipFile string `toml:"membership_file,omitempty"`
	// KeyFile holds the private key, which determines the node's name, role and party.
	KeyFile string `toml:"key_file"`
	// PartySecretFile holds the secret that all nodes of one party share. It encrypts the party's
	// accounts in the ledger. Log nodes have none.
	PartySecretFile string     `toml:"party_secret_file,omitempty"`
	DataDirectory   string     `toml:"data_dir"`
	LogLevel        slog.Level `toml:"log_level"`
	// PeerListen defaults to the node's address in the membership.
	PeerListen string `toml:"peer_listen,omitempty"`
	// PeerAddresses maps node names to the addresses at which this node dials them.
	PeerAddresses map[string]string `toml:"peer_addresses,omitempty"`

	HTTP    HTTPConfig    `toml:"http"`
	SQL     SQLConfig     `toml:"sql,omitempty"`
	TLS     TLSConfig     `toml:"tls,omitempty"`
	Storage StorageConfig `toml:"storage,omitempty"`

	Machine Machine `toml:"-"`
}

// HTTPConfig configures the status, metrics, audit and console server.
type HTTPConfig struct {
	Listen string `toml:"listen"`
	// TokenFile holds the operator's bearer token, which has every scope.
	TokenFile string `toml:"token_file"`
}

// SQLConfig configures a replica node's MySQL server.
type SQLConfig struct {
	Listen string `toml:"listen"`
	// AdminUser and AdminPasswordFile define the party's administrator, who creates the other accounts.
	AdminUser         string `toml:"admin_user"`
	AdminPasswordFile string `toml:"admin_password_file"`
	// ClientCAFile holds the PEM certificates of the authorities whose client certificates REQUIRE X509 accepts.
	ClientCAFile   string `toml:"client_ca_file,omitempty"`
	MaxConnections int    `toml:"max_connections,omitzero"`
	QueryMemoryMiB int    `toml:"query_memory_mib,omitzero"`
	// SlowQueryMilliseconds, unless 0, logs the statements that take that long. AccessLog logs all logins and statements.
	SlowQueryMilliseconds int  `toml:"slow_query_ms,omitzero"`
	AccessLog             bool `toml:"access_log,omitempty"`
	// IsReadOnly makes the node refuse SQL writes, and keeps it off the commit path of its siblings.
	IsReadOnly bool `toml:"read_only,omitempty"`
}

// TLSConfig names the PEM files for SQL and HTTP clients. They are required off loopback.
type TLSConfig struct {
	CertificateFile string `toml:"certificate_file"`
	KeyFile         string `toml:"key_file"`
}

// StorageConfig configures caches and background work. No setting affects a digest.
type StorageConfig struct {
	CacheMiB int `toml:"cache_mib,omitzero"`
	// ScrubMiBPerSecond limits the rate at which stored data is rehashed.
	ScrubMiBPerSecond int       `toml:"scrub_mib_per_second,omitzero"`
	HistoryRetention  Retention `toml:"history_retention,omitzero"`
	// ArchiveURL receives sealed history. Without it, that stays in the data directory.
	ArchiveURL string `toml:"archive_url,omitempty"`
	// MaxLocalMiB, unless 0, bounds the data directory of a replica node or verifier. What does not fit moves to ArchiveURL.
	MaxLocalMiB int64 `toml:"max_local_mib,omitzero"`
	// ArchiveDirectory is the default of ArchiveURL, and holds the segments that an earlier release moved there.
	// ArchiveAfterDays, if set, is the age at which ledger segments are sealed.
	ArchiveDirectory string `toml:"archive_dir,omitempty"`
	ArchiveAfterDays int    `toml:"archive_after_days,omitzero"`
}

// Load reads and validates a configuration file and makes its paths absolute.
func Load(path string) (Config, error) {
	config, err := decodeConfig(path)
	if err != nil {
		return Config{}, fmt.Errorf("configuration %s: %w", path, err)
	}
	return config, nil
}

func decodeConfig(path string) (Config, error) {
	var config Config
	metadata, err := toml.DecodeFile(path, &config)
	if err != nil {
		return config, err
	}
	if config.Version != Version {
		return config, fmt.Errorf("version=%d, expected %d", config.Version, Version)
	}
	if unknown := metadata.Undecoded(); len(unknown) > 0 {
		return config, fmt.Errorf("unknown setting %q", unknown[0].String())
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return config, err
	}
	for _, setting := range []*string{
		&config.GenesisFile, &config.MembershipFile, &config.KeyFile, &config.PartySecretFile, &config.DataDirectory,
		&config.HTTP.TokenFile, &config.SQL.AdminPasswordFile, &config.TLS.CertificateFile, &config.TLS.KeyFile,
		&config.SQL.ClientCAFile, &config.Storage.ArchiveDirectory,
	} {
		if *setting != "" && !filepath.IsAbs(*setting) {
			*setting = filepath.Join(directory, *setting)
		}
	}
	return config, config.validate()
}

func (config *Config) validate() error {
	var problems []error
	requireSetting := func(name, value string) {
		if value == "" {
			problems = append(problems, fmt.Errorf("%s is required", name))
		}
	}
	requireSetting("genesis_file", config.GenesisFile)
	requireSetting("key_file", config.KeyFile)
	requireSetting("data_dir", config.DataDirectory)
	requireSetting("http.token_file", config.HTTP.TokenFile)
	problems = append(problems, config.validateClientListener("http.listen", config.HTTP.Listen))
	if config.SQL != (SQLConfig{}) {
		requireSetting("party_secret_file", config.PartySecretFile)
		requireSetting("sql.admin_user", config.SQL.AdminUser)
		requireSetting("sql.admin_password_file", config.SQL.AdminPasswordFile)
		problems = append(problems, config.validateClientListener("sql.listen", config.SQL.Listen))
	}
	if config.TLS != (TLSConfig{}) || config.SQL.ClientCAFile != "" {
		requireSetting("tls.certificate_file", config.TLS.CertificateFile)
		requireSetting("tls.key_file", config.TLS.KeyFile)
	}
	if smallest := min(config.SQL.MaxConnections, config.SQL.QueryMemoryMiB, config.SQL.SlowQueryMilliseconds, config.Storage.CacheMiB,
		config.Storage.ScrubMiBPerSecond, config.Storage.ArchiveAfterDays); smallest < 0 {
		problems = append(problems, fmt.Errorf("a setting under [sql] or [storage] is %d, expected 0 or more", smallest))
	}
	problems = append(problems, config.Storage.validateLocalLimit())
	if config.Storage.ArchiveURL != "" {
		problems = append(problems, archive.CheckURL(config.Storage.ArchiveURL))
	}
	return errors.Join(problems...)
}

func (config *Config) validateClientListener(name, address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%s=%q, expected HOST:PORT", name, address)
	}
	if !IsLoopbackHost(host) && config.TLS == (TLSConfig{}) {
		return fmt.Errorf("%s=%q is not a loopback address, so tls.certificate_file and tls.key_file are required", name, address)
	}
	return nil
}

// GetMembershipPath returns MembershipFile, or its default beside the key file.
func (config *Config) GetMembershipPath() string {
	return cmp.Or(config.MembershipFile, config.KeyFile+".membership")
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address.
func IsLoopbackHost(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// Write writes config to path in the current format version.
func Write(path string, config Config) error {
	config.Version = Version
	var content bytes.Buffer
	encoder := toml.NewEncoder(&content)
	encoder.Indent = ""
	if err := encoder.Encode(config); err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, path, content.Bytes())
}
