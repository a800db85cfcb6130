package ledger

import (
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Voters whose disks are all empty or old cannot tell that from a first boot or an ordinary
// cold start. Relays and devices can: they know feed positions, serials and incarnations
// that the resumed history lacks. Such evidence voids what the ledger inherited from its disks.
const (
	// witnessTimeout is how long after a resumption clearance waits for that evidence. Relays repeat claims every 2 s.
	witnessTimeout = 3 * time.Second
	// maxEpochRaiseCount and maxRaisedEpoch bound the epochs that faulty nodes can cause.
	maxEpochRaiseCount = 8
	maxRaisedEpoch     = math.MaxUint64 / 4
	// maxPossibleSequence exceeds that of a million messages a second for 2,000 years.
	maxPossibleSequence = 1 << 56
	// maxWallClockEpoch is that of the year 2106. It leaves nearly all epochs below maxRaisedEpoch unused.
	maxWallClockEpoch = math.MaxUint32 << epochRandomBits
)

// inheritance describes what the state inherited at its last resumption.
type inheritance struct {
	// FirstEpoch is the first epoch of the state, and PreviousEpoch the last message epoch before the resumption.
	FirstEpoch    message.Epoch `cbor:"FirstEpoch"`
	PreviousEpoch message.Epoch `cbor:"PreviousEpoch"`
	// InheritedHeads has the head of each site's feed. It is replaced, never modified.
	InheritedHeads map[string]feed.Position `cbor:"InheritedHeads"`
	// InheritedNumber is the last message before the resumption.
	InheritedNumber uint64    `cbor:"InheritedNumber"`
	ResumedAt       lowerTime `cbor:"ResumedAt"`
	EpochRaiseCount int       `cbor:"EpochRaiseCount"`
	// Everything that was lost before LossEpoch is accounted for. The messages
	// through VoidNumber cannot clear a zone, because a lost one may supersede them.
	LossEpoch  message.Epoch `cbor:"LossEpoch"`
	VoidNumber uint64        `cbor:"VoidNumber"`
	// ElectionCount is the number of elections since the epoch began.
	ElectionCount message.Epoch `cbor:"ElectionCount,omitempty"`
	// QuorumAge belongs to the last applied command. A loss can begin that much before it.
	QuorumAge time.Duration `cbor:"QuorumAge,omitempty"`
	// Interruptions has the last resumptions. It is replaced, never modified.
	Interruptions []interruption `cbor:"Interruptions,omitempty"`
	// DeclaredAt is the time of the last declaration of a loss.
	DeclaredAt wallTime `cbor:"DeclaredAt,omitempty"`
}

// maxInterruptionCount bounds history.Interruptions. The period of an earlier loss has no known start.
const maxInterruptionCount = 64

// interruption is the end of Epoch, after which events may be lost.
type interruption struct {
	_     struct{} `cbor:",toarray"`
	Epoch message.Epoch
	At    wallTime
}

func (h *inheritance) recordInterruption(epoch message.Epoch, at wallTime) {
	kept := h.Interruptions[max(len(h.Interruptions)+1-maxInterruptionCount, 0):]
	h.Interruptions = append(slices.Clip(kept), interruption{Epoch: epoch, At: at})
}

// findLossStart returns the time at which this history left the one that had lostEpoch, or 0.
func (h *inheritance) findLossStart(lostEpoch message.Epoch) (start wallTime) {
	for _, candidate := range h.Interruptions {
		if candidate.Epoch <= lostEpoch {
			start = candidate.At
		}
	}
	return start
}

// recordInheritance precedes the first epoch after a resumption.
func (s *memberRegistry) recordInheritance() {
	h := &s.History
	h.PreviousEpoch, h.InheritedNumber, h.ResumedAt, h.EpochRaiseCount = s.getMessageEpoch(), s.LastNumber, s.Stamp.Lower, 0
	h.InheritedHeads = map[string]feed.Position{}
	for _, target := range s.sites {
		h.InheritedHeads[target.name] = target.feed.Head()
	}
	for index := range s.members.positioned.All() {
		s.members.states[index].IsPositionInherited = true
	}
}

// isUnaccounted reports whether evidence from epoch could change the state.
func (s *messageStore) isUnaccounted(epoch message.Epoch) bool {
	if epoch > s.Epoch {
		return s.History.EpochRaiseCount < maxEpochRaiseCount && epoch < maxRaisedEpoch
	}
	return epoch != 0 && epoch != s.Epoch && epoch >= s.History.LossEpoch
}

// lacksRecord reports whether a relay had a feed record that this history never wrote.
func (s *messageStore) lacksRecord(witness *FeedWitness) bool {
	h := &s.History
	return s.isUnaccounted(witness.Epoch) &&
		(witness.Epoch < h.FirstEpoch || witness.Epoch > h.PreviousEpoch || witness.Head > h.InheritedHeads[witness.Site])
}

// lacksMessage reports whether a device had a message that this history never accepted.
func (s *messageStore) lacksMessage(id message.ID) bool {
	if !s.isUnaccounted(id.Serial.Epoch) || id.Sender.Site() != s.siteName {
		return false
	}
	return s.lacksRecord(&FeedWitness{Epoch: id.Serial.Epoch}) || !s.hasAccepted(id) && !s.isGapEnd(id)
}

// isGapEnd reports whether id can be where a relay ended a gap: before the first message of an epoch, under that epoch.
func (s *messageStore) isGapEnd(id message.ID) bool {
	origin, next := s.senders[id.Sender], id
	next.Serial.Sequence++
	if !s.hasAccepted(next) {
		return false
	}
	if span := origin.findSpan(id.Serial.Sequence); span != nil {
		return span.epoch < id.Serial.Epoch
	}
	position, found := origin.searchSequence(id.Serial.Sequence)
	return found && origin.entries[position].getSerial().Epoch < id.Serial.Epoch
}

// hasAccepted is also true for any ID with the sequence of a purged message. It reads no page.
func (s *messageStore) hasAccepted(id message.ID) bool {
	if origin := s.senders[id.Sender]; origin != nil {
		if span := origin.findSpan(id.Serial.Sequence); span != nil {
			return span.epoch == id.Serial.Epoch
		}
	}
	_, err := s.findEntry(id)
	return err == nil || err.Code != NotFound
}

// applyLostEpoch accounts for entries of epoch that are lost. An epoch that a wall clock
// has put before the lost one is replaced, because relays and devices would ignore it.
func (s *state) applyLostEpoch(epoch message.Epoch) {
	if !s.isUnaccounted(epoch) {
		return
	}
	s.InterruptedAt = min(s.InterruptedAt, s.History.findLossStart(epoch))
	if epoch > s.Epoch {
		s.History.EpochRaiseCount++
		s.setEpoch(s.getEpochAfter(epoch, s.Epoch))
	}
	s.invalidateInheritedState()
}

// invalidateInheritedState follows evidence that committed entries are lost.
func (s *state) invalidateInheritedState() {
	s.History.DeclaredAt = s.Stamp.Wall
	s.beginHold(continuityUnknown, "the ledger has lost history")
}

// voidInheritedMessages keeps the messages from before the last resumption from clearing a zone.
func (s *state) voidInheritedMessages() {
	s.recordEvent(audit.Event{Kind: audit.KindHistoryLost})
	s.recordLoss()
	s.History.VoidNumber = s.History.InheritedNumber
	s.expireLateTargets()
}

// expireLateTargets expires the void messages whose pending targets may have been frozen after the acceptance. The lost
// history may have frozen others, and a device that was no target there has claimed a range that spans the message.
// The revised rules ignore those claims instead.
func (s *messageStore) expireLateTargets() {
	end, _ := searchNumber(s.entries, s.History.VoidNumber+1)
	for _, e := range s.entries[:end] {
		if !e.progress.getResolution().freezesLate() {
			continue
		}
		for _, d := range e.allDeliveries {
			if d.site != s.own && !d.receipts.getPending().IsEmpty() {
				s.endResolution(e, FailureHistoryLost)
				s.markUnconfirmable(e)
				break
			}
		}
	}
}

// reportLostEpoch proposes the evidence, unless a proposal in progress covers it.
func (r *Replica) reportLostEpoch(now monotonic.Time, epoch message.Epoch) {
	lead := r.leadership
	if epoch <= lead.lostEpoch {
		return
	}
	r.config.Logger.Error("the ledger has lost committed history; send all positions and closures again", "lost_epoch", epoch)
	if r.proposeCommand(now, &command{LostEpoch: epoch}, func(monotonic.Time, result) { lead.lostEpoch = 0 }) == nil {
		lead.lostEpoch = epoch
	}
}

// epochClaim is one device's statement that it has a message of epoch.
type epochClaim struct {
	site   string
	member memberset.Index
	epoch  message.Epoch
}

// checkWitnessedMessage handles the statement of members of home that they have a message. The ledger cannot
// verify it. One device is enough to void the inheritance, which fails safe and happens once for each resumption.
// Raising the epoch restarts the site's feeds on every relay and cannot be undone. One device can
// cause only the raises of admitSingleWitness, to an epoch that a wall clock can have given. Any other needs two.
func (r *Replica) checkWitnessedMessage(now monotonic.Time, id message.ID, home *site, members memberset.Set) {
	s, lostEpoch := r.state, id.Serial.Epoch
	if s.isCurrentEpoch(lostEpoch) || !isPossibleID(id) {
		return
	}
	if lostEpoch > s.Epoch && id.Sender.Site() == s.siteName {
		corroborated := r.leadership.corroborateEpoch(lostEpoch, home.name, members)
		if lostEpoch > maxWallClockEpoch || !r.admitSingleWitness(epochClaim{site: home.name, epoch: lostEpoch}, members) {
			lostEpoch = corroborated
		}
		if lostEpoch <= s.Epoch || !s.isUnaccounted(lostEpoch) {
			lostEpoch = s.Epoch - 1 // An earlier epoch voids the inheritance without a raise.
		}
	} else if !s.lacksMessage(id) {
		return
	}
	if s.isUnaccounted(lostEpoch) && lostEpoch > r.leadership.lostEpoch {
		for index := range members.All() {
			if member := home.getRoster().GetMember(index); member != nil {
				r.config.Logger.Error("a device has a message that the ledger never accepted", "device", member.Name, "message", id.String())
				break
			}
		}
		r.reportLostEpoch(now, lostEpoch)
	}
}

// admitSingleWitness reports whether one of members may alone raise the epoch past that of claim. After several losses each
// device may have another last epoch, so a leader accepts one from each. Half of the raises are reserved for other evidence.
func (r *Replica) admitSingleWitness(claim epochClaim, members memberset.Set) bool {
	lead := r.leadership
	if r.state.History.EpochRaiseCount >= maxEpochRaiseCount/2 || lead.lostEpoch != 0 {
		return false
	}
	for claim.member = range members.All() {
		index := slices.IndexFunc(lead.singleWitnesses, func(other epochClaim) bool { return other.site == claim.site && other.member == claim.member })
		if index < 0 {
			lead.singleWitnesses = append(lead.singleWitnesses, claim)
		}
		if index < 0 || lead.singleWitnesses[index] == claim {
			return true
		}
	}
	return false
}

// isPossibleID reports whether any history can have accepted id. Each resumption adds little to an epoch below maxRaisedEpoch.
func isPossibleID(id message.ID) bool {
	_, err := message.ParseSender(string(id.Sender))
	return err == nil && id.Serial.Epoch < 2*maxRaisedEpoch && id.Serial.Sequence <= maxPossibleSequence
}

// corroborateEpoch returns the latest epoch, up to epoch, that one of members and another device have both reached, or 0.
func (l *leadership) corroborateEpoch(epoch message.Epoch, site string, members memberset.Set) (corroborated message.Epoch) {
	for member := range members.All() {
		if latest := l.latestClaim; latest.site != site || latest.member != member {
			corroborated = max(corroborated, min(epoch, latest.epoch))
		}
		if epoch > l.latestClaim.epoch {
			l.latestClaim = epochClaim{site: site, member: member, epoch: epoch}
		}
	}
	return corroborated
}

// checkWitnessedFeed answers once any evidence is committed, so that it survives a change of leader.
func (r *Replica) checkWitnessedFeed(now monotonic.Time, witness *FeedWitness, c *call) {
	if !r.state.lacksRecord(witness) {
		c.sendResponse(&Response{})
		return
	}
	r.reportLostEpoch(now, witness.Epoch)
	if err := r.proposeCommand(now, &command{}, func(_ monotonic.Time, outcome result) { c.sendResponse(&Response{Err: outcome.err}) }); err != nil {
		c.sendError(err)
	}
}

func (h *inheritance) getWitnessDeadline() lowerTime {
	return h.ResumedAt + lowerTime(witnessTimeout)
}

// isResumptionRecent reports whether evidence of a lost history may still be on its way.
func (r *Replica) isResumptionRecent(now monotonic.Time) bool {
	return r.clock.getLower(now) < r.state.History.getWitnessDeadline()
}

// isAwaitingWitnesses reports whether evidence may soon void the positions, closures or confirmations on which clearance
// would rely. A robot that is connected and has never registered either is about to, or did so in a lost history.
func (r *Replica) isAwaitingWitnesses(now monotonic.Time) bool {
	if r.leadership.lostEpoch != 0 || r.isResumptionRecent(now) {
		return true
	}
	hasInherited, hasUnregistered := false, false
	for index := range r.state.selectRobots().All() {
		member := &r.state.members.states[index]
		hasInherited = hasInherited || member.IsPositionInherited
		hasUnregistered = hasUnregistered || member.Incarnation == 0 && isRecent(now, r.presence.getMember(index).seenAt)
	}
	return hasInherited && hasUnregistered
}

// deferZonePublication reports whether the zones must not be published yet, and schedules their broadcast. They may
// lack the closures of a lost history, and a robot that is still current from that history would move on them.
func (s *zoneRegistry) deferZonePublication() bool {
	witnessedAt := s.History.getWitnessDeadline()
	isDeferred := s.Stamp.Lower < witnessedAt && s.Phase.isServing()
	if isDeferred {
		s.zones.NextBroadcastAt = witnessedAt
	} else if s.zones.NextBroadcastAt == witnessedAt {
		s.zones.NextBroadcastAt = s.Stamp.Lower
	}
	return isDeferred
}
