package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The code of 0865a17 has computed these nonces.
func TestNoncesEqualThoseOfTheSecondRelease(t *testing.T) {
	for expected, operation := range map[uint64]Operation{
		0xf7c166dcdb3bca59: &Publish{Sender: "s00/a", To: "class=robot", Size: 1, Payload: []byte("x")},
		0xa73795cb11915dbe: &Publish{Sender: "s00/a", Require: "a=b", Threshold: Threshold{Count: 2}, Retention: time.Hour, Subject: "s", IfLatest: "none", After: "j", IdempotencyKey: "k", ResendOf: "r"},
		0x254bda71a8ab55e2: &Expire{},
		0x9958f9607a719208: &SetPositions{Positions: map[string][]string{"r": {"z"}}},
		0x507be787b94987c4: &SetPositions{Source: "s", SourceSequence: new(uint64(1)), TTL: new(time.Second)},
		0x80cac776a44d2c05: &Immobilize{Name: "r", Reason: "parked", Duration: time.Hour},
		0xb5b4ef4c0047491b: &SetLabels{Name: "r", Set: map[string]string{"a": "b"}, Delete: []string{"c"}},
		0xb25c2ff41a12b703: &Enroll{Name: "r", Class: "robot"},
		0xdccea137b01586a9: &EnrollBatch{Members: []Enroll{{Name: "r"}}, RemovedFrom: "s01"},
		0xc5a3932dc78797e3: &Remove{Name: "r", IsOffSite: true},
		0x61dc3fa2f8404533: &DeclareZones{},
		0x7f52d720f8e66c73: &SetVoters{Names: []string{"g"}},
		0x7d020e04f3ef26c9: &AddSite{},
		0xa0456241f6fc0ffe: &RevokeToken{ID: "t"},
		0x7a57a0d6662b0455: &CloseZone{Zone: "z", Holder: "door"},
		0x09c4b32c8d23d82f: &ReleaseZone{Zone: "z", Holder: "door"},
		0x437be768eaf82c29: &SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}, Classes: map[string]roster.ClassSettings{"robot": {ZoneState: true}}}},
		0x0108abea8e2c134c: &AddSite{Roster: &roster.Roster{Site: "s01", Version: 1, Members: []roster.Member{{Name: "g", Class: "gateway"}}, Settings: roster.Settings{RobotClasses: []string{"robot"}}}},
	} {
		reading := Time{Timeline: 1, Upper: 2}
		request := &Request{
			Nonce: 1, Caller: "token", IssuedAt: reading, ArrivedAt: reading, ArrivalSpan: 1, CallTime: 1, CallReading: reading, TokenID: "t", Operation: operation,
		}
		if actual := ComputeNonce("call", request); actual != expected {
			t.Errorf("the nonce of %T is %#x, expected %#x", operation, actual, expected)
		}
	}
}

// The code of 77f2f04 has computed these nonces.
func TestNoncesForASiteWithoutSettingsEqualThoseOfTheFirstRelease(t *testing.T) {
	for expected, operation := range map[uint64]Operation{
		0xf88b17b91aed3714: &Publish{Sender: "s00/a", To: "class=robot", Size: 1, Payload: []byte("x")},
		0xece3f949c8f85f40: &Publish{Sender: "s00/a", Require: "a=b", Threshold: Threshold{Count: 2}, Retention: time.Hour, Subject: "s", IfLatest: "none", IdempotencyKey: "k"},
		0x2f1e14394209c15e: &Expire{},
		0xb6df349ed054474a: &SetPositions{Positions: map[string][]string{"r": {"z"}}},
		0xaf01a8732c234b8e: &Immobilize{Name: "r", Reason: "parked", Duration: time.Hour},
		0xa501568858285c0b: &SetLabels{Name: "r", Delete: []string{"c"}},
		0xf300a10ded191d51: &Enroll{Name: "r", Class: "robot"},
		0x9758e72a083e0cb2: &Remove{Name: "r"},
		0x1faa858c007ceffd: &DeclareZones{},
		0x39b1bcdcc0c4bcdb: &SetVoters{Names: []string{"g"}},
		0x6c8605adc5d4910a: &RevokeToken{ID: "t"},
		0x046dece6b2404675: &AddSite{Roster: &roster.Roster{Site: "s01", Version: 1, Members: []roster.Member{{Name: "g", Class: "gateway"}}}},
	} {
		before, after := newCallCopy(operation, "s00"), newCallCopy(operation, "s01")
		if before.Nonce != expected || after.AlternateNonce != expected {
			t.Errorf("the nonces of %T are %#x and %#x, expected %#x", operation, before.Nonce, after.AlternateNonce, expected)
		}
		expectEqual(t, "nonce with settings", ComputeNonce("call", after), after.Nonce)
		expectEqual(t, "alternate nonce without settings", after.Nonce, before.AlternateNonce)
	}
}

// newCallCopy returns the request to s00 of an upgraded gateway in whose rosters only siteWithoutSettings lacks settings.
func newCallCopy(operation Operation, siteWithoutSettings string) *Request {
	request, rosters := &Request{Caller: "token", Operation: operation}, []*roster.Roster{{Site: "s00"}, {Site: "s01"}}
	for _, site := range rosters {
		if site.Site != siteWithoutSettings {
			site.Settings.RobotClasses = []string{"robot"}
		}
	}
	request.SetNonces("call", "s00", rosters)
	return request
}

func newFirstReleaseCopy(operation Operation) *Request {
	return &Request{Nonce: newCallCopy(operation, "s00").Nonce, Caller: "token", Operation: operation}
}

func TestCopiesOfAPublishThroughDifferentReleasesAreOneMessage(t *testing.T) {
	publish := newPublish("class=robot")
	copies := []*Request{newFirstReleaseCopy(publish), newCallCopy(publish, "s00"), newCallCopy(publish, "s01"), newCallCopy(publish, "")}
	cancellation := newCallCopy(publish, "")
	cancellation.Operation = &CancelCall{}
	for _, first := range copies {
		for _, second := range copies {
			f, _ := newUpgradedFixture(t)
			id := f.mustSubmit(first).entry.getID()
			f.restoreFromSnapshot()
			expectEqual(t, "ID", id, f.mustSubmit(second).entry.getID())
			f.submitRequest(cancellation)
			expectEqual(t, "ID after a cancellation", id, f.mustSubmit(second).entry.getID())
		}
	}
}

func TestAlternateNonceCountsOnlyUnderTheRevisedRules(t *testing.T) {
	f, publish := newFixture(t), newPublish("class=robot")
	id := f.mustSubmit(newCallCopy(publish, "s00")).entry.getID()
	first := f.mustSubmit(&Request{Nonce: 1, Operation: publish}).entry.getID()
	if f.mustSubmit(&Request{Nonce: 2, AlternateNonce: 1, Operation: publish}).entry.getID() == first || len(f.nonceAliases.publishes.queue) > 0 {
		t.Error("the ledger used AlternateNonce, which a voter of an earlier release ignores")
	}
	f.stampAndApply(&command{Upgrade: &roster.Settings{RobotClasses: []string{"robot"}}})
	expectEqual(t, "ID after the switch", id, f.mustSubmit(newCallCopy(publish, "")).entry.getID())
}

func TestCopyThroughTheFirstReleaseRestoresNoImmobilization(t *testing.T) {
	f, _ := newUpgradedFixture(t)
	statement := &Immobilize{Name: "s00-robot-0", Reason: "parked", Duration: time.Hour}
	f.mustSubmit(newCallCopy(statement, ""))
	f.mustSubmit(&Request{Operation: &Immobilize{Name: statement.Name}})
	f.mustSubmit(newFirstReleaseCopy(statement))
	expectEqual(t, "immobilization", nil, f.members.states[robot0].Immobilization)
}

func TestCopyThroughTheFirstReleaseRestoresNoPosition(t *testing.T) {
	f, _ := newUpgradedFixture(t)
	report := &SetPositions{Positions: map[string][]string{"s00-robot-0": {"z1"}}}
	f.mustSubmit(newCallCopy(report, ""))
	f.restoreFromSnapshot()
	f.setPosition("s00-robot-0", "z0")
	f.mustSubmit(newFirstReleaseCopy(report))
	expectEqual(t, "zones", []string{"z0"}, f.members.states[robot0].Zones)
}

func TestFrequentCallsEvictNoAliasOfAnotherOperation(t *testing.T) {
	operations := []Operation{newPublish("class=robot"), &SetPositions{}, &Immobilize{}}
	for _, frequent := range operations[:2] {
		f, _ := newUpgradedFixture(t)
		for _, operation := range operations {
			f.resolveNonce(&command{Request: newCallCopy(operation, "")})
		}
		for count := range uint64(maxNonceCount) {
			f.resolveNonce(&command{Request: &Request{Nonce: 2*count + 1, AlternateNonce: 2*count + 2, Operation: frequent}})
		}
		f.restoreFromSnapshot()
		for _, operation := range operations {
			if hasAlias := f.nonceAliases.findNonce(newFirstReleaseCopy(operation).Nonce) != 0; hasAlias != (operation != frequent) {
				t.Errorf("after many calls of %T, hasAlias of %T is %t", frequent, operation, hasAlias)
			}
		}
	}
}

func TestCopyThroughTheSecondReleaseToASiteWithoutSettingsIsOneMessage(t *testing.T) {
	f, first := newFixture(t), newCallCopy(newPublish("class=robot"), "s00")
	second := &Request{Nonce: ComputeNonce("call", first), Operation: first.Operation}
	var symptom error
	if f.mustSubmit(first).entry.getID() != f.mustSubmit(second).entry.getID() {
		symptom = errors.New("both copies of one call are executed")
	}
	knownbug.ExpectFailure(t, "batch10-4", symptom)
}
