package mqttbridge

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// gapsProperty is the user property of a gap notice that has all gapRanges of its sender.
	gapsProperty = "gaps"
	// gapRangeFormat has the epoch, the first sequence and the last sequence.
	gapRangeFormat = "%d:%d-%d"
	// maxGapRangeCount bounds the ranges of a sender. Beyond it, the oldest two are merged.
	maxGapRangeCount = 32
	// retainedTimeout bounds the wait for retained notices, since a broker may silently deny the bridge read access.
	retainedTimeout = time.Second
)

// gapRange has the messages through last whose sequence is at least firstSequence, in any epoch.
type gapRange struct {
	firstSequence uint64
	last          message.Serial
}

func getSerial(id kernwick.ID) message.Serial {
	return message.Serial{Epoch: message.Epoch(id.Epoch), Sequence: id.Sequence}
}

// gapHistory has the ranges that a consumer's position may have passed through a gap notice. The consumer acknowledges their
// messages without handling them, if a wiped node fetches them again. It is stored in historyFiles, and its gaps also in the retained notices.
type gapHistory struct {
	mutex sync.Mutex
	// ranges is by sender, in order of last.
	ranges map[string][]gapRange
	// files is by sender.
	files map[string]*historyFile
	// committed is the node's cursor at the start of the session.
	committed kernwick.Cursor
	// positionedNotices has the retained notices whose position must be cleared.
	positionedNotices []*paho.Publish
}

// addRange requires the mutex.
func (h *gapHistory) addRange(sender string, added gapRange) {
	sorted := append(slices.Clone(h.ranges[sender]), added)
	slices.SortFunc(sorted, func(a, b gapRange) int { return a.last.Compare(b.last) })
	var merged []gapRange
	for _, next := range sorted {
		for len(merged) > 0 && next.firstSequence <= merged[len(merged)-1].last.Sequence+1 {
			next.firstSequence, merged = min(next.firstSequence, merged[len(merged)-1].firstSequence), merged[:len(merged)-1]
		}
		merged = append(merged, next)
	}
	if len(merged) > maxGapRangeCount {
		merged[1].firstSequence = min(merged[0].firstSequence, merged[1].firstSequence)
		merged = merged[1:]
	}
	if h.ranges == nil {
		h.ranges = map[string][]gapRange{}
	}
	h.ranges[sender] = merged
}

// recordGap adds the gap notice with id, and returns the value of its gapsProperty.
func (h *gapHistory) recordGap(id kernwick.ID) string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.addRange(id.Sender, gapRange{firstSequence: id.GapStart, last: getSerial(id)})
	return h.formatRanges(id.Sender)
}

// formatRanges requires the mutex.
func (h *gapHistory) formatRanges(sender string) string {
	var texts []string
	for _, gap := range h.ranges[sender] {
		texts = append(texts, fmt.Sprintf(gapRangeFormat, gap.last.Epoch, gap.firstSequence, gap.last.Sequence))
	}
	return strings.Join(texts, ",")
}

// parseRanges adds the result of formatRanges. It requires the mutex.
func (h *gapHistory) parseRanges(sender, ranges string) {
	for text := range strings.SplitSeq(ranges, ",") {
		var gap gapRange
		if _, err := fmt.Sscanf(text, gapRangeFormat, &gap.last.Epoch, &gap.firstSequence, &gap.last.Sequence); err == nil {
			h.addRange(sender, gap)
		}
	}
}

func (h *gapHistory) containsMessage(id kernwick.ID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.ranges[id.Sender], func(gap gapRange) bool {
		return id.Sequence >= gap.firstSequence && !getSerial(id).After(gap.last)
	}) || slices.ContainsFunc(h.getFile(id.Sender).EpochRanges, func(passed epochRange) bool { return passed.containsMessage(id) })
}

// loadNotice adds the ranges of a retained gap notice, which may be from an earlier release.
func (h *gapHistory) loadNotice(notice *paho.Publish, mode CommitMode) {
	var description local.Description
	if json.Unmarshal(notice.Payload, &description) != nil || !description.Gap || notice.Properties == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	id := description.ID
	h.parseRanges(id.Sender, notice.Properties.User.Get(gapsProperty))
	h.addRange(id.Sender, gapRange{firstSequence: description.FirstSequence, last: getSerial(id)})
	isCommitted := h.committed.Covers(id)
	if notice.Properties.User.Get("sequence") == "0" || isCommitted && mode == CommitOnBroker {
		return
	}
	if !isCommitted {
		// A consumer that has subscribed since has this position, and skips all that the node has before it.
		uncommitted := gapRange{firstSequence: 1, last: getSerial(id)}
		if ids := h.committed.Select(id.Sender).IDs(); len(ids) > 0 && uncommitted.last.Epoch.Continues(message.Epoch(ids[0].Epoch)) {
			uncommitted.firstSequence = ids[0].Sequence + 1
		}
		h.addRange(id.Sender, uncommitted)
	}
	h.positionedNotices = append(h.positionedNotices, replaceProperty(notice, gapsProperty, h.formatRanges(id.Sender)))
}

func (h *gapHistory) takePositionedNotices() (notices []*paho.Publish) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	notices, h.positionedNotices = h.positionedNotices, nil
	return notices
}

// replaceProperty returns a copy of a gap notice in which the user property key has value.
func replaceProperty(notice *paho.Publish, key, value string) *paho.Publish {
	properties := &paho.PublishProperties{ResponseTopic: notice.Properties.ResponseTopic, ContentType: jsonContentType}
	properties.User = slices.DeleteFunc(slices.Clone(notice.Properties.User), func(property paho.UserProperty) bool { return property.Key == key })
	properties.User.Add(key, value)
	return &paho.Publish{Topic: notice.Topic, QoS: 1, Retain: true, Payload: notice.Payload, Properties: properties}
}

// clearRetainedPosition replaces a retained gap notice with one that advances no consumer's position.
// Its property id has no position either, so the acknowledgement of a consumer that skips it commits no entry.
func (s *session) clearRetainedPosition(ctx context.Context, notice *paho.Publish) error {
	sender := strings.TrimPrefix(notice.Topic, s.topics.gapsPrefix)
	cleared := replaceProperty(replaceProperty(notice, "epoch", "0"), "sequence", "0")
	if _, err := s.publishEntry(ctx, replaceProperty(cleared, "id", kernwick.ID{Sender: sender}.String())); err != nil {
		return fmt.Errorf("publish to %s: %w", notice.Topic, err)
	}
	s.gaps.setPositionedNotice(sender, nil)
	return nil
}

// prepareEntry keeps the acknowledgement of a notice without a position, which a consumer skips, from committing the notice itself.
func (s *session) prepareEntry(ctx context.Context, entry kernwick.Entry) error {
	notice := s.uncommittedNotices[entry.ID.Sender]
	delete(s.uncommittedNotices, entry.ID.Sender)
	if entry.Gap == nil && notice != nil {
		return s.clearRetainedPosition(ctx, notice)
	}
	for entry.Gap != nil && len(s.entryAcks) > 0 {
		<-s.entryAcks
	}
	return nil
}

// loadGapHistory reads the history files and the retained gap notices. The bridge's own status follows them, and so marks their end.
func (s *session) loadGapHistory(ctx context.Context, committed kernwick.Cursor) error {
	s.gaps.mutex.Lock()
	s.gaps.committed = committed
	s.gaps.mutex.Unlock()
	s.uncommittedNotices = map[string]*paho.Publish{}
	storedNotices := s.loadHistoryFiles()
	gapsFilter := s.topics.gapsPrefix + "+/+"
	for _, options := range []paho.SubscribeOptions{{Topic: gapsFilter, NoLocal: true}, {Topic: s.topics.status}} {
		// A refusal has an answer, and leads to the warning below.
		answer, err := s.broker.Subscribe(ctx, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{options}})
		if err != nil && answer == nil {
			return fmt.Errorf("subscribe to %s: %w", options.Topic, err)
		} else if err != nil {
			break
		}
	}
	select {
	case <-s.statusEchoes:
	case <-time.After(retainedTimeout):
		s.config.Logger.Warn("the bridge cannot read its own topics, so a message that a consumer skips after a wipe of the node and of --history-directory can be reported as applied",
			"gaps_topic", gapsFilter, "status_topic", s.topics.status)
	case <-ctx.Done():
		return ctx.Err()
	}
	for _, notice := range storedNotices {
		s.gaps.loadNotice(notice, s.config.CommitMode)
	}
	for _, notice := range s.gaps.takePositionedNotices() {
		id, _ := kernwick.ParseID(notice.Properties.User.Get("id")) // A cursor covers the zero ID.
		if s.config.CommitMode == CommitOnAck && !committed.Covers(id) {
			s.uncommittedNotices[id.Sender] = notice
		} else if err := s.clearRetainedPosition(ctx, notice); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) handlePublication(delivery paho.PublishReceived) (isHandled bool, err error) {
	switch delivery.Packet.Topic {
	case s.topics.ack:
		return s.handleAck(delivery)
	case s.topics.status:
		select {
		case s.statusEchoes <- struct{}{}:
		default:
		}
	default:
		s.gaps.loadNotice(delivery.Packet, s.config.CommitMode)
	}
	return true, nil
}
