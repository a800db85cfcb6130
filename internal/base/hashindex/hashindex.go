// Package hashindex finds values by a key that they contain. It stores one
// pointer per slot, where a Go map would store the key again: 12 to 20 bytes
// for each value instead of 50 to 90 with a 32-byte key (journal/ledger.md).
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
	count int
}

// New returns an empty index. The key of a value must not change while the index holds it.
func New[Key comparable, Value any](getKey func(*Value) Key) *Index[Key, Value] {
	return &Index[Key, Value]{getKey: getKey, seed: maphash.MakeSeed()}
}

func (x *Index[Key, Value]) getShard(key Key) (owner *shard[Value], hash uint64) {
	hash = maphash.Comparable(x.seed, key)
	return &x.shards[hash>>(64-shardBits)], hash
}

// findSlot returns the slot that holds key, or else the empty one that ends its probe sequence.
func (x *Index[Key, Value]) findSlot(slots []*Value, key Key, hash uint64) uint64 {
	mask := uint64(len(slots) - 1)
	slot := hash & mask
	for slots[slot] != nil && x.getKey(slots[slot]) != key {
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
	return owner.slots[x.findSlot(owner.slots, key, hash)]
}

// Put adds value, or replaces the one with the same key.
func (x *Index[Key, Value]) Put(value *Value) {
	key := x.getKey(value)
	owner, hash := x.getShard(key)
	if 4*(owner.count+1) > 3*len(owner.slots) {
		x.resizeShard(owner, max(2*len(owner.slots), minSlotCount))
	}
	slot := x.findSlot(owner.slots, key, hash)
	if owner.slots[slot] == nil {
		owner.count++
	}
	owner.slots[slot] = value
}

// Delete removes the value with key, if there is one.
func (x *Index[Key, Value]) Delete(key Key) {
	owner, hash := x.getShard(key)
	if owner.count == 0 {
		return
	}
	slots, mask := owner.slots, uint64(len(owner.slots)-1)
	hole := x.findSlot(slots, key, hash)
	if slots[hole] == nil {
		return
	}
	// A later value moves into the hole if its probe sequence passes through it.
	for slot := (hole + 1) & mask; slots[slot] != nil; slot = (slot + 1) & mask {
		if home := maphash.Comparable(x.seed, x.getKey(slots[slot])); (slot-home)&mask >= (slot-hole)&mask {
			slots[hole], hole = slots[slot], slot
		}
	}
	slots[hole] = nil
	if owner.count--; len(slots) > minSlotCount && 8*owner.count < len(slots) {
		x.resizeShard(owner, len(slots)/2)
	}
}

func (x *Index[Key, Value]) resizeShard(owner *shard[Value], slotCount int) {
	slots, mask := make([]*Value, slotCount), uint64(slotCount-1)
	for _, value := range owner.slots {
		if value == nil {
			continue
		}
		slot := maphash.Comparable(x.seed, x.getKey(value)) & mask
		for slots[slot] != nil {
			slot = (slot + 1) & mask
		}
		slots[slot] = value
	}
	owner.slots = slots
}
