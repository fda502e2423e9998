package lsm

import (
	"encoding/binary"
	"maps"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSpaceMapKeepsOneValuePerSpaceWhileItGrows(t *testing.T) {
	const spaceCount = 3000
	var spaces SpaceMap[int]
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for number := range spaceCount {
				var space Space
				binary.BigEndian.PutUint64(space[4:], uint64(number))
				added := spaces.GetOrAdd(space, func(value *int) { *value = number })
				assert.Same(t, added, spaces.Get(space))
				assert.Equal(t, number, *added)
				space[0]++
				assert.Nil(t, spaces.Get(space))
			}
		})
	}
	workers.Wait()
	require.Len(t, maps.Collect(spaces.Range), spaceCount)
}
