package fsm

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestSuccessorAtAnIndexConfirmsNothingForTheLostMember(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	const lostName = "s01-robot-0"
	delivered, pending := f.mustPublish(ledgertest.NewPublish("name="+lostName)), f.mustPublish(ledgertest.NewPublish("name="+lostName))
	f.mergeFacts("s01", ledgertest.NewFact(delivered, receipt.Delivered, 0, ledgertest.Robot0))
	next := f.FindSite("s01").GetRoster().CloneNextVersion()
	next.Members[ledgertest.Robot0].Name, next.Members[ledgertest.Robot0].PublicKey[9] = "successor", 1
	f.stampAndApply(&Command{Roster: next})
	later := f.mustPublish(ledgertest.NewPublish("name=successor"))

	claim := ledgertest.NewFact(later, receipt.Applied, 0, ledgertest.Robot0)
	claim.First = 1
	clipped := f.SplitAtReplacements(f.FindSite("s01"), &claim)
	f.mergeFacts("s01", append(clipped, claim)...)
	ledgertest.ExpectEqual(t, "delivered message", protocol.Peer{Site: "s01", Index: ledgertest.Robot0, Name: lostName, State: protocol.PeerDelivered, Required: true}, f.mustGetPeer(delivered, lostName))
	ledgertest.ExpectEqual(t, "reason of the pending message", protocol.ReasonRemoved, f.mustGetPeer(pending, lostName).Reason)
	ledgertest.ExpectEqual(t, "applied flag of the later message", true, f.mustGetPeer(later, "successor").Applied)

	outdated := protocol.SiteTargets{Site: "s01", RosterVersion: next.Version - 1, Targets: memberset.Of(ledgertest.Robot0), Required: memberset.Of(ledgertest.Robot0)}
	id := f.mustPublish(ledgertest.NewPublish("site=s01,zone=z0", func(p *protocol.Publish) { p.Resolved = []protocol.SiteTargets{outdated} }))
	ledgertest.ExpectEqual(t, "unresolved sites after an answer on the lost roster", []string{"s01"}, f.mustGetStatus(id).Unresolved.Names)
}

func TestSuccessorGetsAndConfirmsAMessageThatIsFrozenAfterTheReplacement(t *testing.T) {
	f, successor := newMultiSiteFixture(t, 2), memberset.Of(ledgertest.Robot0)
	earlier, late := f.mustPublish(ledgertest.NewPublish("name=s01-robot-0")), f.mustPublish(ledgertest.NewPublish(remoteZone))
	next := f.FindSite("s01").GetRoster().CloneNextVersion()
	next.Members[ledgertest.Robot0].Name, next.Members[ledgertest.Robot0].PublicKey[9] = "successor", 1
	f.stampAndApply(&Command{Roster: next})
	before := f.FindFeedRoster("s01", nil)
	f.freezeSite(late, "s01", successor, successor)
	replacement := f.FindFeedRoster("s01", before).Replacements[0]
	ledgertest.ExpectEqual(t, "withheld messages", [2]bool{true, false}, [2]bool{replacement.IsForFormerMembers(earlier), replacement.IsForFormerMembers(late)})

	claim := ledgertest.NewFact(late, receipt.Delivered, 0, ledgertest.Robot0)
	claim.First = 1
	clipped := f.SplitAtReplacements(f.FindSite("s01"), &claim)
	f.mergeFacts("s01", append(clipped, claim)...)
	ledgertest.ExpectEqual(t, "state of the late message", protocol.PeerDelivered, f.mustGetPeer(late, "successor").State)
}

func TestRestoredMemberStillGetsItsMessages(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	f.mustPublish(ledgertest.NewPublish("site=s01"))
	original := f.FindSite("s01").GetRoster()
	shortened := original.CloneNextVersion()
	shortened.Members = shortened.Members[:len(shortened.Members)-1]
	f.stampAndApply(&Command{Roster: shortened})
	ledgertest.ExpectEqual(t, "replacements without the member", 1, len(f.FindFeedRoster("s01", nil).Replacements))
	f.stampAndApply(&Command{Roster: original.CloneNextVersion().CloneNextVersion()})
	ledgertest.ExpectEqual(t, "replacements after the merge", 0, len(f.FindFeedRoster("s01", nil).Replacements))
}

// appendRobot returns the next version of previous, with a further robot.
func appendRobot(previous *roster.Roster, name string) *roster.Roster {
	next, added := previous.CloneNextVersion(), previous.Members[ledgertest.Robot0]
	added.Name = name
	copy(added.PublicKey[:], name)
	next.Members = append(next.Members, added)
	return next
}

// newAnswer returns what the ledger with the roster home answers to f.
func (f *fixture) newAnswer(home *roster.Roster, targets, required memberset.Set) protocol.SiteTargets {
	answer := protocol.SiteTargets{Site: home.Site, RosterVersion: home.Version, Targets: targets, Required: required, RequiredKeySum: protocol.SumFingerprints(home, required)}
	answer.IdentifyTargets(home, len(f.FindSite(home.Site).GetRoster().Members))
	return answer
}

// The answer of s01 selects a member whose enrollment this ledger has not imported.
func TestSuccessorDoesNotReplaceATargetThatOnlyAnAnswerHad(t *testing.T) {
	for _, test := range []struct{ isLost, isFrozenLate bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newMultiSiteFixture(t, 2)
			imported := f.FindSite("s01").GetRoster()
			index := memberset.Index(len(imported.Members))
			answering := appendRobot(imported, "target")
			answering.Version += 10
			answer := f.newAnswer(answering, memberset.Of(index), memberset.Of(index))
			id := f.mustPublish(ledgertest.NewPublish(remoteZone, func(p *protocol.Publish) {
				if !test.isFrozenLate {
					p.Resolved = []protocol.SiteTargets{answer}
				}
			}))
			f.stampAndApply(&Command{Freeze: &messages.Freeze{Numbers: []uint64{f.mustFind(id).Number}, Answer: answer}})
			f.stampAndApply(&Command{Roster: imported.CloneNextVersion()})
			f.reloadSnapshot()

			next, expected := answering, protocol.Peer{Site: "s01", Index: index, Name: "target", State: protocol.PeerDelivered, Required: true}
			if test.isLost {
				next = appendRobot(imported.CloneNextVersion(), "successor")
				expected.Name, expected.State, expected.Reason = fmt.Sprint("s01#", index), protocol.PeerRefused, protocol.ReasonRemoved
			}
			before := f.FindFeedRoster("s01", nil)
			ledgertest.ExpectEqual(t, "withheld before the import", test.isLost, next.SelectUnmatched(before.Fingerprints).Contains(index))
			ledgertest.ExpectEqual(t, "claims dropped before the import", test.isLost, f.SelectReplaced(f.FindSite("s01"), next).Contains(index))
			ledgertest.ExpectEqual(t, "isAnswerOutdated for an optional target", test.isLost, f.IsAnswerOutdated(f.newAnswer(next, memberset.Of(index), nil)))

			f.stampAndApply(&Command{Roster: next})
			after := f.FindFeedRoster("s01", before)
			ledgertest.ExpectEqual(t, "unmatched members after the import", 0, next.SelectUnmatched(after.Fingerprints).Len())
			ledgertest.ExpectEqual(t, "withheld after the import", test.isLost, len(after.Replacements) > 0 && after.Replacements[0].IsForFormerMembers(id))
			claim := ledgertest.NewFact(id, receipt.Delivered, 0, index)
			clipped := f.SplitAtReplacements(f.FindSite("s01"), &claim)
			f.mergeFacts("s01", append(clipped, claim)...)
			ledgertest.ExpectEqual(t, "peer", expected, f.mustGetPeer(id, expected.Name))
		})
	}
}

func TestReceiptKeepsItsNameIfTheLostAnswerWasNewerThanTheImportedRoster(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	genesis := f.FindSite("s01").GetRoster()
	lost, index := appendRobot(genesis, "lost"), memberset.Index(len(genesis.Members))
	f.stampAndApply(&Command{Roster: lost})
	answer := f.newAnswer(lost.CloneNextVersion(), memberset.Of(index), memberset.Of(index))
	id := f.mustPublish(ledgertest.NewPublish(remoteZone, func(p *protocol.Publish) { p.Resolved = []protocol.SiteTargets{answer} }))
	f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 0, index))
	next := appendRobot(genesis.CloneNextVersion(), "successor")
	isOutdated := f.IsAnswerOutdated(f.newAnswer(next, memberset.Of(index), nil))
	f.stampAndApply(&Command{Roster: next})
	ledgertest.ExpectEqual(t, "state", protocol.PeerDelivered, f.mustGetPeer(id, "lost").State)
	ledgertest.ExpectEqual(t, "isAnswerOutdated for an optional successor", true, isOutdated)
}
