package config

import "github.com/kernwick/kernwick/internal/model/identity"

// DecodePrivateKey returns the private key in a credentials file or a key file, if it has one.
func DecodePrivateKey(data []byte) (key identity.PrivateKey, found bool) {
	if block := decodeBlocks(data)[privateKeyBlockType]; len(block) == len(key) {
		return identity.PrivateKey(block), true
	}
	return key, false
}

// DecodeCertifiedKey returns the public key in the certificate of a credentials file.
func DecodeCertifiedKey(data []byte) (key identity.PublicKey, found bool) {
	certificate, err := decodeCertificate(decodeBlocks(data))
	return certificate.PublicKey, err == nil
}
