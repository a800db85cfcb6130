package fsm

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// finishRemovals applies the steps for which an audit export and a backup wait.
func (f *fixture) finishRemovals() {
	for len(f.UnfinishedRemovals) > 0 {
		f.stampAndApply(&Command{ContinuesRemovals: true})
	}
}

func TestEachOutcomeAndRefusalHasOneEvent(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := newMultiSiteFixture(t, 3)
		outcomes, refusalCounts := map[audit.MessageID][]string{}, map[audit.MessageID]int{}
		f.payloads.observeEvent = func(event *audit.Event) {
			if event.Kind == audit.KindOutcome {
				outcomes[event.Message] = append(outcomes[event.Message], event.State)
			} else if event.State == audit.StateRefused && event.Detail != "expired" && event.Detail != "removed" {
				refusalCounts[event.Message] += event.Members.Len()
			}
		}
		ids := map[message.ID]bool{}
		for range 60 {
			drawStep(t, f.LastNumber)(f)
			f.finishRemovals()
			order := &messages.Archival{PageLength: 3}
			for _, e := range f.Entries {
				ids[e.GetID()], order.Numbers = !e.IsZoneMessage(), append(order.Numbers, e.Number)
			}
			if rapid.IntRange(0, 7).Draw(t, "archives") == 0 {
				f.stampAndApply(&Command{Archival: order})
				f.reloadSnapshot()
			}
			for id, isPublished := range ids {
				list, err := f.ListPeers(&protocol.PeersQuery{ID: id})
				if err != nil || !isPublished {
					continue
				}
				var expected []string
				if outcome := f.mustGetStatus(id).Outcome; outcome != protocol.OutcomePending {
					expected = append(expected, outcome.String())
				}
				refusalCount := 0
				for _, peer := range list.Peers {
					if peer.Reason == protocol.ReasonVersion {
						refusalCount++
					}
				}
				ledgertest.ExpectEqual(t, "outcomes and refusals of "+id.String(),
					fmt.Sprint(expected, refusalCount), fmt.Sprint(outcomes[audit.ConvertID(id)], refusalCounts[audit.ConvertID(id)]))
			}
		}
	})
}
