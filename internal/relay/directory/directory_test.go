package directory

import (
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/internal/transport/link"
)

type testNeighbor struct {
	role  identity.Role
	types []wire.Type
}

func (n *testNeighbor) Peer() *identity.Certificate { return &identity.Certificate{Role: n.role} }
func (n *testNeighbor) Send(_ link.Class, parts ...[]byte) {
	n.types = append(n.types, wire.GetType(parts[0]))
}

// requireMessages checks the types that were sent since the last call.
func (n *testNeighbor) requireMessages(t *testing.T, expected ...wire.Type) {
	t.Helper()
	if !slices.Equal(n.types, expected) {
		t.Fatalf("the neighbor got the message types %v, expected %v", n.types, expected)
	}
	n.types = nil
}

func newRoster(site string, version uint64) *roster.Roster {
	return &roster.Roster{Site: site, Version: version, Members: []roster.Member{
		{Name: site + "-gateway", Class: "gateway", Role: identity.Gateway},
		{Name: "robot", Class: "robot", Role: identity.Leaf},
		{Name: site + "-removed", Class: "robot", Role: identity.Leaf, Removed: true},
	}}
}

func openDirectory(t *testing.T, role identity.Role, disk store.FS) (*Directory, *storetest.Driver) {
	driver, genesis := storetest.NewDriver(), []*roster.Roster{newRoster("s00", 1), newRoster("s01", 1)}
	directory, err := Open(&identity.Certificate{Name: "self", Site: "s00", Role: role}, genesis, store.Config{FS: disk, Submit: driver.Submit})
	storetest.Require(t, err)
	driver.Advance = directory.Advance
	return directory, driver
}

func encodeRoster(site string, version uint64) []byte {
	return newRoster(site, version).Append([]byte{byte(wire.TypeRoster)})
}

func TestNewerRosterIsRequestedFromOneNeighborAtATimeAndAnnounced(t *testing.T) {
	directory, driver := openDirectory(t, identity.Relay, store.NewMemFS())
	directory.Advance(driver.Now)
	first, second := &testNeighbor{role: identity.Relay}, &testNeighbor{role: identity.Relay}
	announcement := wire.RosterVersions{{Site: "s00", Version: 2}, {Site: "s02", Version: 5}}.AppendAs(nil, wire.TypeRosterVersions)
	for _, neighbor := range []*testNeighbor{first, second} {
		directory.HandleUp(neighbor)
		storetest.Require(t, directory.HandleMessage(driver.Now, neighbor, announcement))
	}
	first.requireMessages(t, wire.TypeRosterVersions, wire.TypeRosterRequest)
	second.requireMessages(t, wire.TypeRosterVersions)
	directory.HandleDown(first)
	now, wasBehind := driver.Now.Add(requestTimeout+1), directory.IsBehind()
	storetest.Require(t, directory.HandleMessage(now, second, announcement))
	storetest.Require(t, directory.HandleMessage(now, second, encodeRoster("s00", 2)))
	directory.Advance(now)
	first.requireMessages(t)
	second.requireMessages(t, wire.TypeRosterRequest, wire.TypeRosterVersions)
	if !wasBehind || directory.IsBehind() {
		t.Errorf("IsBehind was %v before the roster and is %v after it", wasBehind, directory.IsBehind())
	}
	if len(directory.Sites()) != 3 || len(directory.Rosters()) != 1 {
		t.Errorf("a relay has the sites %v and %d rosters, expected three sites and its own roster", directory.Sites(), len(directory.Rosters()))
	}
}

func TestGatewayTakesNoRosterFromAnotherRole(t *testing.T) {
	directory, driver := openDirectory(t, identity.Gateway, store.NewMemFS())
	if err := directory.HandleMessage(driver.Now, &testNeighbor{role: identity.Relay}, encodeRoster("s00", 2)); err == nil || directory.Get("s00").Version != 1 {
		t.Errorf("error %v and version %d, expected a rejection and version 1", err, directory.Get("s00").Version)
	}
}

func TestNewestRosterSurvivesAPowerLoss(t *testing.T) {
	disk := store.NewMemFS()
	directory, driver := openDirectory(t, identity.Gateway, disk)
	directory.Update(newRoster("s01", 3))
	directory.Update(newRoster("s01", 2))
	driver.RunFor(digestInterval)
	directory, _ = openDirectory(t, identity.Gateway, disk.Crash(nil))
	if directory.Get("s01").Version != 3 {
		t.Errorf("the version is %d, expected 3", directory.Get("s01").Version)
	}
}

func TestAuthorizeAcceptsOnlyCurrentMembers(t *testing.T) {
	directory, _ := openDirectory(t, identity.Gateway, store.NewMemFS())
	storetest.Require(t, directory.Authorize(&identity.Certificate{Site: "s00", Index: 1, Name: "robot", Role: identity.Leaf}))
	for expected, certificate := range map[string]*identity.Certificate{
		"does not serve site":     {Site: "s02", Index: 1, Name: "robot", Role: identity.Leaf},
		"is not in version 1":     {Site: "s00", Index: 3, Name: "robot", Role: identity.Leaf},
		"was removed":             {Site: "s00", Index: 2, Name: "s00-removed", Role: identity.Leaf},
		"does not match member 1": {Site: "s00", Index: 1, Name: "robot", Role: identity.Gateway},
		"does not match member 0": {Site: "s00", Name: "s00-gateway", Role: identity.Gateway, PublicKey: identity.PublicKey{1}},
	} {
		if err := directory.Authorize(certificate); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}

func TestOnlyAGatewayOfAnotherSiteNeedsAUniqueName(t *testing.T) {
	directory, _ := openDirectory(t, identity.Gateway, store.NewMemFS())
	namesake := &identity.Certificate{Site: "s01", Index: 1, Name: "robot", Role: identity.Leaf}
	storetest.Require(t, directory.Authorize(namesake))
	next := directory.Get("s01").CloneNextVersion()
	next.Members[1].Role, namesake.Role = identity.Gateway, identity.Gateway
	directory.Update(next)
	if err := directory.Authorize(namesake); err == nil || !strings.Contains(err.Error(), "members of several sites") {
		t.Errorf("the error for a gateway is %v, expected one about its name", err)
	}
}
