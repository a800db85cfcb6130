package ledger

import (
	"hash/maphash"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// internerBits is the base-2 logarithm of the slots of each cache.
const internerBits = 11

var siteSeed = maphash.MakeSeed()

// interner lets equal immutable values share memory. Most messages repeat the
// targets of an earlier one and end with the same few members missing. The
// caches are direct-mapped: a miss costs one more copy and nothing else.
type interner struct {
	feed.Interner
	terms    [1 << internerBits]*terms
	sets     [1 << internerBits]memberset.Set
	receipts [1 << internerBits]*receipts
	latest   map[*site]siteAudience
}

// siteAudience is the audience of the last message to a site, and what follows from it.
type siteAudience struct {
	audience      *feed.Audience
	pending       *receipts
	requiredCount int
}

func (n *interner) internSiteAudience(target *site, value feed.Audience) (latest siteAudience, addedBytes int) {
	latest = n.latest[target]
	if latest.audience != nil && latest.audience.Equal(&value) {
		return latest, 0
	}
	latest.audience, addedBytes = n.internTargets(value)
	latest.pending, latest.requiredCount = n.internReceipts(newReceipts(value.Targets)), value.Required.Len()
	if n.latest == nil {
		n.latest = map[*site]siteAudience{}
	}
	n.latest[target] = latest
	return latest, addedBytes
}

func (n *interner) internSet(set memberset.Set) memberset.Set {
	if set.IsEmpty() {
		return nil
	}
	slot := &n.sets[set.Hash(0)>>(64-internerBits)]
	if !slot.Equal(set) {
		*slot = set
	}
	return *slot
}

func (n *interner) internTargets(value feed.Audience) (shared *feed.Audience, addedBytes int) {
	return n.InternAudience(feed.Audience{Targets: n.internSet(value.Targets), Required: n.internSet(value.Required)})
}

func (n *interner) internReceipts(value receipts) *receipts {
	hash := value.awaited[LevelApplied].Hash(value.awaited[LevelDelivered].Hash(0))
	for i := range value.refusals {
		hash = value.refusals[i].Members.Hash(hash)
	}
	slot := &n.receipts[hash>>(64-internerBits)]
	if *slot == nil || !(*slot).isEqual(&value) {
		*slot = new(value)
	}
	return *slot
}

// internExpiry returns current after the end of the retention.
func (n *interner) internExpiry(current *receipts) *receipts {
	return n.internReceipts(current.withRefusal(current.getPending(), ReasonExpired, ""))
}

func (n *interner) internTerms(value terms) *terms {
	hash := memberset.Set{uint64(value.retention), uint64(value.thresholdCount), uint64(value.requiredCount), value.firstRosterVersion}.
		Hash(maphash.Comparable(siteSeed, value.firstSite))
	slot := &n.terms[hash>>(64-internerBits)]
	if *slot == nil || **slot != value {
		*slot = new(value)
	}
	return *slot
}
