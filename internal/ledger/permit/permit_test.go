package permit

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// ledgerModel commits commands in real time, and has one replica whose clock is real time.
type ledgerModel struct {
	now monotonic.Time
	// lowerLoss is the real time that ledger time has not counted.
	lowerLoss   time.Duration
	log         CommitLog
	stampedAt   Time
	committedAt map[Mark]monotonic.Time
	// proposals have been stamped, and are committed in order.
	proposals []proposal
}

type proposal struct {
	stampedAt Time
	seen      Mark
}

func newLedgerModel() *ledgerModel {
	return &ledgerModel{now: monotonic.Time(time.Hour), committedAt: map[Mark]monotonic.Time{}}
}

func (m *ledgerModel) proposeCommand() {
	m.proposals = append(m.proposals, proposal{Time(m.now.Add(-m.lowerLoss)), m.log.GetMarkToDate()})
}

// commitCommand applies the oldest proposal, or a new one, with the effect apply.
func (m *ledgerModel) commitCommand(apply func()) {
	if len(m.proposals) == 0 {
		m.proposeCommand()
	}
	next, previous := m.proposals[0], m.log.Last
	m.proposals, m.stampedAt = m.proposals[1:], next.stampedAt
	m.log.BeginCommand(m.now, next.stampedAt, next.seen)
	apply()
	for mark := previous + 1; mark <= m.log.Last; mark++ {
		m.committedAt[mark] = m.now
	}
}

func (m *ledgerModel) restoreSnapshot(t rapid.TB) {
	data, err := cbor.Marshal(m.log.Clone())
	m.log = CommitLog{}
	if err != nil || cbor.Unmarshal(data, &m.log) != nil {
		t.Fatalf("the log does not survive its encoding: %v", err)
	}
	m.log.FinishRestore(m.now, m.stampedAt)
}

func (m *ledgerModel) listActions() map[string]func(*rapid.T) {
	delays := rapid.SampledFrom([]time.Duration{time.Millisecond, time.Second, time.Minute})
	return map[string]func(*rapid.T){
		"wait":    func(t *rapid.T) { m.now = m.now.Add(delays.Draw(t, "delay")) },
		"propose": func(*rapid.T) { m.proposeCommand() },
		"tick":    func(*rapid.T) { m.commitCommand(func() {}) },
		"restore": func(t *rapid.T) { m.restoreSnapshot(t) },
		"stop ledger time": func(t *rapid.T) {
			delay := delays.Draw(t, "delay")
			m.now, m.lowerLoss = m.now.Add(delay), m.lowerLoss+delay
		},
		"restart waits": func(*rapid.T) { m.commitCommand(func() { m.log.RestartWaits() }) },
	}
}

func TestCommitTimeNeverPrecedesTheCommit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newLedgerModel()
		actions := m.listActions()
		actions["record"] = func(*rapid.T) { m.commitCommand(func() { m.log.RecordCommit() }) }
		actions["take mark"] = func(*rapid.T) { m.commitCommand(func() { m.log.TakeMark() }) }
		actions[""] = func(t *rapid.T) {
			for mark, committedAt := range m.committedAt {
				if actual := m.log.GetCommitTime(mark); actual < committedAt || actual > m.now {
					t.Fatalf("mark %d has the time %d, expected one from %d to %d", mark, actual, committedAt, m.now)
				}
			}
		}
		t.Repeat(actions)
	})
}

func TestDateSurvivesARestoreAndTheLogStaysBounded(t *testing.T) {
	const interval, commandCount = 100 * time.Millisecond, 3000
	m := newLedgerModel()
	for range commandCount {
		m.now = m.now.Add(interval)
		m.commitCommand(func() { m.log.RecordCommit() })
	}
	m.restoreSnapshot(t)
	if limit := int(commitRetention/interval) + 3; len(m.log.Commits) > limit {
		t.Errorf("the log has %d commits, expected at most %d", len(m.log.Commits), limit)
	}
	if age := m.now.Sub(m.log.GetCommitTime(commandCount - 30)); age != 29*interval {
		t.Errorf("a recent commit has the age %s, expected %s", age, 29*interval)
	}
	if age := m.now.Sub(m.log.GetCommitTime(1)); age < commitRetention {
		t.Errorf("a dropped commit has the age %s, expected at least %s", age, commitRetention)
	}
}

var (
	shortLimits = Limits{MaxStaleness: 2 * time.Second, BrakingTime: time.Second}
	longLimits  = Limits{MaxStaleness: 20 * time.Second, BrakingTime: 10 * time.Second}
)

func (m *ledgerModel) updatePermit(current Permit, isAllowed bool, limits Limits) Permit {
	m.now++
	m.commitCommand(func() { current, _ = current.Update(isAllowed, limits, &m.log) })
	return current
}

func (m *ledgerModel) announceClosure() (closure Announcement) {
	m.now++
	m.commitCommand(func() { closure = Announcement{Mark: m.log.RecordCommit(), CommittedAt: m.now} })
	return closure
}

func (m *ledgerModel) advanceTime(duration time.Duration) {
	m.commitCommand(func() {})
	m.now = m.now.Add(duration)
	m.commitCommand(func() {})
}

// A relay gives any age that is consistent with the records that it has, and the lease has each closure from before that age.
func TestNoLeaseWithoutAClosureOutlastsTheMotionEnd(t *testing.T) {
	type span struct {
		first, last monotonic.Time
		limits      Limits
	}
	rapid.Check(t, func(t *rapid.T) {
		m := newLedgerModel()
		var current Permit
		closures := []Announcement{Unannounced}
		// spans has the range of ages that each update allows. The last one may have no end yet.
		var spans []span
		actions := m.listActions()
		actions["close"] = func(*rapid.T) { closures = append(closures, m.announceClosure()) }
		actions["update"] = func(t *rapid.T) {
			wasIssued, isAllowed := current.State == Issued, rapid.Bool().Draw(t, "isAllowed")
			limits := Limits{
				MaxStaleness: rapid.SampledFrom([]time.Duration{time.Second, time.Minute}).Draw(t, "maxStaleness"),
				BrakingTime:  rapid.SampledFrom([]time.Duration{0, time.Minute}).Draw(t, "brakingTime"),
			}
			current = m.updatePermit(current, isAllowed, limits)
			first := m.now
			if wasIssued {
				// A longer limit also applies to the ages since the issue.
				first, spans[len(spans)-1].last = spans[len(spans)-1].first, m.now
			}
			if isAllowed {
				spans = append(spans, span{first: first, last: monotonic.Never, limits: limits})
			}
		}
		actions[""] = func(t *rapid.T) {
			if len(current.Periods) > maxPeriodCount {
				t.Fatalf("the permit has %d periods", len(current.Periods))
			}
			for _, closure := range closures {
				end := max(current.ComputeMotionEnd(closure, &m.log), m.now)
				for _, leases := range spans {
					lastAge := min(leases.last, closure.CommittedAt)
					if end != monotonic.Never && leases.first <= lastAge && lastAge > end.Add(-leases.limits.ComputeStopTime()) {
						t.Fatalf("%+v: a lease from %d with %+v lacks closure %+v, and outlasts %d", current, lastAge, leases.limits, closure, end)
					}
				}
			}
		}
		t.Repeat(actions)
	})
}

func TestEveryLaterRevocationKeepsTheFirstForItsClosures(t *testing.T) {
	m := newLedgerModel()
	current := m.updatePermit(m.updatePermit(Permit{}, true, shortLimits), false, shortLimits)
	expected := m.now.Add(shortLimits.ComputeStopTime())
	m.advanceTime(time.Second)
	closure := m.announceClosure()
	for count := range 2 * (maxPeriodCount - 1) {
		m.advanceTime(100 * time.Millisecond)
		if current = m.updatePermit(current, count%2 == 0, shortLimits); current.ComputeMotionEnd(closure, &m.log) != expected {
			t.Fatalf("after %d changes the motion ends at %d, expected %d", count+1, current.ComputeMotionEnd(closure, &m.log), expected)
		}
	}
	current = m.updatePermit(current, true, shortLimits)
	if later := m.announceClosure(); current.ComputeMotionEnd(later, &m.log) != m.now.Add(shortLimits.ComputeStopTime()) {
		t.Error("a closure after the return does not count from its own commit")
	}
}

func TestFormerLimitCountsFromItsLastCommitAndNotForEver(t *testing.T) {
	m := newLedgerModel()
	current := m.updatePermit(m.updatePermit(Permit{}, true, longLimits), true, shortLimits)
	expected := m.now.Add(longLimits.ComputeStopTime())
	m.advanceTime(time.Second)
	if end := current.ComputeMotionEnd(m.announceClosure(), &m.log); end != expected || current.ComputeFormerLimits(&m.log) != longLimits {
		t.Errorf("the motion ends at %d with the former limits %+v, expected %d", end, current.ComputeFormerLimits(&m.log), expected)
	}
	m.advanceTime(longLimits.ComputeStopTime())
	current = m.updatePermit(current, false, shortLimits).RecordNewHolder()
	if end, expected := current.ComputeFormerMotionEnd(&m.log), m.now.Add(shortLimits.ComputeStopTime()); end != expected {
		t.Errorf("after a later restart the former start moves until %d, expected %d", end, expected)
	}
}

func TestLostHistoryMayHaveIssuedAPermit(t *testing.T) {
	m := newLedgerModel()
	closure, lost := m.announceClosure(), Permit{Limits: shortLimits, LostLimits: longLimits}
	m.commitCommand(func() { lost = lost.AssumeLostLeases(m.log.RestartWaits(), &m.log) })
	if end, expected := lost.ComputeMotionEnd(closure, &m.log), m.now.Add(longLimits.ComputeStopTime()); end != expected {
		t.Errorf("the motion ends at %d, expected %d", end, expected)
	}
}
