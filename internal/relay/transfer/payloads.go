// Package transfer moves payloads by byte range. A relay forwards each range as
// soon as it has it, and pulls a range from one source at a time.
package transfer

import (
	"log/slog"
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/forwarding"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// maxWaitedCycleCount is the number of blocks for each active pull after which one without progress has missed its turn.
	maxWaitedCycleCount = 2
	// maxPullRanges bounds the ranges in one Pull. The rest is pulled after a stall.
	maxPullRanges = 4096
)

// Need says where a missing payload can be found and how urgent it is.
type Need struct {
	Key   wire.FeedKey
	Class link.Class
	// Source, if set, is tried before the sources of the feed.
	Source *link.Link
	// IsRoot means that the other gateways of the site pull the payload from this one.
	IsRoot bool
	// HasOneSource means that no relay but Source, or a gateway that it refers to, is known to have the payload.
	HasOneSource bool
	// Offset is the first byte that someone waits for.
	Offset uint32
}

// Counters are totals since New.
type Counters struct {
	// These payload bytes arrived from other relays.
	Bytes, DistinctBytes, WANBytes, DistinctWANBytes uint64
	// SentWANBytes answered the pulls of other sites.
	SentWANBytes uint64
	// These count the deltas that the relay has computed, and the payloads that it has or has not rebuilt from one.
	EncodedDeltaCount, RebuildCount, FailedRebuildCount uint64
}

// Config holds the dependencies of Payloads.
type Config struct {
	Site  string
	Store *payload.Store
	// ListSources returns the usable links that may have payloads of a feed, the best first.
	ListSources func(now monotonic.Time, key wire.FeedKey) []*link.Link
	// FindUpstream returns the link from which the relay takes a feed, or nil. Following it never leads back.
	FindUpstream func(key wire.FeedKey) *link.Link
	Submit       job.Submit
	Logger       *slog.Logger
	// Gateways is nil unless this relay is a gateway.
	Gateways *Gateways
}

// Payloads is a relay's payload store together with the pulls that fill it.
type Payloads struct {
	config Config
	pulls  map[*payload.Blob]*pull
	// active has the pulls that have a source or are looking for one, and queues the payloads that wait for a slot.
	active      []*pull
	queues      []*pullQueue
	queuesByKey map[queueKey]*pullQueue
	// servedTransfers has the lowest transfer of each flow that got a chunk since the last Tick.
	servedTransfers map[flow]uint64
	// servedBytes has the bytes of each flow since then.
	servedBytes  map[flow]int
	byTransfer   map[uint64]*pull
	lastTransfer uint64
	// blocked has the uploads that wait for bytes of a blob.
	blocked map[*payload.Blob][]*Upload
	rates   sourceRates
	tracker forwarding.Tracker
	// endedReferrals has those whose links are still dialed.
	endedReferrals []*referral
	deltas         deltaTable
	// bases has the results of SetBase until a pull starts.
	bases    map[*payload.Blob]message.Digest
	rebuilds []*rebuild
	pacer    wanPacer
	counters Counters
	scratch  []byte
}

type pull struct {
	blob *payload.Blob
	need Need
	// otherKeys has the feeds besides need.Key that have needed blob.
	otherKeys []wire.FeedKey
	// queue is nil unless the pull holds one of its slots.
	queue *pullQueue
	// isSuspended means that the pull has returned to a queue, and is not in Payloads.active.
	isSuspended bool
	// source is nil while no source is available.
	source *link.Link
	// bestSource is the source that ranked first at the last request. stallCount counts the stalls since that changed.
	bestSource              *link.Link
	stallCount              int
	transfer                uint64
	requestedAt, progressAt monotonic.Time
	// flowProgressAt is when source last served an earlier transfer of the same flow, or a later one whose turn it was.
	flowProgressAt monotonic.Time
	// waitedBytes counts the bytes of the flow since progressAt.
	waitedBytes int
	// hasLeftRemoteSource means that a source of another site has counted as throttled.
	hasLeftRemoteSource bool
	isRejected          bool
	// referral is nil unless the origin tracks the pull. ignoresReferrals means that its referrals have brought no bytes.
	referral         *referral
	ignoresReferrals bool
	// rebuild is nil unless the pull waits for a delta, and requests nothing.
	rebuild *rebuild
}

// byteProgress is when the number of a blob's stored bytes last changed.
type byteProgress struct {
	missingBytes uint32
	changedAt    monotonic.Time
}

func (b *byteProgress) update(now monotonic.Time, blob *payload.Blob) {
	if missingBytes := blob.MissingBytes(); missingBytes != b.missingBytes {
		*b = byteProgress{missingBytes, now}
	}
}

// flow is the pulls that one source serves roughly in the order of their requests.
type flow struct {
	source *link.Link
	key    wire.FeedKey
	class  link.Class
}

func (p *pull) getFlow() flow { return flow{p.source, p.need.Key, p.need.Class} }

// addKey makes a new feed the first choice for sources, since the origin of an earlier one may be unreachable by now.
func (p *pull) addKey(key wire.FeedKey) {
	if key != p.need.Key && !slices.Contains(p.otherKeys, key) {
		p.need.Key, p.otherKeys = key, append(p.otherKeys, p.need.Key)
	}
}

// isStalled is false for a pull that only waits behind earlier ones.
func (p *pull) isStalled(now monotonic.Time) bool {
	return now.Sub(p.progressAt) > stallTimeout && (p.isRejected || now.Sub(p.flowProgressAt) > stallTimeout)
}

// New returns Payloads over config.Store.
func New(config Config) *Payloads {
	return &Payloads{
		config:          config,
		pulls:           map[*payload.Blob]*pull{},
		byTransfer:      map[uint64]*pull{},
		queuesByKey:     map[queueKey]*pullQueue{},
		servedBytes:     map[flow]int{},
		servedTransfers: map[flow]uint64{},
		rates:           sourceRates{byteCounts: map[*link.Link]int{}},
		deltas:          deltaTable{byKey: map[wire.DeltaKey]*deltaState{}},
		bases:           map[*payload.Blob]message.Digest{},
		blocked:         map[*payload.Blob][]*Upload{},
	}
}

// Store returns the underlying store.
func (p *Payloads) Store() *payload.Store { return p.config.Store }

// Counters returns the totals since New.
func (p *Payloads) Counters() Counters { return p.counters }

// Release drops a reference, and stops pulling a payload that has none left.
func (p *Payloads) Release(now monotonic.Time, digest message.Digest) {
	blob := p.config.Store.Find(digest)
	p.config.Store.Release(now, digest)
	p.finishUnneededPull(blob)
}

// Delete is Release without the store's grace period.
func (p *Payloads) Delete(digest message.Digest) {
	blob := p.config.Store.Find(digest)
	p.config.Store.Delete(digest)
	p.finishUnneededPull(blob)
}

func (p *Payloads) finishUnneededPull(blob *payload.Blob) {
	if blob == nil || blob.IsRetained() {
		return
	}
	delete(p.bases, blob)
	if unneeded := p.pulls[blob]; unneeded != nil {
		p.finishPull(unneeded)
	}
}

// Write stores bytes of blob that came from source, or from this node if source
// is nil. It drops them while the disk is far behind, and a pull repeats them.
func (p *Payloads) Write(source *link.Link, blob *payload.Blob, offset uint32, data []byte) {
	distinctBytes := 0
	if p.config.Store.CanWrite(blob.Size()) {
		distinctBytes = blob.Write(offset, data)
	}
	if source != nil {
		p.counters.Bytes += uint64(len(data))
		p.counters.DistinctBytes += uint64(distinctBytes)
		if source.Peer().Site != p.config.Site {
			p.counters.WANBytes += uint64(len(data))
			p.counters.DistinctWANBytes += uint64(distinctBytes)
		}
	}
	p.NotifyWrite(blob)
}

// NotifyWrite resumes the uploads that wait for blob, and ends its pull if it is complete.
func (p *Payloads) NotifyWrite(blob *payload.Blob) {
	if uploads, found := p.blocked[blob]; found {
		delete(p.blocked, blob)
		for _, upload := range uploads {
			upload.resume()
		}
	}
	if completed := p.pulls[blob]; completed != nil && blob.IsComplete() {
		if completed.queue != nil {
			completed.queue.recordCompletion(completed)
		}
		p.finishPull(completed)
	}
}

// Fetch pulls what blob lacks now, or raises the class of a running pull. The caller must bound its number of pulls.
func (p *Payloads) Fetch(now monotonic.Time, blob *payload.Blob, need Need) {
	if blob.IsComplete() || !blob.IsRetained() {
		return
	}
	current := p.pulls[blob]
	if current == nil {
		current = &pull{blob: blob, need: need, isSuspended: true}
		p.pulls[blob] = current
	}
	current.addKey(need.Key)
	switch {
	case current.isSuspended:
		need.Key = current.need.Key
		*current = pull{blob: blob, need: need, otherKeys: current.otherKeys}
		p.active = append(p.active, current)
		p.startRebuild(now, current)
		p.requestMissingRanges(now, current)
	case need.Source != nil && need.Source != current.need.Source && !isUsable(current.need.Source):
		current.need.Source, current.need.IsRoot, current.stallCount = need.Source, need.IsRoot, 0
		p.requestMissingRanges(now, current)
	case need.Class < current.need.Class:
		current.need.Class = need.Class
		p.requestMissingRanges(now, current)
	case current.need.Offset == 0 && need.Offset > blockBytes && blob.ReadBlock(need.Offset-1, 1) == nil:
		// A device resumes its transfer far ahead of the pull.
		current.need.Offset = need.Offset
		p.requestMissingRanges(now, current)
	}
}

// handleRejection moves a rejected pull to its next source.
func (p *Payloads) handleRejection(now monotonic.Time, _ *link.Link, rejection wire.PullRejection) {
	current := p.byTransfer[rejection.Transfer]
	if current == nil {
		return
	}
	// Once every source has had its turn, the next request waits for rateInterval.
	current.progressAt, current.isRejected = now.Add(rateInterval-stallTimeout), true
	if !current.isReferred() && !current.need.HasOneSource && current.stallCount < len(p.listSources(now, current)) {
		current.stallCount++
		p.requestMissingRanges(now, current)
	}
}

// HandleChunk stores a chunk that answers a pull.
func (p *Payloads) HandleChunk(now monotonic.Time, source *link.Link, transfer, offset uint64, data []byte) {
	switch current := p.byTransfer[transfer]; {
	case current == nil:
	case offset+uint64(len(data)) <= uint64(current.blob.Size()):
		current.progressAt, current.waitedBytes = now, 0
		p.servedBytes[current.getFlow()] += len(data)
		p.rates.byteCounts[source] += len(data)
		if lowest, found := p.servedTransfers[current.getFlow()]; !found || transfer < lowest {
			p.servedTransfers[current.getFlow()] = transfer
		}
		lossCount := current.blob.LossCount()
		p.Write(source, current.blob, uint32(offset), data)
		// The request does not cover a damaged block that the write has revealed. After a digest mismatch, a stall changes the source.
		if current.blob.LossCount() > lossCount && current.blob.MissingBytes() < current.blob.Size() {
			p.requestMissingRanges(now, current)
		}
	}
}

// Tick moves the pulls whose source is lost, throttled or stalled, or is idle and has a successor.
func (p *Payloads) Tick(now monotonic.Time) {
	p.leaveThrottledSources(now)
	p.tracker.Tick(now)
	p.closeEndedReferrals(now)
	p.tickDeltas(now)
	for _, current := range slices.Clone(p.active) {
		// A source gives each waiting pull a block in turn. On a slow link, one such cycle takes longer than stallTimeout.
		current.waitedBytes += p.servedBytes[current.getFlow()]
		awaitsTurn := current.waitedBytes < maxWaitedCycleCount*len(p.active)*blockBytes
		if lowest, found := p.servedTransfers[current.getFlow()]; found && (lowest < current.transfer || awaitsTurn) {
			current.flowProgressAt = now
		}
		switch {
		case current.blob.IsComplete() || !current.blob.IsRetained():
			p.NotifyWrite(current.blob)
			p.finishPull(current)
		case current.rebuild != nil, current.referral != nil && p.tickReferral(now, current):
		case !isUsable(current.source) || now.Sub(current.progressAt) > rateInterval && p.hasNewBestSource(now, current):
			p.requestMissingRanges(now, current)
		case !current.isStalled(now):
		case current.queue != nil && current.queue.Len() > 0 && current.stallCount+1 >= len(p.listSources(now, current)):
			p.yieldSlot(current)
		default:
			current.stallCount++
			p.requestMissingRanges(now, current)
		}
	}
	clear(p.servedTransfers)
	clear(p.servedBytes)
}

func (p *Payloads) hasNewBestSource(now monotonic.Time, current *pull) bool {
	sources := p.listSources(now, current)
	return len(sources) > 0 && sources[0] != current.bestSource
}

func (p *Payloads) listSources(now monotonic.Time, current *pull) (sources []*link.Link) {
	if current.isReferred() {
		if referred := p.config.Gateways.FindUsable(current.referral.gateway); referred != nil {
			sources = append(sources, referred)
		}
		return sources
	}
	if isUsable(current.need.Source) {
		sources = append(sources, current.need.Source)
	}
	if current.need.HasOneSource {
		return sources
	}
	sources = append(sources, p.config.ListSources(now, current.need.Key)...)
	for _, key := range current.otherKeys {
		for _, source := range p.config.ListSources(now, key) {
			if !slices.Contains(sources, source) {
				sources = append(sources, source)
			}
		}
	}
	if len(sources) == 0 || current.need.IsRoot {
		return sources
	}
	return chainSources(sources, current.blob.Size())
}

// requestMissingRanges asks the current choice of source for the missing ranges.
func (p *Payloads) requestMissingRanges(now monotonic.Time, current *pull) {
	if current.rebuild != nil {
		return
	}
	sources := p.listSources(now, current)
	if len(sources) == 0 || !p.config.Store.CanWrite(current.blob.Size()) {
		p.cancelRequest(current)
		return
	}
	if sources[0] != current.bestSource {
		current.bestSource, current.stallCount = sources[0], 0
	}
	if source := sources[current.stallCount%len(sources)]; source != current.source {
		p.cancelRequest(current)
		p.lastTransfer++
		current.source, current.transfer = source, p.lastTransfer
		p.byTransfer[current.transfer] = current
	}
	current.requestedAt, current.progressAt, current.isRejected, current.waitedBytes = now, now, false, 0
	missing := rotateRanges(current.blob.GetMissingRanges(), current.need.Offset)
	p.sendPull(current, missing[:min(len(missing), maxPullRanges)])
}

// rotateRanges returns the bytes of the ascending ranges from offset on, followed by the others.
func rotateRanges(ranges []wire.ByteRange, offset uint32) []wire.ByteRange {
	index := slices.IndexFunc(ranges, func(byteRange wire.ByteRange) bool { return byteRange.End > offset })
	if index < 0 || offset == 0 {
		return ranges
	}
	rotated := slices.Concat(ranges[index:], ranges[:index])
	if start := rotated[0].Start; start < offset {
		rotated[0].Start = offset
		rotated = append(rotated, wire.ByteRange{Start: start, End: offset})
	}
	return rotated
}

func (p *Payloads) sendPull(current *pull, ranges []wire.ByteRange) {
	request := wire.Pull{
		Key: current.need.Key, Transfer: current.transfer, Digest: current.blob.Digest(), Class: uint8(current.need.Class), Ranges: ranges,
	}
	if current.isReferred() {
		request.Key.Site = current.source.Peer().Site // The source has the payload from its own site's feed.
	}
	p.scratch = request.Append(p.scratch[:0])
	if len(ranges) > 0 && p.acceptsReferral(current) {
		p.scratch[0] = byte(wire.TypeReferablePull)
	}
	current.source.Send(link.Control, p.scratch)
}

func (p *Payloads) cancelRequest(current *pull) {
	if current.source != nil {
		p.sendPull(current, nil)
		delete(p.byTransfer, current.transfer)
		current.source = nil
	}
}

func (p *Payloads) finishPull(current *pull) {
	delete(p.pulls, current.blob)
	p.suspendPull(current)
}

func (p *Payloads) suspendPull(current *pull) {
	p.cancelRequest(current)
	p.endReferral(current)
	current.releaseSlot()
	current.isSuspended, current.rebuild = true, nil
	if index := slices.Index(p.active, current); index >= 0 {
		p.active = slices.Delete(p.active, index, index+1)
	}
}

func isUsable(source *link.Link) bool { return source != nil && source.IsResponsive() }

// GetClass returns the link class for the chunks of a payload. A large safety
// payload yields to small ones, which would otherwise queue behind it.
func GetClass(priority message.Priority, size uint32) link.Class {
	const maxSafetyClassBytes = 64 << 10
	switch {
	case priority == message.Bulk:
		return link.Bulk
	case priority == message.Normal:
		return link.Normal
	case size > maxSafetyClassBytes:
		return link.Promoted
	}
	return link.Safety
}
