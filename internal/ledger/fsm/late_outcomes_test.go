package fsm

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestReceiptsOfFormerMatchesAloneCompleteNoMessage(t *testing.T) {
	known, one := memberset.Of(ledgertest.AllRobots...), memberset.Of(ledgertest.Robot0)
	for name, test := range map[string]struct {
		to, require       string
		targets, required memberset.Set
		expected          string
	}{
		"no match":          {"site=s01,class=robot,team!=red", "", nil, nil, "failed [] no_targets"},
		"named member":      {"name=s01-robot-0,team!=red", "", nil, nil, "failed [] no_targets"},
		"no required match": {"site=s01,class=robot", "team!=red", known, nil, "failed [] no_required_targets"},
		"one match":         {"site=s01,class=robot,team!=red", "", one, one, "complete [] "},
		"match in own site": {"class=robot,team!=red", "", nil, nil, "complete [] "},
	} {
		for _, isArchived := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " archived=", isArchived), func(t *testing.T) {
				f := newMultiSiteFixture(t, 2)
				id := f.mustPublish(ledgertest.NewPublish(test.to, func(p *protocol.Publish) { p.Require, p.Retention = test.require, time.Hour }))
				if isArchived {
					f.advanceTime(time.Second)
					f.archiveAll(2)
				}
				f.confirmInEverySite(id)
				f.answerResolveCalls(protocol.SiteTargets{Site: "s01", Targets: test.targets, Required: test.required, SiteCount: 2})
				f.reloadSnapshot()
				ledgertest.ExpectEqual(t, "outcome", test.expected, f.describeVerification(id))
				f.reloadExport(1 << 20)
				ledgertest.ExpectEqual(t, "outcome after an import", test.expected, f.describeVerification(id))
			})
		}
	}
}

func TestArchivedMessageOfASoleSiteFailsAfterTheFirstWitness(t *testing.T) {
	f := newMultiSiteFixture(t, 1)
	f.Charters.HasLostLog = true
	newPublish := func() *protocol.Publish {
		return ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Retention = time.Hour })
	}
	before, after := f.mustPublish(newPublish()), f.mustPublish(newPublish())
	f.advanceTime(time.Second)
	f.archiveAll(2)
	ledgertest.ExpectEqual(t, "messages in memory", 0, len(f.Senders[before.Sender].Entries))
	f.confirmInEverySite(before)
	f.mustSubmit(&protocol.Request{Operation: &protocol.ReportSiteWitnesses{Members: memberset.Of(ledgertest.Robot0)}})
	f.confirmInEverySite(after)
	f.reloadSnapshot()
	ledgertest.ExpectEqual(t, "outcomes", []string{"complete [] ", "failed [] roster_outdated"}, []string{f.describeVerification(before), f.describeVerification(after)})
}

func TestExportKeepsTheProofOfALateFreeze(t *testing.T) {
	for isProven, expectedCount := range map[bool]int{true: 1, false: 0} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(ledgertest.NewPublish(remoteZone))
		f.freezeSite(id, "s01", memberset.Of(ledgertest.Robot0), memberset.Of(ledgertest.Robot0))
		if isProven {
			f.stampAndApply(&Command{AppliedFreezeCount: f.History.Freezes.GetCountToProve()})
		}
		imported := NewImporter(f.getStateConfig(), &f.limits)
		for _, record := range readAllRecords(t, f.writeExport()) {
			ledgertest.ExpectEqual(t, "error", nil, imported.AddRecord(record))
		}
		ledgertest.ExpectEqual(t, "error", nil, imported.FinishState())
		f.History.Freezes = imported.History.Freezes
		f.recoverHistory(0)
		f.stampAndApply(&Command{Epoch: 9})
		f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 0, ledgertest.Robot0))
		ledgertest.ExpectEqual(t, "receipts", expectedCount, f.mustGetStatus(id).Targets.Delivered)
	}
}

func TestOnlyAForgottenSiteFailsTheMessagesOfASoleSite(t *testing.T) {
	for isForgotten, expected := range map[bool]string{false: "complete [] ", true: "failed [] roster_outdated"} {
		f := newMultiSiteFixture(t, 1)
		f.Charters.HasLostLog = true
		newPublish := func() *protocol.Publish {
			return ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Retention = time.Hour })
		}
		archived := f.mustPublish(newPublish())
		f.advanceTime(time.Second)
		f.archiveAll(1)
		recent := f.mustPublish(newPublish())
		ledgertest.ExpectEqual(t, "messages in memory", 1, len(f.Senders[recent.Sender].Entries))
		f.mustSubmit(&protocol.Request{Operation: &protocol.AddSite{Roster: ledgertest.NewTestRoster("s01", 1)}})
		if isForgotten {
			f.stampAndApply(&Command{Roster: ledgertest.NewTestRoster("s02", 1)})
		}
		f.reloadSnapshot()
		f.confirmInEverySite(archived)
		f.confirmInEverySite(recent)
		ledgertest.ExpectEqual(t, "outcomes", []string{expected, expected}, []string{f.describeVerification(archived), f.describeVerification(recent)})
	}
}
