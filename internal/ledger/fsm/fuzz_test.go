package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func newBusyFixture(t ledgertest.TestingT) *fixture {
	f := newFixture(t)
	id := f.mustPublish(ledgertest.NewPublish("class=robot"))
	f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Refused, 0, ledgertest.Robot0))
	f.advanceTime(time.Minute)
	f.mergeFacts("s00", ledgertest.NewFact(f.mustPublish(ledgertest.NewClosure("z0")), receipt.Applied, 1, ledgertest.Robot0))
	return f
}

// FuzzRequest checks that a request which passes validation leaves a state that a snapshot can carry.
func FuzzRequest(f *testing.F) {
	for _, request := range []*protocol.Request{
		{Operation: ledgertest.NewClosure("z0")},
		{Operation: &protocol.Register{Member: ledgertest.Robot0, Expected: ledgertest.FirstStart}},
		{Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-0": {"z1"}}, TTL: time.Second}},
		{Operation: &protocol.Enroll{Name: "new", Class: "robot", Labels: map[string]string{"a": "b"}}},
		{Operation: &protocol.SetLabels{Name: "s00-robot-0", Set: map[string]string{"a": "b"}}},
		{Operation: &protocol.AddSite{Roster: ledgertest.NewTestRoster("s02", 1)}},
	} {
		f.Add(protocol.EncodeRequest(request))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		request, err := protocol.DecodeRequest(data)
		if err != nil {
			return
		}
		current := newBusyFixture(t)
		current.submitRequest(request)
		if _, err := current.decodeSnapshot(ledgertest.SerializeView(t, current.CaptureSnapshot()), &messages.View{}); err != nil {
			t.Fatal(err)
		}
	})
}

func FuzzResponse(f *testing.F) {
	for _, response := range newBusyFixture(f).describeAllMessages() {
		f.Add(protocol.EncodeResponse(&response))
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		if response, err := protocol.DecodeResponse(data); err == nil {
			protocol.EncodeResponse(response)
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	archived := newBusyFixture(f)
	archived.archiveAll(1)
	f.Add(ledgertest.SerializeView(f, newBusyFixture(f).CaptureSnapshot()))
	f.Add(ledgertest.SerializeView(f, archived.CaptureSnapshot()))
	replaced := newBusyFixture(f).CaptureEntries()
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = archived.decodeSnapshot(data, replaced) })
}

func FuzzArchivePage(f *testing.F) {
	archived := newBusyFixture(f)
	archived.archiveAll(2)
	f.Add(archived.pages[archived.Archive.FlushPages()[0]])
	f.Fuzz(func(_ *testing.T, data []byte) {
		format := messages.ArchiveFormat{FindSite: archived.FindSite}
		if page, err := format.DecodePage(data); err == nil {
			page[0].UnpackPositions(page[0].PublishPositions)
			format.EncodePage(page)
		}
	})
}

func FuzzFacts(f *testing.F) {
	f.Add(new(ledgertest.NewFact(newBusyFixture(f).Entries[1].GetID(), receipt.Delivered, 1, ledgertest.Robot1)).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		current := newBusyFixture(t)
		current.stampAndApply(&Command{Facts: []messages.SiteFacts{{Site: "s00", Data: data}}})
		current.describeAllMessages()
	})
}

func TestResponsesSurviveTheirEncoding(t *testing.T) {
	f := newBusyFixture(t)
	responses := append(f.describeAllMessages(), *messages.NewEventReporter(f.Entries[0], false)(f.Entries[0]), protocol.Response{Err: messages.NewGoneError(f.Entries[0].GetID())},
		protocol.Response{Members: &protocol.MemberList{Members: []protocol.Member{f.DescribeMember(0, 0), f.DescribeMember(ledgertest.Robot0, 0)}}})
	for _, response := range responses {
		decoded, err := protocol.DecodeResponse(protocol.EncodeResponse(&response))
		if err != nil {
			t.Fatal(err)
		}
		ledgertest.ExpectEqual(t, "response", &response, decoded)
	}
}
