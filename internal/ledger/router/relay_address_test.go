package router

import (
	"net/netip"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestOnlyTheOwnRegistrationOfARelayGetsItsAddress(t *testing.T) {
	f := newFixture(t)
	f.announceLeader(f.voters[0], 1)
	for member, expected := range map[memberset.Index]netip.AddrPort{f.relay.credentials.Certificate.Index: f.relay.Address, 9: {}} {
		request := ledger.EncodeRequest(&ledger.Request{Operation: &ledger.Register{Member: member}})
		f.sendMessage(f.relay, wire.Envelope{Site: testSite, Call: uint64(member)}.AppendPrefix(nil, wire.TypeCall), request)
		if _, forwarded := f.requireCall(f.voters[0]); forwarded.Operation.(*ledger.Register).RelayAddress != expected {
			t.Errorf("the registration of member %d is %+v, expected the relay address %v", member, forwarded.Operation, expected)
		}
	}
}
