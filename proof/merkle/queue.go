package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

const (
	laneCount = 16
	// minBusyLaneCount is the number of busy lanes from which hashLanes is faster than crypto/sha256.
	minBusyLaneCount = 4
	// minPaddingBytes is the byte 0x80 and the length.
	minPaddingBytes = 9
	maxSlotBlocks   = 32
)

// slotBlockCounts has the capacity of a slot in each group. Messages of similar length share a group, so that few lanes idle.
var slotBlockCounts = [...]int{1, 2, 3, 4, 6, 12, maxSlotBlocks}

// Queue computes independent hashes together, on x86-64 with AVX-512 about three times as fast as one by one, and with only SHA-NI in pairs.
// Its methods copy their input, and set each target at any time until Flush returns. It is not safe for concurrent use.
type Queue struct {
	groups [len(slotBlockCounts)]laneGroup
	// groupsByBlockCount has the first group whose slots are large enough.
	groupsByBlockCount [maxSlotBlocks + 1]*laneGroup
	trees              []queuedTree
	// nodes has the current level of each tree.
	nodes []Hash
	// root is the target of ComputeRoot, and unused that of idle lanes.
	root, unused Hash
	// leafHashes has the targets of CollectLeaf.
	leafHashes []Hash
}

// laneGroup holds padded messages. slots has room for laneCount of them, and for the longest message after any.
type laneGroup struct {
	slots        []byte
	slotBytes    int
	messageCount int
	messages     [laneCount][]byte
	targets      [laneCount]*Hash
}

type queuedTree struct {
	root             *Hash
	firstNode, width int
}

var queuePool = sync.Pool{New: func() any {
	queue, blockCount := new(Queue), 1
	for index, slotBlockCount := range slotBlockCounts {
		group := &queue.groups[index]
		group.slotBytes, group.slots = slotBlockCount*sha256.BlockSize, make([]byte, (laneCount*slotBlockCount+maxSlotBlocks)*sha256.BlockSize)
		for ; blockCount <= slotBlockCount; blockCount++ {
			queue.groupsByBlockCount[blockCount] = group
		}
	}
	return queue
}}

func canHashTogether() bool { return hasLanes || hasPairs }

// AcquireQueue returns an empty queue, which ends with Release.
func AcquireQueue() *Queue { return queuePool.Get().(*Queue) }

// Release flushes the queue and recycles it.
func (queue *Queue) Release() {
	const maxRetainedNodes = 1 << 14
	if queue.TakeLeafHashes(); cap(queue.nodes)+cap(queue.leafHashes) <= maxRetainedNodes {
		queuePool.Put(queue)
	}
}

// AddLeaf queues HashLeaf.
func (queue *Queue) AddLeaf(target *Hash, content []byte) {
	queue.AddWithPrefix(target, leafPrefix, content)
}

// CollectLeaf is AddLeaf for the next element of TakeLeafHashes.
func (queue *Queue) CollectLeaf(content []byte) { queue.AddLeaf(queue.CollectTarget(), content) }

// CollectTarget returns the next element of TakeLeafHashes, which the caller sets or queues before any other call.
func (queue *Queue) CollectTarget() *Hash {
	if len(queue.leafHashes) == cap(queue.leafHashes) {
		queue.flushMessages() // The targets move.
	}
	queue.leafHashes = append(queue.leafHashes, Hash{})
	return &queue.leafHashes[len(queue.leafHashes)-1]
}

// TakeLeafHashes flushes the queue, and returns the collected hashes, which are valid until its next use.
func (queue *Queue) TakeLeafHashes() []Hash {
	queue.Flush()
	hashes := queue.leafHashes
	queue.leafHashes = hashes[:0]
	return hashes
}

// AddWithPrefix queues HashWithPrefix.
func (queue *Queue) AddWithPrefix(target *Hash, prefix byte, content []byte) {
	if !canHashTogether() || 1+len(content)+minPaddingBytes > maxSlotBlocks*sha256.BlockSize {
		*target = HashWithPrefix(prefix, content)
		return
	}
	message := queue.addMessage(target, 1+len(content))
	message[0] = prefix
	copy(message[1:], content)
}

// AddChildren queues HashChildren.
func (queue *Queue) AddChildren(target, left, right *Hash) {
	if !canHashTogether() {
		*target = HashChildren(*left, *right)
		return
	}
	leftCopy, rightCopy := *left, *right
	message := queue.addMessage(target, 1+2*HashSize)
	message[0], *(*Hash)(message[1:]), *(*Hash)(message[1+HashSize:]) = interiorPrefix, leftCopy, rightCopy
}

// AddTree queues ComputeRoot. No element of leafHashes may be a pending target.
func (queue *Queue) AddTree(root *Hash, leafHashes []Hash) {
	if len(leafHashes) < 2 {
		*root = ComputeRoot(leafHashes)
		return
	}
	queue.trees = append(queue.trees, queuedTree{root, len(queue.nodes), len(leafHashes)})
	queue.nodes = append(queue.nodes, leafHashes...)
}

// addMessage returns a padded slot, whose first length bytes the caller fills.
func (queue *Queue) addMessage(target *Hash, length int) []byte {
	blockCount := (length + minPaddingBytes + sha256.BlockSize - 1) / sha256.BlockSize
	group := queue.groupsByBlockCount[blockCount]
	if group.messageCount == laneCount {
		queue.hashMessages(group.messages[:], group.targets[:])
		group.messageCount = 0
	}
	message := group.slots[group.messageCount*group.slotBytes:][:blockCount*sha256.BlockSize]
	clear(message[length:])
	message[length] = 0x80
	binary.BigEndian.PutUint64(message[len(message)-8:], 8*uint64(length))
	group.messages[group.messageCount], group.targets[group.messageCount] = message, target
	group.messageCount++
	return message
}

// hashMessages takes up to laneCount padded messages.
func (queue *Queue) hashMessages(messages [][]byte, targets []*Hash) {
	if !hasLanes {
		hashWithoutLanes(messages, targets)
		return
	}
	var starts [laneCount]*byte
	var lengths [laneCount]uint32
	var hashes [laneCount]*Hash
	totalLength, maxLength := 0, 0
	for lane, message := range messages {
		starts[lane], lengths[lane], hashes[lane] = &message[0], uint32(len(message)), targets[lane]
		totalLength, maxLength = totalLength+len(message), max(maxLength, len(message))
	}
	if totalLength < minBusyLaneCount*maxLength {
		hashWithoutLanes(messages, targets)
		return
	}
	for lane := len(messages); lane < laneCount; lane++ {
		starts[lane], hashes[lane] = starts[0], &queue.unused
	}
	hashLanes(&starts, &lengths, &hashes)
}

// hashWithoutLanes pairs neighboring messages of similar length.
func hashWithoutLanes(messages [][]byte, targets []*Hash) {
	for index := 0; index < len(messages); index++ {
		if hasPairs && index+1 < len(messages) {
			longer, shorter := index, index+1
			if len(messages[longer]) < len(messages[shorter]) {
				longer, shorter = shorter, longer
			}
			if len(messages[longer]) <= 2*len(messages[shorter]) {
				hashPair(messages[longer], messages[shorter], targets[longer], targets[shorter])
				index++
				continue
			}
		}
		message := messages[index]
		*targets[index] = sha256.Sum256(message[:binary.BigEndian.Uint64(message[len(message)-8:])/8])
	}
}

// flushMessages fills the lanes of a group with messages of the shorter groups.
func (queue *Queue) flushMessages() {
	var messages [laneCount][]byte
	var targets [laneCount]*Hash
	count := 0
	for index := len(queue.groups) - 1; index >= 0; index-- {
		group := &queue.groups[index]
		if group.messageCount == 0 {
			continue
		}
		if count > 0 && len(messages[0]) > minBusyLaneCount*group.slotBytes {
			queue.hashMessages(messages[:count], targets[:count])
			count = 0
		}
		for lane := range group.messageCount {
			messages[count], targets[count] = group.messages[lane], group.targets[lane]
			if count++; count == laneCount {
				queue.hashMessages(messages[:], targets[:])
				count = 0
			}
		}
		group.messageCount = 0
		clear(group.targets[:])
	}
	if count > 0 {
		queue.hashMessages(messages[:count], targets[:count])
	}
}

// Flush sets all targets. It advances the trees together, one level at a time.
func (queue *Queue) Flush() {
	for trees := queue.trees; len(trees) > 0; {
		remaining := trees[:0]
		for _, tree := range trees {
			level := queue.nodes[tree.firstNode:][:tree.width]
			if tree.width == 2 {
				queue.AddChildren(tree.root, &level[0], &level[1])
				continue
			}
			for parent := range tree.width / 2 {
				queue.AddChildren(&level[parent], &level[2*parent], &level[2*parent+1])
			}
			if tree.width%2 == 1 {
				level[tree.width/2] = level[tree.width-1]
			}
			remaining = append(remaining, queuedTree{tree.root, tree.firstNode, (tree.width + 1) / 2})
		}
		queue.flushMessages()
		trees = remaining
	}
	queue.flushMessages()
	clear(queue.trees)
	queue.trees, queue.nodes = queue.trees[:0], queue.nodes[:0]
}
