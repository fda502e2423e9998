// Package limits measures a replica node's memory and its reaction to KILL under statements that exceed its limits.
//
//	go test ./test/limits -run '^$' -bench . -benchtime 1x
//
// The node derives its limits from the machine or the control group in which this runs.
package limits
