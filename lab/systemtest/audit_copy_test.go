package systemtest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

// countAuditedPublishes fails the test if the log of voter has a gap.
func (f *testFleet) countAuditedPublishes(voter string) (count int) {
	f.t.Helper()
	merge := audit.Merge{
		Voters: []string{voter}, Filter: audit.Filter{Kinds: []audit.Kind{audit.KindPublish}},
		Head: &f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.AuditHead,
		Fetch: func(voter string, query audit.Query) (*audit.Page, error) {
			return f.mustCall("s00", protocol.Request{Operation: &protocol.AuditQuery{Voter: voter, Query: query}}).Audit, nil
		},
		HandleEvents: func(events []audit.Event) error {
			count += len(slices.DeleteFunc(events, func(event audit.Event) bool { return event.Message.Sender != defaultSender }))
			return nil
		},
		HandleGap: func(audit.Gap) error { return errors.New("the audit log of " + voter + " has a gap") },
	}
	requireNoError(f.t, merge.Run())
	return count
}

func TestAuditLogSurvivesTheReplacementOfEveryVoter(t *testing.T) {
	t.Parallel()
	// That many inline payloads cause a snapshot, so the new voters cannot derive the events from the consensus log.
	const publishCount = 800
	for name, firstVoterIndexes := range map[string][]int{"one at a time": {1, 2, 3}, "all at once": {3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 6, robot: 1}"}, gatewayClass: slowDiskGatewayClass})
			gateways, payload := f.listNodes("s00-gateway"), f.generatePayload(protocol.MaxInlinePayload)
			f.changeVoters(settleTimeout, "s00", gateways[:3]...)
			startNewVoters := f.injectFault(scenario.ActionWipe, gateways[3:]...)
			f.injectFault(scenario.ActionKill, robot1)
			f.publishMany(publishCount, protocol.Publish{Payload: payload})
			startNewVoters()
			stoppedCount := 0
			for _, first := range firstVoterIndexes {
				f.changeVoters(time.Minute, "s00", gateways[first:first+3]...)
				f.injectFault(scenario.ActionWipe, gateways[stoppedCount:first]...)
				stoppedCount = first
			}
			for _, voter := range gateways[3:] {
				if count := f.countAuditedPublishes(voter); count != publishCount {
					t.Errorf("the audit log of %s has %d publishes, expected %d", voter, count, publishCount)
				}
			}
		})
	}
}
