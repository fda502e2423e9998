package cluster

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/tcp"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// ManifestFileName is the file in a data directory that describes the running network.
	ManifestFileName = "cluster.json"

	manifestVersion     = 1
	requestTimeout      = 3 * time.Second
	maximumResponseSize = 16 << 20
)

// Manifest is the content of cluster.json. It holds passwords and tokens.
type Manifest struct {
	// Version may be absent in a file that describes nodes on other machines.
	Version     int    `json:"version"`
	GenesisFile string `json:"genesis"`
	Nodes       []Node `json:"nodes"`
}

// Node describes how to reach and start one node.
type Node struct {
	Name          string     `json:"name"`
	Role          proof.Role `json:"role"`
	Party         string     `json:"party"`
	PID           int        `json:"pid"`
	Command       []string   `json:"command"`
	DataDirectory string     `json:"data_dir"`
	HTTPURL       string     `json:"http_url"`
	Token         string     `json:"token"`
	CAFile        string     `json:"ca_file,omitempty"`
	DSN           string     `json:"dsn,omitempty"`
	ConfigFile    string     `json:"config_file"`
	LogFile       string     `json:"log_file"`
	// Sockets is set only for a simulated node.
	Sockets tcp.Stack `json:"-"`
}

// LoadManifest reads cluster.json from dataDirectory. A relative genesis path starts at dataDirectory.
func LoadManifest(dataDirectory string) (*Manifest, error) {
	path := filepath.Join(dataDirectory, ManifestFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s does not exist; start a network with `vinterdb dev`, or pass --data-dir", path)
	} else if err != nil {
		return nil, err
	}
	var manifest Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if manifest.Version > manifestVersion {
		return nil, fmt.Errorf("%s: version=%d, expected at most %d", path, manifest.Version, manifestVersion)
	}
	if len(manifest.ListNodes(proof.RoleReplica)) == 0 {
		return nil, fmt.Errorf("%s lists no replica node", path)
	}
	if !filepath.IsAbs(manifest.GenesisFile) {
		manifest.GenesisFile = filepath.Join(dataDirectory, manifest.GenesisFile)
	}
	return &manifest, nil
}

// LoadTrust reads the genesis file and returns the verifier of this network's receipts and proofs.
func (m *Manifest) LoadTrust() (*proof.Trust, error) {
	genesis, err := proof.LoadGenesis(m.GenesisFile)
	if err != nil {
		return nil, err
	}
	return proof.NewTrust(genesis)
}

// ListNodes returns the nodes of one role.
func (m *Manifest) ListNodes(role proof.Role) []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n Node) bool { return n.Role != role })
}

// ListPartyNodes returns the replica nodes and the verifier of one party.
func (m *Manifest) ListPartyNodes(party string) []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n Node) bool { return n.Party != party })
}

// ListNames returns the names of nodes.
func ListNames(nodes []Node) []string {
	names := make([]string, len(nodes))
	for index, member := range nodes {
		names[index] = member.Name
	}
	return names
}

// FindNode returns the node called name.
func (m *Manifest) FindNode(name string) (Node, error) {
	index := slices.IndexFunc(m.Nodes, func(n Node) bool { return n.Name == name })
	if index < 0 {
		return Node{}, fmt.Errorf("the network has no node %q", name)
	}
	return m.Nodes[index], nil
}

// GetAPIOptions returns the options of the operator's HTTP client.
func (n Node) GetAPIOptions() apiclient.Options {
	return apiclient.Options{URL: n.HTTPURL, Token: n.Token, CAFile: n.CAFile, Sockets: n.Sockets}
}

// Get returns the body of an authenticated GET request for path.
func (n Node) Get(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	client, err := apiclient.New(n.GetAPIOptions())
	if err != nil {
		return nil, err
	}
	body, err := client.OpenStream(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, maximumResponseSize))
}

// GetStatus reads the node's /v1/status.
func (n Node) GetStatus(ctx context.Context) (httpapi.Status, error) {
	var status httpapi.Status
	body, err := n.Get(ctx, "/v1/status")
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

// GetMetrics reads the node's /metrics. It returns each series, and under a metric's name the sum over its labels.
func (n Node) GetMetrics(ctx context.Context) (map[string]float64, error) {
	body, err := n.Get(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	metrics := map[string]float64{}
	lines := bufio.NewScanner(bytes.NewReader(body))
	for lines.Scan() {
		line := lines.Text()
		nameEnd := strings.IndexAny(line, "{ ")
		if nameEnd < 0 || line[0] == '#' {
			continue
		}
		value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
		if err != nil {
			return nil, fmt.Errorf("metrics of %s: line %q: %w", n.Name, line, err)
		}
		metrics[line[:nameEnd]] += value
		metrics[line[:strings.LastIndexByte(line, ' ')]] = value
	}
	return metrics, lines.Err()
}

// FindDSN returns the DSN of the first replica node with the given name or party, or of the very first if name is empty.
func (m *Manifest) FindDSN(name string) (string, error) {
	replicas := m.ListNodes(proof.RoleReplica)
	for _, replica := range replicas {
		if name == "" || name == replica.Name || name == replica.Party {
			return replica.DSN, nil
		}
	}
	return "", fmt.Errorf("node=%q, expected a party or replica node such as %s or %s", name, replicas[0].Party, replicas[0].Name)
}
