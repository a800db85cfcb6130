package handshake

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// extensionFields has the fields of identity.Capabilities by bit, as in the table of docs/reference/link-protocol.md.
var extensionFields = []string{
	"HasStallReports", "HasStateDeltas", "HasFlightLimits", "HasOfferBatches", "HasPayloadDeltas", "HasResults", "HasParity", "HasPositions",
	"HasRenewals", "HasStatusLimit",
}

func setExtensions(capabilities *identity.Capabilities, extensions uint64) {
	for bit, name := range extensionFields {
		reflect.ValueOf(capabilities).Elem().FieldByName(name).SetBool(extensions>>bit&1 != 0)
	}
}

func TestEachExtensionKeepsItsBit(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[identity.Capabilities]()) {
		if !strings.HasPrefix(field.Name, "Has") {
			continue
		}
		var capabilities identity.Capabilities
		reflect.ValueOf(&capabilities).Elem().FieldByIndex(field.Index).SetBool(true)
		if actual, bit := encodeExtensions(&capabilities), slices.Index(extensionFields, field.Name); bit < 0 || actual != 1<<bit {
			t.Errorf("%s is encoded as %#b, and has the index %d in extensionFields", field.Name, actual, bit)
		}
	}
}

func TestBothSidesGetTheCommonExtensions(t *testing.T) {
	all := uint64(1)<<len(extensionFields) - 1
	for leafSet := range all + 1 {
		for _, relaySet := range []uint64{all, leafSet >> 1} {
			leaf, gateway := newLocal(t, "robot", identity.Leaf, 0x11), newLocal(t, "gateway", identity.Gateway, 0x21)
			setExtensions(leaf.Capabilities, leafSet)
			setExtensions(gateway.Capabilities, relaySet)
			attempt, err := leaf.Initiate(1)
			storetest.Require(t, err)
			request, err := gateway.ReadRequest(attempt.Datagram)
			storetest.Require(t, err)
			reply, _, err := request.Accept(2, testGrant)
			storetest.Require(t, err)
			result, err := attempt.Finish(reply, "gateway")
			storetest.Require(t, err)
			atRelay, atLeaf := encodeExtensions(&request.Peer.Capabilities), encodeExtensions(&result.Peer.Capabilities)
			if expected := leafSet & relaySet; atRelay != expected || atLeaf != expected {
				t.Fatalf("the sets %#b and %#b give %#b at the relay and %#b at the leaf, expected %#b", leafSet, relaySet, atRelay, atLeaf, expected)
			}
		}
	}
}

func TestEachRelayLearnsWhetherItsPeerFencesRefusals(t *testing.T) {
	for flags := range 4 {
		relay, gateway := newLocal(t, "relay", identity.Relay, 0x11), newLocal(t, "gateway", identity.Gateway, 0x21)
		relay.Capabilities.FencesRefusals, gateway.Capabilities.FencesRefusals = flags&1 != 0, flags&2 != 0
		attempt, err := relay.Initiate(1)
		storetest.Require(t, err)
		request, err := gateway.ReadRequest(attempt.Datagram)
		storetest.Require(t, err)
		reply, _, err := request.Accept(2, testGrant)
		storetest.Require(t, err)
		result, err := attempt.Finish(reply, "gateway")
		storetest.Require(t, err)
		actual := [2]bool{request.Peer.Capabilities.FencesRefusals, result.Peer.Capabilities.FencesRefusals}
		if expected := [2]bool{flags&1 != 0, flags&2 != 0}; actual != expected {
			t.Errorf("FencesRefusals of the initiator and the responder is read as %v, expected %v", actual, expected)
		}
	}
}
