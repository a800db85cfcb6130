package api

import (
	"hash/maphash"
	"sync"

	"github.com/kernwick/kernwick/internal/model/message"
)

// maxChainLinkCount bounds each of the two generations of publishChains.
const maxChainLinkCount = 16384

var chainSeed = maphash.MakeSeed()

// chainKey is a hash of a sender and an idempotency key, or 0 for none. A collision can only admit a publish early.
type chainKey uint64

func computeChainKey(sender, idempotencyKey string) chainKey {
	if idempotencyKey == "" {
		return 0
	}
	return chainKey(maphash.Comparable(chainSeed, [2]string{sender, idempotencyKey}))
}

type chainLink struct {
	predecessor chainKey
	// isUrgent means that the publish is a safety publish, or that one waits for it.
	isUrgent bool
}

// publishChains remembers the parameter after of recent publishes, admitted or not. The zero value is ready to use.
type publishChains struct {
	mutex             sync.Mutex
	current, previous map[chainKey]chainLink
}

func (c *publishChains) findLink(key chainKey) chainLink {
	if link, found := c.current[key]; found {
		return link
	}
	return c.previous[key]
}

func (c *publishChains) putLink(key chainKey, link chainLink) {
	if c.current == nil || len(c.current) == maxChainLinkCount {
		c.current, c.previous = map[chainKey]chainLink{}, c.current
	}
	c.current[key] = link
}

// addPublish records a publish, and reports whether it is urgent. If so, all its predecessors become urgent.
func (c *publishChains) addPublish(key, predecessor chainKey, isSafety bool) (isUrgent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isUrgent = isSafety || c.findLink(key).isUrgent
	if key != 0 && predecessor != 0 {
		c.putLink(key, chainLink{predecessor: predecessor, isUrgent: isUrgent})
	}
	for isUrgent && predecessor != 0 {
		link := c.findLink(predecessor)
		if link.isUrgent {
			break
		}
		c.putLink(predecessor, chainLink{predecessor: link.predecessor, isUrgent: true})
		predecessor = link.predecessor
	}
	return isUrgent
}

// getAdmissionPriority returns the priority of the publish, or safety if a safety publish waits for it.
func (x *exchange) getAdmissionPriority() message.Priority {
	priority, err := message.ParsePriority(x.query.values.Get("priority"))
	if err != nil {
		priority = message.Normal
	}
	sender := x.query.values.Get("sender")
	key, predecessor := computeChainKey(sender, x.request.Header.Get(idempotencyKeyHeader)), computeChainKey(sender, x.query.values.Get("after"))
	if x.publishChains.addPublish(key, predecessor, priority == message.Safety) {
		return message.Safety
	}
	return priority
}
