package zones

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// deferZonePublication reports whether the zones must not be published yet, and schedules their broadcast. They may
// lack closures that are rolled back, and a robot that still has a lease from before the resumption would move on them.
func (s *ZoneRegistry) deferZonePublication() bool {
	witnessedAt := s.History.GetWitnessDeadline()
	isDeferred := s.Stamp.Lower < witnessedAt && s.Phase.IsServing()
	if isDeferred {
		s.Zones.NextBroadcastAt, s.Zones.Awaited = witnessedAt, nil
	} else if s.Zones.NextBroadcastAt == witnessedAt {
		s.Zones.NextBroadcastAt = s.Stamp.Lower
	}
	return isDeferred
}

// MaxSupersededCount bounds the superseded messages that stay retained. journal/decisions/zones.md has the reasons.
const MaxSupersededCount = 64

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

// GetNextStateSequence returns the sequence that the next message with the state will have.
func (s *ZoneRegistry) GetNextStateSequence() uint64 {
	if origin := s.Senders[zonestate.GetStateSender(s.SiteName)]; origin != nil {
		return origin.LastSequence + 1
	}
	return 1
}

// noteZoneChange follows a change of the holders of a zone. Robots are told only if it changes the state or a payload.
func (s *ZoneRegistry) noteZoneChange(name string, changesContent bool) {
	s.InvalidateZone(name)
	if changesContent {
		s.Zones.Urgent.AddAll(s.Members.ByZone[name])
		s.RepeatState()
	}
}

func (s *ZoneRegistry) requestZoneBroadcast() {
	if t := &s.Zones; t.Unpublished == nil && t.IsInUse() {
		t.Unpublished = new(s.Stamp)
	}
}

// PublishZones ends each command.
func (s *ZoneRegistry) PublishZones() {
	t := &s.Zones
	if !s.HasEpoch() {
		return
	}
	s.advanceLeaseTerms()
	if s.Phase.Current == protocol.PhaseHalted {
		// Its state may lack closures that the robots have.
		t.Unpublished, t.Awaited, t.Urgent = nil, nil, nil
		return
	}
	if version := s.Own.GetRoster().Version; version != t.RosterVersion {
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
	if t.Unpublished != nil && !s.deferZonePublication() && (!t.Urgent.IsEmpty() || s.Stamp.Lower >= t.GetNextPublicationTime()) {
		s.publishChanges()
	}
	t.Urgent = nil // Snapshots lack it, so no later command may depend on it.
}

// GetNextPublicationTime returns when a command must next publish, if Unpublished is set.
func (t *ZoneTable) GetNextPublicationTime() ledgertime.Lower {
	if t.Awaited.IsEmpty() {
		return t.NextBroadcastAt
	}
	return min(t.NextBroadcastAt, t.PacedUntil)
}

// publishChanges sends what is due. The members in a changed zone get it at once, the awaited robots as soon as the
// pacing allows, and the others with the next broadcast. A message requires the first two groups, so relays do not delay it.
func (s *ZoneRegistry) publishChanges() {
	t, now := &s.Zones, s.Stamp.Lower
	// A removed member is included, because a relay that lacks the new roster still reports it as current.
	readers := s.SelectRobots()
	readers.AddAll(t.Subscribers)
	pacing := s.computeStatePacing()
	recipients := t.Urgent.Intersection(readers).Difference(pacing.slowReaders)
	t.Urgent.AddAll(t.Awaited)
	t.Awaited = t.Awaited.Intersection(readers).Difference(recipients)
	if !t.Awaited.IsEmpty() && now >= t.GetNextPublicationTime() {
		recipients.AddAll(t.Awaited)
		syncSpacing := MinAwaitedSpacing * time.Duration(recipients.Len()) / time.Duration(readers.Len())
		t.Awaited, t.PacedUntil = nil, now+ledgertime.Lower(max(pacing.computeSpacing(recipients), syncSpacing))
	}
	if now >= t.NextBroadcastAt || readers.Difference(recipients).IsEmpty() {
		spacing := ledgertime.Lower(pacing.computeSpacing(readers))
		recipients, t.Unpublished = readers, nil
		t.PacedUntil, t.NextBroadcastAt = max(t.PacedUntil, now+spacing), now+max(spacing, ledgertime.Lower(ZoneBroadcastInterval))
	}
	if !recipients.IsEmpty() {
		s.publishPayloads(recipients)
		s.publishState(recipients.Intersection(t.Subscribers).Difference(t.State.Sent))
		s.expireSuperseded(pacing.supersededBytes)
	}
}

// awaitRobots has the closure of zone, which has just begun, sent soon to every robot that can block it. That omits a
// robot whose lookahead shows it to be far, unless it lists a neighboring zone: its next report may then list this one,
// and the zone would not be clear until it has confirmed. The choice decides only who is sent the closure first.
func (s *ZoneRegistry) awaitRobots(zone string) {
	var near memberset.Set
	for index := range s.Members.ByZone[zone].All() {
		for _, neighbor := range s.Members.States[index].Zones {
			near.AddAll(s.Members.ByZone[neighbor])
		}
	}
	awaited := s.Zones.Awaited.Clone()
	for index := range s.SelectRobots().All() {
		stopTime := s.Members.States[index].Permit.Limits.ComputeStopTime()
		isFar := !near.Contains(index) && s.Members.States[index].Position.GetLookahead() >= stopTime && s.FindPositionCause(index, s.Stamp.Upper) == ""
		if !isFar {
			awaited.Add(index)
		}
	}
	s.Zones.Awaited = awaited
}

// repeatPayloads has the payloads of the standing closures sent to new subscribers again, since a device keeps only those that its state lists.
func (s *ZoneRegistry) repeatPayloads(subscribers memberset.Set) {
	for name, payload := range s.Zones.allPayloads {
		if sent := payload.Publication.Sent; sent.Intersects(subscribers) && s.Zones.FindZone(name).IsClosed() {
			payload.Publication.Sent = sent.Difference(subscribers)
		}
	}
}

// selectStateReaders returns the members whose class declares zone_state.
func (s *ZoneRegistry) selectStateReaders() (readers memberset.Set) {
	for class, declared := range s.GetSettings().Classes {
		if declared.ZoneState {
			readers.AddAll(s.Own.Index.GetClassMembers(class))
		}
	}
	return readers
}

func (s *ZoneRegistry) publishPayloads(recipients memberset.Set) {
	for name, payload := range s.Zones.allPayloads {
		content := protocol.Publish{Sender: zonestate.GetPayloadSender(s.SiteName), Subject: name, ContentType: payload.ContentType, Payload: payload.Data, Digest: payload.Digest}
		s.publishContent(&payload.Publication, content, recipients.Difference(payload.Publication.Sent))
	}
}

// publishState sends one message for each max_staleness among targets.
func (s *ZoneRegistry) publishState(targets memberset.Set) {
	if targets.IsEmpty() {
		return
	}
	var content zonestate.State
	for i := range s.Zones.Zones {
		z := &s.Zones.Zones[i]
		if z.IsClosed() {
			content.Closed = append(content.Closed, z.Name)
		}
		for j := range z.Closures {
			if closure := &z.Closures[j]; len(closure.Payload.Data) > 0 {
				reference := zonestate.Payload{Zone: z.Name, Holder: closure.Holder, SHA256: closure.Payload.Digest.String()}
				if closure.Payload.IsAmbiguous {
					reference.NamedType = closure.Payload.ContentType
				}
				content.Payloads = append(content.Payloads, reference)
			}
		}
	}
	groups := map[int64]memberset.Set{}
	for index := range targets.All() {
		limit := s.Zones.GetRobot(index).getStateLimit().Milliseconds()
		if !s.Phase.IsServing() {
			// No lease makes this state valid, also none that the robot has from another history.
			limit = 0
		}
		group := groups[limit]
		group.Add(index)
		groups[limit] = group
	}
	for _, content.MaxStalenessMS = range slices.Sorted(maps.Keys(groups)) {
		request := protocol.Publish{Sender: zonestate.GetStateSender(s.SiteName), ContentType: zonestate.ContentType, Payload: content.Encode()}
		request.Digest = message.ComputeDigest(request.Payload)
		s.publishContent(&s.Zones.State, request, groups[content.MaxStalenessMS])
	}
}

// publishContent makes content the latest message of targets in p.
func (s *ZoneRegistry) publishContent(p *publication, content protocol.Publish, targets memberset.Set) {
	if targets.IsEmpty() {
		return
	}
	content.Priority, content.MinFormat, content.Size = message.Safety, message.FormatV1, uint32(len(content.Payload))
	audience := protocol.SiteTargets{Site: s.SiteName, RosterVersion: s.Zones.RosterVersion, Targets: targets, Required: targets.Intersection(s.Zones.Urgent)}
	number := s.AcceptMessage(&content, []protocol.SiteTargets{audience}, messages.IdempotencyKey{}, 0).Number
	if s.StartedThrough == number-1 {
		s.StartedThrough = number // It has no retention that a tick would have to start.
	}
	latest := []latestMessage{{Number: number, Members: targets}}
	for _, earlier := range p.Messages {
		earlier.Members = earlier.Members.Difference(targets)
		if earlier.Members.IsEmpty() {
			s.Zones.Superseded = append(s.Zones.Superseded, earlier.Number)
		} else {
			latest = append(latest, earlier)
		}
	}
	sent := p.Sent.Clone()
	sent.AddAll(targets)
	p.Messages, p.Sent = latest, sent
}

// withdrawPayload supersedes the messages of payload, and erases it.
func (s *ZoneRegistry) withdrawPayload(payload *PublishedPayload) {
	for _, latest := range payload.Publication.Messages {
		s.Zones.Superseded = append(s.Zones.Superseded, latest.Number)
	}
	*payload = PublishedPayload{}
}

// expireSuperseded keeps the latest messages within MaxSupersededCount and maxBytes, so that a healthy robot gets no gap.
func (s *ZoneRegistry) expireSuperseded(maxBytes int) {
	numbers := s.Zones.Superseded
	keptCount, keptBytes := 0, 0
	for ; keptCount < min(len(numbers), MaxSupersededCount) && keptBytes < maxBytes; keptCount++ {
		if e := s.FindNumberedEntry(numbers[len(numbers)-1-keptCount]); e != nil {
			keptBytes += int(e.Header.Size)
		}
	}
	if keptCount == len(numbers) {
		return
	}
	expiredCount, firstKept := 0, s.findFirstGaplessSequence()
	for ; expiredCount < len(numbers)-keptCount; expiredCount++ {
		e := s.FindNumberedEntry(numbers[expiredCount])
		if e == nil {
			continue
		} else if e.Header.Sequence >= firstKept && e.Header.Sender == zonestate.GetStateSender(s.SiteName) {
			break
		}
		s.ExpireMessage(e)
	}
	s.Zones.Superseded = slices.Delete(numbers, 0, expiredCount)
}

// findFirstGaplessSequence returns the state from which on none may expire yet. A node without state deltas, as in 0.2.0
// and 0.3.0, hides a confirmed state behind the gap of a later one. So it gets no such gap while its application may
// hold a permit from before a closure.
func (s *ZoneRegistry) findFirstGaplessSequence() uint64 {
	var limits permit.Limits
	for index := range s.Zones.Subscribers.Intersection(s.Own.Index.Live()).All() {
		if member := &s.Members.States[index]; member.Capabilities != nil && !member.Capabilities.HasStateDeltas {
			limits = limits.MergeWith(member.Permit.Limits).MergeWith(member.Permit.ComputeFormerLimits(&s.Commits))
		}
	}
	first, permitTime := uint64(math.MaxUint64), ledgertime.AddClockMargin(limits.MaxStaleness)
	for i := range s.Zones.Zones {
		if z := &s.Zones.Zones[i]; z.IsClosed() && s.Commits.GetMinAge(z.ClosedMark) < permitTime {
			first = min(first, z.FirstSequence)
		}
	}
	return first
}

// RepeatState has the state sent to every subscriber again.
func (s *ZoneRegistry) RepeatState() {
	s.Zones.State.Sent = nil
	s.requestZoneBroadcast()
}
