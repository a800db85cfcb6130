package clock

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// maxDriftDivisor allows for a follower whose clock runs 0.1% faster than the leader's.
const maxDriftDivisor = 1000

// Clock is one replica's estimate of ledger time. A follower gets its lower bound
// from applying commands, since each was stamped earlier. It gets its upper bound
// by asking the leader, since the answer was read after the question was sent.
type Clock struct {
	Config
	// id is the stamp's ClockID while this replica leads. previousID is the one that declareGap has replaced in this period, or 0.
	id, previousID           uint64
	FollowsGap               bool
	LowerOffset, upperOffset int64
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
	challenges     challenges
	// probedAt is when the clocks of the other voters were last probed.
	probedAt     monotonic.Time
	heldMessages []heldMessage
}

// Host is what a clock needs from its replica. The group and the state may be replaced between two calls.
type Host interface {
	GetGroup() *consensus.Group
	// Voters includes the voters that are joining or leaving.
	Voters() []string
	SendToVoter(name string, data []byte)
	// IsLeading is true from TakeOver until the end of that period of leadership.
	IsLeading() bool
	// GetLastStamp, GetTimeline and GetLiveMembers describe the applied state.
	GetLastStamp() *ledgertime.Stamp
	GetTimeline() uint64
	GetLiveMembers() memberset.Set
	// IsRobot is false for a member that the applied state lacks.
	IsRobot(memberset.Index) bool
	// NoteNewWork makes the replica advance again.
	NoteNewWork()
}

// Config connects a clock to the voter with the name self.
type Config struct {
	Self   string
	Host   Host
	Random *rand.ChaCha8
	Logger *slog.Logger
}

// New returns a clock whose lower time is 0 at now.
func New(now monotonic.Time, config Config) Clock {
	return Clock{Config: config, LowerOffset: -int64(now)}
}

// NewStamp returns the stamp of a command that the leader proposes at now, having applied the messages through lastNumber.
func (c *Clock) NewStamp(now monotonic.Time, wall ledgertime.Wall, lastNumber uint64) ledgertime.Stamp {
	return ledgertime.Stamp{
		ClockID: c.id, Lower: c.GetLower(now), Upper: c.GetUpper(now), Wall: wall,
		LastNumber: lastNumber, FollowsGap: c.FollowsGap || c.previousID != 0,
	}
}

// GetClockID returns the ClockID of this replica's next stamp.
func (c *Clock) GetClockID() uint64 { return c.id }

// ObserveRestore is ObserveStamp for a snapshot, whose stamps are never those of the present period of leadership.
func (c *Clock) ObserveRestore(now monotonic.Time, previous, restored *ledgertime.Stamp) {
	c.id = 0
	c.ObserveStamp(now, previous, restored)
}

// GetLower converts a local time to the lower clock.
func (c *Clock) GetLower(now monotonic.Time) ledgertime.Lower {
	return ledgertime.Lower(int64(now) + c.LowerOffset)
}

// GetUpper converts a local time to the upper clock. On a follower it is a bound only after the leader's answer.
func (c *Clock) GetUpper(now monotonic.Time) ledgertime.Upper {
	return ledgertime.Upper(int64(now) + c.upperOffset)
}

// ToLocal returns the local time at which the lower clock reaches t.
func (c *Clock) ToLocal(t ledgertime.Lower) monotonic.Time {
	return monotonic.Time(int64(t) - c.LowerOffset)
}

// ObserveStamp accounts for the step from the last applied stamp, previous, to applied.
func (c *Clock) ObserveStamp(now monotonic.Time, previous, applied *ledgertime.Stamp) {
	if c.IsOwnID(applied.ClockID) {
		c.boundedID = applied.ClockID
		return
	}
	earlierBound := c.LowerOffset - int64(now.Sub(c.observedAt))/maxDriftDivisor
	c.LowerOffset, c.observedAt = int64(applied.Lower)-int64(now), now
	if applied.ClockID != previous.ClockID {
		c.nextQueryAt = 0
		return
	}
	// The leader may have added more than its clock lost, and its deadlines count from there. The next query removes any excess.
	lostByLeader := max(int64(applied.Upper-previous.Upper)-int64(applied.Lower-previous.Lower), 0)
	c.upperOffset += lostByLeader
	// A stamp that is applied late, as after a pause, is a weaker bound than an earlier one.
	c.LowerOffset = max(c.LowerOffset, earlierBound-lostByLeader)
}

// SkipOutage continues the lower clock from last, the stamp before a resumption, also on a voter that kept running.
func (c *Clock) SkipOutage(now monotonic.Time, last *ledgertime.Stamp) {
	c.LowerOffset, c.observedAt, c.skippedID = int64(last.Lower)-int64(now), now, last.ClockID
}

// voterBound is another voter's statement that the upper clock of clockID had reached upper before receivedAt.
// It is about the upper clock because a leader's lower one omits the time for which that leader stood still.
type voterBound struct {
	clockID    uint64
	upper      ledgertime.Upper
	receivedAt monotonic.Time
}

// computeUpperAtLeast returns a time that the upper clock of last.ClockID has reached.
func (c *Clock) computeUpperAtLeast(now monotonic.Time, last *ledgertime.Stamp) ledgertime.Upper {
	return last.Upper + ledgertime.Upper(c.GetLower(now)-last.Lower)
}

// recordVoterBound keeps the stronger of two bounds. A voter that has restarted counts from the last stamp, and so knows less than its former run.
func (c *Clock) recordVoterBound(name string, bound voterBound) {
	known := c.voterBounds[name]
	if elapsed := bound.receivedAt.Sub(known.receivedAt); known.clockID == bound.clockID && known.upper+ledgertime.Upper(elapsed-elapsed/maxDriftDivisor) > bound.upper {
		return
	}
	if c.voterBounds == nil {
		c.voterBounds = map[string]voterBound{}
	}
	c.voterBounds[name] = bound
}

// adoptVoterBounds corrects a lower clock that is behind because this replica applied every stamp of the last leader late, as after a pause.
func (c *Clock) adoptVoterBounds(now monotonic.Time, last *ledgertime.Stamp) {
	for _, bound := range c.voterBounds {
		if bound.clockID == last.ClockID && bound.clockID != c.skippedID {
			lower := int64(last.Lower) + int64(bound.upper-last.Upper) - int64(now.Sub(bound.receivedAt))/maxDriftDivisor
			c.LowerOffset = max(c.LowerOffset, lower-int64(bound.receivedAt))
		}
	}
	clear(c.voterBounds)
}

// observeReading advances the upper clock by the time for which this node's clock has stood still.
func (c *Clock) observeReading(now monotonic.Time, reading clockReading) {
	if !c.peers.hasRun(reading) {
		c.peers.addRun(now, reading)
		c.probedAt = 0
	}
	lost := c.peers.measureLoss(now, reading)
	c.upperOffset += int64(lost)
	c.lostSinceQuery += lost
}

// ObserveLowerBound advances the leader's upper clock to a time that a relay has counted from an earlier reading.
// That reveals a loss which all voters share. A step is bounded by the longest deadline.
func (c *Clock) ObserveLowerBound(now monotonic.Time, bound ledgertime.Upper) {
	if upper := c.GetUpper(now); bound > upper {
		c.upperOffset += int64(min(bound, upper+ledgertime.Upper(protocol.MaxImmobilization)) - upper)
	}
}

// TakeOver continues both clocks under id. Without a bound from the previous leader, as after a cold
// start, nothing reliable measures the time since last. Its first stamp then ends the deadlines in real time.
func (c *Clock) TakeOver(now monotonic.Time, id uint64, last *ledgertime.Stamp) {
	c.challenges = challenges{issuer: id, startedAt: now}
	c.adoptVoterBounds(now, last)
	c.previousID = 0
	c.id, c.FollowsGap = id, c.boundedID != last.ClockID || c.boundedID == 0 || !c.peers.isVerified() && !c.peers.isVerifying(now)
	if c.FollowsGap {
		c.upperOffset, c.boundedID = int64(c.computeUpperAtLeast(now, last))-int64(now), 0
		c.peers.markVerified(now)
	}
}

// IsGapOpen reports whether last is from before a gap, so that its deadlines must not be used.
func (c *Clock) IsGapOpen(last *ledgertime.Stamp) bool {
	return c.FollowsGap && !c.IsOwnID(last.ClockID)
}

// IsOwnID reports whether this replica has stamped with id in its latest period of leadership.
func (c *Clock) IsOwnID(id uint64) bool {
	return c.id != 0 && id != 0 && (id == c.id || id == c.previousID)
}

// declareGap continues both clocks under id within one period of leadership. The next stamp ends the deadlines in real time.
func (c *Clock) declareGap(id uint64) { c.id, c.previousID = id, c.id }

// IsGapPending reports whether last precedes the stamps after declareGap.
func (c *Clock) IsGapPending(last *ledgertime.Stamp) bool {
	return c.previousID != 0 && last.ClockID != c.id
}

// makeQuery returns a query for the leader if one is due.
func (c *Clock) makeQuery(now monotonic.Time) []byte {
	if now < c.nextQueryAt {
		return nil
	}
	c.queriedAt, c.nextQueryAt, c.lostSinceQuery = now, now.Add(clockRetryInterval), 0
	return codec.AppendUint([]byte{protocol.ClockQueryMessage}, now)
}

func (c *Clock) answerQuery(now monotonic.Time, reader *codec.Reader) []byte {
	answer := codec.AppendUint([]byte{protocol.ClockAnswerMessage}, reader.Uint())
	return codec.AppendUint(codec.AppendUint(answer, c.boundedID), c.GetUpper(now))
}

func (c *Clock) handleAnswer(now monotonic.Time, reader *codec.Reader, last *ledgertime.Stamp) {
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
