package ledger

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Ledger time is a pair of clocks, in nanoseconds. Within one period of leadership both
// follow the leader's monotonic clock, and the upper one adds what that clock loses (see peerClocks).
// A new leader cannot know exactly how much
// time has passed since the last command, so it rounds one down and the other up.
type (
	// lowerTime never advances more than real time. Expiry uses it and is never early.
	lowerTime int64
	// upperTime never advances less than real time, except across a gap (see takeOver). Clearance uses it.
	upperTime int64
)

const (
	// clockSyncInterval bounds the drift of a follower's upper clock, and clockRetryInterval spaces failed attempts.
	clockSyncInterval  = 10 * time.Second
	clockRetryInterval = 500 * time.Millisecond
	// maxClockRoundTrip is the slowest exchange that may replace a usable bound.
	maxClockRoundTrip = 500 * time.Millisecond
	// maxDriftDivisor allows for a follower whose clock runs 0.1% faster than the leader's.
	maxDriftDivisor = 1000
)

// clock is one replica's estimate of ledger time. A follower gets its lower bound
// from applying commands, since each was stamped earlier. It gets its upper bound
// by asking the leader, since the answer was read after the question was sent.
type clock struct {
	clockConfig
	// id is the stamp's ClockID while this replica leads. previousID is the one that declareGap has replaced in this period, or 0.
	id, previousID           uint64
	followsGap               bool
	lowerOffset, upperOffset int64
	// observedAt is when the last stamp of another leader was applied.
	observedAt monotonic.Time
	// voterBounds has the last bound that each other voter has sent. Those of skippedID count an outage, which retention does not.
	voterBounds map[string]voterBound
	skippedID   uint64
	// boundedID is the ClockID of which upperOffset is an upper bound.
	boundedID uint64
	// queriedAt is when the last query was sent, and nextQueryAt when the next is due.
	queriedAt, nextQueryAt monotonic.Time
	// lostSinceQuery is what observeReading has added to upperOffset since queriedAt.
	lostSinceQuery time.Duration
	peers          peerClocks
	devices        deviceClocks
	proofs         voterProofs
	// probedAt is when the clocks of the other voters were last probed.
	probedAt      monotonic.Time
	heldMessages  []heldMessage
	leaderContact leaderContact
}

// clockHost is what a clock needs from its replica. The group and the state may be replaced between two calls.
type clockHost interface {
	getGroup() *consensus.Group
	// Voters includes the voters that are joining or leaving.
	Voters() []string
	sendToVoter(name string, data []byte)
	// isLeading is true from takeOver until the end of that period of leadership.
	isLeading() bool
	// getLastStamp, getTimeline and getLiveMembers describe the applied state.
	getLastStamp() *stamp
	getTimeline() uint64
	getLiveMembers() memberset.Set
	getLeafLinks() (links LeafLinks, hasLinks bool)
	// noteNewWork reports that the group has received a message since it was last advanced.
	noteNewWork()
}

// clockConfig connects a clock to the voter with the name self.
type clockConfig struct {
	self   string
	host   clockHost
	random *rand.ChaCha8
	logger *slog.Logger
}

// newClock returns a clock whose lower time is 0 at now.
func newClock(now monotonic.Time, config clockConfig) clock {
	return clock{clockConfig: config, lowerOffset: -int64(now)}
}

// newStamp returns the stamp of a command that the leader proposes at now, having applied the messages through lastNumber.
func (c *clock) newStamp(now monotonic.Time, wall wallTime, lastNumber uint64) stamp {
	return stamp{
		ClockID: c.id, Lower: c.getLower(now), Upper: c.getUpper(now), Wall: wall,
		LastNumber: lastNumber, FollowsGap: c.followsGap || c.previousID != 0,
	}
}

// getClockID returns the ClockID of this replica's next stamp.
func (c *clock) getClockID() uint64 { return c.id }

// observeRestore is observeStamp for a snapshot, whose stamps are never those of the present period of leadership.
func (c *clock) observeRestore(now monotonic.Time, previous, restored *stamp) {
	c.id = 0
	c.observeStamp(now, previous, restored)
}

func (c *clock) getLower(now monotonic.Time) lowerTime { return lowerTime(int64(now) + c.lowerOffset) }
func (c *clock) getUpper(now monotonic.Time) upperTime { return upperTime(int64(now) + c.upperOffset) }

// toLocal returns the local time at which the lower clock reaches t.
func (c *clock) toLocal(t lowerTime) monotonic.Time { return monotonic.Time(int64(t) - c.lowerOffset) }

// observeStamp accounts for the step from the last applied stamp, previous, to applied.
func (c *clock) observeStamp(now monotonic.Time, previous, applied *stamp) {
	if c.isOwnID(applied.ClockID) {
		c.boundedID = applied.ClockID
		return
	}
	earlierBound := c.lowerOffset - int64(now.Sub(c.observedAt))/maxDriftDivisor
	c.lowerOffset, c.observedAt = int64(applied.Lower)-int64(now), now
	if applied.ClockID != previous.ClockID {
		c.nextQueryAt = 0
		return
	}
	// The leader may have added more than its clock lost, and its deadlines count from there. The next query removes any excess.
	lostByLeader := max(int64(applied.Upper-previous.Upper)-int64(applied.Lower-previous.Lower), 0)
	c.upperOffset += lostByLeader
	// A stamp that is applied late, as after a pause, is a weaker bound than an earlier one.
	c.lowerOffset = max(c.lowerOffset, earlierBound-lostByLeader)
}

// skipOutage continues the lower clock from last, the stamp before a resumption, also on a voter that kept running.
func (c *clock) skipOutage(now monotonic.Time, last *stamp) {
	c.lowerOffset, c.observedAt, c.skippedID = int64(last.Lower)-int64(now), now, last.ClockID
}

// voterBound is another voter's statement that the upper clock of clockID had reached upper before receivedAt.
// It is about the upper clock because a leader's lower one omits the time for which that leader stood still.
type voterBound struct {
	clockID    uint64
	upper      upperTime
	receivedAt monotonic.Time
}

// computeUpperAtLeast returns a time that the upper clock of last.ClockID has reached.
func (c *clock) computeUpperAtLeast(now monotonic.Time, last *stamp) upperTime {
	return last.Upper + upperTime(c.getLower(now)-last.Lower)
}

func (c *clock) recordVoterBound(name string, bound voterBound) {
	if c.voterBounds == nil {
		c.voterBounds = map[string]voterBound{}
	}
	c.voterBounds[name] = bound
}

// adoptVoterBounds corrects a lower clock that is behind because this replica applied every stamp of the last leader late, as after a pause.
func (c *clock) adoptVoterBounds(now monotonic.Time, last *stamp) {
	for _, bound := range c.voterBounds {
		if bound.clockID == last.ClockID && bound.clockID != c.skippedID {
			lower := int64(last.Lower) + int64(bound.upper-last.Upper) - int64(now.Sub(bound.receivedAt))/maxDriftDivisor
			c.lowerOffset = max(c.lowerOffset, lower-int64(bound.receivedAt))
		}
	}
	clear(c.voterBounds)
}

// observeReading advances the upper clock by the time for which this node's clock has stood still.
func (c *clock) observeReading(now monotonic.Time, reading clockReading) {
	if !c.peers.hasRun(reading) {
		c.peers.addRun(now, reading)
		c.probedAt = 0
	}
	lost := c.peers.measureLoss(now, reading)
	c.upperOffset += int64(lost)
	c.lostSinceQuery += lost
}

// observeLowerBound advances the leader's upper clock to a time that a relay has counted from an earlier reading.
// That reveals a loss which all voters share. A step is bounded by the longest deadline.
func (c *clock) observeLowerBound(now monotonic.Time, bound upperTime) {
	if upper := c.getUpper(now); bound > upper {
		c.upperOffset += int64(min(bound, upper+upperTime(MaxImmobilization)) - upper)
	}
}

// takeOver continues both clocks under id. Without a bound from the previous leader, as after a cold
// start, nothing reliable measures the time since last. Its first stamp then ends the deadlines in real time.
func (c *clock) takeOver(now monotonic.Time, id uint64, last *stamp) {
	c.leaderContact.recordContact(now)
	c.adoptVoterBounds(now, last)
	c.previousID = 0
	c.id, c.followsGap = id, c.boundedID != last.ClockID || c.boundedID == 0 || !c.peers.isVerified() && !c.peers.isVerifying(now)
	if c.followsGap {
		c.upperOffset, c.boundedID = int64(c.computeUpperAtLeast(now, last))-int64(now), 0
		c.peers.markVerified(now)
	}
}

// isGapOpen reports whether last is from before a gap, so that its deadlines must not be used.
func (c *clock) isGapOpen(last *stamp) bool { return c.followsGap && !c.isOwnID(last.ClockID) }

func (c *clock) isOwnID(id uint64) bool {
	return c.id != 0 && id != 0 && (id == c.id || id == c.previousID)
}

// declareGap continues both clocks under id within one period of leadership. The next stamp ends the deadlines in real time.
func (c *clock) declareGap(id uint64) { c.id, c.previousID = id, c.id }

// isGapPending reports whether last precedes the stamps after declareGap.
func (c *clock) isGapPending(last *stamp) bool { return c.previousID != 0 && last.ClockID != c.id }

// makeQuery returns a query for the leader if one is due.
func (c *clock) makeQuery(now monotonic.Time) []byte {
	if now < c.nextQueryAt {
		return nil
	}
	c.queriedAt, c.nextQueryAt, c.lostSinceQuery = now, now.Add(clockRetryInterval), 0
	return codec.AppendUint([]byte{clockQueryMessage}, now)
}

func (c *clock) answerQuery(now monotonic.Time, reader *codec.Reader) []byte {
	answer := codec.AppendUint([]byte{clockAnswerMessage}, reader.Uint())
	return codec.AppendUint(codec.AppendUint(answer, c.boundedID), c.getUpper(now))
}

func (c *clock) handleAnswer(now monotonic.Time, reader *codec.Reader, last *stamp) {
	queriedAt, id, upper := monotonic.Time(reader.Uint()), reader.Uint(), int64(reader.Uint())
	if reader.Finish() != nil || queriedAt != c.queriedAt || id != last.ClockID || id == 0 {
		return
	}
	isPrompt := now.Sub(queriedAt)+c.lostSinceQuery <= maxClockRoundTrip
	if isPrompt || c.boundedID != id {
		c.upperOffset, c.boundedID = upper-int64(queriedAt)+int64(c.lostSinceQuery), id
		c.peers.markVerified(queriedAt)
	}
	if isPrompt {
		c.nextQueryAt = now.Add(clockSyncInterval)
	}
}
