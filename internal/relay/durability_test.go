package relay

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestReceiptOfARemoteSafetyMessageWaitsForItsSummary(t *testing.T) {
	f, source := newFixture(t), &feed.Feed{Base: feed.Base{Epoch: 1}}
	f.server.config.StoresSummaries = true
	f.server.Load(f.now, remoteSite, source, nil)
	f.receive(wire.Attach{}.Append(nil))
	expectReportedThrough := func(expected uint64) {
		t.Helper()
		var last uint64
		for _, claim := range f.reportedClaims {
			last = max(last, claim.Last)
		}
		if last != expected {
			t.Fatalf("claims = %v, expected them through sequence %d", f.reportedClaims, expected)
		}
	}
	f.appendRemote(source, newRemoteClosure(1, testMember))
	f.server.TakeChangedSummaries()
	f.appendRemote(source, newRemoteClosure(2, testMember))
	f.receive(wire.Receipt{Claims: []receipt.Claim{{Sender: remoteSender, Epoch: 1, First: 1, Last: 2}}}.Append(nil))
	expectReportedThrough(0)
	f.server.FinishSummaryWrite(f.now)
	expectReportedThrough(1)
	f.server.TakeChangedSummaries()
	f.server.FinishSummaryWrite(f.now)
	expectReportedThrough(2)
}

func TestRemoteSafetyMessageOfUnknownRetentionNeverLapses(t *testing.T) {
	f, source := newFixture(t), &feed.Feed{Base: feed.Base{Epoch: 1}}
	f.server.Load(f.now, remoteSite, source, nil)
	f.receive(wire.Attach{}.Append(nil))
	for index, retentions := range []wire.Retentions{nil, {remoteSender: time.Second}} {
		f.server.NoteRetention(f.now, remoteSender, retentions)
		f.appendRemote(source, newRemoteClosure(uint64(index+1), testMember))
	}
	later := f.now.Add(time.Hour)
	f.server.Advance(later)
	f.server.SetCurrentAt(later)
	if stored := f.server.AddRetentions(f.server.ListSummaries()[0]); f.session.GetCurrentAt() == later || len(stored.Retentions) > 0 {
		t.Errorf("the device is current at %v, and the summary has the retentions %v", f.session.GetCurrentAt(), stored.Retentions)
	}
}
