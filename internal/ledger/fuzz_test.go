package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/receipt"
)

func newBusyFixture(t testingT) *fixture {
	f := newFixture(t)
	id := f.mustPublish(newPublish("class=robot"))
	f.mergeFacts("s01", newFact(id, receipt.Refused, 0, robot0))
	f.advanceTime(time.Minute)
	f.mergeFacts("s00", newFact(f.mustPublish(newClosure("z0")), receipt.Applied, 1, robot0))
	return f
}

// FuzzRequest checks that a request which passes validation leaves a state that a snapshot can carry.
func FuzzRequest(f *testing.F) {
	for _, request := range []*Request{
		{Operation: newClosure("z0")},
		{Operation: &Register{Member: robot0, Expected: firstStart}},
		{Operation: &SetPositions{Positions: map[string][]string{"s00-robot-0": {"z1"}}, TTL: time.Second}},
		{Operation: &Enroll{Name: "new", Class: "robot", Labels: map[string]string{"a": "b"}}},
		{Operation: &SetLabels{Name: "s00-robot-0", Set: map[string]string{"a": "b"}}},
		{Operation: &AddSite{Roster: newTestRoster("s02", 1)}},
	} {
		f.Add(EncodeRequest(request))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		request, err := DecodeRequest(data)
		if err != nil {
			return
		}
		current := newBusyFixture(t)
		current.submitRequest(request)
		if _, err := current.decodeSnapshot(serializeView(t, current.captureSnapshot()), &messageView{}); err != nil {
			t.Fatal(err)
		}
	})
}

func FuzzResponse(f *testing.F) {
	for _, response := range newBusyFixture(f).describeAllMessages() {
		f.Add(EncodeResponse(&response))
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		if response, err := DecodeResponse(data); err == nil {
			EncodeResponse(response)
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	archived := newBusyFixture(f)
	archived.archiveAll(1)
	f.Add(serializeView(f, newBusyFixture(f).captureSnapshot()))
	f.Add(serializeView(f, archived.captureSnapshot()))
	replaced := newBusyFixture(f).captureEntries()
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = archived.decodeSnapshot(data, replaced) })
}

func FuzzArchivePage(f *testing.F) {
	archived := newBusyFixture(f)
	archived.archiveAll(2)
	f.Add(archived.pages[archived.archive.flushPages()[0]])
	f.Fuzz(func(_ *testing.T, data []byte) {
		format := archiveFormat{archived.findSite}
		if messages, err := format.DecodePage(data); err == nil {
			messages[0].unpackPositions(messages[0].publishPositions)
			format.EncodePage(messages)
		}
	})
}

func FuzzFacts(f *testing.F) {
	f.Add(new(newFact(newBusyFixture(f).entries[1].getID(), receipt.Delivered, 1, robot1)).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		current := newBusyFixture(t)
		current.stampAndApply(&command{Facts: []siteFacts{{Site: "s00", Data: data}}})
		current.describeAllMessages()
	})
}

func FuzzThreshold(f *testing.F) {
	f.Add("99.5%")
	f.Fuzz(func(t *testing.T, text string) {
		if threshold, err := ParseThreshold(text); err == nil && threshold.computeCount(1) < 1 {
			t.Fatalf("threshold %q needs no receipt", text)
		}
	})
}

func TestResponsesSurviveTheirEncoding(t *testing.T) {
	f := newBusyFixture(t)
	responses := append(f.describeAllMessages(), *newEventReporter(f.entries[0], false)(f.entries[0]), Response{Err: newGoneError(f.entries[0].getID())},
		Response{Members: &MemberList{Members: []Member{f.describeMember(0, 0), f.describeMember(robot0, 0)}}})
	for _, response := range responses {
		decoded, err := DecodeResponse(EncodeResponse(&response))
		if err != nil {
			t.Fatal(err)
		}
		expectEqual(t, "response", &response, decoded)
	}
}
