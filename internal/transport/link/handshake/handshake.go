// Package handshake authenticates two nodes in one round trip with
// Noise_IX_25519_AESGCM_SHA256, and encrypts their packets afterwards.
package handshake

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/flynn/noise"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

const (
	prologue    = "kernwick link v1"
	prefixBytes = 5
	keyBytes    = 32
	// MinRequestBytes is the length of a request without its payload.
	MinRequestBytes = prefixBytes + 2*keyBytes
	// maxReasonBytes bounds the text of a rejection.
	maxReasonBytes = 120
)

// ErrUnauthenticated is returned for a reply that fails decryption. The Attempt remains usable.
var ErrUnauthenticated = errors.New("handshake reply failed authentication")

// RejectionError is the answer of an authenticated peer that refuses the link.
type RejectionError struct {
	// Peer is the name of the responder.
	Peer string
	// Reason may be truncated.
	Reason string
}

func (e *RejectionError) Error() string { return "rejected by " + e.Peer + ": " + e.Reason }

// Local is this node's part in handshakes.
type Local struct {
	Credentials  *identity.Credentials
	Capabilities *identity.Capabilities
	Random       io.Reader
	WallTime     func() time.Time
	// ListDelegations returns the issuers of a site's leaves. It may be nil.
	ListDelegations func(site string) []identity.Delegation
	// Protocol has no effect on a leaf.
	Protocol wire.ProtocolVersion
	// staticKey is Credentials.PrivateKey, from the first handshake on.
	staticKey *ecdh.PrivateKey
}

// Peer is what the other node presented.
type Peer struct {
	Certificate  identity.Certificate
	Capabilities identity.Capabilities
	protocol     wire.ProtocolVersion
}

func (l *Local) newState(isInitiator bool, random io.Reader) (*noise.HandshakeState, error) {
	if l.staticKey == nil {
		var err error
		if l.staticKey, err = ecdh.X25519().NewPrivateKey(l.Credentials.PrivateKey[:]); err != nil {
			return nil, err
		}
	}
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(&x25519{keys: []*ecdh.PrivateKey{l.staticKey}}, noise.CipherAESGCM, noise.HashSHA256),
		Pattern:       noise.HandshakeIX,
		Initiator:     isInitiator,
		Prologue:      []byte(prologue),
		Random:        random,
		StaticKeypair: noise.DHKey{Private: l.Credentials.PrivateKey[:], Public: l.Credentials.Certificate.PublicKey[:]},
	})
}

// encodeHello returns the fields that start both payloads.
func (l *Local) encodeHello(own *identity.Certificate, id ConnectionID) []byte {
	return l.Capabilities.Append(own.Append(binary.BigEndian.AppendUint32(nil, uint32(id))))
}

func readHello(reader *codec.Reader) (ConnectionID, Peer) {
	var id [4]byte
	copy(id[:], reader.Fixed(len(id)))
	peer := Peer{Certificate: identity.ReadCertificate(reader), Capabilities: identity.ReadCapabilities(reader)}
	return ConnectionID(binary.BigEndian.Uint32(id[:])), peer
}

func (l *Local) verifyPeer(peer *Peer, state *noise.HandshakeState) error {
	if !bytes.Equal(state.PeerStatic(), peer.Certificate.PublicKey[:]) {
		return fmt.Errorf("handshake key differs from the key in the certificate of %q", peer.Certificate.Name)
	}
	if peer.Capabilities.MaxFormat < message.FormatV1 || peer.Capabilities.BytesPerSecond == 0 {
		return fmt.Errorf("capabilities with format %d and rate %d must have positive values",
			peer.Capabilities.MaxFormat, peer.Capabilities.BytesPerSecond)
	}
	var delegations []identity.Delegation
	if l.ListDelegations != nil && peer.Certificate.Role == identity.Leaf {
		delegations = l.ListDelegations(peer.Certificate.Site)
	}
	err := l.Credentials.GetTrust().VerifyCertificate(&peer.Certificate, delegations)
	if err == nil {
		err = peer.Certificate.CheckExpiry(l.WallTime())
	}
	if err != nil {
		return fmt.Errorf("authentication failed: %w", err)
	}
	return nil
}

// Attempt is the initiator's side of one handshake.
type Attempt struct {
	// Datagram is the request. It may be sent several times.
	Datagram []byte
	local    *Local
	// state is nil once a reply has changed it. The ephemeral key and the payload of the request restore it.
	state        *noise.HandshakeState
	ephemeralKey [keyBytes]byte
	payload      []byte
}

// Initiate starts a handshake whose reply and packets will carry id.
func (l *Local) Initiate(id ConnectionID) (*Attempt, error) {
	attempt := &Attempt{local: l, payload: l.buildRequestPayload(id)}
	if _, err := io.ReadFull(l.Random, attempt.ephemeralKey[:]); err != nil {
		return nil, err
	}
	return attempt, attempt.writeRequest()
}

func (a *Attempt) writeRequest() (err error) {
	if a.state, err = a.local.newState(true, bytes.NewReader(a.ephemeralKey[:])); err == nil {
		a.Datagram, _, _, err = a.state.WriteMessage(appendPrefix(nil, TypeRequest, 0), a.payload)
	}
	return err
}

// Accepted is the result of a successful Attempt.
type Accepted struct {
	Peer    Peer
	Session *Session
	Grant   credit.Grant
}

// Finish processes a reply of at least HeaderBytes, which must come from the node expectedName.
// Anyone can cause an error other than a RejectionError or a ProtocolError, so the Attempt remains usable after it.
func (a *Attempt) Finish(reply []byte, expectedName string) (*Accepted, error) {
	if len(reply) < prefixBytes+2*keyBytes+TagBytes {
		return nil, ErrUnauthenticated
	}
	if a.state == nil {
		if err := a.writeRequest(); err != nil {
			return nil, err
		}
	}
	state := a.state
	a.state = nil
	payload, sending, receiving, err := state.ReadMessage(nil, reply[prefixBytes:])
	if err != nil {
		return nil, ErrUnauthenticated
	}
	reader := codec.NewReader(payload)
	remoteID, peer := readHello(&reader)
	if err := errors.Join(reader.Err(), a.local.verifyPeer(&peer, state)); err != nil {
		return nil, err
	}
	if peer.Certificate.Name != expectedName {
		return nil, fmt.Errorf("the address belongs to %s, expected %s", peer.Certificate.Name, expectedName)
	}
	if !reader.Bool() {
		rejection := &RejectionError{Peer: expectedName, Reason: reader.Text(maxReasonBytes)}
		if reader.Len() == 0 { // Only a rejection for the protocol has the version.
			return nil, rejection
		}
		a.local.readProtocol(&peer, &reader)
		return nil, cmp.Or(a.local.checkProtocol(&peer), error(rejection))
	}
	grant := frame.ReadGrantFields(&reader)
	a.local.readProtocol(&peer, &reader)
	if err := a.local.checkProtocol(&peer); err != nil {
		return nil, err
	}
	return &Accepted{Peer: peer, Session: newSession(remoteID, sending, receiving), Grant: grant}, reader.Err()
}

// RequestKey identifies the repetitions of one request: it is the initiator's ephemeral key.
type RequestKey [keyBytes]byte

// GetRequestKey returns the key of a request of at least MinRequestBytes.
func GetRequestKey(request []byte) RequestKey { return RequestKey(request[prefixBytes:]) }

// Request is the responder's side of one handshake. Anyone can replay a
// request: only a packet that Session opens proves that the sender is Peer.
type Request struct {
	Peer     Peer
	remoteID ConnectionID
	local    *Local
	state    *noise.HandshakeState
}

// ReadRequest parses a request of at least MinRequestBytes. It does no public-key operation.
func (l *Local) ReadRequest(request []byte) (*Request, error) {
	state, err := l.newState(false, l.Random)
	if err != nil {
		return nil, err
	}
	payload, _, _, err := state.ReadMessage(nil, request[prefixBytes:])
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(payload)
	remoteID, peer := readHello(&reader)
	peer.Capabilities.ReadSoftwareVersion(&reader)
	peer.Capabilities.ReadMachineID(&reader)
	l.readProtocol(&peer, &reader)
	return &Request{Peer: peer, remoteID: remoteID, local: l, state: state}, reader.Err()
}

// Verify checks the peer's certificate and capabilities.
func (r *Request) Verify() error { return r.local.verifyPeer(&r.Peer, r.state) }

// encodeHello has the certificate of the initiator's own root, since a released robot knows no other.
func (r *Request) encodeHello(id ConnectionID) []byte {
	return r.local.encodeHello(r.local.Credentials.SelectCertificate(r.Peer.Certificate.Generation), id)
}

// Accept returns the reply that opens a link whose packets will carry id.
func (r *Request) Accept(id ConnectionID, grant credit.Grant) ([]byte, *Session, error) {
	payload := frame.AppendGrantFields(codec.AppendBool(r.encodeHello(id), true), grant)
	if r.local.isRelayLink(&r.Peer) {
		payload = r.local.appendProtocol(payload)
	} else if extensions := encodeExtensions(&r.Peer.Capabilities); extensions != 0 {
		payload = codec.AppendUint(payload, extensions)
	}
	reply, receiving, sending, err := r.state.WriteMessage(appendPrefix(nil, TypeReply, r.remoteID), payload)
	if err != nil {
		return nil, nil, err
	}
	return reply, newSession(r.remoteID, sending, receiving), nil
}

// Reject returns the reply that tells the initiator the cause.
func (r *Request) Reject(cause error) ([]byte, error) {
	reason := cause.Error()
	mismatch, isMismatch := errors.AsType[*ProtocolError](cause)
	if isMismatch {
		reason = mismatch.formatReason()
	}
	payload := codec.AppendBytes(codec.AppendBool(r.encodeHello(0), false), reason[:min(len(reason), maxReasonBytes)])
	if isMismatch {
		payload = codec.AppendUint(payload, r.local.Protocol)
	}
	reply, _, _, err := r.state.WriteMessage(appendPrefix(nil, TypeReply, r.remoteID), payload)
	return reply, err
}
