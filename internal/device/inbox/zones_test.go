package inbox

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

var stateSender, payloadSender = zonestate.GetStateSender("s0"), zonestate.GetPayloadSender("s0")

func withSite(config *Config) { config.Site = "s0" }

func truncateZoneName(name string) string { return name[:min(len(name), message.MaxNameLength)] }

func newSafetyOffer(sender message.Sender, sequence uint64, data []byte) *wire.Offer {
	offer := newOffer(sender, sequence-1, sequence, 0)
	offer.Payload, offer.Header.Size, offer.Header.Digest, offer.Header.Priority = data, uint32(len(data)), message.ComputeDigest(data), message.Safety
	if sender == payloadSender {
		offer.Header.Subject = truncateZoneName(string(data))
	}
	return offer
}

// newStateOffer returns a state in which the payload of each closed zone is its name.
func newStateOffer(sequence uint64, closedZones ...string) *wire.Offer {
	state := zonestate.State{MaxStalenessMS: 2000, Closed: closedZones}
	for _, zone := range closedZones {
		state.Payloads = append(state.Payloads, zonestate.Payload{Zone: truncateZoneName(zone), Holder: "door", SHA256: message.ComputeDigest([]byte(zone)).String()})
	}
	offer := newSafetyOffer(stateSender, sequence, state.Encode())
	offer.Header.ContentType = zonestate.ContentType
	return offer
}

// expectZones compares the closed zones, each with its payload, or "none".
func (f *fixture) expectZones(expected string) {
	f.t.Helper()
	zones := f.inbox.GetZones()
	var actual []string
	if zones.State == nil {
		actual = []string{"none"}
	}
	for _, payload := range zones.Payloads {
		actual = append(actual, fmt.Sprintf("%s=%s", payload.Zone, payload.Data))
	}
	if strings.Join(actual, " ") != expected {
		f.t.Fatalf("zones = %q, expected %q", actual, expected)
	}
}

func (f *fixture) acknowledgeState(sequence uint64) error {
	return f.inbox.AcknowledgeZones(message.ID{Sender: stateSender, Serial: newSerial(sequence)})
}

func TestStatesBypassTheApplicationAndAreAppliedOnlyWhenAcknowledged(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite, withDecoder(func(*message.Header, io.Reader) error { return errors.New("rejected") }),
		func(config *Config) { config.Capabilities.ContentTypes = []string{"text/plain"} })
	f.sendOffers(newStateOffer(1), newStateOffer(2, "a"), newStateOffer(3, "a", "b"))
	f.inbox.Commit(f.Now, Cursor{stateSender: handleThrough(9)}, nil, nil)
	f.RunFor(commitDelay + appliedDelay)
	f.expectClaims("delivered 1-3")
	f.expectZones("a= b=")
	f.inbox.Subscribe(Cursor{})
	f.expectEntries("")
	if cursor, _ := f.inbox.GetCommitted(); len(cursor) > 0 || f.inbox.CountUncommitted() > 0 {
		t.Errorf("cursor = %v with %d uncommitted entries", cursor, f.inbox.CountUncommitted())
	}
	if f.acknowledgeState(4) == nil {
		t.Error("a future state was acknowledged")
	}
	storetest.Require(t, errors.Join(f.acknowledgeState(2), f.acknowledgeState(2), f.acknowledgeState(1)))
	f.expectClaims("applied 1-2")
	f.inbox.Attach(f.Now, f.receiveMessage)
	f.expectClaims("delivered 1-3, applied 1-2")
}

func TestStateOfAnEarlierStartDoesNotCount(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite)
	f.sendOffers(newStateOffer(1, "a"))
	storetest.Require(t, f.acknowledgeState(1))
	f = openInbox(t, f.fs.Crash(nil), withSite)
	f.expectZones("none")
	f.expectEntries("")
	f.expectClaims("delivered 1-1")
	if f.acknowledgeState(1) == nil {
		t.Error("the state of an earlier start was acknowledged")
	}
	f.sendOffers(newStateOffer(2, "a"))
	if f.acknowledgeState(1) == nil {
		t.Error("the state of an earlier start was acknowledged after a new one")
	}
	storetest.Require(t, f.acknowledgeState(2))
}

func (f *fixture) expectOutdatedState(sequence uint64, expectedZones string) {
	f.t.Helper()
	f.expectZones(expectedZones)
	if zones := f.inbox.GetZones(); !zones.IsOutdated || zones.ID.Serial != newSerial(sequence) {
		f.t.Fatalf("zones = %+v, expected the outdated state %d", zones, sequence)
	}
}

func TestStateThatIsConfirmedTogetherWithALaterGapIsReadable(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite)
	f.sendOffers(newStateOffer(1))
	f.claims = nil
	f.sendMessage(encodeOffer(newStateOffer(2, "a")))
	f.sendGap(&wire.Gap{Previous: newSerial(2), Sender: stateSender, Epoch: 1, First: 3, Last: 4})
	f.expectClaims("delivered 1-2, skipped 3-4")
	f.expectOutdatedState(2, "a=")
	storetest.Require(t, f.acknowledgeState(2))
	f.expectClaims("applied 1-2")
}

func TestStateThatWaitsForItsPredecessorAcrossARestartIsReadable(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite)
	f.sendOffers(newStateOffer(2, "a"))
	f = openInbox(t, f.fs.Crash(nil), withSite)
	f.sendOffers(newStateOffer(1))
	f.expectClaims("delivered 1-2")
	f.expectZones("a=")
}

func TestMarkerIsConfirmedAndHiddenFromTheApplication(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite, withDecoder(func(*message.Header, io.Reader) error { return errors.New("rejected") }),
		func(config *Config) { config.Capabilities.ContentTypes = []string{"text/plain"} })
	f.sendOffers(newSafetyOffer(zonestate.GetMarkerSender("s0"), 1, nil))
	for range 2 {
		f.expectClaims("delivered 1-1")
		f.expectEntries("")
		f.expectZones("none")
		if cursor, _ := f.inbox.GetCommitted(); len(cursor) > 0 || f.inbox.CountUncommitted() > 0 || f.inbox.GetZones().SafetyWaiting {
			t.Errorf("the marker shows in the cursor %v, or as an uncommitted entry", cursor)
		}
		f = openInbox(t, f.fs.Crash(nil), withSite)
	}
}

func TestSkippedOrRefusedStateMakesTheEarlierOneOutdated(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite)
	f.sendOffers(newStateOffer(1, "a"))
	f.sendGap(&wire.Gap{Previous: newSerial(1), Sender: stateSender, Epoch: 1, First: 2, Last: 100_000})
	f.expectOutdatedState(1, "a=")
	if f.acknowledgeState(100_000) == nil {
		t.Error("a skipped state was acknowledged")
	}
	f.sendOffers(newStateOffer(100_001, "b"))
	if f.expectZones("b="); f.inbox.GetZones().IsOutdated {
		t.Error("the latest state is outdated")
	}
	f.sendOffers(newSafetyOffer(stateSender, 100_002, []byte("{}")))
	f.expectOutdatedState(100_001, "b=")
	f.expectEntries("")
	if last := f.claims[len(f.claims)-1]; !strings.Contains(last.Detail, "zone state must have") {
		t.Errorf("claim of an invalid state = %+v", last)
	}
}

func TestLargeStateAndPayloadAreFetched(t *testing.T) {
	f, zone := openInbox(t, store.NewMemFS(), withSite), strings.Repeat("z", fetchedBytes)
	for _, offer := range []*wire.Offer{newStateOffer(1, zone), newSafetyOffer(payloadSender, 1, []byte(zone))} {
		f.sendOffers(&wire.Offer{Header: offer.Header})
		f.serveWant(offer.Payload, offer.Header.Size)
	}
	f.expectZones(truncateZoneName(zone) + "=" + zone)
}

func TestStatesPassAFullBacklogAndDoNotAccumulate(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite, func(config *Config) { config.MaxBacklog = 4 })
	f.sendOffers(newChain(closures, 1, 4)...)
	for sequence := range uint64(1000) {
		f.sendOffers(newStateOffer(sequence+1, fmt.Sprint(sequence)))
		f.RunFor(commitDelay / 10)
	}
	f.expectZones("999=")
	if len(f.inbox.streams.bySender[stateSender].backlog) > 2*maxStoredStates || len(f.attaches) != 1 {
		t.Errorf("%d states are stored after %d Attaches", len(f.inbox.streams.bySender[stateSender].backlog), len(f.attaches))
	}
}

func TestPayloadLastsAsLongAsItsClosure(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite)
	prune := func(staleness time.Duration) {
		for range 2 {
			f.RunFor(time.Second)
			f.inbox.PruneZonePayloads(f.Now, f.Now.Add(-staleness))
		}
	}
	f.sendOffers(newSafetyOffer(payloadSender, 1, []byte("a")), newSafetyOffer(payloadSender, 2, []byte("reopened")))
	prune(time.Minute)
	f.sendOffers(newStateOffer(1, "a", "b"))
	f.expectZones("a=a b=")
	f.sendOffers(newSafetyOffer(payloadSender, 3, []byte("b")))
	f.inbox.Commit(f.Now, Cursor{payloadSender: handleThrough(3)}, nil, nil)
	f.sendGap(&wire.Gap{Previous: newSerial(1), Sender: stateSender, Epoch: 1, First: 2, Last: 2})
	prune(0)
	f.sendOffers(newStateOffer(3, "b"))
	prune(0)
	f.expectZones("b=b")
	if len(f.inbox.zones.payloads.stored) != 1 {
		t.Errorf("%d payloads are stored, expected 1", len(f.inbox.zones.payloads.stored))
	}
}

func TestOnlySafetyMessagesAndGapsOfOtherSendersCountAsWaiting(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite)
	for index, step := range []struct {
		run      func()
		expected bool
	}{
		{func() {
			f.sendOffers(newStateOffer(1), newSafetyOffer(payloadSender, 1, nil), newOffer(closures, 0, 1, 1))
		}, false},
		{func() { f.sendOffers(newSafetyOffer(closures, 2, nil), newOffer(closures, 2, 3, 1)) }, true},
		{func() { f.commitThrough(2) }, false},
		{func() { f.sendGap(newGap(3, 4, 4)) }, true},
		{func() { f = openInbox(t, f.fs.Crash(nil), withSite) }, true},
		{func() { f.commitThrough(4) }, false},
	} {
		step.run()
		if f.inbox.GetZones().SafetyWaiting != step.expected {
			t.Errorf("SafetyWaiting after step %d is not %t", index, step.expected)
		}
	}
}

// encodeAsDelta replaces the payload of offer by its delta from base.
func encodeAsDelta(offer, base *wire.Offer) *wire.Offer {
	offer.Encoding, offer.Payload = wire.Delta, zonestate.AppendDelta(base.Header.ID.Serial.Append(nil), base.Payload, offer.Payload)
	return offer
}

func TestStateArrivesAsADeltaOrIsFetched(t *testing.T) {
	first := newStateOffer(1, "a", "b", "c")
	changedBase := newStateOffer(2, "e", "f", "g", "h")
	for name, base := range map[string]*wire.Offer{"unknown base": newStateOffer(9, "e", "f", "g"), "other bytes of the base": changedBase} {
		t.Run(name, func(t *testing.T) {
			f := openInbox(t, store.NewMemFS(), withSite)
			f.sendOffers(first, encodeAsDelta(newStateOffer(2, "a", "b", "c", "d"), first))
			f.expectClaims("delivered 1-2")
			f.expectZones("a= b= c= d=")
			third := newStateOffer(3, "e", "f", "g")
			f.sendOffers(encodeAsDelta(newStateOffer(3, "e", "f", "g"), base))
			f.expectClaims("")
			f.expectZones("a= b= c= d=")
			f.serveWant(third.Payload, third.Header.Size)
			f.expectZones("e= f= g=")
			f.sendOffers(encodeAsDelta(newStateOffer(4, "b", "c", "d"), third))
			f.expectZones("b= c= d=")
		})
	}
}

func TestClosuresWithEqualPayloadsKeepTheirContentTypes(t *testing.T) {
	f, data := openInbox(t, store.NewMemFS(), withSite), []byte("closed")
	state := zonestate.State{MaxStalenessMS: 2000, Closed: []string{"a", "b"}}
	closures := []struct{ zone, contentType, namedType string }{{"a", "text/plain", ""}, {"b", "text/csv", "text/csv"}, {"b", "text/html", "text/html"}}
	for index, closure := range closures {
		offer := newSafetyOffer(payloadSender, uint64(index+1), data)
		offer.Header.Subject, offer.Header.ContentType = closure.zone, closure.contentType
		f.sendOffers(offer)
		state.Payloads = append(state.Payloads, zonestate.Payload{Zone: closure.zone, SHA256: offer.Header.Digest.String(), NamedType: closure.namedType})
	}
	offer := newSafetyOffer(stateSender, 1, state.Encode())
	offer.Header.ContentType = zonestate.ContentType
	f.sendOffers(offer)
	for index, closure := range closures {
		if actual := f.inbox.GetZones().Payloads[index]; actual.ContentType != closure.contentType || string(actual.Data) != "closed" {
			t.Errorf("payload %d is %+v, expected the content type %s", index, actual, closure.contentType)
		}
	}
}
