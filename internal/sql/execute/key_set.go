package execute

import (
	"bytes"
	"hash/maphash"
)

const wordSize = 8

// keyList is a sequence of byte strings without pointers, so the garbage collector does not scan it.
type keyList struct {
	content []byte
	ends    []int
}

func (keys *keyList) appendKey(key []byte) {
	keys.content = append(keys.content, key...)
	keys.ends = append(keys.ends, len(keys.content))
}

func (keys *keyList) getKey(index int) []byte {
	if index == 0 {
		return keys.content[:keys.ends[0]]
	}
	return keys.content[keys.ends[index-1]:keys.ends[index]]
}

func (keys *keyList) reset() {
	keys.content, keys.ends = truncateSlice(keys.content, 1), truncateSlice(keys.ends, wordSize)
}

var hashSeed = maphash.MakeSeed()

// keySet numbers distinct keys from 0, in the order of their insertion. It is a hash table with linear probing.
type keySet struct {
	keyList
	account *memoryAccount
	// buckets has a power of two as its length, and is at most half full.
	buckets []bucket
}

// bucket is empty if its number is 0. Otherwise that is the index of its key plus 1.
type bucket struct{ hash, number uint32 }

// findBucket returns the bucket of key, or the empty one where it belongs.
func (keys *keySet) findBucket(key []byte) (_ *bucket, hash uint32) {
	hash = uint32(maphash.Bytes(hashSeed, key))
	for position := int(hash); ; position++ {
		found := &keys.buckets[position&(len(keys.buckets)-1)]
		if found.number == 0 || found.hash == hash && bytes.Equal(keys.getKey(int(found.number-1)), key) {
			return found, hash
		}
	}
}

// findKey returns the index of key, or -1.
func (keys *keySet) findKey(key []byte) int {
	if len(keys.ends) == 0 {
		return -1
	}
	found, _ := keys.findBucket(key)
	return int(found.number) - 1
}

// addKey returns the index of key, which it copies if it is new.
func (keys *keySet) addKey(key []byte) (index int, isNew bool, _ error) {
	if 2*len(keys.ends) >= len(keys.buckets) {
		keys.grow()
	}
	found, hash := keys.findBucket(key)
	if found.number != 0 {
		return int(found.number - 1), false, nil
	}
	keys.appendKey(key)
	*found = bucket{hash: hash, number: uint32(len(keys.ends))}
	// The estimate covers the buckets, the end offset, spare capacity, and two words of the caller for each key.
	const keyOverhead = 7 * wordSize
	return len(keys.ends) - 1, true, keys.account.charge(keyOverhead + len(key)*5/4)
}

const minBucketCount = 16

func (keys *keySet) grow() {
	grown := make([]bucket, max(2*len(keys.buckets), minBucketCount))
	for _, moved := range keys.buckets {
		if moved.number == 0 {
			continue
		}
		position := int(moved.hash)
		for grown[position&(len(grown)-1)].number != 0 {
			position++
		}
		grown[position&(len(grown)-1)] = moved
	}
	keys.buckets = grown
}

// reset removes all keys. The owner of the account releases it.
func (keys *keySet) reset() {
	const maxRetainedBucketCount = 512
	if len(keys.buckets) > maxRetainedBucketCount {
		keys.buckets = nil
	} else if len(keys.ends) > 0 {
		clear(keys.buckets)
	}
	keys.keyList.reset()
}
