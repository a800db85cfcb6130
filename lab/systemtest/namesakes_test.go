package systemtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	namesake = "twin"
	// nameCheckTime is ample for gossip and two rounds of a leader's check of new names.
	nameCheckTime = 3 * time.Second
)

func startThreeSites(t *testing.T) *testFleet {
	return startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite, defaultSite}})
}

func (f *testFleet) isolateThirdSite() {
	f.cutPaths(f.listNodes("s02"), append(f.listNodes("s00"), f.listNodes("s01")...))
}

// requireUnverifiedSites publishes from the site of sender, and returns the ID.
func (f *testFleet) requireUnverifiedSites(sender message.Sender, to string, expected ...string) message.ID {
	f.t.Helper()
	id := f.publishMessage(protocol.Publish{Sender: sender, To: to, Priority: message.Normal})
	if actual := f.getStatus(id).Unresolved.Unverified; !slices.Equal(actual, expected) {
		f.t.Fatalf("the message of %s to %s has the unverified sites %v, expected %v", sender, to, actual, expected)
	}
	return id
}

func TestMessageToANameNeverOmitsANamesakeSilently(t *testing.T) {
	t.Parallel()
	f := startThreeSites(t)
	f.isolateThirdSite()
	f.enrollScanner("s00", namesake)
	f.enrollScanner("s02", namesake)
	f.Run(nameCheckTime)
	f.injectFault(scenario.ActionKill, f.findLeader("s00"))()
	ids := []message.ID{
		f.requireUnverifiedSites("s00/orders", "name="+namesake, "s02"),
		f.requireUnverifiedSites("s01/orders", "name="+namesake, "s02"),
		f.requireUnverifiedSites("s02/orders", "name="+namesake, "s00", "s01"),
	}
	f.requireUnverifiedSites("s00/orders", "site=s00,name="+namesake)
	f.requireUnverifiedSites("s00/orders", "name="+robot1)

	f.SetFilter(nil)
	for _, id := range ids {
		f.waitUntil(longOutage, "the message has failed with roster_outdated", func() bool { return f.getStatus(id).Cause == protocol.FailureRosterOutdated })
	}
	f.Run(nameCheckTime)
	if status := f.getStatus(f.requireUnverifiedSites("s00/orders", "name="+namesake)); status.Required.Total != 2 {
		t.Errorf("a message after the partition requires %d targets, expected both namesakes", status.Required.Total)
	}
}

func TestNameThatEverySiteHasImportedNeedsOnlyItsOwnSite(t *testing.T) {
	t.Parallel()
	f := startThreeSites(t)
	f.enrollScanner("s00", namesake)
	f.Run(nameCheckTime)
	f.isolateThirdSite()
	f.requireUnverifiedSites("s00/orders", "name="+namesake)
	f.requireUnverifiedSites("s01/orders", "name="+namesake)
	if err := f.callLedger("s02", protocol.Request{Operation: &protocol.Enroll{Name: namesake, Class: "door"}}).Err; err == nil || err.Code != protocol.Conflict {
		t.Errorf("the enrollment of a namesake returned %v, expected a conflict", err)
	}
}

// checkNamesakeIsAwaited requires that s00 is cut off from s01, and that both have a member named namesake.
// It returns an error if a message of s00 to that name could complete without the answer of s01.
func (f *testFleet) checkNamesakeIsAwaited() error {
	f.t.Helper()
	status := f.getStatus(f.publishMessage(protocol.Publish{To: "name=" + namesake, Priority: message.Normal}))
	if !slices.Contains(status.Unresolved.Unverified, "s01") {
		return fmt.Errorf("message %s requires %d of the 2 namesakes, and does not wait for s01", status.ID, status.Required.Total)
	}
	return nil
}

func TestSiteThatIsStartedDuringAPartitionAwaitsANamesake(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "K35", func(isInitialMember bool) error {
		hasInitialNamesake := false
		f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}, configure: func(config *engine.Config, _ *fleet.Authority) {
			if hasInitialNamesake && len(config.Rosters) > 0 {
				own := *config.Rosters[0]
				own.Members = append(slices.Clone(own.Members), (&protocol.Enroll{Name: namesake, Class: "scanner", PublicKey: [32]byte{1}}).ToMember())
				config.Rosters = append([]*roster.Roster{&own}, config.Rosters[1:]...)
			}
		}})
		f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		f.enrollScanner("s01", namesake)
		hasInitialNamesake = isInitialMember
		f.injectFault(scenario.ActionWipe, f.listNodes("s00")...)()
		f.requireNoLedger("s00-gateway-0000", charter.NeedsStart)
		f.mustCallGateway("s00-gateway-0000", &protocol.BeginHistory{Request: charter.Request{Kind: charter.Start}})
		if !isInitialMember {
			f.enrollScanner("s00", namesake)
		}
		return f.checkNamesakeIsAwaited()
	})
}

// The fourth gateway is no voter, and keeps the roster.
func TestSiteThatIsRecoveredWithoutALogAwaitsANamesake(t *testing.T) {
	t.Parallel()
	for _, losesEveryLog := range []bool{false, true} {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 4, robot: 1}", defaultSite}})
		f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		f.enrollScanner("s00", namesake)
		f.enrollScanner("s01", namesake)
		f.Run(nameCheckTime)
		wiped := f.listNodes("s00-gateway")[:2]
		if losesEveryLog {
			wiped = f.listNodes("s00-gateway")[:3]
		}
		f.injectFault(scenario.ActionWipe, wiped...)()
		f.Run(settleTimeout)
		f.recoverSite("s00")
		if err := f.checkNamesakeIsAwaited(); err != nil {
			t.Errorf("with losesEveryLog=%t: %v", losesEveryLog, err)
		}
	}
}

func TestRestoredSiteEnrollsNoNamesakeOfACheckedName(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "K35", func(backupLacksName bool) error {
		f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
		backup := f.writeBackup("s01")
		f.enrollScanner("s00", namesake)
		f.Run(nameCheckTime)
		if !backupLacksName {
			backup = f.writeBackup("s01")
		}
		f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		f.wipeVoters("s01")
		f.restoreBackup("s01", backup)
		enrollment := &protocol.Enroll{Name: namesake, Class: "scanner", PublicKey: [32]byte{1}}
		if err := f.callLedger("s01", protocol.Request{Operation: enrollment}).Err; err != nil {
			if err.Code != protocol.Conflict {
				t.Fatalf("the enrollment of a namesake returned %v, expected success or a conflict", err)
			}
			return nil
		}
		return f.checkNamesakeIsAwaited()
	})
}

// A recovery makes s00 forget s01, so that it accepts the name of a running gateway.
func TestGatewayWithANamesakeServesAnotherSite(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "K35", func(hasNamesake bool) error {
		const gateway = "s01-gateway-0000"
		f := startFleetWithAddedSite(t, defaultSite, defaultSite)
		f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
		f.recoverAndResume("s00-gateway-0000")
		if hasNamesake {
			f.enrollScanner("s00", gateway)
		}
		f.SetFilter(nil)
		f.Run(settleTimeout)
		id := f.publishMessage(protocol.Publish{To: "site=s01,class=robot"})
		f.Run(settleTimeout)
		status := f.getStatus(id)
		if status.Outcome == protocol.OutcomeComplete {
			return nil
		}
		if !strings.Contains(f.log.String(), "name "+gateway+" belongs to members of several sites") {
			t.Fatalf("message %s is %s, but no gateway has rejected %s", id, status.Outcome, gateway)
		}
		return fmt.Errorf("s00 rejects %s, and message %s to the robots of s01 is %s", gateway, id, status.Outcome)
	})
}

func TestRemovalDuringAPartitionRefusesADelayedEnrollmentInAnotherSite(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	f.enrollScanner("s00", namesake)
	delayed := protocol.Request{
		Ticket:    f.callLedger("s01", protocol.Request{Operation: &protocol.TicketQuery{}}).Ticket,
		Operation: &protocol.Enroll{Name: namesake, Class: "scanner", PublicKey: [32]byte{1}},
	}
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	if err := f.callLedger("s00", protocol.Request{Operation: &protocol.Remove{Name: namesake}}).Err; err != nil {
		t.Fatal(err)
	}
	f.Run(settleTimeout)
	f.SetFilter(nil)
	f.Run(settleTimeout)
	if err := f.callLedger("s01", delayed).Err; err == nil || err.Code != protocol.PreconditionFailed {
		t.Errorf("the enrollment with a ticket from before the removal returned %v, expected a failed precondition", err)
	}
	f.enrollScanner("s01", namesake)
}
