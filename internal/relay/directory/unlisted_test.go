package directory

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

type unlistedNeighbor struct {
	testNeighbor
	certificate identity.Certificate
}

func (n *unlistedNeighbor) Peer() *identity.Certificate { return &n.certificate }

func TestUnlistedGatewaysExcludeOtherRolesAndKnownMembers(t *testing.T) {
	directory, _ := openDirectory(t, identity.Gateway, store.NewMemFS())
	for _, certificate := range []*identity.Certificate{
		{Site: "s00", Index: 3, Name: "added", Role: identity.Relay},
		{Site: "s00", Index: 2, Name: "s00-removed", Role: identity.Gateway},
		{Site: "s00", Index: 3, Name: "s01-gateway", Role: identity.Gateway},
		{Site: "s02", Index: 3, Name: "added", Role: identity.Relay},
		{Site: "s02", Index: 3, Name: "s01-gateway", Role: identity.Gateway},
	} {
		if NewUnlistedGateways(directory).AcceptsCertificate(certificate) {
			t.Errorf("certificate %+v is accepted", certificate)
		}
	}
}

func TestUnlistedGatewayMayReuseANameOfItsSite(t *testing.T) {
	directory, _ := openDirectory(t, identity.Gateway, store.NewMemFS())
	certificate := &identity.Certificate{Site: "s01", Index: 9, Name: "s01-gateway", Role: identity.Gateway}
	if !NewUnlistedGateways(directory).AcceptsCertificate(certificate) {
		t.Errorf("certificate %+v is rejected", certificate)
	}
}

func TestRosterNeedsTwoUnlistedGatewaysThatAgree(t *testing.T) {
	directory, _ := openDirectory(t, identity.Gateway, store.NewMemFS())
	unlisted := NewUnlistedGateways(directory)
	first := &unlistedNeighbor{certificate: identity.Certificate{Site: "s00", Index: 3, Name: "first", Role: identity.Gateway, PublicKey: identity.PublicKey{1}}}
	second := &unlistedNeighbor{certificate: identity.Certificate{Site: "s00", Index: 4, Name: "second", Role: identity.Gateway, PublicKey: identity.PublicKey{2}}}
	unlisted.HandleUp(first)
	unlisted.HandleUp(second)
	storetest.Require(t, unlisted.HandleMessage(first, wire.RosterVersions{{Site: "s00"}}.AppendAs(nil, wire.TypeRosterRequest)))
	first.requireMessages(t)
	for index, step := range []struct {
		sender                   Neighbor
		version, expectedVersion uint64
	}{{first, 9, 1}, {first, 9, 1}, {second, 5, 1}, {first, 5, 5}} {
		storetest.Require(t, unlisted.HandleMessage(step.sender, encodeRoster("s00", step.version)))
		if version := directory.Get("s00").Version; version != step.expectedVersion {
			t.Fatalf("step %d: the version is %d, expected %d", index, version, step.expectedVersion)
		}
	}
}
