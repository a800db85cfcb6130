package messages

import (
	"hash/maphash"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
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
	receipts [1 << internerBits]*receipts.State
	latest   map[*core.Site]siteAudience
}

// siteAudience is the audience of the last message to a site, and what follows from it.
type siteAudience struct {
	audience      *feed.Audience
	pending       *receipts.State
	requiredCount int
}

func (n *interner) internSiteAudience(target *core.Site, value feed.Audience) (latest siteAudience, addedBytes int) {
	latest = n.latest[target]
	if latest.audience != nil && latest.audience.Equal(&value) {
		return latest, 0
	}
	latest.audience, addedBytes = n.internTargets(value)
	latest.pending, latest.requiredCount = n.InternReceipts(receipts.New(value.Targets)), value.Required.Len()
	if n.latest == nil {
		n.latest = map[*core.Site]siteAudience{}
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

func (n *interner) InternReceipts(value receipts.State) *receipts.State {
	hash := value.Awaited[protocol.LevelApplied].Hash(value.Awaited[protocol.LevelDelivered].Hash(0))
	for i := range value.Refusals {
		hash = value.Refusals[i].Members.Hash(hash)
	}
	slot := &n.receipts[hash>>(64-internerBits)]
	if *slot == nil || !(*slot).IsEqual(&value) {
		*slot = new(value)
	}
	return *slot
}

// internExpiry returns current after the end of the retention.
func (n *interner) internExpiry(current *receipts.State) *receipts.State {
	return n.InternReceipts(current.WithRefusal(current.GetPending(), protocol.ReasonExpired, ""))
}

func (n *interner) internTerms(value terms) *terms {
	hash := memberset.Set{uint64(value.Retention), uint64(value.ThresholdCount), uint64(value.RequiredCount), value.firstRosterVersion}.
		Hash(maphash.Comparable(siteSeed, value.firstSite))
	slot := &n.terms[hash>>(64-internerBits)]
	if *slot == nil || **slot != value {
		*slot = new(value)
	}
	return *slot
}
