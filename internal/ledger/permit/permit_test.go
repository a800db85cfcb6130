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

// A relay gives any age that is consistent with the records that it has, and the lease has each closure from before that age.
func TestNoLeaseWithoutAClosureFollowsTheRevocationThatCoversIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newLedgerModel()
		var current Permit
		var closures []Mark
		// periods has the range of ages that each issue allows. The last one may have no end yet.
		var periods [][2]monotonic.Time
		actions := m.listActions()
		actions["close"] = func(*rapid.T) {
			m.now++
			m.commitCommand(func() { closures = append(closures, m.log.RecordCommit()) })
		}
		actions["update"] = func(t *rapid.T) {
			m.now++
			wasIssued, isAllowed := current.State == Issued, rapid.Bool().Draw(t, "isAllowed")
			m.commitCommand(func() { current = current.Update(isAllowed, &m.log) })
			if isAllowed && !wasIssued {
				periods = append(periods, [2]monotonic.Time{m.now, monotonic.Never})
			} else if wasIssued && !isAllowed {
				periods[len(periods)-1][1] = m.now
			}
		}
		actions[""] = func(t *rapid.T) {
			for _, closedAt := range closures {
				revokedAt, isFound := current.FindRevocation(closedAt)
				if current.State != Issued && !isFound {
					t.Fatalf("%+v shows no revocation for closure %d", current, closedAt)
				}
				for _, period := range periods {
					lastAge := min(period[1], m.committedAt[closedAt])
					if isFound && period[0] <= lastAge && (revokedAt == 0 || lastAge > m.log.GetCommitTime(revokedAt)) {
						t.Fatalf("%+v: a lease from %d lacks closure %d, and follows revocation %d", current, lastAge, closedAt, revokedAt)
					}
				}
			}
		}
		t.Repeat(actions)
	})
}

func TestReturnKeepsTheRevocationOnlyForEarlierClosures(t *testing.T) {
	var log CommitLog
	revoked := Permit{}.Update(true, &log).Update(false, &log)
	earlier := log.RecordCommit()
	returned := revoked.Update(false, &log).Update(true, &log)
	if revokedAt, isFound := returned.FindRevocation(earlier); !isFound || revokedAt != revoked.RevokedAt {
		t.Errorf("a closure before the return has revocation %d (%t), expected %d", revokedAt, isFound, revoked.RevokedAt)
	}
	if _, isFound := returned.FindRevocation(log.Last); isFound {
		t.Error("a closure after the return has a revocation")
	}
}

func TestSecondRevocationKeepsTheFirstForItsClosures(t *testing.T) {
	var log CommitLog
	first := Permit{}.Update(true, &log).Update(false, &log)
	closedAt := log.RecordCommit()
	second := first.Update(true, &log).Update(false, &log)
	for _, later := range []Permit{second, second.Update(true, &log)} {
		if revokedAt, isFound := later.FindRevocation(closedAt); !isFound || revokedAt != first.RevokedAt {
			t.Errorf("%+v has revocation %d (%t), expected %d", later, revokedAt, isFound, first.RevokedAt)
		}
	}
	lostAt := log.RestartWaits()
	if revokedAt, _ := second.AssumeLostLeases(lostAt).FindRevocation(closedAt); revokedAt != lostAt {
		t.Errorf("after a loss of history the revocation is %d, expected %d", revokedAt, lostAt)
	}
}

func TestLostHistoryMayHaveIssuedAPermit(t *testing.T) {
	var log CommitLog
	closedAt, lostAt := log.RecordCommit(), log.RestartWaits()
	if revokedAt, _ := (Permit{}).AssumeLostLeases(lostAt).FindRevocation(closedAt); revokedAt != lostAt {
		t.Errorf("the revocation is %d, expected %d", revokedAt, lostAt)
	}
}
