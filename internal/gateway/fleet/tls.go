package fleet

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
)

// TLS certificates are valid from 1970, so that a client without a real-time clock accepts them.
var (
	tlsNotBefore = time.Unix(0, 0).UTC()
	// tlsNoExpiry is the value of RFC 5280, section 4.1.2.5.
	tlsNoExpiry = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

const tlsCertificateBlockType = "CERTIFICATE"

func formatTLSAuthorityName(root []byte) string {
	return fmt.Sprintf("%s%x", identity.TLSAuthorityNamePrefix, root[:8])
}

// deriveTLSAuthority returns the CA of the gateways' HTTPS servers. Its key is
// derived from the fleet authority, so that operators guard one secret. It is a
// P-256 key, because browsers do not accept Ed25519 certificates.
func (a Authority) deriveTLSAuthority() (*x509.Certificate, *ecdsa.PrivateKey, error) {
	scalar, err := hkdf.Key(sha256.New, a.Key.Seed(), nil, "kernwick TLS authority v1", 32)
	if err != nil {
		return nil, nil, err
	}
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
	if err != nil {
		return nil, nil, fmt.Errorf("derive the TLS authority: %w", err)
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(2), // Number 1, of the first release, is valid from 2020.
		Subject:      pkix.Name{CommonName: formatTLSAuthorityName(a.PublicKey())},
		NotBefore:    tlsNotBefore, NotAfter: tlsNoExpiry,
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	// Without a random source the signature is deterministic, so every copy of the certificate is equal.
	encoded, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return certificate, key, err
}

// EncodeTLSAuthority returns, as PEM, the CA certificate with which clients verify gateways.
func (a Authority) EncodeTLSAuthority() ([]byte, error) {
	certificate, _, err := a.deriveTLSAuthority()
	if err != nil {
		return nil, err
	}
	return encodeTLSCertificate(certificate.Raw), nil
}

// issueTLSCertificate returns, as PEM, a server certificate for the API of node and its new key.
func (a Authority) issueTLSCertificate(node *Node, notAfter time.Time) (certificatePEM, keyPEM []byte, err error) {
	parent, parentKey, err := a.deriveTLSAuthority()
	if err != nil {
		return nil, nil, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: node.Name},
		NotBefore: tlsNotBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	hosts := []string{node.Name, node.Address.Addr().String(), node.API.Addr().String(), "localhost", "127.0.0.1"}
	for _, host := range append(hosts, node.APIHosts...) {
		if address := net.ParseIP(host); address == nil {
			template.DNSNames = append(template.DNSNames, host)
		} else if !address.IsUnspecified() {
			template.IPAddresses = append(template.IPAddresses, address)
		}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
	if err != nil {
		return nil, nil, fmt.Errorf("issue the TLS certificate of %s: %w", node.Name, err)
	}
	keyPEM, err = encodePrivateKey(key)
	return a.encodeTLSChain(encoded), keyPEM, err
}

// crossSignTLSAuthority returns the DER certificate of the TLS authority of successor, as issued by that of a.
// Only a join follows it: the path length of 0 in each authority makes other clients refuse it.
func (a Authority) crossSignTLSAuthority(successor Authority) ([]byte, error) {
	parent, parentKey, err := a.deriveTLSAuthority()
	if err != nil {
		return nil, err
	}
	template, key, err := successor.deriveTLSAuthority()
	if err != nil {
		return nil, err
	}
	template.SerialNumber, template.MaxPathLen, template.MaxPathLenZero = nil, -1, false
	return x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
}

// encodeTLSChain returns, as PEM, the DER certificate of a gateway and then the cross-certificates.
func (a Authority) encodeTLSChain(certificate []byte) []byte {
	return a.appendCrossCertificates(encodeTLSCertificate(certificate))
}

func (a Authority) appendCrossCertificates(text []byte) []byte {
	for _, crossCertificate := range a.TLSCrossCertificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: identity.CrossCertificateBlockType, Bytes: crossCertificate})...)
	}
	return text
}

func encodeTLSCertificate(data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: tlsCertificateBlockType, Bytes: data})
}
