package ledger

import "github.com/kernwick/kernwick/internal/memberset"

// internerBits is the base-2 logarithm of the slots of each cache.
const internerBits = 11

// interner lets equal immutable values share memory. Most messages repeat the
// targets of an earlier one and end with the same few members missing. The
// caches are direct-mapped: a miss costs one more copy and nothing else.
type interner struct {
	sets     [1 << internerBits]memberset.Set
	receipts [1 << internerBits]*receipts
}

func (n *interner) internSet(set memberset.Set) memberset.Set {
	if set.IsEmpty() {
		return nil
	}
	slot := &n.sets[hashSet(0, set)>>(64-internerBits)]
	if !slot.Equal(set) {
		*slot = set
	}
	return *slot
}

func (n *interner) internReceipts(value receipts) *receipts {
	hash := hashSet(hashSet(0, value.awaited[LevelDelivered]), value.awaited[LevelApplied])
	for i := range value.refusals {
		hash = hashSet(hash, value.refusals[i].Members)
	}
	slot := &n.receipts[hash>>(64-internerBits)]
	if *slot == nil || !(*slot).isEqual(&value) {
		*slot = &receipts{
			awaited:  levelSets{n.internSet(value.awaited[LevelDelivered]), n.internSet(value.awaited[LevelApplied])},
			refusals: value.refusals,
		}
	}
	return *slot
}

// hashSet is a multiplicative hash, of which the high bits are the usable ones.
func hashSet(seed uint64, set memberset.Set) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (seed + 1) * multiplier
	for _, word := range set {
		hash = (hash ^ hash>>32 ^ word) * multiplier
	}
	return hash
}
