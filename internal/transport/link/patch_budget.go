package link

import (
	"container/heap"
	"slices"
	"sort"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/base/rate"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

// All patches from a relay to its leaves share one token bucket. Its rate is the sum of the links' rates, times a share that
// falls with the queue that all those links see. So each link adds the same rate to its relay's budget, and the relay serves
// the patches in the order in which they would end in equal turns (fair queueing). Patches of one size thus end oldest first.
// A link requests a quantum only when it has sent the last, so a paused or throttled leaf delays no other.
// journal/decisions/patch-budget.md has the measurements.
const (
	minBudgetBytesPerSecond = 250_000
	// unpacedRateFactor lets a link's own pacer, and not the budget, limit a patch that may use the full rate.
	unpacedRateFactor = 1.25
	// Every rotationPeriod-th quantum goes to the waiting links in rotation. Their samples show whether they share the queue.
	rotationPeriod = 8
	// remainderWeight is below 1, so that the links of one patch advance together, and not one after the other.
	remainderWeight = 0.75
	// Safety data above starvedPatchShare of a link's rate gives up its redundancy and its reserve to a late patch.
	starvedPatchShare = 0.1
	// maxLeadBytes bounds the debt of a link that has been served ahead of the others.
	maxLeadBytes = 4 << 20
	// A link is exempt from the budget of a full radio from a bypassScore of minBypassScore, which stops at maxBypassScore.
	minBypassScore, maxBypassScore = 4, 16
	// maxHistoryLength covers a minute of patches. An older message ranks like one of that age.
	maxHistoryLength = int(time.Minute / historyInterval)
)

// patchFlow is one link's state in the patchBudget.
type patchFlow struct {
	// servedBytes is the value of patchBudget.virtualBytes up to which the link has been served.
	servedBytes float64
	isLate      bool
	safetyBytes rate.Meter
	// hasNewData means that Wake was called while the Bulk lane held a block.
	hasNewData bool
	// remainingBytes is the unsent part of the current payload, and allowanceBytes that of the last quantum.
	remainingBytes, allowanceBytes int64
	// activeAt is the time of the last request or quantum, and 0 unless the link is in patchBudget.active.
	activeAt monotonic.Time
	// bypassScore changes only while there is a shared queue. It rises with each sample that lacks it, and falls with each other one.
	bypassScore int
	// isWaiting means that the link is in patchBudget.waiting, at heapIndex and with finishTag.
	isWaiting bool
	heapIndex int
	finishTag float64
}

// patchBudget is the state that the patches of an endpoint share.
type patchBudget struct {
	// tokens runs on clock.
	tokens credit.Bucket
	clock  patchClock
	queue  sharedQueue
	// active has the links that wait, or have had a quantum within patchIdleTimeout.
	active  []*Link
	waiting patchHeap
	// virtualBytes is what each active link would have been sent in equal turns.
	virtualBytes float64
	// history ascends, with at least historyInterval between its samples.
	history                     queue.Queue[virtualSample]
	quantumCount, rotationIndex int
	nextUpdateAt                monotonic.Time
	// radioFullUntil is radioFullHold after the last update with a share below fullRadioShare.
	radioFullUntil monotonic.Time
}

type virtualSample struct {
	at           monotonic.Time
	virtualBytes float64
}

// SetNextPatch describes the payload whose next block follows in SendChunk: the arrival of its message, and its unsent bytes.
func (l *Link) SetNextPatch(arrivedAt monotonic.Time, remainingBytes int64) {
	flow, budget := &l.patch, &l.endpoint.bulk.patches
	flow.remainingBytes = remainingBytes
	flow.servedBytes = min(max(flow.servedBytes, budget.findVirtualBytes(arrivedAt)), budget.virtualBytes+maxLeadBytes)
}

// findVirtualBytes returns virtualBytes as of the first sample from at on.
func (b *patchBudget) findVirtualBytes(at monotonic.Time) float64 {
	samples := b.history.Items()
	if index := sort.Search(len(samples), func(index int) bool { return samples[index].at >= at }); index < len(samples) {
		return samples[index].virtualBytes
	}
	return b.virtualBytes
}

// SetPatchLate gives the patches of a leaf its full rate. A device that has fallen behind would otherwise stay behind.
func (l *Link) SetPatchLate(isLate bool) { l.patch.isLate = isLate }

// recordSafetyPacket takes the cost of each packet with safety data to a leaf.
func (l *Link) recordSafetyPacket(now monotonic.Time, cost int32) {
	bytesPerSecond := l.patch.safetyBytes.Add(now, float64(cost))
	l.isPatchStarved = l.patch.isLate && bytesPerSecond > starvedPatchShare*float64(l.Capabilities().BytesPerSecond)
}

// hasPatchNext reports whether the next packet of class needs the patchBudget. It exempts messages and small payloads, with which
// a returning device catches up, and retransmissions, which may complete a patch that precedes the link's present one.
func (l *Link) hasPatchNext(class Class) bool {
	lane := &l.lanes[class]
	return class == Bulk && l.isToLeaf && lane.chunkBytes > 0 && lane.chunkBytes == lane.getQueuedBytes() &&
		lane.lostChunks.Len() == 0 && lane.chunks.Items()[0].offset >= unpacedPayloadBytes
}

// requestQuantum reports whether the link may send a packet of a patch. If not, the next quantum schedules its Bulk lane.
func (l *Link) requestQuantum(now monotonic.Time) bool {
	flow, budget := &l.patch, &l.endpoint.bulk.patches
	if flow.hasNewData {
		// A message or a small payload may wait behind the queued block, so the rest of that leaves at once.
		flow.hasNewData = false
		budget.grantBytes(now, flow, max(int64(l.lanes[Bulk].chunkBytes)-flow.allowanceBytes, 0))
	}
	if flow.allowanceBytes <= 0 && budget.isExempt(now, flow) {
		flow.allowanceBytes = l.getPacerCapacity(pacingBurst) / 2
	}
	if flow.allowanceBytes > 0 || flow.isWaiting {
		return flow.allowanceBytes > 0
	}
	if flow.activeAt == 0 {
		budget.active, budget.nextUpdateAt = append(budget.active, l), now
	}
	// The links that have fallen behind take equal turns with those that are due, so no patch needs twice its time in equal turns.
	flow.activeAt, flow.finishTag = now, max(flow.servedBytes+remainderWeight*float64(flow.remainingBytes), budget.virtualBytes)
	if flow.bypassScore > 0 && now < budget.radioFullUntil {
		flow.finishTag = budget.virtualBytes // The rotation alone would take seconds to yield the samples for an exemption.
	}
	heap.Push(&budget.waiting, l)
	return false
}

// isExempt reports whether the path of flow bypasses the queue that limits the budget. Only its delay window limits it then.
func (b *patchBudget) isExempt(now monotonic.Time, flow *patchFlow) bool {
	return now < b.radioFullUntil && flow.bypassScore >= minBypassScore
}

// addQueueSample takes the arguments of sharedQueue.addSample. A few links outside a full radio are absent from most rounds of samples,
// so each link's samples are also compared with an empty queue.
func (b *patchBudget) addQueueSample(now monotonic.Time, flow *patchFlow, excess, burstDelay time.Duration) {
	if b.queue.delay > 0 {
		if excess-burstDelay < b.queue.emptySample {
			flow.bypassScore = min(flow.bypassScore+1, maxBypassScore)
		} else {
			flow.bypassScore = max(flow.bypassScore-1, 0)
		}
	}
	if flow.activeAt != 0 && !b.isExempt(now, flow) {
		b.queue.addSample(now, excess, burstDelay)
	}
}

func (f *patchFlow) chargePacket(packet *sentPacket) {
	f.allowanceBytes -= int64(packet.cost)
	f.remainingBytes = max(f.remainingBytes-int64(len(packet.chunk.data)), 0)
}

func (b *patchBudget) grantBytes(now monotonic.Time, flow *patchFlow, byteCount int64) {
	b.tokens.Take(b.clock.getPatchTime(now), byteCount)
	b.clock.patchBytes.Add(now, float64(byteCount))
	b.virtualBytes += float64(byteCount) / float64(max(len(b.active), 1))
	flow.allowanceBytes += byteCount
	flow.servedBytes += float64(byteCount)
}

// grantQuantum serves one waiting link, and returns now. If it cannot, it returns when it must be called again.
func (b *patchBudget) grantQuantum(now monotonic.Time, hasClosures bool, probes *recovery.ProbeClock) (deadline monotonic.Time) {
	if len(b.waiting) == 0 {
		return monotonic.Never
	}
	if now >= b.nextUpdateAt {
		b.updateRate(now, hasClosures)
	}
	if now < b.radioFullUntil {
		// All relays drain a full radio together. Without that, its queue would count as a part of the paths.
		if startsAt, endsAt := probes.FindNextPause(now, b.queue.getMaxDelay()); now >= startsAt {
			return endsAt
		}
	}
	if b.tokens.Level(b.clock.getPatchTime(now)) <= 0 {
		b.queue.limitedAt = now
		return min(b.clock.findNodeTime(b.tokens.FindRefillTime(b.tokens.Capacity()/4)), b.nextUpdateAt)
	}
	next := b.waiting[0]
	if b.quantumCount++; b.quantumCount%rotationPeriod == 0 {
		next = b.findNextInRotation()
	}
	heap.Remove(&b.waiting, next.patch.heapIndex)
	if next.state == stateEstablished {
		next.patch.activeAt = now
		b.grantBytes(now, &next.patch, next.getPacerCapacity(pacingBurst)/2)
		next.scheduleLane(Bulk)
	}
	return now
}

// findNextInRotation needs a waiting link.
func (b *patchBudget) findNextInRotation() *Link {
	for {
		if b.rotationIndex = (b.rotationIndex + 1) % len(b.active); b.active[b.rotationIndex].patch.isWaiting {
			return b.active[b.rotationIndex]
		}
	}
}

// updateRate removes the idle links, and computes the rate for the others. It needs a waiting link.
func (b *patchBudget) updateRate(now monotonic.Time, hasClosures bool) {
	if samples := b.history.Items(); len(samples) == 0 || now.Sub(samples[len(samples)-1].at) >= historyInterval {
		b.history.Push(virtualSample{now, b.virtualBytes})
		b.history.Drop(max(b.history.Len()-maxHistoryLength, 0))
	}
	var fullRate float64
	b.active = slices.DeleteFunc(b.active, func(l *Link) bool {
		if !l.patch.isWaiting && now.Sub(l.patch.activeAt) > patchIdleTimeout {
			l.patch.activeAt = 0
			return true
		}
		if linkRate := int64(l.Capabilities().BytesPerSecond); hasClosures && !l.patch.isLate {
			fullRate += float64(getBulkRate(linkRate))
		} else {
			fullRate += float64(linkRate) * unpacedRateFactor
		}
		return false
	})
	share := b.queue.updateShare(now, min(minBudgetBytesPerSecond/fullRate, 1))
	if share < fullRadioShare {
		b.radioFullUntil = now.Add(radioFullHold)
	}
	bytesPerSecond := max(int64(fullRate*share/b.clock.getSpeed(now)), 1)
	b.tokens.Resize(b.clock.getPatchTime(now), bytesPerSecond, max(scaleRate(bytesPerSecond, patchBurst), 4))
	b.nextUpdateAt = now.Add(budgetUpdateInterval)
}

// patchHeap orders links by the finishTag of their patchFlow.
type patchHeap []*Link

func (h patchHeap) Len() int           { return len(h) }
func (h patchHeap) Less(i, j int) bool { return h[i].patch.finishTag < h[j].patch.finishTag }

func (h patchHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].patch.heapIndex, h[j].patch.heapIndex = i, j
}

func (h *patchHeap) Push(item any) {
	l := item.(*Link)
	l.patch.isWaiting, l.patch.heapIndex = true, len(*h)
	*h = append(*h, l)
}

func (h *patchHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], removed.patch.isWaiting = nil, false
	*h = (*h)[:last]
	return removed
}
