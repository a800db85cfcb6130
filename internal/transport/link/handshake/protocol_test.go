package handshake

import (
	"errors"
	"math"
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func expectProtocolError(t *testing.T, expected ProtocolError, err error) {
	t.Helper()
	if actual, found := errors.AsType[*ProtocolError](err); !found || *actual != expected {
		t.Errorf("error is %v, expected %v", err, &expected)
	}
}

func newScannerAndGateway(t *testing.T) (scanner, gateway *Local) {
	scanner, gateway = newLocal(t, "scanner", identity.Relay, 0x11), newLocal(t, "gateway", identity.Gateway, 0x21)
	scanner.Protocol, gateway.Protocol = wire.RelayProtocol, wire.RelayProtocol
	return scanner, gateway
}

// The releases without a version send what a leaf sends: 77f2f04 no optional field, and the later two a software version.
func TestRequestOfAReleasedRelayIsRefused(t *testing.T) {
	for _, softwareVersion := range []string{"", "0865a17"} {
		scanner, gateway := newScannerAndGateway(t)
		scanner.Capabilities.SoftwareVersion = softwareVersion
		payload := scanner.Capabilities.AppendMachineID(scanner.Capabilities.AppendSoftwareVersion(scanner.encodeHello(&scanner.Credentials.Certificate, 1)))
		attempt := &Attempt{local: scanner, payload: payload}
		storetest.Require(t, attempt.writeRequest())
		request, err := gateway.ReadRequest(attempt.Datagram)
		storetest.Require(t, err)
		storetest.Require(t, request.Verify())
		expectProtocolError(t, ProtocolError{Peer: "scanner", Site: "s", OwnVersion: wire.RelayProtocol}, request.CheckProtocol())
	}
}

func TestAcceptingReplyOfAReleasedGatewayIsRefused(t *testing.T) {
	scanner, gateway := newScannerAndGateway(t)
	attempt, err := scanner.Initiate(1)
	storetest.Require(t, err)
	request, err := gateway.ReadRequest(attempt.Datagram)
	storetest.Require(t, err)
	request.Peer.Certificate.Role = identity.Leaf // A released gateway gives every initiator the reply of a leaf.
	reply, _, err := request.Accept(2, testGrant)
	storetest.Require(t, err)
	_, err = attempt.Finish(reply, "gateway")
	expectProtocolError(t, ProtocolError{Peer: "gateway", Site: "s", OwnVersion: wire.RelayProtocol}, err)
}

func TestProtocolRejectionIsNotTruncated(t *testing.T) {
	reason := (&ProtocolError{PeerVersion: math.MaxUint16, OwnVersion: math.MaxUint16}).formatReason()
	if len(reason) > maxReasonBytes {
		t.Errorf("reason %q has %d bytes, expected at most %d", reason, len(reason), maxReasonBytes)
	}
}
