package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestCorrectRunsHaveNoViolation(t *testing.T) {
	for name, alter := range map[string]func(*fixture){
		"no faults":              func(*fixture) {},
		"expiry with gap notice": (*fixture).expireLast,
		"expired but held":       func(f *fixture) { f.expireLast(); f.logs[robotC][2] = f.newHandoff(2) },
		"device that stays dead holds its last message": func(f *fixture) {
			f.addFault(scenario.ActionPowerLoss, 5040*millisecond, Never, robotC)
			f.addAudit(robotC, 5100*millisecond, Never, 0, 1, 2)
			f.logs[robotC] = f.logs[robotC][:2]
		},
		"committed messages are deleted": func(f *fixture) {
			f.addFault(scenario.ActionPowerLoss, 8*second, 9*second, robotC)
			f.addAudit(robotC, 8*second, 9*second, 2)
			f.Audits[0].Committed = map[message.Sender]uint64{testSender: 2}
		},
		"wipe loses a delivered message that then expires": func(f *fixture) {
			f.addFault(scenario.ActionWipe, 5040*millisecond, 20*second, robotC)
			f.addAudit(robotC, 5100*millisecond, 20*second)
			f.logs[robotC][2] = newGap(3, 3)
		},
		"move during the publish leaves the target set open": func(f *fixture) {
			f.Moves = []Move{{Interval: Interval{4990 * millisecond, 5010 * millisecond}, Node: robotC, Zone: 1}, {Interval: Interval{4990 * millisecond, 5010 * millisecond}, Node: robotB, Zone: 0}}
		},
		"older answer to an overlapping request": func(f *fixture) {
			f.Messages[0].Observations = slices.Insert(f.Messages[0].Observations, reviewStep, Observation{
				Interval: Interval{3010 * millisecond, 4 * second}, Request: 4, IsSnapshot: true, Groups: []Group{newGroup(StatePending, robotA, robotC)},
			})
		},
		"clear while the next closure is in flight": func(f *fixture) { f.addClearAnswer(0, 4001*millisecond) },
		"clear before the stream shows the receipt": func(f *fixture) { f.addClearAnswer(0, 3040*millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			alter(f)
			if details := append(f.checkRun().Violations.ListDetails(), f.checkCondensed().Violations.ListDetails()...); len(details) > 0 {
				t.Error(strings.Join(details, "\n"))
			}
		})
	}
}

type defect struct {
	name  string
	rule  Rule
	alter func(*fixture)
}

func checkDefects(t *testing.T, defects []defect) {
	for _, planted := range defects {
		t.Run(planted.name, func(t *testing.T) {
			f := newFixture(t)
			planted.alter(f)
			if violations := &f.checkRun().Violations; violations.GetCounts()[planted.rule] == 0 {
				t.Errorf("expected a violation of %q, found %q", planted.rule, violations.ListDetails())
			}
			if violations := &f.checkCondensed().Violations; violations.GetCounts()[planted.rule] == 0 {
				t.Errorf("expected a violation of %q in the condensed record, found %q", planted.rule, violations.ListDetails())
			}
		})
	}
}

func TestFalseReceiptsAreFound(t *testing.T) {
	checkDefects(t, []defect{
		{"delivered but never handed off", RuleNotHandedOff, func(f *fixture) { f.logs[robotC] = f.logs[robotC][:2] }},
		{"receipt range across a gap", RuleNotHandedOff, func(f *fixture) { f.logs[robotC][1] = newGap(2, 2) }},
		{"other bytes", RuleWrongBytes, func(f *fixture) { f.logs[robotA][1].SHA256 = f.getDigest(0) }},
		{"receipt before fsync", RuleNotOnDisk, func(f *fixture) {
			f.addFault(scenario.ActionPowerLoss, 5040*millisecond, 6*second, robotC)
			f.addAudit(robotC, 5100*millisecond, 6*second, 0, 1)
		}},
		{"an earlier wipe excuses nothing", RuleNotOnDisk, func(f *fixture) {
			f.addFault(scenario.ActionWipe, 0, second, robotC)
			f.addFault(scenario.ActionPowerLoss, 8*second, 9*second, robotC)
			f.addAudit(robotC, 8*second, 9*second, 1, 2)
		}},
		{"receipt from a new disk that lacks the message", RuleNotOnDisk, func(f *fixture) {
			f.addFault(scenario.ActionWipe, 4500*millisecond, 4600*millisecond, robotC)
			f.ReplacedDisks = []Audit{{Node: robotC, Interval: Interval{4500 * millisecond, 4500 * millisecond}}}
			f.addFault(scenario.ActionPowerLoss, 8*second, 9*second, robotC)
			f.addAudit(robotC, 8*second, 9*second)
		}},
		{"receipt from a new disk for a gap", RuleNotHandedOff, func(f *fixture) {
			f.addFault(scenario.ActionWipe, 5040*millisecond, 20*second, robotC)
			f.ReplacedDisks = []Audit{{Node: robotC, Interval: Interval{5040 * millisecond, 5040 * millisecond}}}
			f.logs[robotC][2] = newGap(3, 3)
		}},
		{"not fetched again after a wipe", RuleNotHandedOff, func(f *fixture) {
			f.addFault(scenario.ActionWipe, 5040*millisecond, 6*second, robotC)
			f.logs[robotC] = f.logs[robotC][:2]
		}},
		{"delivered without the format", RuleUndecodable, func(f *fixture) { f.scenario.Traffic[0].MinFormat = 2 }},
	})
}

func TestWrongStatesAreFound(t *testing.T) {
	checkDefects(t, []defect{
		{"target omitted", RuleWrongTargets, func(f *fixture) {
			f.Messages[0].Observations[snapshotStep].Groups = []Group{newGroup(StatePending, robotA)}
		}},
		{"stale position", RuleWrongTargets, func(f *fixture) { f.Moves = []Move{{Interval: Interval{second, 2 * second}, Node: robotB, Zone: 0}} }},
		{"target of another site", RuleWrongTargets, func(f *fixture) { f.Messages[0].Observations[firstReceiptStep].Groups[0].Site = 1 }},
		{"required set too small", RuleWrongTargets, func(f *fixture) {
			snapshot := &f.Messages[0].Observations[snapshotStep]
			snapshot.HasRequired, snapshot.Required = true, []Group{newGroup(StatePending, robotA)}
		}},
		{"pending again through another gateway", RuleIllegalTransition, func(f *fixture) {
			f.Messages[0].Observations[reviewStep].Groups = []Group{newGroup(StatePending, robotA)}
		}},
		{"pending again in the same stream", RuleIllegalTransition, func(f *fixture) {
			f.Messages[0].Observations[lastStateStep].Groups = []Group{newGroup(StateDelivered, robotC), newGroup(StatePending, robotA)}
		}},
		{"late receipt changes the state", RuleIllegalTransition, func(f *fixture) {
			f.expireLast()
			f.Messages[2].Observations[reviewStep].Groups = []Group{newGroup(StateDelivered, robotC)}
		}},
		{"stale status", RuleIllegalTransition, func(f *fixture) {
			review := &f.Messages[0].Observations[reviewStep]
			review.Outcome, review.Status = OutcomePending, f.newStatus(0, Counts{Total: 2, Delivered: 1, Pending: 1})
		}},
		{"counts do not add up", RuleWrongCounts, func(f *fixture) { f.Messages[0].Observations[acceptanceStep].Status.Targets.Pending = 1 }},
		{"refusal counted as delivered", RuleWrongCounts, func(f *fixture) {
			f.expireLast()
			f.Messages[2].Observations[reviewStep].Status = f.newStatus(2, Counts{Total: 2, Delivered: 2})
		}},
		{"threshold rounded down", RuleWrongCounts, func(f *fixture) { f.Messages[0].Observations[acceptanceStep].Status.ThresholdCount = 1 }},
		{"early completion in the stream", RuleWrongOutcome, func(f *fixture) { f.Messages[0].Observations[firstReceiptStep].Outcome = OutcomeComplete }},
		{"early completion in a status", RuleWrongOutcome, func(f *fixture) { f.Messages[0].Observations[acceptanceStep].Outcome = OutcomeComplete }},
		{"failed without a refusal", RuleWrongOutcome, func(f *fixture) { f.Messages[0].Observations[firstReceiptStep].Outcome = OutcomeFailed }},
		{"version refusal of a usable message", RuleWrongRefusal, func(f *fixture) { f.settleMessage(0, StateVersion, 4*second) }},
		{"removed without a removal", RuleWrongRefusal, func(f *fixture) { f.settleMessage(0, StateRemoved, 4*second) }},
		{"early expiry", RuleEarlyExpiry, func(f *fixture) { f.expireLast(); f.settleMessage(2, StateExpired, 14999*millisecond) }},
	})
}

func TestWrongHandoffsAreFound(t *testing.T) {
	checkDefects(t, []defect{
		{"double handoff", RuleRepeatedHandoff, func(f *fixture) { f.logs[robotA] = append(f.logs[robotA], f.newHandoff(2)) }},
		{"reordered handoff", RuleRepeatedHandoff, func(f *fixture) { slices.Reverse(f.logs[robotA]) }},
		{"message after its gap notice", RuleRepeatedHandoff, func(f *fixture) { f.expireLast(); f.logs[robotC] = append(f.logs[robotC], f.newHandoff(2)) }},
		{"handoff to another zone", RuleNotATarget, func(f *fixture) { f.logs[robotB] = []Handoff{f.newHandoff(0)} }},
		{"rejected message is delivered", RuleNotATarget, func(f *fixture) {
			f.Messages[2] = &Message{Publish: 2, SentAt: 5 * second, AnsweredAt: 5 * second, Rejection: "no capacity"}
		}},
		{"skipped without a gap notice", RuleSilentlySkipped, func(f *fixture) { f.logs[robotA] = slices.Delete(f.logs[robotA], 1, 2) }},
		{"last gap notice is missing", RuleSilentlySkipped, func(f *fixture) { f.expireLast(); f.logs[robotC] = f.logs[robotC][:2] }},
		{"gap notice too wide", RuleWrongGap, func(f *fixture) { f.expireLast(); f.logs[robotC][2] = newGap(3, 4) }},
		{"gap notice for another zone", RuleWrongGap, func(f *fixture) { f.logs[robotB] = []Handoff{newGap(1, 1)} }},
		{"first gap notice starts in another zone", RuleWrongGap, func(f *fixture) {
			f.Moves = []Move{{Interval: Interval{4500 * millisecond, 4510 * millisecond}, Node: robotB, Zone: 0}}
			f.expireLast()
			f.logs[robotB] = []Handoff{newGap(1, 3)}
		}},
		{"gap notice with a wrong reason", RuleWrongGap, func(f *fixture) { f.expireLast(); f.logs[robotC][2].Reason = "version" }},
	})
}

func TestLostMessagesAreFound(t *testing.T) {
	checkDefects(t, []defect{
		{"healthy target expires", RuleNeverConfirmed, func(f *fixture) { f.expireLast(); f.Faults = nil }},
		{"publish is never answered", RuleNeverConfirmed, func(f *fixture) { f.Messages[2] = &Message{Publish: 2, SentAt: 5 * second, AnsweredAt: Never} }},
		{"accepted message is unknown", RuleLostMessage, func(f *fixture) {
			f.Messages[0].Observations[reviewStep] = Observation{Interval: Interval{25 * second, 26 * second}, Request: 3, IsMissing: true}
		}},
		{"status is never answered", RuleLostMessage, func(f *fixture) { f.Messages[0].Observations = f.Messages[0].Observations[:reviewStep] }},
		{"ID names other content", RuleChangedMessage, func(f *fixture) { f.Messages[0].Observations[reviewStep].Status.SHA256 = f.getDigest(1) }},
		{"sequence used twice", RuleWrongSequence, func(f *fixture) { f.Messages[2].Sequence = 2 }},
		{"sequence skipped", RuleWrongSequence, func(f *fixture) { f.Messages[2].Sequence = 4 }},
	})
}

func TestFalseClearancesAreFound(t *testing.T) {
	checkDefects(t, []defect{
		{"superseded", RuleFalseClearance, func(f *fixture) { f.addClearAnswer(0, 4010*millisecond) }},
		{"retention has ended", RuleFalseClearance, func(f *fixture) { f.addClearAnswer(2, 18*second) }},
		{"another subject", RuleFalseClearance, func(f *fixture) { f.addClearAnswer(2, 6*second); f.Messages[2].Clearances[0].Zone = 1 }},
		{"robot is pending afterwards", RuleFalseClearance, func(f *fixture) { f.addClearAnswer(2, 5*second) }},
		{"robot never confirms", RuleFalseClearance, func(f *fixture) { f.expireLast(); f.addClearAnswer(2, 6*second) }},
		{"robot has been paused since the publish", RuleFalseClearance, func(f *fixture) {
			f.addFault(scenario.ActionPause, 4500*millisecond, 7*second, robotC)
			f.settleMessage(2, StateDelivered, 7100*millisecond)
			f.addClearAnswer(2, 6*second)
		}},
		{"robot has entered the zone", RuleFalseClearance, func(f *fixture) {
			f.Moves = []Move{{Interval: Interval{6 * second, 6100 * millisecond}, Node: robotB, Zone: 0}}
			f.addClearAnswer(2, 7*second)
		}},
		{"robot is removed", RuleFalseClearance, func(f *fixture) {
			f.addFault(scenario.ActionRemove, 6*second, Never, robotC)
			f.addClearAnswer(2, 7*second)
		}},
		{"robot has restarted without the message", RuleFalseClearance, func(f *fixture) {
			f.plan.Publishes[1].Zone, f.plan.Publishes[2].Zone = scenario.AnyZone, scenario.AnyZone
			f.addFault(scenario.ActionWipe, 3500*millisecond, 3600*millisecond, robotC)
			f.addClearAnswer(0, 6*second)
			f.addAudit(robotC, 6100*millisecond, 6100*millisecond, 1, 2)
		}},
	})
}

// The first closure is sent at 3 s with 10 s of retention, so 20 s of history end at 33 s.
func TestMessageMayBeMissingOnlyAfterItsHistory(t *testing.T) {
	for answeredAt, expectedCount := range map[time.Duration]int{32 * second: 1, 33 * second: 0} {
		f := newFixture(t)
		f.scenario.History = 20 * second
		f.Messages[0].Observations = append(f.Messages[0].Observations, Observation{Interval: Interval{26 * second, answeredAt}, Request: 4, IsMissing: true})
		if actual := f.checkRun().Violations.GetCounts()[RuleLostMessage]; actual != expectedCount {
			t.Errorf("an answer at %v gave %d violations, expected %d", answeredAt, actual, expectedCount)
		}
	}
}

// Messages 1 and 2 have no targets. Message 3 is sent at 5 s and may be purged from 25 s. The run ends at 30 s.
func TestGapNoticeMayStartEarlyOnlyAfterAPurge(t *testing.T) {
	type purgeCase struct {
		*fixture
		gap Handoff
		// receiptAt is when the client saw the receipt of message 4.
		receiptAt time.Duration
	}
	for _, test := range []struct {
		name          string
		expectedCount int
		alter         func(*purgeCase)
	}{
		{"tombstone", 0, func(*purgeCase) {}},
		{"history outlasts the run", 1, func(c *purgeCase) { c.scenario.History = 20 * second }},
		{"later receipt precedes the purge", 1, func(c *purgeCase) { c.receiptAt = 24 * second }},
		{"wipe after that receipt", 0, func(c *purgeCase) {
			c.receiptAt = 24 * second
			c.addFault(scenario.ActionWipe, 26*second, 27*second, robotC)
		}},
		{"start after sequence 1", 1, func(c *purgeCase) { c.gap.FirstSequence = 2 }},
		{"reason other than expired", 1, func(c *purgeCase) { c.gap.Reason = "version" }},
		{"end that did not target the node", 1, func(c *purgeCase) { c.gap.LastSequence = 2 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := purgeCase{fixture: newFixture(t), gap: newGap(1, 3), receiptAt: 26 * second}
			c.scenario.History = 10 * second
			test.alter(&c)
			device := c.checkRun().CheckDevice(robotC)
			messages := make([]siteSummary, 4)
			for index := range messages {
				messages[index].summary = &summary{
					sequence: uint64(index + 1), traffic: &c.scenario.Traffic[0], Interval: Interval{Start: time.Duration(index+3) * second},
				}
			}
			messages[2].targets.possible = memberset.Of(robotC)
			messages[3].delivered, messages[3].settledAt = memberset.Of(robotC), c.receiptAt
			device.getCursor(0).remaining = messages
			device.CheckHandoff(c.gap)
			if violations := &device.checker.Violations; violations.GetCounts()[RuleWrongGap] != test.expectedCount {
				t.Errorf("violations are %q, expected %d of %q", violations.ListDetails(), test.expectedCount, RuleWrongGap)
			}
		})
	}
}
