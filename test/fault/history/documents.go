package history

import "maps"

// DocumentStatement is an autocommit statement on a table that exceeds the nodes' local disks.
// It increments the revision of the row First, or reads the rows from First to Last.
type DocumentStatement struct {
	IsWrite     bool
	First, Last int64
	// Revisions holds those of the read rows that are not 0, by ID.
	Revisions map[int64]int64 `json:",omitempty"`
	Label
}

// checkDocuments requires each read to show exactly the increments at or below its height.
func (c *checker) checkDocuments() {
	revisions := map[int64]int64{}
	for _, step := range c.listSerialSteps(func(transaction *Transaction) (read *Label, isIncluded bool) {
		statement := transaction.DocumentStatement
		if statement != nil && !statement.IsWrite {
			read = &statement.Label
		}
		return read, statement != nil
	}) {
		statement, expected := step.transaction.DocumentStatement, map[int64]int64{}
		if statement.IsWrite {
			revisions[statement.First]++
			continue
		}
		for id := statement.First; id <= statement.Last; id++ {
			if revisions[id] != 0 {
				expected[id] = revisions[id]
			}
		}
		if !maps.Equal(expected, statement.Revisions) {
			c.reportViolation(ExactHeight, "%v read the documents from id=%d at height=%d: expected %v, actual %v", step.transaction, statement.First, step.height, expected, statement.Revisions)
		}
	}
}
