package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestSuccessorAtAnIndexConfirmsNothingForTheLostMember(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	const lostName = "s01-robot-0"
	delivered, pending := f.mustPublish(newPublish("name="+lostName)), f.mustPublish(newPublish("name="+lostName))
	f.mergeFacts("s01", newFact(delivered, receipt.Delivered, 0, robot0))
	next := f.findSite("s01").getRoster().CloneNextVersion()
	next.Members[robot0].Name, next.Members[robot0].PublicKey[9] = "successor", 1
	f.stampAndApply(&command{Roster: next})
	later := f.mustPublish(newPublish("name=successor"))

	claim := newFact(later, receipt.Applied, 0, robot0)
	claim.First = 1
	clipped := f.splitAtReplacements(f.findSite("s01"), &claim)
	f.mergeFacts("s01", append(clipped, claim)...)
	expectEqual(t, "delivered message", Peer{Site: "s01", Index: robot0, Name: lostName, State: PeerDelivered, Required: true}, f.mustGetPeer(delivered, lostName))
	expectEqual(t, "reason of the pending message", ReasonRemoved, f.mustGetPeer(pending, lostName).Reason)
	expectEqual(t, "applied flag of the later message", true, f.mustGetPeer(later, "successor").Applied)

	outdated := SiteTargets{Site: "s01", RosterVersion: next.Version - 1, Targets: memberset.Of(robot0), Required: memberset.Of(robot0)}
	id := f.mustPublish(newPublish("site=s01,zone=z0", func(p *Publish) { p.Resolved = []SiteTargets{outdated} }))
	expectEqual(t, "unresolved sites after an answer on the lost roster", []string{"s01"}, f.mustGetStatus(id).Unresolved.Names)
}

func TestSuccessorGetsAndConfirmsAMessageThatIsFrozenAfterTheReplacement(t *testing.T) {
	f, successor := newMultiSiteFixture(t, 2), memberset.Of(robot0)
	earlier, late := f.mustPublish(newPublish("name=s01-robot-0")), f.mustPublish(newPublish(remoteZone))
	next := f.findSite("s01").getRoster().CloneNextVersion()
	next.Members[robot0].Name, next.Members[robot0].PublicKey[9] = "successor", 1
	f.stampAndApply(&command{Roster: next})
	before := f.findFeedRoster("s01", nil)
	f.freezeSite(late, "s01", successor, successor)
	replacement := f.findFeedRoster("s01", before).Replacements[0]
	expectEqual(t, "withheld messages", [2]bool{true, false}, [2]bool{replacement.IsForFormerMembers(earlier), replacement.IsForFormerMembers(late)})

	claim := newFact(late, receipt.Delivered, 0, robot0)
	claim.First = 1
	clipped := f.splitAtReplacements(f.findSite("s01"), &claim)
	f.mergeFacts("s01", append(clipped, claim)...)
	expectEqual(t, "state of the late message", PeerDelivered, f.mustGetPeer(late, "successor").State)
}

func TestRestoredMemberStillGetsItsMessages(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	f.mustPublish(newPublish("site=s01"))
	original := f.findSite("s01").getRoster()
	shortened := original.CloneNextVersion()
	shortened.Members = shortened.Members[:len(shortened.Members)-1]
	f.stampAndApply(&command{Roster: shortened})
	expectEqual(t, "replacements without the member", 1, len(f.findFeedRoster("s01", nil).Replacements))
	f.stampAndApply(&command{Roster: original.CloneNextVersion().CloneNextVersion()})
	expectEqual(t, "replacements after the merge", 0, len(f.findFeedRoster("s01", nil).Replacements))
}

// appendRobot returns the next version of previous, with a further robot.
func appendRobot(previous *roster.Roster, name string) *roster.Roster {
	next, added := previous.CloneNextVersion(), previous.Members[robot0]
	added.Name = name
	copy(added.PublicKey[:], name)
	next.Members = append(next.Members, added)
	return next
}

// newAnswer returns what the ledger with the roster home answers to f.
func (f *fixture) newAnswer(home *roster.Roster, targets, required memberset.Set) SiteTargets {
	answer := SiteTargets{Site: home.Site, RosterVersion: home.Version, Targets: targets, Required: required, RequiredKeySum: sumFingerprints(home, required)}
	answer.identifyTargets(home, len(f.findSite(home.Site).getRoster().Members))
	return answer
}

// The answer of s01 selects a member whose enrollment this ledger has not imported.
func TestSuccessorDoesNotReplaceATargetThatOnlyAnAnswerHad(t *testing.T) {
	for _, test := range []struct{ isLost, isFrozenLate bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newMultiSiteFixture(t, 2)
			imported := f.findSite("s01").getRoster()
			index := memberset.Index(len(imported.Members))
			answering := appendRobot(imported, "target")
			answering.Version += 10
			answer := f.newAnswer(answering, memberset.Of(index), memberset.Of(index))
			id := f.mustPublish(newPublish(remoteZone, func(p *Publish) {
				if !test.isFrozenLate {
					p.Resolved = []SiteTargets{answer}
				}
			}))
			f.stampAndApply(&command{Freeze: &freeze{Numbers: []uint64{f.mustFind(id).number}, Answer: answer}})
			f.stampAndApply(&command{Roster: imported.CloneNextVersion()})
			f.reloadSnapshot()

			next, expected := answering, Peer{Site: "s01", Index: index, Name: "target", State: PeerDelivered, Required: true}
			if test.isLost {
				next = appendRobot(imported.CloneNextVersion(), "successor")
				expected.Name, expected.State, expected.Reason = fmt.Sprint("s01#", index), PeerRefused, ReasonRemoved
			}
			before := f.findFeedRoster("s01", nil)
			expectEqual(t, "withheld before the import", test.isLost, next.SelectUnmatched(before.Fingerprints).Contains(index))
			expectEqual(t, "claims dropped before the import", test.isLost, f.selectReplaced(f.findSite("s01"), next).Contains(index))
			expectEqual(t, "isAnswerOutdated for an optional target", test.isLost, f.isAnswerOutdated(f.newAnswer(next, memberset.Of(index), nil)))

			f.stampAndApply(&command{Roster: next})
			after := f.findFeedRoster("s01", before)
			expectEqual(t, "unmatched members after the import", 0, next.SelectUnmatched(after.Fingerprints).Len())
			expectEqual(t, "withheld after the import", test.isLost, len(after.Replacements) > 0 && after.Replacements[0].IsForFormerMembers(id))
			claim := newFact(id, receipt.Delivered, 0, index)
			clipped := f.splitAtReplacements(f.findSite("s01"), &claim)
			f.mergeFacts("s01", append(clipped, claim)...)
			expectEqual(t, "peer", expected, f.mustGetPeer(id, expected.Name))
		})
	}
}

func TestReceiptKeepsItsNameIfTheLostAnswerWasNewerThanTheImportedRoster(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	genesis := f.findSite("s01").getRoster()
	lost, index := appendRobot(genesis, "lost"), memberset.Index(len(genesis.Members))
	f.stampAndApply(&command{Roster: lost})
	answer := f.newAnswer(lost.CloneNextVersion(), memberset.Of(index), memberset.Of(index))
	id := f.mustPublish(newPublish(remoteZone, func(p *Publish) { p.Resolved = []SiteTargets{answer} }))
	f.mergeFacts("s01", newFact(id, receipt.Delivered, 0, index))
	next := appendRobot(genesis.CloneNextVersion(), "successor")
	isOutdated := f.isAnswerOutdated(f.newAnswer(next, memberset.Of(index), nil))
	f.stampAndApply(&command{Roster: next})
	expectEqual(t, "state", PeerDelivered, f.mustGetPeer(id, "lost").State)
	expectEqual(t, "isAnswerOutdated for an optional successor", true, isOutdated)
}

func TestVoterWithoutAQuorumListsFormerMembers(t *testing.T) {
	for _, isImported := range []bool{true, false} {
		c := newTestCluster(t, Limits{})
		survivor := c.waitForLeader()
		c.runFor(time.Second)
		next := survivor.replica.state.findSite("s01").getRoster().CloneNextVersion()
		next.Members[robot0].Name, next.Members[robot0].PublicKey[9] = "successor", 1
		if isImported {
			survivor.replica.ImportRoster(survivor.getTime(), next)
			c.runFor(time.Second)
		}
		for _, node := range c.nodes {
			if node != survivor {
				node.cutPower()
			}
		}
		c.runFor(5 * time.Second)
		survivor.replica.ImportRoster(survivor.getTime(), next)
		log := survivor.submitRequest(&Request{Operation: &AuditQuery{Voter: survivor.name, IncludeReplacements: true}})
		c.runFor(time.Second)
		health := log.getLast().Health
		if health == nil || len(health.Replacements) != 1 {
			t.Fatalf("health is %+v with isImported %t, expected one replacement", health, isImported)
		}
		expectEqual(t, "former name", "s01-robot-0", health.Replacements[0].Names[robot0])
	}
}
