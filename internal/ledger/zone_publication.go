package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// journal/decisions/zones.md has the reasons for these bounds.
const (
	// zoneBroadcastInterval is the longest that a change waits for others before the members outside its zone are sent it.
	zoneBroadcastInterval = 120 * time.Millisecond
	// Superseded messages stay retained within both bounds, so that a healthy robot gets no gap.
	maxSupersededCount = 64
	maxSupersededBytes = 32 << 10
)

// publication has the messages through which members have one content: the state, or a payload.
type publication struct {
	// Messages has the latest message of each member. It stays retained, however old it is.
	Messages []latestMessage `cbor:"1,keyasint,omitempty"`
	// Sent has the members whose latest message has the present content and follows their latest start.
	Sent memberset.Set `cbor:"2,keyasint,omitzero"`
}

type latestMessage struct {
	_       struct{} `cbor:",toarray"`
	Number  uint64
	Members memberset.Set
}

// isZoneMessage reports whether the ledger itself published the message. Such a message has no retention, and expires once it is superseded.
func (t *terms) isZoneMessage() bool { return t.retention == 0 }

// findNumberedEntry returns a recent message, or nil. The messages of a publication stay recent.
func (s *recentMessages) findNumberedEntry(number uint64) *entry {
	if position, found := searchNumber(s.entries, number); found {
		return s.entries[position]
	}
	return nil
}

func (s *zoneRegistry) getNextStateSequence() uint64 {
	if origin := s.senders[zonestate.GetStateSender(s.siteName)]; origin != nil {
		return origin.lastSequence + 1
	}
	return 1
}

func (s *zoneRegistry) noteZoneChange(name string) {
	s.zones.State.Sent = nil
	s.zones.urgent.AddAll(s.members.byZone[name])
	s.invalidateClearances()
	s.requestZoneBroadcast()
}

func (s *zoneRegistry) requestZoneBroadcast() {
	if t := &s.zones; t.Unpublished == nil && t.isInUse() {
		t.Unpublished = new(s.Stamp)
	}
}

// publishZones ends each command. The members in a changed zone are sent the change at once, and the others with the next broadcast.
func (s *zoneRegistry) publishZones() {
	t := &s.zones
	if !s.hasEpoch() {
		return
	}
	if s.Phase.Current == PhaseHalted {
		// Its state may lack closures that the robots have.
		t.Unpublished, t.urgent = nil, nil
		return
	}
	if version := s.own.getRoster().Version; version != t.RosterVersion {
		subscribers := s.selectStateReaders()
		s.repeatPayloads(subscribers.Difference(t.Subscribers))
		subscribers.AddAll(t.Subscribers)
		t.Subscribers, t.RosterVersion = subscribers, version
		if s.History.LossEpoch != 0 {
			s.requestMarker()
		}
		s.requestZoneBroadcast()
	}
	s.publishMarker()
	if t.Unpublished == nil || s.deferZonePublication() {
		t.urgent = nil // Snapshots lack it, so no later command may depend on it.
		return
	}
	// A removed member is included, because a relay that lacks the new roster still reports it as current.
	readers := s.selectRobots()
	readers.AddAll(t.Subscribers)
	slowReaders, interval := s.computeStatePacing()
	recipients := t.urgent.Intersection(readers).Difference(slowReaders)
	if s.Stamp.Lower >= t.NextBroadcastAt {
		recipients, t.Unpublished, t.NextBroadcastAt = readers, nil, s.Stamp.Lower+lowerTime(interval)
	}
	if !recipients.IsEmpty() {
		s.publishPayloads(recipients)
		s.publishState(recipients.Intersection(t.Subscribers).Difference(t.State.Sent))
		s.expireSuperseded()
	}
	t.urgent = nil
}

// repeatPayloads has the payloads of the standing closures sent to new subscribers again, since a device keeps only those that its state lists.
func (s *zoneRegistry) repeatPayloads(subscribers memberset.Set) {
	for name, payload := range s.zones.allPayloads {
		if sent := payload.Publication.Sent; sent.Intersects(subscribers) && s.zones.findZone(name).isClosed() {
			payload.Publication.Sent = sent.Difference(subscribers)
		}
	}
}

// selectStateReaders returns the members whose class declares zone_state.
func (s *zoneRegistry) selectStateReaders() (readers memberset.Set) {
	for class, declared := range s.getSettings().Classes {
		if declared.ZoneState {
			readers.AddAll(s.own.index.GetClassMembers(class))
		}
	}
	return readers
}

func (s *zoneRegistry) publishPayloads(recipients memberset.Set) {
	for name, payload := range s.zones.allPayloads {
		content := Publish{Sender: zonestate.GetPayloadSender(s.siteName), Subject: name, ContentType: payload.ContentType, Payload: payload.Data, Digest: payload.Digest}
		s.publishContent(&payload.Publication, content, recipients.Difference(payload.Publication.Sent))
	}
}

// publishState sends one message for each max_staleness among targets.
func (s *zoneRegistry) publishState(targets memberset.Set) {
	if targets.IsEmpty() {
		return
	}
	var content zonestate.State
	for i := range s.zones.Zones {
		z := &s.zones.Zones[i]
		if z.isClosed() {
			content.Closed = append(content.Closed, z.Name)
		}
		for j := range z.Closures {
			if closure := &z.Closures[j]; len(closure.Payload.Data) > 0 {
				content.Payloads = append(content.Payloads, zonestate.Payload{Zone: z.Name, Holder: closure.Holder, SHA256: closure.Payload.Digest.String()})
			}
		}
	}
	groups := map[int64]memberset.Set{}
	for index := range targets.All() {
		limit := s.zones.getRobot(index).getMaxStaleness().Milliseconds()
		if !s.Phase.isServing() {
			// No lease makes this state valid, also none that the robot has from another history.
			limit = 0
		}
		group := groups[limit]
		group.Add(index)
		groups[limit] = group
	}
	for _, content.MaxStalenessMS = range slices.Sorted(maps.Keys(groups)) {
		request := Publish{Sender: zonestate.GetStateSender(s.siteName), ContentType: zonestate.ContentType, Payload: content.Encode()}
		request.Digest = message.ComputeDigest(request.Payload)
		s.publishContent(&s.zones.State, request, groups[content.MaxStalenessMS])
	}
}

// publishContent makes content the latest message of targets in p.
func (s *zoneRegistry) publishContent(p *publication, content Publish, targets memberset.Set) {
	if targets.IsEmpty() {
		return
	}
	content.Priority, content.MinFormat, content.Size = message.Safety, message.FormatV1, uint32(len(content.Payload))
	audience := SiteTargets{Site: s.siteName, RosterVersion: s.zones.RosterVersion, Targets: targets, Required: targets.Intersection(s.zones.urgent)}
	number := s.acceptMessage(&content, []SiteTargets{audience}, idempotencyKey{}, 0).number
	if s.StartedThrough == number-1 {
		s.StartedThrough = number // It has no retention that a tick would have to start.
	}
	latest := []latestMessage{{Number: number, Members: targets}}
	for _, earlier := range p.Messages {
		earlier.Members = earlier.Members.Difference(targets)
		if earlier.Members.IsEmpty() {
			s.zones.Superseded = append(s.zones.Superseded, earlier.Number)
		} else {
			latest = append(latest, earlier)
		}
	}
	sent := p.Sent.Clone()
	sent.AddAll(targets)
	p.Messages, p.Sent = latest, sent
}

// withdrawPayload supersedes the messages of payload, and erases it.
func (s *zoneRegistry) withdrawPayload(payload *publishedPayload) {
	for _, latest := range payload.Publication.Messages {
		s.zones.Superseded = append(s.zones.Superseded, latest.Number)
	}
	*payload = publishedPayload{}
}

func (s *zoneRegistry) expireSuperseded() {
	numbers := s.zones.Superseded
	keptCount, keptBytes := 0, 0
	for ; keptCount < min(len(numbers), maxSupersededCount) && keptBytes < maxSupersededBytes; keptCount++ {
		if e := s.findNumberedEntry(numbers[len(numbers)-1-keptCount]); e != nil {
			keptBytes += int(e.header.Size)
		}
	}
	expiredCount := len(numbers) - keptCount
	for _, number := range numbers[:expiredCount] {
		if e := s.findNumberedEntry(number); e != nil {
			s.expireMessage(e)
		}
	}
	s.zones.Superseded = slices.Delete(numbers, 0, expiredCount)
}

// getZonesPublishedAt returns an instant, at most confirmedAt, such that every member has been sent each change that was committed before it.
func (r *Replica) getZonesPublishedAt(confirmedAt monotonic.Time) monotonic.Time {
	switch first := r.state.zones.Unpublished; {
	case r.leadership.haltsInFlight > 0 || r.state.zones.isInUse() && r.isResumptionRecent(confirmedAt):
		// The state may lack the closures of a lost history, and no robot must move on it.
		return 0
	case first == nil:
		return confirmedAt
	case first.ClockID != r.clock.getClockID():
		// The lower clock would put the stamp of an earlier leader too late.
		return 0
	default:
		return min(confirmedAt, r.clock.toLocal(first.Lower))
	}
}

// repeatState has the state sent to every subscriber again.
func (s *zoneRegistry) repeatState() {
	s.zones.State.Sent = nil
	s.requestZoneBroadcast()
}
