package ledger

import (
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Two histories are rivals if each has a forced recovery that the other lacks. Generations and roster versions only count
// recoveries, so they cannot say which must continue. See journal/bug-ledgerfixes-1-two-recoveries.md.
const (
	// maxRecoveryCount bounds recoveryLog.Epochs.
	maxRecoveryCount = 64
	// minEstablishedUptime tells a running history from one that merely started first after a power cut.
	minEstablishedUptime = time.Minute
	// runningTimeout is how long a history counts as running without a leader. It covers a forced recovery.
	runningTimeout = 10 * time.Second
	// minRecoveryInterval allows for the delay of a rivalMessage, which makes the sender's recovery look later.
	minRecoveryInterval = 2 * time.Second
	// rivalTimeout is how long one rivalMessage of a prevailing history delays a cold start.
	rivalTimeout = 2 * time.Second
	// maxVoterClockOffset is how far a wall clock may be behind a stamp of another voter before it counts as having gone back.
	maxVoterClockOffset = 2 * time.Second
)

// recoveryLog has the last forced recoveries.
type recoveryLog struct {
	// Epochs is replaced, never modified.
	Epochs []message.Epoch `cbor:"Epochs"`
	LastAt wallTime        `cbor:"LastAt"`
}

// recordRecovery follows the start of the epoch of a forced recovery.
func (s *state) recordRecovery() {
	log := &s.History.Recoveries
	kept := log.Epochs[max(len(log.Epochs)+1-maxRecoveryCount, 0):]
	log.Epochs, log.LastAt = append(slices.Clip(kept), s.Epoch), s.Stamp.Wall
}

// rivalTracker is soft state.
type rivalTracker struct {
	// ledAt is the last time at which the group had a leader, or 0.
	openedAt, ledAt monotonic.Time
	// storedRecoveryAt is the last recoveryLog.LastAt that a restart would apply without a leader.
	storedRecoveryAt wallTime
	// hasClockGoneBack means that the wall clock was behind a command of the last recovery or a later one, so that it understates their ages.
	hasClockGoneBack bool
	// ignoredNodes has the nodes whose next consensus message must be dropped.
	ignoredNodes map[string]bool
}

// historySummary is the content of a rivalMessage. Its ages do not depend on an offset between two wall clocks.
type historySummary struct {
	recoveryEpochs           []message.Epoch
	lastTerm                 uint64
	recoveryAge, commandAge  time.Duration
	isRunning, isEstablished bool
	// commandAt is the time of the last command. Only alignAges uses it.
	commandAt        wallTime
	hasClockGoneBack bool
}

// alignAges replaces the ages of both summaries if the clock of either has gone back. The stamps were taken
// before that, so they still give the order. Either history may be the one with that clock.
func alignAges(first, second *historySummary) {
	if !first.hasClockGoneBack && !second.hasClockGoneBack {
		return
	}
	latest := max(first.commandAt, first.getRecoveryTime(), second.commandAt, second.getRecoveryTime())
	for _, h := range [...]*historySummary{first, second} {
		h.recoveryAge = time.Duration(latest - h.getRecoveryTime())
		h.commandAge = min(time.Duration(latest-h.commandAt), h.recoveryAge)
	}
}

// getRecoveryTime returns the time in the epoch of the last recovery, or 0. Unlike recoveryLog.LastAt, it increases with each recovery on any clock.
func (h *historySummary) getRecoveryTime() wallTime {
	if len(h.recoveryEpochs) == 0 {
		return 0
	}
	return getEpochTime(h.recoveryEpochs[len(h.recoveryEpochs)-1])
}

func getEpochTime(epoch message.Epoch) wallTime {
	return wallTime(min(epoch, maxWallClockEpoch)>>epochRandomBits) * wallTime(time.Second)
}

// prevailsOver reports whether other is a rival that must end. An established history prevails over a stopped one.
// Otherwise the later recovery does, in which the operator accepted the loss of the other history, unless that has long outlasted it.
func (h *historySummary) prevailsOver(other *historySummary) bool {
	switch {
	case !h.hasRecoveryBeyond(other) || !other.hasRecoveryBeyond(h):
		return false
	case !other.isRunning && (h.isEstablished || other.commandAge > h.recoveryAge):
		return true
	case !h.isRunning && (other.isEstablished || h.commandAge-other.commandAge >= minEstablishedUptime):
		return false
	default:
		return other.recoveryAge-h.recoveryAge > minRecoveryInterval
	}
}

func (h *historySummary) wouldYieldAfterRestart(other *historySummary) bool {
	restarted := *h
	restarted.isRunning, restarted.isEstablished = false, false
	return other.prevailsOver(&restarted)
}

func (h *historySummary) hasRecoveryBeyond(other *historySummary) bool {
	return len(h.recoveryEpochs) > 0 && !slices.Contains(other.recoveryEpochs, h.recoveryEpochs[len(h.recoveryEpochs)-1])
}

func (r *Replica) summarizeHistory(now monotonic.Time) *historySummary {
	recoveries, wall := &r.state.History.Recoveries, r.getWallTime()
	commandAge := max(time.Duration(wall-r.forks.getLogEnd().wall), 0)
	isRunning := r.rivals.ledAt != 0 && now.Sub(r.rivals.ledAt) < runningTimeout
	return &historySummary{
		recoveryEpochs: recoveries.Epochs, lastTerm: r.group.GetProgress(now).LastTerm,
		recoveryAge: max(time.Duration(wall-recoveries.LastAt), commandAge), commandAge: commandAge,
		isRunning: isRunning, isEstablished: isRunning && now.Sub(r.rivals.openedAt) >= minEstablishedUptime,
		commandAt: max(r.forks.getLogEnd().wall, 0), hasClockGoneBack: r.rivals.hasClockGoneBack || r.isClockBehindHistory(),
	}
}

// isClockBehindHistory reports whether the wall clock is behind the last recovery or the last command.
func (r *Replica) isClockBehindHistory() bool {
	recoveries := &r.state.History.Recoveries
	if len(recoveries.Epochs) == 0 {
		return false
	}
	latest := max(recoveries.LastAt, r.state.Stamp.Wall)
	if r.rivals.ledAt == 0 {
		// Once there has been a leader, the stored command may precede the last recovery.
		latest = max(latest, r.forks.storedAt)
	}
	return r.isClockBehind(latest)
}

func (r *Replica) isClockBehind(stampedAt wallTime) bool {
	return r.getWallTime() < stampedAt-wallTime(maxVoterClockOffset)
}

func (r *Replica) trackRivalState(now monotonic.Time) {
	if leader, _ := r.group.Leader(); leader != "" {
		r.rivals.ledAt = now
	}
	if recoveredAt := r.state.History.Recoveries.LastAt; recoveredAt != r.rivals.storedRecoveryAt {
		r.rivals.storedRecoveryAt, r.hasNewWork = recoveredAt, true
		r.rivals.hasClockGoneBack = false
		r.group.StoreCommitIndex()
	}
	r.rivals.hasClockGoneBack = r.rivals.hasClockGoneBack || r.isClockBehindHistory()
}

// announceHistory precedes each consensus message of a recovered history to a node that is not among its voters.
func (r *Replica) announceHistory(now monotonic.Time, name string) {
	if len(r.state.History.Recoveries.Epochs) == 0 || slices.Contains(r.QuorumVoters(), name) {
		return
	}
	own, data := r.summarizeHistory(now), []byte{rivalMessage}
	data = codec.AppendUint(codec.AppendUint(codec.AppendUint(data, own.lastTerm), uint64(own.recoveryAge)), uint64(own.commandAge))
	data = codec.AppendBool(codec.AppendUint(data, uint64(own.commandAt)), own.hasClockGoneBack)
	data = codec.AppendUint(codec.AppendBool(codec.AppendBool(data, own.isRunning), own.isEstablished), len(own.recoveryEpochs))
	for _, epoch := range own.recoveryEpochs {
		data = codec.AppendUint(data, uint64(epoch))
	}
	r.config.Host.SendToVoter(name, false, data)
}

func (r *Replica) handleRivalMessage(now monotonic.Time, from string, reader *codec.Reader) error {
	other := &historySummary{
		lastTerm: reader.Uint(), recoveryAge: time.Duration(reader.Bounded(math.MaxInt64)), commandAge: time.Duration(reader.Bounded(math.MaxInt64)),
		commandAt: wallTime(reader.Bounded(math.MaxInt64)), hasClockGoneBack: reader.Bool(),
		isRunning: reader.Bool(), isEstablished: reader.Bool(),
	}
	for range reader.Bounded(maxRecoveryCount) {
		other.recoveryEpochs = append(other.recoveryEpochs, message.Epoch(reader.Uint()))
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	own := r.summarizeHistory(now)
	alignAges(own, other)
	switch {
	case other.prevailsOver(own):
		r.group.DelayColdStart(now.Add(rivalTimeout))
		if leader, _ := r.group.Leader(); leader != "" && other.isRunning && !r.group.WouldYieldTo(other.lastTerm) {
			// The other history cannot supersede this one while it lacks a voter.
			r.config.Logger.Error("stopping this history, because that of a later forced recovery runs", "voter", from)
			r.group.EndRun(now)
		}
	case own.prevailsOver(other) && (r.group.WouldYieldTo(other.lastTerm) || own.wouldYieldAfterRestart(other)):
		r.rivals.ignoredNodes[from] = true
		if r.group.SupersedeTerm(now, other.lastTerm) {
			r.config.Logger.Error("the survivor of a separate forced recovery has returned; recovering this history again so that it continues", "survivor", from)
			r.recoveryCaller = ""
		}
	}
	return nil
}
