package partynode

import "github.com/vinterhall/vinterdb/internal/storage/diskspace"

// GetDiskLevel returns the level that the node has last measured.
func (partyNode *Node) GetDiskLevel() diskspace.Level { return partyNode.runtime.Disk.GetLevel() }

// CountPruningPasses returns the value of vinterdb_pruning_passes_total.
func (partyNode *Node) CountPruningPasses() uint64 { return partyNode.pruningPassCount.Load() }
