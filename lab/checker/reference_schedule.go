package checker

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	// datagramBytes is what one stream sends per turn, and messageHeaderBytes what a message costs beyond its payload.
	datagramBytes      = 1200
	messageHeaderBytes = 128
	// wanIngress takes the role of a node for the payloads that enter the site.
	wanIngress = -1
)

// tokenBucket is a rate that several streams share.
type tokenBucket struct {
	computeRate func(at time.Duration) float64
	// availableBytes is as of the step before nextRefillAt. The last datagram of a step may make it negative.
	availableBytes float64
	nextRefillAt   time.Duration
	// rate is that of the last refill. bulkSeconds is the time that bulk messages have taken so far.
	rate, bulkSeconds float64
}

func (b *tokenBucket) isEmptyAt(now time.Duration) bool {
	if now >= b.nextRefillAt {
		b.rate = b.computeRate(now)
		b.availableBytes, b.nextRefillAt = min(b.availableBytes, 0)+b.rate*referenceStep.Seconds(), now+referenceStep
	}
	return b.availableBytes <= 0
}

// referenceSchedule is how a site would get its messages if failovers and reconnections took no time. It follows only the scenario's
// rates and the scheduling contract: strict priority apart from maxPromotedRunLength, equal turns within a priority,
// and each sender's order at each device.
type referenceSchedule struct {
	*Checker
	site        int
	now         time.Duration
	handleFinal func(finished delivery, confirmedAt, bulkTime time.Duration)

	wan, radio, relays tokenBucket
	// links is by node, and streams by node and sender.
	links   map[int]*tokenBucket
	streams map[[2]int]*referenceStream
	// promotedRunLengths has, by node, the promoted datagrams since the last normal one.
	promotedRunLengths map[int]int
	// waiting lists the streams that have a backlog, in the order of their next turns.
	waiting []*referenceStream
}

// runReferenceSchedule calls handleFinal when a node of site has all of a message, or the message has expired.
// It does so again after the node has lost its disk. bulkTime is the part of the delay that was spent on transmitting bulk messages.
func (c *Checker) runReferenceSchedule(site int, handleFinal func(finished delivery, confirmedAt, bulkTime time.Duration)) {
	r := &referenceSchedule{Checker: c, site: site, handleFinal: handleFinal, links: map[int]*tokenBucket{}, streams: map[[2]int]*referenceStream{}}
	r.promotedRunLengths = map[int]int{}
	r.wan.computeRate = func(time.Duration) float64 { return c.computeWANRate() }
	r.relays.computeRate = func(at time.Duration) float64 { return c.computeRelayRate(site, at) }
	r.radio.computeRate = func(time.Duration) float64 {
		return computePayloadRate(c.scenario.Sites[site].RadioBytesPerSecond, c.scenario.FindClass(scenario.RobotClass).Loss)
	}
	arrivals := c.listArrivals(site)
	for count := 0; r.now <= c.timeline.End; r.now += referenceStep {
		r.refetchLostMessages(arrivals[:count])
		for ; count < len(arrivals) && arrivals[count].at <= r.now; count++ {
			if next := &arrivals[count]; next.isRemote {
				r.enqueueMessage(next, wanIngress)
			} else {
				r.enqueueForTargets(next)
			}
		}
		r.sendDatagrams()
	}
}

// refetchLostMessages queues the retained messages again for each node whose disk is replaced in this step.
func (r *referenceSchedule) refetchLostMessages(arrived []arrival) {
	for index := range r.timeline.Faults {
		fault := &r.timeline.Faults[index]
		if fault.Start < r.now || fault.Start >= r.now+referenceStep || !fault.Action.ReplacesDisk() {
			continue
		}
		for _, node := range fault.Nodes {
			if r.scenario.Nodes[node].SiteIndex == r.site {
				r.refetchMessages(arrived, node)
			}
		}
	}
}

func (r *referenceSchedule) refetchMessages(arrived []arrival, node int) {
	r.waiting = slices.DeleteFunc(r.waiting, func(stream *referenceStream) bool { return stream.node == node })
	for sender := range r.senders {
		delete(r.streams, [2]int{node, sender})
	}
	member := memberset.Index(node - r.scenario.Sites[r.site].FirstNode)
	for index := range arrived {
		if lost := &arrived[index]; !r.hasExpired(lost) && lost.targets.possible.Contains(member) {
			r.enqueueMessage(lost, node)
		}
	}
}

func (r *referenceSchedule) hasExpired(sent *arrival) bool {
	return r.now > sent.End+sent.traffic.Retention
}

func (r *referenceSchedule) enqueueForTargets(sent *arrival) {
	for _, node := range r.listNodes(r.site, sent.targets.possible) {
		r.enqueueMessage(sent, node)
	}
}

func (r *referenceSchedule) enqueueMessage(sent *arrival, node int) {
	if node != wanIngress && r.scenario.Nodes[node].Class.MaxFormat < sent.traffic.MinFormat {
		return
	}
	key := [2]int{node, sent.publish.Sender}
	if r.streams[key] == nil {
		r.streams[key] = &referenceStream{node: node, buckets: r.listBuckets(node)}
	}
	stream := r.streams[key]
	stream.pushMessage(sent)
	if len(stream.backlog) == 1 {
		r.waiting = append(r.waiting, stream)
	}
}

// listBuckets returns the rates that limit a stream to the node with the given index.
func (r *referenceSchedule) listBuckets(index int) []*tokenBucket {
	if index == wanIngress {
		return []*tokenBucket{&r.wan}
	}
	node := &r.scenario.Nodes[index]
	if r.links[index] == nil {
		r.links[index] = &tokenBucket{computeRate: func(at time.Duration) float64 { return r.computeReceiveRate(node, at) }}
	}
	if node.IsRobot() {
		return []*tokenBucket{r.links[index], &r.relays, &r.radio}
	}
	return []*tokenBucket{r.links[index], &r.relays}
}

// sendDatagrams gives turns to the waiting streams until each is empty or has exhausted one of its rates for this step.
func (r *referenceSchedule) sendDatagrams() {
	var turns turnQueue
	for _, stream := range r.waiting {
		turns.pushStream(stream)
	}
	r.waiting = r.waiting[:0]
	for stream := turns.popStream(r.promotedRunLengths); stream != nil; stream = turns.popStream(r.promotedRunLengths) {
		switch {
		case r.hasExpired(stream.backlog[0]):
			r.finishMessage(stream)
		case slices.ContainsFunc(stream.buckets, func(bucket *tokenBucket) bool { return bucket.isEmptyAt(r.now) }):
			r.waiting = append(r.waiting, stream)
			continue
		case r.sendDatagram(stream):
			r.finishMessage(stream)
		}
		if len(stream.backlog) > 0 {
			turns.pushStream(stream)
		}
	}
}

func (r *referenceSchedule) sendDatagram(stream *referenceStream) (isLastPart bool) {
	switch stream.getRank() {
	case rankPromoted:
		r.promotedRunLengths[stream.node]++
	case rankNormal:
		delete(r.promotedRunLengths, stream.node)
	}
	return stream.sendDatagram()
}

func (r *referenceSchedule) finishMessage(stream *referenceStream) {
	sent, bulkTime := stream.popMessage()
	if stream.node == wanIngress {
		sent.wanBulkTime = bulkTime + r.computeFanOutTime(sent.publish)
		r.enqueueForTargets(sent)
		return
	}
	class := r.scenario.Nodes[stream.node].Class
	r.handleFinal(delivery{sent.summary, stream.node}, r.now+sent.latency+r.computeRoundTrip(class)+r.computeSyncTime(class), sent.wanBulkTime+bulkTime)
}
