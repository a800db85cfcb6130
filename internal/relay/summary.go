package relay

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// safetySummaries has a summary for each other site that has sent a safety message. A server
// is current without the feeds of unreachable sites, but a device that lacks a summarized message is not.
type safetySummaries struct {
	byOrigin map[string]*safetySummary
	// withheld has the summaries whose feed is not loaded through their watermark. The others follow their feed.
	withheld []*safetySummary
	// changed has the summaries that changed since TakeChangedSummaries.
	changed []*safetySummary
	// writing has the results of TakeChangedSummaries since FinishSummaryWrite, and durable the earlier ones by origin.
	writing []wire.SafetySummary
	durable map[string]feed.LastSerials
	// awaited has the summaries for which a claim is held.
	awaited []*safetySummary
	// feedEnds covers the records of other sites' feeds. agedAt is the last check of markAgedSummaries.
	feedEnds retentionEnds
	agedAt   monotonic.Time
}

type safetySummary struct {
	wire.SafetySummary
	// staleStreams has the streams for which LastSerials still names an expired message.
	staleStreams []*stream
	// adoptedEnds is nil unless the summary is from a neighbor or the disk.
	adoptedEnds retentionEnds
}

func appendDistinct[T comparable](list []T, element T) []T {
	if slices.Contains(list, element) {
		return list
	}
	return append(list, element)
}

func (s *safetySummaries) ensureSummary(key wire.FeedKey) *safetySummary {
	if s.byOrigin[key.Origin] == nil {
		s.byOrigin[key.Origin] = &safetySummary{SafetySummary: wire.SafetySummary{Key: key}}
	}
	return s.byOrigin[key.Origin]
}

func (s *safetySummaries) namesSender(sender message.Sender) bool {
	summary := s.byOrigin[sender.Site()]
	return summary != nil && summary.LastSerials[sender] != nil
}

func (s *safetySummaries) isWithheld(originSite string) bool {
	return slices.ContainsFunc(s.withheld, func(summary *safetySummary) bool { return summary.Key.Origin == originSite })
}

// refreshSummary drops the expired messages from summary, and returns the result. It is valid until the feed changes.
func (s *safetySummary) refreshSummary(feedEnds retentionEnds) *wire.SafetySummary {
	for _, stale := range s.staleStreams {
		s.summarizeStream(stale, feedEnds)
	}
	s.staleStreams = nil
	return &s.SafetySummary
}

func (s *safetySummary) summarizeStream(source *stream, feedEnds retentionEnds) {
	last := s.findLastSerial(source.sender)
	delete(s.LastSerials, source.sender)
	var covered memberset.Set
	for candidate := range source.allBackward(message.Serial{}, lastSerial, func(targets *pageTargets) bool { return !targets.safety.IsSubsetOf(covered) }) {
		if candidate.priority == message.Safety && candidate.serial.After(last) {
			last = candidate.serial
		}
		if candidate.isExpired || candidate.priority != message.Safety {
			continue
		}
		previousCount, targets := covered.Len(), source.omitSuccessors(candidate.serial, candidate.Targets)
		covered.AddAll(targets)
		if covered.Len() > previousCount {
			s.LastSerials.Add(message.ID{Sender: source.sender, Serial: candidate.serial}, targets)
		}
	}
	if s.LastSerials[source.sender] == nil {
		delete(feedEnds, source.sender)
	}
	s.keepLastSerial(source.sender, last)
}

// rebuildSummary derives the summary from the index, unless the known one is ahead of the feed.
func (s *Server) rebuildSummary(feedOrigin *origin) {
	known, watermark := s.summaries.byOrigin[feedOrigin.key.Origin], wire.GetWatermark(feedOrigin.feed)
	if feedOrigin.key.Origin == s.config.Site || known != nil && known.Watermark.After(watermark) {
		return
	}
	rebuilt := safetySummary{SafetySummary: wire.SafetySummary{Key: feedOrigin.key, Watermark: watermark}}
	for _, source := range s.streamList {
		if source.origin == feedOrigin {
			rebuilt.summarizeStream(source, s.summaries.feedEnds)
		}
	}
	if known == nil && len(rebuilt.LastSerials) == 0 {
		return
	}
	known = s.summaries.ensureSummary(feedOrigin.key)
	for sender := range known.LastSerials {
		rebuilt.keepLastSerial(sender, known.findLastSerial(sender))
	}
	*known = rebuilt
	s.summaries.withheld = slices.DeleteFunc(s.summaries.withheld, func(other *safetySummary) bool { return other == known })
	s.summaries.changed = appendDistinct(s.summaries.changed, known)
}

// updateSummary accounts for a record that was just indexed.
func (s *Server) updateSummary(feedOrigin *origin, record *feed.Record) {
	if feedOrigin.key.Origin == s.config.Site {
		return
	}
	summary := s.summaries.byOrigin[feedOrigin.key.Origin]
	switch {
	case s.summaries.isWithheld(feedOrigin.key.Origin):
		s.rebuildSummary(feedOrigin)
		return
	case record.Kind == feed.Publish && record.Header.Priority == message.Safety:
		summary = s.summaries.ensureSummary(feedOrigin.key)
		summary.LastSerials.Add(record.Header.GetID(), s.streams[record.Header.Sender].omitSuccessors(record.Header.GetSerial(), record.Targets))
	case record.Kind == feed.Expire && summary != nil && summary.namesMessage(feedOrigin.feed.FindRecord(record.Reference)):
		expired := feedOrigin.feed.FindRecord(record.Reference)
		summary.staleStreams = appendDistinct(summary.staleStreams, s.streams[expired.Header.Sender])
	default:
		return
	}
	summary.Watermark = wire.GetWatermark(feedOrigin.feed)
	s.summaries.changed = appendDistinct(s.summaries.changed, summary)
}

// namesMessage reports whether record, which may be nil, is the last safety message of its sender for some member.
func (s *safetySummary) namesMessage(record *feed.Record) bool {
	return record != nil && record.Kind == feed.Publish &&
		slices.ContainsFunc(s.LastSerials[record.Header.Sender], func(last feed.LastSerial) bool { return last.Serial == record.Header.GetSerial() })
}

// withholdSummary keeps the summary of a feed whose index is about to be emptied.
func (s *Server) withholdSummary(feedOrigin *origin) {
	if summary := s.summaries.byOrigin[feedOrigin.key.Origin]; summary != nil {
		summary.refreshSummary(s.summaries.feedEnds)
		s.summaries.withheld = appendDistinct(s.summaries.withheld, summary)
	}
}

// AdoptSummary keeps a stored or received summary if it is ahead of what the server has of that feed, and reports whether it was.
func (s *Server) AdoptSummary(now monotonic.Time, offered wire.SafetySummary) bool {
	known, loaded := s.summaries.byOrigin[offered.Key.Origin], s.origins[offered.Key.Origin]
	if offered.Key.Origin == s.config.Site || known != nil && !offered.Watermark.After(known.Watermark) ||
		loaded != nil && !offered.Watermark.After(wire.GetWatermark(loaded.feed)) {
		return false
	}
	known = s.summaries.ensureSummary(offered.Key)
	*known = safetySummary{SafetySummary: offered, adoptedEnds: retentionEnds{}}
	for sender := range offered.LastSerials {
		known.adoptedEnds.extendEnd(now, sender, offered.Retentions)
	}
	known.Retentions = nil
	s.summaries.withheld = appendDistinct(s.summaries.withheld, known)
	s.summaries.changed = appendDistinct(s.summaries.changed, known)
	return true
}

// ListSummaries returns every summary, in order of origin. They are valid until a feed changes.
func (s *Server) ListSummaries() (summaries []*wire.SafetySummary) {
	for _, originSite := range slices.Sorted(maps.Keys(s.summaries.byOrigin)) {
		summaries = append(summaries, s.summaries.byOrigin[originSite].refreshSummary(s.summaries.feedEnds))
	}
	return summaries
}

// TakeChangedSummaries is ListSummaries for those that have changed since the last call.
func (s *Server) TakeChangedSummaries() (summaries []*wire.SafetySummary) {
	for _, changed := range s.summaries.changed {
		summaries = append(summaries, changed.refreshSummary(s.summaries.feedEnds))
		s.summaries.startSummaryWrite(&changed.SafetySummary)
	}
	s.summaries.changed = nil
	return summaries
}

// lacksWithheldMessage reports whether the device lacks a safety message that the server knows only from a summary.
func (s *Session) lacksWithheldMessage() bool {
	for _, summary := range s.server.summaries.withheld {
		for sender := range summary.LastSerials {
			var resolved message.Serial
			if progress := s.cursors[sender]; progress != nil {
				resolved = progress.resolved
			}
			if summary.LastSerials.Find(sender, s.member).After(resolved) && !s.server.getRetentionEnds(summary).hasEnded(s.server.now, sender) {
				return true
			}
		}
	}
	return false
}
