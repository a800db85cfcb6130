package replication

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/internal/transport/link"
)

func newKeyedRoster(keys ...byte) *roster.Roster {
	site := &roster.Roster{Site: "s00", Version: 2}
	for _, key := range keys {
		site.Members = append(site.Members, roster.Member{Name: "member", PublicKey: identity.PublicKey{key}})
	}
	return site
}

func TestClaimsCountOnlyForMembersThatBothRostersHave(t *testing.T) {
	neighbor := &peer{sentFingerprints: map[fingerprintKey]sentFingerprints{}, receivedFingerprints: map[string]*receivedFingerprints{}}
	lost, current := newKeyedRoster(1, 2), newKeyedRoster(1, 3, 4)
	for step, test := range []struct {
		sender, receiver *roster.Roster
		isAnnounced      bool
		expected         []receipt.Incarnation
	}{
		{current, lost, true, []receipt.Incarnation{10}},
		{current, lost, false, []receipt.Incarnation{10}},
		{current, current, false, []receipt.Incarnation{10, 11, 12}},
		{lost, current, true, []receipt.Incarnation{10}},
	} {
		fact := receipt.Fact{Claim: receipt.Claim{Epoch: 1}, Members: memberset.Of(0, 1, 2), Incarnations: []receipt.Incarnation{10, 11, 12}}
		sent := neighbor.takeFingerprints(test.sender, link.Safety, []receipt.Fact{fact})
		if sent != nil {
			storetest.Require(t, neighbor.handleFingerprints(*sent))
		}
		received := neighbor.omitConflicts(test.receiver, []receipt.Fact{fact})
		if (sent != nil) != test.isAnnounced || len(received) != 1 || !slices.Equal(received[0].Incarnations, test.expected) {
			t.Errorf("step %d: sent %+v and accepted %+v, expected %+v", step, sent, received, test)
		}
	}
}

func TestQueuedClaimOfAReplacedMemberIsNotForwarded(t *testing.T) {
	f, next := newCopyFixture(t, 0), newKeyedRoster(1, 3).CloneNextVersion()
	f.replica.upstream.IsLocal = true
	f.replicator.config.Directory.Update(newKeyedRoster(1, 2))
	for member := range memberset.Index(2) {
		f.replica.view.ReportClaim(1, &receipt.Claim{Sender: "s00/a", Epoch: 1, First: 1, Last: 1}, member, 0, false)
	}
	f.replicator.config.Directory.Update(next)
	f.replicator.ForwardReceipts(f.replicator.getReportDeadline())
	if len(f.mergedFacts) != 1 || !slices.Equal(f.mergedFacts[0].Members, memberset.Of(0)) {
		t.Errorf("facts = %v, expected one of member 0", f.mergedFacts)
	}
}
