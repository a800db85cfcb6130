package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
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
