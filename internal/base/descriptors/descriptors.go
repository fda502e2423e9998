// Package descriptors divides the process's limit on open files, so that connections cannot take those that the stores need.
package descriptors

// Share is the part of the limit that one listener may use, as a divisor.
type Share uint64

// The shares leave a quarter of the limit to files and to the connections of authenticated peers.
const (
	ShareSQL            Share = 2
	ShareHTTP           Share = 8
	SharePeerHandshakes Share = 8
)

// LimitCount returns connectionCount, or the number of descriptors in the share if that is lower.
func (share Share) LimitCount(connectionCount int) int {
	return int(min(uint64(connectionCount), readLimit()/uint64(share)))
}
