package history

import "slices"

// checkFeed requires the changes to build the final lists, each append at the position in its receipt.
// With hasSnapshot, the rows of a snapshot come first, and have no position.
func (c *checker) checkFeed(changes []FeedChange, hasSnapshot bool) {
	lists := map[Key][]int64{}
	var lastPosition uint64
	for _, change := range changes {
		if change.Position < lastPosition || !slices.Equal(change.Old, lists[change.Key]) || !hasPrefix(change.New, change.Old) {
			c.reportViolation(CompleteFeed, "%+v follows position=%d and the list %v", change, lastPosition, lists[change.Key])
			return
		}
		isSnapshotRow := hasSnapshot && change.Position == 0
		for _, value := range change.New[len(change.Old):] {
			if writer := c.writers[element{change.Key, value}]; !isSnapshotRow && writer != nil && writer.Receipt != nil && writer.Receipt.Position != change.Position {
				c.reportViolation(CompleteFeed, "%+v has the append of %v", change, writer)
			}
		}
		lists[change.Key], lastPosition = change.New, change.Position
	}
	for key, expected := range c.FinalLists {
		if !slices.Equal(expected, lists[key]) {
			c.reportViolation(CompleteFeed, "key=%d: expected the final list %v, actual %v", key, expected, lists[key])
		}
	}
}
