package config

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
)

func TestTransferReplacesTheChainOfAJoinedDevice(t *testing.T) {
	root, issuer := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	joined := identity.Credentials{
		PrivateKey: identity.PrivateKey{9}, Authority: root.Public().(ed25519.PublicKey),
		Delegations: []identity.Delegation{{Site: "a", PublicKey: identity.GetSigningKey(issuer)}},
	}
	joined.Delegations[0].Sign(root)
	joined.Certificate = identity.Certificate{Name: "r1", Site: "a", PublicKey: ComputePublicKey(joined.PrivateKey)}
	joined.Certificate.Sign(issuer)
	transferred := identity.Credentials{Certificate: joined.Certificate, Authority: joined.Authority}
	transferred.Certificate.Site = "b"
	transferred.Certificate.Sign(root)

	actual, err := DecodeCredentials(append(EncodeCredentials(&joined), EncodeCredentials(&transferred)...))
	if err != nil || actual.Certificate != transferred.Certificate || len(actual.Delegations) > 0 {
		t.Errorf("the certificate is %+v with the error %v, expected that of site b without an issuer", actual.Certificate, err)
	}
}
