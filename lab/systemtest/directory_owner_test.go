package systemtest

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const siteWithEveryRole = "{gateway: 3, relay: 2, robot: 3}"

// copyUnmarkedDisk returns the data directory of a node without its owner, as the first release wrote it.
func (f *testFleet) copyUnmarkedDisk(name string) *store.MemFS {
	disk := f.GetDisk(name).Clone()
	_ = disk.Remove(engine.OwnerFileName) // A golden disk has none.
	requireNoError(f.t, disk.SyncDirectory())
	return disk
}

func (f *testFleet) listFiles(disk store.FS) []string {
	names, err := disk.List()
	requireNoError(f.t, err)
	return names
}

func (f *testFleet) requireRefusal(name string, disk *store.MemFS, expectedText string) {
	f.t.Helper()
	namesBefore := f.listFiles(disk)
	if err := f.RestartOnDisk(name, disk); !errors.Is(err, engine.ErrForeignDirectory) || !strings.Contains(err.Error(), expectedText) {
		f.t.Fatalf("the start of %s returned %v, expected a refusal that contains %q", name, err, expectedText)
	}
	if names := f.listFiles(disk); !slices.Equal(names, namesBefore) {
		f.t.Fatalf("the refused directory has the files %v, expected %v", names, namesBefore)
	}
}

func TestEveryRoleRefusesTheDirectoryOfAnotherNode(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{siteWithEveryRole}})
	for _, prefix := range []string{"s00-robot", "s00-relay", "s00-gateway"} {
		names := f.listNodes(prefix)
		f.requireRefusal(names[1], f.GetDisk(names[0]).Crash(nil), "its owner is "+names[0])
	}
}

func TestDirectoryOwnerSurvivesOnlyARenewal(t *testing.T) {
	t.Parallel()
	change := func(*identity.Credentials) {}
	f := startFleet(t, fleetOptions{configure: func(config *engine.Config, _ *fleet.Authority) {
		config.Credentials = new(*config.Credentials)
		change(config.Credentials)
	}})
	disk := f.GetDisk(robot1).Clone()
	for _, change = range []func(*identity.Credentials){
		func(c *identity.Credentials) { c.Certificate.Index++ },
		func(c *identity.Credentials) { c.Certificate.PublicKey[0]++ },
		func(c *identity.Credentials) { c.Certificate.Site = "s01" },
		func(c *identity.Credentials) { c.Authority = make([]byte, len(c.Authority)) },
	} {
		f.requireRefusal(robot1, disk, "its owner is "+robot1)
	}
	change = func(c *identity.Credentials) { c.Certificate.NotAfter++; c.Certificate.Signature[0]++ }
	requireNoError(t, f.RestartOnDisk(robot1, disk))
}

func TestDirectoryThatStartsOnAFailingDiskGetsItsOwnerFirst(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	disk := store.NewMemFS()
	disk.SetReadOnly(true)
	requireNoError(t, f.RestartOnDisk(robot1, disk))
	id := f.publishMessage(protocol.Publish{})
	disk.SetReadOnly(false)
	f.waitUntil(settleTimeout, "the inbox has a segment", func() bool {
		return slices.ContainsFunc(f.listFiles(disk), func(name string) bool { return store.IsSegmentName("inbox", name) })
	})
	f.requireRefusal(robot2, disk.Crash(nil), "its owner is "+robot1)
	f.waitUntilDelivered(settleTimeout, id, robot1)
}

func TestOwnDirectoryWithoutAnIntactOwnerIsAdopted(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{siteWithEveryRole}})
	id := f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "site=s00"})
	for _, name := range []string{robot1, "s00-relay-0000", "s00-gateway-0000"} {
		content, damaged := storetest.ReadFile(t, f.GetDisk(name), engine.OwnerFileName), f.GetDisk(name).Clone()
		content[0]++
		storetest.WriteFile(t, damaged, engine.OwnerFileName, content)
		for _, disk := range []*store.MemFS{f.copyUnmarkedDisk(name), damaged} {
			requireNoError(t, f.RestartOnDisk(name, disk))
			f.waitUntilReady(name)
			f.Run(time.Second)
			f.requireRefusal(robot2, disk.Crash(nil), "its owner is "+name)
		}
		f.requireLog(formatIDs(id), name)
	}
}

func TestUnmarkedDirectoryOfAnotherRoleSiteOrFleetIsRefused(t *testing.T) {
	t.Parallel()
	isOtherFleet := false
	f := startFleet(t, fleetOptions{sites: []string{siteWithEveryRole, siteWithEveryRole}, configure: func(config *engine.Config, _ *fleet.Authority) {
		if isOtherFleet {
			other := config.Rosters[0].CloneNextVersion()
			for index := range other.Members {
				other.Members[index].PublicKey[0]++
			}
			config.Rosters = slices.Replace(slices.Clone(config.Rosters), 0, 1, other)
		}
	}})
	const gateway, relay = "s00-gateway-0000", "s00-relay-0000"
	onlyLedger := f.copyUnmarkedDisk(gateway)
	for _, site := range []string{"s00", "s01"} { // Nodes store a roster or a relay list only after a change.
		f.mustCall(site, protocol.Request{Operation: &protocol.DeclareZones{Zones: []string{"added"}}})
	}
	f.Run(settleTimeout) // A relay announces its first list 5 s after its start.
	relayDisk := f.copyUnmarkedDisk(relay)
	f.requireRefusal(robot1, onlyLedger, "ledger of a gateway")
	f.requireRefusal(robot1, f.copyUnmarkedDisk("s01-robot-0000"), "relay list of the site of s01-gateway")
	f.requireRefusal(relay, f.copyUnmarkedDisk("s01-relay-0000"), "roster of site s01")
	isOtherFleet = true
	f.requireRefusal(relay, relayDisk, "another fleet's roster")
	f.requireRefusal(gateway, onlyLedger, "another fleet's roster")
}
