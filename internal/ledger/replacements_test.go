package ledger

import (
	"errors"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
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

// The answer of s01 selects a member whose enrollment is lost before this ledger has imported it.
func TestSuccessorDoesNotReplaceATargetThatOnlyAnAnswerHad(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	next := f.findSite("s01").getRoster().CloneNextVersion()
	lost, successor := memberset.Of(memberset.Index(len(next.Members))), next.Members[robot0]
	answer := SiteTargets{Site: "s01", RosterVersion: next.Version, Targets: lost, Required: lost, RequiredKeySum: 7}
	id := f.mustPublish(newPublish(remoteZone, func(p *Publish) { p.Resolved = []SiteTargets{answer} }))
	successor.Name, successor.PublicKey[0] = "successor", 99
	next.Members = append(next.Members, successor)
	f.stampAndApply(&command{Roster: next})
	f.mergeFacts("s01", newFact(id, receipt.Delivered, 0, memberset.Index(len(next.Members)-1)))
	var symptom error
	if f.mustGetStatus(id).Required.Delivered > 0 {
		symptom = errors.New("the successor has confirmed the message of the lost member")
	}
	knownbug.ExpectFailure(t, "REVIEW-1", symptom)
}
