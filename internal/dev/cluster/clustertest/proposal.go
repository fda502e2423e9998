package clustertest

import "path/filepath"

// ApproveProposal creates a proposal through the node nodeName, has every party approve it, and returns the
// arguments of the command that submits it.
func (c *Cluster) ApproveProposal(nodeName string, action ...string) (submitArguments []string) {
	path, configFlag := filepath.Join(c.t.TempDir(), "proposal.json"), "--config="+c.GetNode(nodeName).ConfigFile
	RunSuccessfully(c.t, "vinterdb", append(append([]string{"proposal", "create"}, action...), configFlag, "--output", path)...)
	for _, party := range c.Genesis.Parties {
		RunSuccessfully(c.t, "vinterdb", "proposal", "approve", path, "--genesis", c.GenesisFile, "--admin-key", c.GetKeyFile(party.Name))
	}
	return []string{"proposal", "submit", path, configFlag}
}
