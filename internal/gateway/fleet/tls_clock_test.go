package fleet

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/netip"
	"testing"
	"time"
)

func TestClientWhoseClockIsIn1970AcceptsTheTLSCertificate(t *testing.T) {
	authority, address := Authority{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, netip.MustParseAddrPort("192.0.2.10:7400")
	authorityPEM, authorityErr := authority.EncodeTLSAuthority()
	certificatePEM, keyPEM, issueErr := authority.issueTLSCertificate(&Node{Name: "g1", Address: address, API: address}, time.Now().Add(time.Hour))
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err := errors.Join(authorityErr, issueErr, err); err != nil {
		t.Fatal(err)
	}
	options := x509.VerifyOptions{DNSName: "g1", Roots: x509.NewCertPool(), CurrentTime: time.Unix(30, 0)}
	options.Roots.AppendCertsFromPEM(authorityPEM)
	if _, err := pair.Leaf.Verify(options); err != nil {
		t.Error(err)
	}
}
