package config

import (
	"encoding/pem"
	"fmt"
	"os"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// EncodeRenewal returns the content of a renewal file: the certificate and, if that needs one, its chain.
func EncodeRenewal(credentials *identity.Credentials) []byte {
	data := pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: credentials.Certificate.Append(nil)})
	if credentials.Trust.GetLatest() == 0 && len(credentials.Delegations) == 0 {
		return data
	}
	return append(data, pem.EncodeToMemory(&pem.Block{Type: chainBlockType, Bytes: credentials.GetChain().Append(nil)})...)
}

func decodeBlocks(data []byte) map[string][]byte {
	blocks := make(map[string][]byte)
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		blocks[block.Type] = block.Bytes
	}
	return blocks
}

func decodeCertificate(blocks map[string][]byte) (identity.Certificate, error) {
	reader := codec.NewReader(blocks[certificateBlockType])
	certificate := identity.ReadCertificate(&reader)
	if err := reader.Finish(); err != nil {
		return identity.Certificate{}, fmt.Errorf("block %s is missing or invalid: %w", certificateBlockType, err)
	}
	return certificate, nil
}

func decodeChain(encoded []byte) (*identity.Chain, error) {
	reader := codec.NewReader(encoded)
	chain := identity.ReadChain(&reader)
	if len(chain.Trust.Roots) == 0 {
		reader.Fail("chain has no root")
	}
	return &chain, reader.Finish()
}

// ApplyRenewal returns the result of current.Renew for the renewal file at path. It is never nil.
func ApplyRenewal(path string, current *identity.Credentials) (renewed *identity.Credentials, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return current, err
	}
	blocks := decodeBlocks(data)
	certificate, err := decodeCertificate(blocks)
	chain := &identity.Chain{Trust: *current.GetTrust(), Certificates: []identity.Certificate{certificate}}
	if encoded := blocks[chainBlockType]; err == nil && encoded != nil {
		chain, err = decodeChain(encoded)
	}
	if renewed = current; err == nil {
		renewed, err = current.Renew(chain)
	}
	if err != nil {
		return renewed, fmt.Errorf("%s: %w", path, err)
	}
	return renewed, nil
}
