//go:build !amd64 || purego

package merkle

var hasLanes, hasPairs = false, false

func hashPair(_, _ []byte, _, _ *Hash) {
	panic("merkle: hashPair requires hasPairs")
}

func hashLanes(*[laneCount]*byte, *[laneCount]uint32, *[laneCount]*Hash) {
	panic("merkle: hashLanes requires hasLanes")
}
