package api

import (
	"net/http"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/httpserver"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Each limit applies to each priority. A request takes about 40 KiB beside its body, which uploadBudget bounds.
const (
	// maxOwnSubmissionCount covers an election at 1,000 publishes per second.
	maxOwnSubmissionCount = 1024
	// Senders of other sites have a limit of their own, of which one unreachable site can take only a part.
	maxRemoteSubmissionCount = 1024
	maxSiteSubmissionCount   = 256
	// maxOutcomeWaitCount lets every stream of one HTTP/2 connection wait.
	maxOutcomeWaitCount = httpserver.MaxStreamsPerConnection
)

type slotKind uint8

const (
	ownSubmission slotKind = iota
	remoteSubmission
	siteSubmission
	outcomeWait
)

var slotLimits = [...]int{
	ownSubmission: maxOwnSubmissionCount, remoteSubmission: maxRemoteSubmissionCount,
	siteSubmission: maxSiteSubmissionCount, outcomeWait: maxOutcomeWaitCount,
}

type slotKey struct {
	kind     slotKind
	priority message.Priority
	// site is set for siteSubmission only.
	site string
}

// publishSlots bounds the number of publish requests in progress. The zero value is ready to use.
type publishSlots struct {
	mutex  sync.Mutex
	counts map[slotKey]int
}

// acquireSlots takes one slot of each key, or none. In that case release is nil, and limit is the one that was reached.
// Only the first call of release has an effect.
func (p *publishSlots) acquireSlots(keys ...slotKey) (release func(), limit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range keys {
		if p.counts[key] >= slotLimits[key.kind] {
			return nil, slotLimits[key.kind]
		}
	}
	if p.counts == nil {
		p.counts = map[slotKey]int{}
	}
	for _, key := range keys {
		p.counts[key]++
	}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for _, key := range keys {
			p.counts[key]--
			if p.counts[key] == 0 {
				delete(p.counts, key)
			}
		}
		keys = nil
	}, 0
}

// admitPublish sets x.releaseSubmission or refuses the request. It must precede every call of the
// gateway, because requests queue for a slow core too. parsePublish reports invalid parameters later.
func (x *exchange) admitPublish() error {
	priority := x.getAdmissionPriority()
	site, keys := x.site, []slotKey{{kind: ownSubmission, priority: priority}}
	if sender, err := message.ParseSender(x.query.values.Get("sender")); err == nil && sender.Site() != site {
		site = sender.Site()
		keys = []slotKey{{kind: siteSubmission, priority: priority, site: site}, {kind: remoteSubmission, priority: priority}}
	}
	var releaseSlots func()
	var limit int
	acquireSlots := func() bool {
		releaseSlots, limit = x.publishSlots.acquireSlots(keys...)
		return releaseSlots != nil
	}
	if !x.activeUploads.acquireOrEvict(pool(priority), acquireSlots) {
		return newGeneralProblem(http.StatusTooManyRequests,
			"this gateway has reached its limit of %d %s publishes that wait for a ledger, so it did not pass this one to site %s; retry, or use another gateway",
			limit, priority, site)
	}
	x.windowKey = windowKey{site: site, priority: priority}
	if err := x.publishWindows.enterWindow(time.Now(), x.windowKey); err != nil {
		releaseSlots()
		return err
	}
	x.releaseSubmission = sync.OnceFunc(func() {
		x.publishWindows.leaveWindow(time.Now(), x.windowKey)
		releaseSlots()
	})
	return nil
}
