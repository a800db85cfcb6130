package inbox

import (
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// minKeptRunCount is the number of a sender's last runs that outlast a purge. They can show a ledger that it has lost history.
const minKeptRunCount = 64

// confirmDurableEntries turns the resolved entries that are durable into claims,
// and releases them to the application. It reports whether one is a safety message.
func (in *Inbox) confirmDurableEntries(now monotonic.Time) (hasSafety bool) {
	in.resolver.unsynced = slices.DeleteFunc(in.resolver.unsynced, func(s *stream) bool {
		lastSafety := s.lastSafety
		in.confirmStream(now, s)
		hasSafety = hasSafety || s.lastSafety != lastSafety
		s.isUnsynced = s.confirmedCount < len(s.backlog)
		return !s.isUnsynced
	})
	return hasSafety
}

func (in *Inbox) confirmStream(now monotonic.Time, s *stream) {
	before := s.getConfirmed()
	for s.confirmedCount < len(s.backlog) && in.log.IsDurable(s.backlog[s.confirmedCount].record) {
		confirmed := s.backlog[s.confirmedCount]
		if claim, isPassed := s.findPassedClaim(confirmed); isPassed {
			s.runs = appendRun(s.runs, claim)
			in.subscriber.queueNotice(s, claim)
		} else {
			s.extendRuns(confirmed)
		}
		s.confirmedCount++
		if confirmed.isSafety {
			s.lastSafety = confirmed.serial
		}
		if (confirmed.isSafety || confirmed.gap != nil) && s.role == roleApplication && s.sender != in.zones.payloadSender {
			s.lastCritical = confirmed.serial
			in.subscriber.markCritical(s)
		}
		if !confirmed.serial.After(s.committed) {
			confirmed.isDeclined = confirmed.isDeclined || s.stated[Skipped].containsSerial(confirmed.serial)
			in.commits.requestCheckpoint(now) // The cursor is ahead of the disk, so the entry can be deleted.
		}
	}
	if s.role != roleApplication && s.getConfirmed() != before {
		in.consumeEntries(now, s, before)
	}
	if s.confirmedAt = now; s.cursorEnd != (message.Serial{}) {
		s.queueLostEpochNotice(false)
		in.lostEpochCheckAt = min(in.lostEpochCheckAt, now.Add(reofferTimeout))
	}
	in.results.repeatAfterRecovery(s)
	in.subscriber.markReady(s)
	if in.uplink.send != nil {
		in.uplink.claims = append(in.uplink.claims, s.runs[countRunsThrough(s.runs, before):]...)
	}
}

// extendRuns adds the outcome of the entry after the last confirmed one. A
// Delivered run starts right after the last gap, even if the first messages there
// targeted other devices. Healthy devices thus make equal claims, which relays merge.
func (s *stream) extendRuns(confirmed *entry) {
	epoch := confirmed.serial.Epoch
	run := receipt.Claim{
		Sender: s.sender, Epoch: epoch, Outcome: receipt.Delivered,
		First: getFirstSequenceAfter(s.getConfirmed(), epoch, 1), Last: confirmed.serial.Sequence,
	}
	if confirmed.isInherited && confirmed.gap == nil {
		run.First = run.Last // An earlier sequence may have targeted only the present owner.
	}
	if gap := confirmed.gap; gap != nil {
		run.First, run.Outcome = max(run.First, gap.First), receipt.Skipped
		if gap.Reason != wire.GapExpired {
			run.Outcome, run.Detail = receipt.Refused, gap.Detail
		}
	}
	s.runs = appendRun(s.runs, run)
}

// appendRun appends the next run of a sender, or extends the last one if the outcome is the same.
func appendRun(runs []receipt.Claim, run receipt.Claim) []receipt.Claim {
	if len(runs) > 0 {
		if last := &runs[len(runs)-1]; last.Epoch == run.Epoch && last.Outcome == run.Outcome && last.Detail == run.Detail &&
			(run.Outcome != receipt.Delivered || run.First <= last.Last+1) { // A dropped run may lie between the two.
			last.Last = run.Last
			return runs
		}
	}
	return append(runs, run)
}

// dropPurgedRuns forgets the committed runs in the range of a gap with wire.PurgedDetail. No claim is acknowledged,
// and each start must repeat them, so nothing else shows that a run is no longer needed.
func (s *stream) dropPurgedRuns(notice *wire.Gap) {
	start := countRunsThrough(s.runs, notice.Previous)
	if start < len(s.runs) && containsSerial(&s.runs[start], notice.Previous) {
		start++
	}
	end := min(countRunsThrough(s.runs, getGapEnd(notice)), countRunsThrough(s.runs, s.deleted), len(s.runs)-minKeptRunCount)
	if start < end {
		s.runs = slices.Delete(s.runs, start, end)
		if end-start >= len(s.runs) {
			s.baseRunsEnd = message.Serial{} // Storing the rest costs less than repeating the purged runs after a restart.
		}
	}
}

func containsSerial(run *receipt.Claim, serial message.Serial) bool {
	return run.Epoch == serial.Epoch && run.First <= serial.Sequence && serial.Sequence <= run.Last
}

// countRunsThrough returns the number of runs that end at or before serial.
func countRunsThrough(runs []receipt.Claim, serial message.Serial) int {
	return sort.Search(len(runs), func(index int) bool { return runs[index].End().After(serial) })
}

// trimRuns appends to result the parts of runs at or before end.
func trimRuns(result, runs []receipt.Claim, end message.Serial) []receipt.Claim {
	count := countRunsThrough(runs, end)
	result = append(result, runs[:count]...)
	if count < len(runs) && runs[count].Epoch == end.Epoch && runs[count].First <= end.Sequence {
		result = append(result, runs[count])
		result[len(result)-1].Last = end.Sequence
	}
	return result
}

func (s *stream) hasUnreportedApplied() bool {
	return s.reportedDeleted != s.durableDeleted && !s.needsReplay
}

// appendAppliedClaims reports what the application has committed since the last report, as far as maxRunCount runs cover it.
func (s *stream) appendAppliedClaims(claims []receipt.Claim, maxRunCount int) []receipt.Claim {
	if !s.hasUnreportedApplied() {
		return claims
	}
	start := s.reportedDeleted
	runs := s.runs[countRunsThrough(s.runs, start):]
	s.reportedDeleted = s.durableDeleted
	if countRunsThrough(runs, s.durableDeleted) > maxRunCount {
		runs = runs[:maxRunCount]
		s.reportedDeleted = runs[maxRunCount-1].End()
	}
	return s.appendAppliedParts(claims, runs, start)
}

// appendAppliedParts appends an Applied claim for each handled part of the Delivered runs that ends after start.
func (s *stream) appendAppliedParts(claims, runs []receipt.Claim, start message.Serial) []receipt.Claim {
	for _, run := range runs {
		if run.Outcome != receipt.Delivered {
			continue
		}
		run.Outcome = receipt.Applied
		for _, handled := range s.handled[s.handled.countBefore(message.Serial{Epoch: run.Epoch, Sequence: run.First}):] {
			if !run.End().After(handled.previous) {
				break
			}
			part, end := run, handled.last
			if end.After(s.durableDeleted) {
				end = s.durableDeleted
			}
			if part.First = getFirstSequenceAfter(handled.previous, run.Epoch, run.First); end.After(start) {
				claims = trimRuns(claims, []receipt.Claim{part}, end)
			}
		}
	}
	return claims
}
