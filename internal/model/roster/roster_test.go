package roster

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/kernwick/kernwick/internal/model/identity"
)

func newTestRoster(site string) *Roster {
	address := netip.MustParseAddrPort("127.0.0.1:7000")
	return &Roster{
		Site: site, Version: 3, Zones: []string{"a", "b"}, Voters: []Voter{{Site: site}},
		RevokedTokens: []RevokedToken{{ID: "token", NotAfter: 9}},
		Members: []Member{
			{Name: site + "-gateway", Class: "gateway", Role: identity.Gateway, Address: address, BytesPerSecond: 100},
			{Name: site + "-relay", Class: "scanner", Role: identity.Relay, Address: address, BytesPerSecond: 5},
			{Name: "r0", Class: "robot", Removed: true},
			{Name: "r0", Class: "robot", Labels: map[string]string{"ring": "1", "model": "m"}, InitialZones: []string{"a"}},
			{Name: "r1", Class: "robot", Labels: map[string]string{"ring": "2"}, PublicKey: identity.PublicKey{7}},
			{Name: "old", Class: "gateway", Role: identity.Gateway, Address: address, Removed: true},
		},
	}
}

func TestFindSkipsRemovedMembers(t *testing.T) {
	r := newTestRoster("s0")
	if index, found := r.Find("r0"); !found || index != 3 {
		t.Errorf("r0 has index %d, expected 3", index)
	}
	_, isLive := r.Find("old")
	if _, isKnown := r.FindLatest("old"); isLive || !isKnown {
		t.Errorf("removed member: live %t, known %t", isLive, isKnown)
	}
}

func TestListRelaysAddsGatewaysOfTheFollowingSites(t *testing.T) {
	var rosters []*Roster
	for _, site := range []string{"s4", "s0", "s3", "s1", "s2"} {
		rosters = append(rosters, newTestRoster(site))
	}
	var actual []string
	for _, relay := range ListRelays("s3", rosters) {
		actual = append(actual, fmt.Sprint(relay.Name, "=", relay.Weight))
	}
	if expected := []string{"s3-gateway=100", "s3-relay=5", "s4-gateway=0", "s0-gateway=0", "s1-gateway=0"}; !slices.Equal(actual, expected) {
		t.Errorf("relays are %v, expected %v", actual, expected)
	}
}

func TestVotersOfALargeSiteHaveTheLeastWeight(t *testing.T) {
	for name, test := range map[string]struct{ rates, expectedWeights []uint64 }{
		"five gateways": {[]uint64{9, 9, 9, 9, 9}, []uint64{9, 9, 9, 9, 9}},
		"eight":         {[]uint64{9, 9, 9, 9, 9, 9, 9, 9}, []uint64{1, 1, 1, 9, 9, 9, 9, 9}},
		"eleven":        {[]uint64{9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9}, []uint64{1, 1, 1, 1, 1, 9, 9, 9, 9, 9, 9}},
		"fast voters":   {[]uint64{90, 90, 90, 9, 9, 9, 9, 9}, []uint64{1, 90, 90, 9, 9, 9, 9, 9}},
	} {
		site := &Roster{Site: "s0", Voters: []Voter{{"s0", 4}, {"s0", 3}, {"s0", 2}, {"s0", 1}, {"s0", 0}}}
		for index, rate := range test.rates {
			site.Members = append(site.Members, Member{Name: fmt.Sprintf("g%02d", index), Role: identity.Gateway, BytesPerSecond: rate})
		}
		var weights []uint64
		for _, relay := range ListRelays("s0", []*Roster{site}) {
			weights = append(weights, relay.Weight)
		}
		if !slices.Equal(weights, test.expectedWeights) {
			t.Errorf("%s: weights are %v, expected %v", name, weights, test.expectedWeights)
		}
	}
}

func TestValidateNamesTheProblem(t *testing.T) {
	if err := newTestRoster("s0").Validate(); err != nil {
		t.Fatal(err)
	}
	for expected, change := range map[string]func(*Roster){
		`"r0" occurs twice`:   func(r *Roster) { r.Members[4].Name = "r0" },
		`zone "c" is not`:     func(r *Roster) { r.Members[4].InitialZones = []string{"c"} },
		`"site" is built in`:  func(r *Roster) { r.Members[4].Labels["site"] = "x" },
		`value "two words"`:   func(r *Roster) { r.Members[4].Labels["a"] = "two words" },
		"address is required": func(r *Roster) { r.Members[4].Role = identity.Relay },
		"has 0 voters":        func(r *Roster) { r.Voters = nil },
	} {
		r := newTestRoster("s0")
		change(r)
		if err := r.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
}

func TestEncodingRoundTrip(t *testing.T) {
	expected, actual := newTestRoster("s0"), &Roster{}
	if err := actual.Decode(expected.Append(nil)); err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(expected, actual, cmpopts.EquateComparable(netip.AddrPort{})); difference != "" {
		t.Error(difference)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(newTestRoster("s0").Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Roster
		if first.Decode(data) != nil {
			return
		}
		if err := second.Decode(first.Append(nil)); err != nil || !bytes.Equal(first.Append(nil), second.Append(nil)) {
			t.Fatalf("encoding is not stable: %v", err)
		}
	})
}
