package fleet

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"fmt"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// deriveIssuerKey gives the same key for one root and site, so a repeated delegation invalidates no certificate.
func deriveIssuerKey(root ed25519.PrivateKey, site string) (ed25519.PrivateKey, error) {
	seed, err := hkdf.Key(sha256.New, root.Seed(), nil, "kernwick issuer v1 "+site, ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive the issuer of site %s: %w", site, err)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

const sealingContext = "kernwick sealed issuer v1"

func sealIssuerKey(key ed25519.PrivateKey, gateway identity.PublicKey) (ciphertext []byte, err error) {
	curveKey, err := ecdh.X25519().NewPublicKey(gateway[:])
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPublicKey(curveKey)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealingContext), key.Seed())
}

// OpenIssuerKey decrypts the key of issuer that was sealed for the gateway with privateKey.
func OpenIssuerKey(issuer *roster.Issuer, sealed roster.SealedKey, privateKey identity.PrivateKey) (ed25519.PrivateKey, error) {
	curveKey, err := ecdh.X25519().NewPrivateKey(privateKey[:])
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPrivateKey(curveKey)
	if err != nil {
		return nil, err
	}
	seed, err := hpke.Open(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealingContext), []byte(sealed.Ciphertext))
	if err != nil {
		return nil, fmt.Errorf("decrypt the issuer's key: %w", err)
	}
	if len(seed) != ed25519.SeedSize || identity.GetSigningKey(ed25519.NewKeyFromSeed(seed)) != issuer.Delegations[0].PublicKey {
		return nil, fmt.Errorf("the sealed key is not that of the issuer of site %s", issuer.Delegations[0].Site)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
