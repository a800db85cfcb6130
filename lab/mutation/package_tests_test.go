package mutation

import (
	"os/exec"
	"path"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

// No scenario makes the checker report these defects, so a test of the changed package must.
func TestPackageTestReportsPlantedDefect(t *testing.T) {
	t.Parallel()
	for _, planted := range []struct {
		name, testName string
		replacement
	}{
		{"clearance ignores restarts", "TestClearanceNeedsTheCurrentIncarnation",
			replacement{"internal/ledger/fsm/zones/clearance.go", "index := origin.SearchClosure(e); index >= 0", "index := origin.SearchClosure(e); false"}},
		{"relay gives a lease to any start", "TestOnlyTheHolderOnAnAcceptedMachineGetsALease",
			replacement{"internal/relay/fencing.go", "!own.feed.Base.Leases.PermitsLease(s.member, s.incarnation)", "false"}},
		{"lease after a block may precede it", "TestLeaseAfterABlockNeedsEveryClosureOfTheBlock",
			replacement{"internal/relay/fencing.go", "currentAt <= own.leaseFloors.getFloor(s.member)", "false"}},
		{"stamp dates its own commit", "TestCommitTimeNeverPrecedesTheCommit",
			replacement{"internal/ledger/permit/commit_log.go", " && l.Commits[l.DatedCount].Mark <= seen", ""}},
		{"revocation covers closures after the return", "TestNoLeaseWithoutAClosureOutlastsTheMotionEnd",
			replacement{"internal/ledger/permit/permit.go", "p.State == Issued && closure.Mark >= p.IssuedAt", "false"}},
		{"earlier revocation covers closures after its return", "TestNoLeaseWithoutAClosureOutlastsTheMotionEnd",
			replacement{"internal/ledger/permit/permit.go", "closure.Mark >= period.IssuedAt", "closure.Mark >= period.EndedAt"}},
		{"shorter limit applies to earlier leases", "TestFormerLimitCountsFromItsLastCommitAndNotForEver",
			replacement{"internal/ledger/permit/permit.go", "case merged != limits:", "case false:"}},
		{"longer limit revives a revoked lease", "TestLongerLimitWaitsForALeaseAndUntilItRevivesNoRevokedOne",
			replacement{"internal/ledger/fsm/zones/zone_guarantee.go", "case delay > 0:", "case false:"}},
		{"immobilization counts at once", "TestImmobilizationRevokesTheLeaseAndCountsOnceThePermitHasEnded",
			replacement{"internal/ledger/fsm/zones/clearance_robots.go", "robot.ImmobilizedFrom = motionEnd", "robot.ImmobilizedFrom = 0"}},
		{"refusing robot keeps its lease", "TestRobotThatRefusesAPayloadGetsNoLeaseUntilItConfirmsOneOrTheZoneOpens",
			replacement{"internal/ledger/fsm/members/permits.go", " || conditions.LacksClosure", ""}},
		{"confirmation releases the claims of a copy", "TestClaimsOfAFormerDuplicateCountOnlyIfItsStartGetsTheKey",
			replacement{"internal/relay/fencing.go", "!s.wasDuplicate ||", "true ||"}},
		{"delayed packet makes a duplicate", "TestOneMachineIsNeverADuplicate",
			replacement{"internal/ledger/keylock/keylock.go", "l.SupersededAt+Time(OverlapTimeout)", "l.SupersededAt"}},
		{"binding leaves the key to another machine", "TestReplacedMachineLosesTheKeyAndIsNoDuplicate",
			replacement{"internal/ledger/fsm/machine_bindings.go", "\ts.evictRefusedMachines()\n", ""}},
		{"lagging learner is promoted", "TestTwoAddedVotersStartVotingTogether",
			replacement{"internal/ledger/consensus/reconfigure.go", "r.followers.isCaughtUp(id) && r.replica.getMatchIndex(id) >= r.changeIndex", "true"}},
		{"last position report wins", "TestLatestMeasurementSurvivesEveryOrder",
			replacement{"internal/ledger/position/register.go", "entry.Index > ticketIndex", "false"}},
		{"latest deadline of a position counts", "TestLatestMeasurementSurvivesEveryOrder",
			replacement{"internal/ledger/position/register.go", "deadline = min(deadline, entry.Deadline)", "deadline = max(deadline, entry.Deadline)"}},
		{"merged reports keep the later deadline", "TestLatestMeasurementSurvivesEveryOrder",
			replacement{"internal/ledger/position/register.go", "min(e.Deadline, later.Deadline)", "later.Deadline"}},
		{"ticket of an earlier history orders a call", "TestLogKnowsItsOwnStates",
			replacement{"internal/ledger/ticket/log.go", "history.OfEpoch(t.Epoch) == history.OfEpoch(l.Epoch)", "history.OfEpoch(t.Epoch) <= history.OfEpoch(l.Epoch)"}},
		{"ttl counts from the commit", "TestTTLCountsFromTheTicket",
			replacement{"internal/ledger/fsm/members/positions.go", "ComputeTicketDeadline(request, cmp.Or(", "s.ComputeDeadline(cmp.Or("}},
		{"ticket of another timeline is accepted", "TestTicketOutlivesAColdStartUnlessItsTimeCounts",
			replacement{"internal/ledger/fsm/nonces.go", "issued.Timeline != s.Timeline ||", ""}},
		{"immobilization ignores a later move", "TestCallFromBeforeALaterChangeIsRefused",
			replacement{"internal/ledger/fsm/members/tickets.go", "ticketIndex < last.ActiveIndex", "false"}},
		{"eviction raises no floor", "TestDelayedCopyOfAnEvictedCallIsRefused",
			replacement{"internal/ledger/fsm/nonces.go", "t.floors[added.Class] = max(t.floors[added.Class], t.Results[queue[0]].Index)", ""}},
		{"purge raises no floor", "TestDelayedCopyOfAPurgedPublishIsRefused",
			replacement{"internal/ledger/fsm/messages/expiry.go", "origin.PurgedNumber = max(origin.PurgedNumber, e.Number)", ""}},
		{"replay is executed after the purge", "TestDelayedCopyOfAPurgedPublishIsRefused",
			replacement{"internal/ledger/fsm/nonces.go", "request.Ticket.MessageNumber >= e.Number", "false"}},
		{"stream resumes without a valid ticket", "TestSenderWatchSkipsNoSequenceThatALossHasReused",
			replacement{"internal/ledger/fsm/messages/watches.go", "!s.Tickets.Contains(query.Ticket) ||", ""}},
		{"passed message is applied", "TestAppliedIsClaimedOnlyForStatedEntries",
			replacement{"internal/device/inbox/statement.go", "isHandled := !committed.isDeclined && s.stated[Handled].containsSerial(committed.serial)", "isHandled := true"}},
		{"range covers its whole epoch", "TestAppliedIsClaimedOnlyForStatedEntries",
			replacement{"internal/device/inbox/statement.go", "Sequence: max(stated.First, 1) - 1}", "Sequence: 0}"}},
		{"committed cursor states a skipped message", "TestAppliedIsClaimedOnlyForStatedEntries",
			replacement{"internal/device/inbox/statement.go", "if s.handled.containsSerial(serial) {", "if true {"}},
		{"cursor joins a handled range to a skipped one", "TestAppliedIsClaimedOnlyForStatedEntries",
			replacement{"internal/device/inbox/ranges.go", " && r.Disposition == next.Disposition", ""}},
		{"summary joins across an omitted entry", "TestSummaryJoinsOnlyAcrossTheSequencesOfOtherNodes",
			replacement{"internal/device/inbox/summary.go", "s.handled.containsRange(between)", "true"}},
		{"late cursor withdraws no closure", "TestLateCursorWithdrawsTheSafetyMessagesThatItPassesUnstated",
			replacement{"internal/device/inbox/statement.go", " && !candidate.isSafety", ""}},
		{"gap hides a confirmed zone state", "TestStateThatIsConfirmedTogetherWithALaterGapIsReadable",
			replacement{"internal/device/inbox/zones.go", "range confirmed {", "range confirmed[len(confirmed)-1:] {"}},
	} {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := writeOverlay(t, []replacement{planted.replacement})
			testtier.SkipUnlessFull(t)
			packagePath := "./" + path.Dir(planted.path)
			if strings.HasPrefix(packagePath, "./internal/ledger/fsm") {
				packagePath = "./internal/ledger/..." // The parts are tested through the whole state machine, or through a replica.
			}
			run := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, "-run", "^"+planted.testName+"$", packagePath)
			run.Dir = moduleRoot
			run.Env = append(run.Environ(), "RAPID_NOFAILFILE=true") // A failing property test would leave a file in the source tree.
			if output, _ := run.CombinedOutput(); !strings.Contains(string(output), "--- FAIL: "+planted.testName) {
				t.Errorf("%s did not fail:\n%s", planted.testName, output)
			}
		})
	}
}
