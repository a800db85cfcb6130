package handshake

import (
	"crypto/ecdh"
	"crypto/subtle"
	"io"

	"github.com/flynn/noise"
)

// x25519 is noise.DH25519 for one handshake, at half of the cost. That
// implementation derives the public key again for each operation, and this one keeps its keys.
type x25519 struct {
	keys []*ecdh.PrivateKey
}

func (x *x25519) findKey(private []byte) (*ecdh.PrivateKey, error) {
	for _, known := range x.keys {
		if subtle.ConstantTimeCompare(known.Bytes(), private) == 1 {
			return known, nil
		}
	}
	key, err := ecdh.X25519().NewPrivateKey(private)
	if err == nil {
		x.keys = append(x.keys, key)
	}
	return key, err
}

func (x *x25519) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	private := make([]byte, keyBytes)
	if _, err := io.ReadFull(random, private); err != nil {
		return noise.DHKey{}, err
	}
	key, err := x.findKey(private)
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: private, Public: key.PublicKey().Bytes()}, nil
}

func (x *x25519) DH(private, public []byte) ([]byte, error) {
	key, err := x.findKey(private)
	if err != nil {
		return nil, err
	}
	peer, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	return key.ECDH(peer)
}

func (*x25519) DHLen() int { return keyBytes }

func (*x25519) DHName() string { return "25519" }
