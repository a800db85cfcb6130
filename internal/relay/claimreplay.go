package relay

import (
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// Archives grow with devices times retained messages, so their replay has a fixed rate instead of a fixed period.
const (
	// replayBudget is the number of visited claims and archives from which a ContinueReplay serves no further sender.
	replayBudget = 4096
	// maxReplayStepCount bounds the claims of one archive in one step of a pass.
	maxReplayStepCount = 32
)

// The periodic replay takes about 20 us for each session, during which the relay serves no closure. It therefore visits
// minStepSessionCount sessions in each step, or as many as end it within maxSessionStepCount ticks, which is less than its period.
const minStepSessionCount, maxSessionStepCount = 128, 16

// archiveReplay repeats the archived claims. Senders are served round-robin.
type archiveReplay struct {
	// waiting has the values of bySender.
	waiting  queue.Queue[*senderReplay]
	bySender map[message.Sender]*senderReplay
}

// senderReplay traverses all archives of one sender together, so that equal claims merge into one fact.
type senderReplay struct {
	sender  message.Sender
	sources []replaySource
	// latest restarts with each ReplayClaims, since the ledger most likely lacks the newest claims.
	// continued is an earlier pass that never restarts, so that every claim is reached.
	latest, continued replayPass
}

// replayPass descends in the order of compareRuns.
type replayPass struct {
	isRunning bool
	// isResend means that the path to the ledger had changed when the pass started.
	isResend bool
	// end is the exclusive upper bound of the remaining claims.
	end receipt.Claim
}

// replaySource is the archive of progress in session, or that of key in formerClaims if session is nil.
type replaySource struct {
	archive  *claimArchive
	session  *Session
	progress *cursor
	key      claimant
}

// clearSources precedes the addSource calls for the senders of originSite, or for all senders if it is empty.
func (r *archiveReplay) clearSources(originSite string) {
	for _, replay := range r.waiting.Items() {
		if originSite == "" || replay.sender.Site() == originSite {
			replay.sources = nil
		}
	}
}

// addSource ignores an empty archive. The first source of sender starts a pass.
func (r *archiveReplay) addSource(sender message.Sender, source replaySource, isResend bool) {
	if len(source.archive.claims) == 0 {
		return
	}
	replay := r.bySender[sender]
	if replay == nil {
		if r.bySender == nil {
			r.bySender = map[message.Sender]*senderReplay{}
		}
		replay = &senderReplay{sender: sender}
		r.bySender[sender] = replay
		r.waiting.Push(replay)
	}
	if len(replay.sources) == 0 {
		if !replay.continued.isRunning {
			replay.continued = replay.latest
		}
		replay.latest = replayPass{isRunning: true, isResend: isResend, end: receipt.Claim{Epoch: math.MaxUint64, First: math.MaxUint64, Outcome: receipt.Skipped}}
	}
	replay.sources = append(replay.sources, source)
}

// ReplayClaims reports the stored claims about senders of originSite again, or all of them if originSite is empty.
// That periodic form also replaces expired offers. Archived claims, and in that form the sessions beyond the first step, follow in ContinueReplay.
func (s *Server) ReplayClaims(now monotonic.Time, originSite string) {
	if originSite == "" {
		s.unreplayed = append(s.unreplayed[:0], s.sessions...)
		s.replayNextSessions(now)
	}
	s.archiveReplay.clearSources(originSite)
	for _, session := range s.sessions {
		if originSite != "" {
			session.replayRecentClaims(now, originSite)
			session.repeatWithheldReceipts(now)
		}
		session.addReplaySources(originSite)
	}
	s.replayFormerClaims(now, originSite)
}

// replayNextSessions takes one step of the periodic replay.
func (s *Server) replayNextSessions(now monotonic.Time) {
	count := min(len(s.unreplayed), max(minStepSessionCount, len(s.sessions)/maxSessionStepCount+1))
	for _, session := range s.unreplayed[:count] {
		session.replayRecentClaims(now, "")
		session.repeatWithheldReceipts(now)
		if session.isAttached() && session.connection.IsResponsive() {
			session.replaceExpiredOffers(now)
			session.reportEndedRetentions()
		}
	}
	s.unreplayed = slices.Delete(s.unreplayed, 0, count)
}

// ContinueReplay reports the next claims of what ReplayClaims has started. The caller calls it on each tick.
func (s *Server) ContinueReplay(now monotonic.Time) {
	s.replayNextSessions(now)
	waiting := &s.archiveReplay.waiting
	for senderCount, cost := waiting.Len(), 0; senderCount > 0 && cost < replayBudget; senderCount-- {
		replay := waiting.Pop()
		cost += s.advancePass(now, &replay.latest, replay.sources) + s.advancePass(now, &replay.continued, replay.sources)
		if replay.latest.isRunning || replay.continued.isRunning {
			waiting.Push(replay)
		} else {
			delete(s.archiveReplay.bySender, replay.sender)
		}
	}
}

// advancePass reports the same range of claims from each source, and returns the cost in units of replayBudget.
func (s *Server) advancePass(now monotonic.Time, pass *replayPass, sources []replaySource) (cost int) {
	if !pass.isRunning {
		return 0
	}
	stepCount := min(maxReplayStepCount, 1+replayBudget/(2*len(sources)+1))
	var start receipt.Claim
	pass.isRunning = false
	for _, source := range sources {
		if index := source.archive.countClaimsBefore(pass.end) - stepCount; index > 0 && compareRuns(source.archive.claims[index], start) > 0 {
			start, pass.isRunning = source.archive.claims[index].Value(), true
		}
	}
	for _, source := range sources {
		startIndex, endIndex := source.archive.countClaimsBefore(start), source.archive.countClaimsBefore(pass.end)
		cost += 1 + endIndex - startIndex
		if session := source.session; session == nil {
			if s.checkFormerClaims(source.key, source.archive) {
				source.archive.visitRange(startIndex, endIndex, s.newFormerClaimVisitor(now, source.key))
			}
		} else if s.IsLoaded(source.progress.sender.Site()) && !session.checkInbox(session.uncheckedPositions) {
			source.archive.visitRange(startIndex, endIndex, session.newClaimVisitor(now, source.progress, pass.isResend))
		}
	}
	pass.end = start
	return cost
}
