//go:build !vinterdb_faults

package node

import "github.com/vinterhall/vinterdb/internal/network/nodeconfig"

func newMachine(nodeconfig.Config) (nodeconfig.Machine, error) { return nodeconfig.Machine{}, nil }
