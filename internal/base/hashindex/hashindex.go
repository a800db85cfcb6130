// Package hashindex finds values by a key that they contain. It stores one
// pointer and a part of its hash per slot, where a Go map would store the key again: 16 to 32 bytes
// for each value instead of 50 to 90 with a 32-byte key (journal/decisions/ledger.md).
package hashindex

import "hash/maphash"

const (
	// shardBits splits an index, so that a resize moves a small part of the values.
	shardBits    = 6
	minSlotCount = 4
)

// Index is a hash table with linear probing. It is not safe for concurrent use.
type Index[Key comparable, Value any] struct {
	getKey func(*Value) Key
	seed   maphash.Seed
	shards [1 << shardBits]shard[Value]
}

// shard has no slots or a power of two of them, of which at least one is nil.
type shard[Value any] struct {
	slots []*Value
	// hashes has the low bits of the hash of each value, so that neither a probe nor a resize has to read the values.
	hashes []uint32
	count  int
}

// New returns an empty index. The key of a value must not change while the index holds it.
func New[Key comparable, Value any](getKey func(*Value) Key) *Index[Key, Value] {
	return &Index[Key, Value]{getKey: getKey, seed: maphash.MakeSeed()}
}

func (x *Index[Key, Value]) getShard(key Key) (owner *shard[Value], hash uint32) {
	full := maphash.Comparable(x.seed, key)
	return &x.shards[full>>(64-shardBits)], uint32(full)
}

// findSlot returns the slot that holds key, or else the empty one that ends its probe sequence.
func (x *Index[Key, Value]) findSlot(owner *shard[Value], key Key, hash uint32) uint32 {
	mask := uint32(len(owner.slots) - 1)
	slot := hash & mask
	for owner.slots[slot] != nil && (owner.hashes[slot] != hash || x.getKey(owner.slots[slot]) != key) {
		slot = (slot + 1) & mask
	}
	return slot
}

// Find returns the value with key, or nil.
func (x *Index[Key, Value]) Find(key Key) *Value {
	owner, hash := x.getShard(key)
	if owner.count == 0 {
		return nil
	}
	return owner.slots[x.findSlot(owner, key, hash)]
}

// Put adds value, or replaces the one with the same key.
func (x *Index[Key, Value]) Put(value *Value) {
	key := x.getKey(value)
	owner, hash := x.getShard(key)
	if 4*(owner.count+1) > 3*len(owner.slots) {
		owner.resizeSlots(max(2*len(owner.slots), minSlotCount))
	}
	slot := x.findSlot(owner, key, hash)
	if owner.slots[slot] == nil {
		owner.count++
	}
	owner.slots[slot], owner.hashes[slot] = value, hash
}

// Delete removes the value with key, if there is one.
func (x *Index[Key, Value]) Delete(key Key) {
	owner, hash := x.getShard(key)
	if owner.count == 0 {
		return
	}
	slots, hashes, mask := owner.slots, owner.hashes, uint32(len(owner.slots)-1)
	hole := x.findSlot(owner, key, hash)
	if slots[hole] == nil {
		return
	}
	// A later value moves into the hole if its probe sequence passes through it.
	for slot := (hole + 1) & mask; slots[slot] != nil; slot = (slot + 1) & mask {
		if (slot-hashes[slot])&mask >= (slot-hole)&mask {
			slots[hole], hashes[hole], hole = slots[slot], hashes[slot], slot
		}
	}
	slots[hole] = nil
	owner.count--
	if len(slots) > minSlotCount && 8*owner.count < len(slots) {
		owner.resizeSlots(len(slots) / 2)
	}
}

func (s *shard[Value]) resizeSlots(slotCount int) {
	slots, hashes, mask := make([]*Value, slotCount), make([]uint32, slotCount), uint32(slotCount-1)
	for index, value := range s.slots {
		if value == nil {
			continue
		}
		slot := s.hashes[index] & mask
		for slots[slot] != nil {
			slot = (slot + 1) & mask
		}
		slots[slot], hashes[slot] = value, s.hashes[index]
	}
	s.slots, s.hashes = slots, hashes
}
