package history

import (
	"fmt"
	"slices"
	"strings"
)

// dependency says that its source precedes target in every equivalent serial order.
type dependency struct {
	target *Transaction
	// kind is "ww" (target overwrote the source's write), "wr" (target read it) or "rw" (target
	// overwrote what the source read).
	kind string
	key  Key
}

type dependencyGraph map[*Transaction][]dependency

func (g dependencyGraph) addDependency(source, target *Transaction, kind string, key Key) {
	if source != nil && target != nil && source != target {
		g[source] = append(g[source], dependency{target, kind, key})
	}
}

// checkSerializability builds the direct serialization graph of the committed transactions, which is
// acyclic exactly if they are conflict serializable. It uses no height or position from the server.
func (c *checker) checkSerializability() {
	graph := dependencyGraph{}
	findWriter := func(key Key, index int) *Transaction {
		if list := c.FinalLists[key]; index >= 0 && index < len(list) {
			return c.writers[element{key, list[index]}]
		}
		return nil
	}
	for key, list := range c.FinalLists {
		for index := range list {
			graph.addDependency(findWriter(key, index-1), findWriter(key, index), "ww", key)
		}
	}
	for _, reader := range c.Transactions {
		visitExternalReads(reader, func(read Operation, isComplete bool) {
			switch {
			case !isComplete:
				c.reportViolation(Serializable, "%v did not read its own appends to key=%d", reader, read.Key)
			case !hasPrefix(c.FinalLists[read.Key], read.Elements):
				c.reportViolation(Serializable, "%v read key=%d as %v, which is no prefix of the final %v", reader, read.Key, read.Elements, c.FinalLists[read.Key])
			case reader.Outcome == Committed || c.isApplied[reader]:
				graph.addDependency(findWriter(read.Key, len(read.Elements)-1), reader, "wr", read.Key)
				graph.addDependency(reader, findWriter(read.Key, len(read.Elements)), "rw", read.Key)
			}
		})
	}
	if cycle := graph.findCycle(c.Transactions); cycle != "" {
		c.reportViolation(Serializable, "dependency cycle: %s", cycle)
	}
	for _, reader := range c.Transactions {
		if reader.ReservationCount > ReservationLimit {
			c.reportViolation(Serializable, "%v read %d reservations, the limit is %d", reader, reader.ReservationCount, ReservationLimit)
		}
	}
}

// findCycle describes one cycle that a depth-first search finds, or returns "" if there is none.
func (g dependencyGraph) findCycle(transactions []*Transaction) string {
	const onPath, finished = 1, 2
	type frame struct {
		transaction   *Transaction
		followedCount int
	}
	states := map[*Transaction]int{}
	for _, root := range transactions {
		for path := []frame{{transaction: root}}; len(path) > 0; {
			top := &path[len(path)-1]
			if states[top.transaction] == finished || top.followedCount == len(g[top.transaction]) {
				states[top.transaction], path = finished, path[:len(path)-1]
				continue
			}
			states[top.transaction] = onPath
			target := g[top.transaction][top.followedCount].target
			top.followedCount++
			if states[target] != onPath {
				path = append(path, frame{transaction: target})
				continue
			}
			var description strings.Builder
			for _, step := range path[slices.IndexFunc(path, func(f frame) bool { return f.transaction == target }):] {
				edge := g[step.transaction][step.followedCount-1]
				fmt.Fprintf(&description, "%v -%s(key=%d)-> ", step.transaction, edge.kind, edge.key)
			}
			return fmt.Sprintf("%sT%d", &description, target.ID)
		}
	}
	return ""
}
