package governance

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
)

// BuildGenesis assembles a genesis file. The result does not depend on the order of descriptors or
// databases, so each organization can assemble its own copy. Each of limitSettings is NAME=VALUE.
func BuildGenesis(name string, descriptors []Descriptor, databases, limitSettings []string) (*proof.Genesis, error) {
	limits, err := editLimits(proof.DefaultLimits(), proof.FormatVersion, limitSettings)
	if err != nil {
		return nil, err
	}
	genesis := &proof.Genesis{Version: proof.FormatVersion, Name: name, Limits: limits, Databases: slices.Sorted(slices.Values(databases))}
	sorted := slices.SortedFunc(slices.Values(descriptors), func(left, right Descriptor) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.Nodes[0].Name, right.Nodes[0].Name))
	})
	var lastNodeID proof.NodeID
	for _, descriptor := range sorted {
		nodeIDs := make([]proof.NodeID, len(descriptor.Nodes))
		for index := range nodeIDs {
			lastNodeID++
			nodeIDs[index] = lastNodeID
		}
		if descriptor.isLogNode() {
			genesis.LogNodes = append(genesis.LogNodes, descriptor.Nodes[0].buildNode(nodeIDs[0], 0))
		} else {
			genesis.Parties = append(genesis.Parties, descriptor.buildParty(proof.PartyID(len(genesis.Parties)+1), nodeIDs))
		}
	}
	return genesis, cmp.Or(checkLogNodeCount(len(genesis.LogNodes)), genesis.Validate())
}

func checkLogNodeCount(count int) error {
	if count%2 == 0 {
		return fmt.Errorf("log node count=%d, expected an odd number: 3 or 5, or 1 for a trial", count)
	}
	return nil
}

// convertLimitsToMap is keyed by the names in the genesis file.
func convertLimitsToMap(limits proof.Limits) (values map[string]int) {
	// Neither call can fail on a struct of integers.
	encoded, _ := json.Marshal(limits)
	_ = json.Unmarshal(encoded, &values)
	return values
}

// editLimits applies settings of the form NAME=VALUE.
func editLimits(limits proof.Limits, formatVersion uint32, settings []string) (proof.Limits, error) {
	values := convertLimitsToMap(limits)
	for _, setting := range settings {
		name, valueText, _ := strings.Cut(setting, "=")
		if _, isKnown := values[name]; !isKnown {
			return limits, fmt.Errorf("unknown limit %q; the limits are %s", name, strings.Join(slices.Sorted(maps.Keys(values)), ", "))
		}
		value, err := strconv.Atoi(valueText)
		if err != nil {
			return limits, fmt.Errorf("limit %q, expected %s=INTEGER", setting, name)
		}
		if name == "schema_step_rows" && value > format.MaxStepRows {
			return limits, fmt.Errorf("limit %s exceeds the maximum of %d", setting, format.MaxStepRows)
		}
		values[name] = value
	}
	encoded, err := json.Marshal(values)
	if err == nil {
		err = json.Unmarshal(encoded, &limits)
	}
	return limits, cmp.Or(err, limits.Validate(formatVersion), logclient.CheckBatchLimit(limits))
}
