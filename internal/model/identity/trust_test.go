package identity

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
)

func createKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

var (
	firstKey, secondKey, issuerKey, foreignKey = createKey(1), createKey(2), createKey(3), createKey(4)

	firstTrust   = NewTrust(firstKey.Public().(ed25519.PublicKey))
	rotatedTrust = firstTrust.AddRoot(firstKey, GetSigningKey(secondKey))
	retiredTrust = rotatedTrust.RetireFormerRoots(secondKey)
)

func signTestCertificate(key ed25519.PrivateKey, site string, role Role, notAfter int64) Certificate {
	certificate := Certificate{Name: "n1", Site: site, Index: 7, Role: role, NotAfter: notAfter}
	certificate.Sign(key)
	return certificate
}

func signTestDelegation(root ed25519.PrivateKey, generation Generation, site string) []Delegation {
	delegation := Delegation{Site: site, Generation: generation, PublicKey: GetSigningKey(issuerKey)}
	delegation.Sign(root)
	return []Delegation{delegation}
}

func TestIssuerSignsOnlyTheLeavesOfItsSite(t *testing.T) {
	relabeled := signTestDelegation(firstKey, 0, "b")
	relabeled[0].Site = "a"
	for name, test := range map[string]struct {
		trust       Trust
		delegations []Delegation
		role        Role
		isValid     bool
	}{
		"leaf":                        {firstTrust, signTestDelegation(firstKey, 0, "a"), Leaf, true},
		"leaf during a rotation":      {rotatedTrust, signTestDelegation(firstKey, 0, "a"), Leaf, true},
		"leaf after the retirement":   {retiredTrust, signTestDelegation(firstKey, 0, "a"), Leaf, false},
		"relay":                       {firstTrust, signTestDelegation(firstKey, 0, "a"), Relay, false},
		"gateway":                     {firstTrust, signTestDelegation(firstKey, 0, "a"), Gateway, false},
		"issuer of another site":      {firstTrust, signTestDelegation(firstKey, 0, "b"), Leaf, false},
		"altered site":                {firstTrust, relabeled, Leaf, false},
		"issuer of another fleet":     {firstTrust, signTestDelegation(foreignKey, 0, "a"), Leaf, false},
		"former root under a new one": {rotatedTrust, signTestDelegation(firstKey, 1, "a"), Leaf, false},
		"unknown root":                {firstTrust, signTestDelegation(secondKey, 1, "a"), Leaf, false},
	} {
		certificate := signTestCertificate(issuerKey, "a", test.role, 1)
		if err := test.trust.VerifyCertificate(&certificate, test.delegations); (err == nil) != test.isValid {
			t.Errorf("%s: the error is %v, expected validity %v", name, err, test.isValid)
		}
	}
}

func TestTrustAdvancesOnlyBySignedSteps(t *testing.T) {
	fork := firstTrust.AddRoot(firstKey, GetSigningKey(foreignKey))
	for name, test := range map[string]struct {
		known, offered, expected Trust
		isRefused                bool
	}{
		"rotation":                      {firstTrust, rotatedTrust, rotatedTrust, false},
		"rotation and retirement":       {firstTrust, retiredTrust, retiredTrust, false},
		"earlier copy":                  {retiredTrust, rotatedTrust, retiredTrust, false},
		"successor from another key":    {firstTrust, firstTrust.AddRoot(foreignKey, GetSigningKey(secondKey)), firstTrust, true},
		"fork by the former root":       {rotatedTrust, fork.RetireFormerRoots(foreignKey), rotatedTrust, true},
		"retirement by the former root": {rotatedTrust, rotatedTrust.RetireFormerRoots(firstKey), rotatedTrust, true},
		"third accepted root":           {rotatedTrust, rotatedTrust.AddRoot(secondKey, GetSigningKey(foreignKey)), rotatedTrust, true},
		"another fleet":                 {firstTrust, NewTrust(foreignKey.Public().(ed25519.PublicKey)), firstTrust, true},
		"no root":                       {firstTrust, Trust{}, firstTrust, true},
	} {
		if actual, err := test.known.SelectLater(&test.offered); (err != nil) != test.isRefused || !reflect.DeepEqual(*actual, test.expected) {
			t.Errorf("%s: the result has version %d and the error %v", name, actual.GetVersion(), err)
		}
	}
}

func TestRelayKeepsItsFormerCertificateUntilTheRetirement(t *testing.T) {
	former, latest := signTestCertificate(firstKey, "a", Relay, 2000), signTestCertificate(secondKey, "a", Relay, 1000)
	original := &Credentials{Certificate: former, Authority: firstTrust.Roots[0].PublicKey[:]}
	rotated, err := original.Renew(&Chain{Trust: rotatedTrust, Certificates: []Certificate{latest}})
	if err != nil || rotated.SelectCertificate(0).Signature != former.Signature || rotated.SelectCertificate(1).Signature != latest.Signature {
		t.Fatalf("the credentials are %+v with the error %v, expected one certificate for each root", rotated, err)
	}
	reader := codec.NewReader(rotated.GetChain().Append(nil))
	stored := ReadChain(&reader)
	if reloaded, err := original.Renew(&stored); err != nil || reader.Finish() != nil || !reflect.DeepEqual(reloaded, rotated) {
		t.Errorf("the stored chain gives %+v with the error %v, expected %+v", reloaded, err, rotated)
	}
	if repeated, err := rotated.Renew(&stored); repeated != rotated || err != nil {
		t.Errorf("a repeated offer changes the credentials, or has the error %v", err)
	}
	if retired, err := rotated.Renew(&Chain{Trust: retiredTrust}); err != nil || retired.Former != nil {
		t.Errorf("the former certificate is %+v with the error %v, expected none", retired.Former, err)
	}
	for _, invalid := range []Certificate{signTestCertificate(secondKey, "b", Relay, 3000), signTestCertificate(foreignKey, "a", Relay, 3000)} {
		if renewed, err := rotated.Renew(&Chain{Trust: rotatedTrust, Certificates: []Certificate{invalid}}); renewed != rotated || err == nil {
			t.Errorf("the certificate %+v is not refused", invalid)
		}
	}
}
