package config

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/model/identity"
)

// The PEM block types of a credentials file.
const (
	certificateBlockType = "KERNWICK CERTIFICATE"
	privateKeyBlockType  = "KERNWICK PRIVATE KEY"
	authorityBlockType   = "KERNWICK AUTHORITY PUBLIC KEY"
	// chainBlockType has an identity.Chain, unless the fleet's only root has signed the certificate. Released nodes ignore it.
	chainBlockType = "KERNWICK CHAIN"
	// transferBlockType has the name of the site to which the node was transferred, or in which its name was enrolled again. Released nodes ignore it.
	transferBlockType = "KERNWICK TRANSFER"
)

// EncodeCredentials returns the content of a credentials file. If the private key is zero, it
// is left out, and the device that generated the key appends the result of EncodePrivateKey.
func EncodeCredentials(credentials *identity.Credentials) []byte {
	data := slices.Concat(
		EncodeRenewal(credentials),
		// A released node trusts only this key, and relays answer it with a certificate of the same root as its own.
		pem.EncodeToMemory(&pem.Block{Type: authorityBlockType, Bytes: credentials.GetTrust().Roots[credentials.Certificate.Generation].PublicKey[:]}),
	)
	if credentials.IsTransferred {
		data = append(data, EncodeTransfer(credentials.Certificate.Site)...)
	}
	if credentials.PrivateKey == (identity.PrivateKey{}) {
		return data
	}
	return append(data, EncodePrivateKey(credentials.PrivateKey)...)
}

// EncodePrivateKey returns the PEM block of a node's private key.
func EncodePrivateKey(key identity.PrivateKey) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: key[:]})
}

// EncodeTransfer returns the PEM block that marks the credentials of a node as transferred to site.
func EncodeTransfer(site string) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: transferBlockType, Bytes: []byte(site)})
}

// DecodeCredentials parses a credentials file, and checks that the private key
// matches the certificate. It verifies the certificate only if the file has a chain.
func DecodeCredentials(data []byte) (identity.Credentials, error) {
	blocks := decodeBlocks(data)
	certificate, err := decodeCertificate(blocks)
	credentials := identity.Credentials{Certificate: certificate, Authority: blocks[authorityBlockType], IsTransferred: blocks[transferBlockType] != nil}
	switch {
	case err != nil:
		return identity.Credentials{}, err
	case len(blocks[privateKeyBlockType]) != len(credentials.PrivateKey):
		return identity.Credentials{}, fmt.Errorf("block %s is missing or invalid", privateKeyBlockType)
	case len(credentials.Authority) != ed25519.PublicKeySize:
		return identity.Credentials{}, fmt.Errorf("block %s is missing or invalid", authorityBlockType)
	}
	credentials.PrivateKey = identity.PrivateKey(blocks[privateKeyBlockType])
	if ComputePublicKey(credentials.PrivateKey) != credentials.Certificate.PublicKey {
		return identity.Credentials{}, errors.New("the private key does not match the certificate")
	}
	if encoded := blocks[chainBlockType]; encoded != nil {
		if err := applyOwnChain(&credentials, encoded); err != nil {
			return identity.Credentials{}, fmt.Errorf("block %s: %w", chainBlockType, err)
		}
	}
	return credentials, nil
}

func applyOwnChain(credentials *identity.Credentials, encoded []byte) error {
	chain, err := decodeChain(encoded)
	if err != nil {
		return err
	}
	if len(chain.Certificates) == 0 || chain.Certificates[0].Signature != credentials.Certificate.Signature {
		return nil // A transfer has appended a certificate that needs no chain.
	}
	credentials.Authority, credentials.Delegations = chain.Trust.Roots[0].PublicKey[:], chain.Delegations
	if err := chain.Trust.VerifyCertificate(&credentials.Certificate, chain.Delegations); err != nil {
		return err
	}
	complete, err := credentials.Renew(chain)
	*credentials = *complete
	return err
}

// ComputePublicKey returns the X25519 public key of privateKey.
func ComputePublicKey(privateKey identity.PrivateKey) identity.PublicKey {
	key, err := ecdh.X25519().NewPrivateKey(privateKey[:])
	if err != nil {
		panic(err) // Every 32-byte value is a valid key.
	}
	return identity.PublicKey(key.PublicKey().Bytes())
}
