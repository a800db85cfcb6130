package identity

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
)

func signCertificate(seed byte) (Certificate, ed25519.PublicKey) {
	authority := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	certificate := Certificate{Name: "s00-robot-0003", Site: "s00", Index: 9, PublicKey: PublicKey{1}, NotAfter: 1000}
	certificate.Sign(authority)
	return certificate, ed25519.PublicKey(authority[ed25519.SeedSize:])
}

func TestVerifyRejectsExpiredForeignAndAlteredCertificates(t *testing.T) {
	certificate, authority := signCertificate(1)
	_, otherAuthority := signCertificate(2)
	if err := certificate.Verify(authority, time.Unix(1000, 0)); err != nil {
		t.Fatal(err)
	}
	if certificate.Verify(authority, time.Unix(1001, 0)) == nil {
		t.Error("an expired certificate was accepted")
	}
	if certificate.Verify(otherAuthority, time.Unix(0, 0)) == nil {
		t.Error("another fleet's certificate was accepted")
	}
	encoded := certificate.Append(nil)
	for offset := range encoded {
		altered := bytes.Clone(encoded)
		altered[offset] ^= 1
		reader := codec.NewReader(altered)
		if parsed := ReadCertificate(&reader); reader.Finish() == nil && parsed.Verify(authority, time.Unix(0, 0)) == nil {
			t.Errorf("a certificate with a flipped bit at offset %d was accepted", offset)
		}
	}
}

func TestAcceptsContentType(t *testing.T) {
	capabilities := Capabilities{ContentTypes: []string{"application/json", "image/*"}}
	for contentType, expected := range map[string]bool{
		"application/json": true, "Application/JSON; charset=utf-8": true, "image/png": true,
		"application/jsonl": false, "imagery/png": false, "": false,
	} {
		if actual := capabilities.AcceptsContentType(contentType); actual != expected {
			t.Errorf("AcceptsContentType(%q) is %t, expected %t", contentType, actual, expected)
		}
	}
}

func FuzzReadHandshakeFields(f *testing.F) {
	certificate, _ := signCertificate(1)
	f.Add((&Capabilities{MaxFormat: 2, ContentTypes: []string{"text/*"}}).Append(certificate.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		certificate, capabilities := ReadCertificate(&reader), ReadCapabilities(&reader)
		if reader.Finish() == nil && len(capabilities.Append(certificate.Append(nil))) > len(data) {
			t.Fatalf("%x grew when it was encoded again", data)
		}
	})
}
