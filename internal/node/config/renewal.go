package config

import (
	"encoding/pem"
	"fmt"
	"os"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// EncodeCertificate returns the PEM block of a certificate, which is also the content of a renewal file.
func EncodeCertificate(certificate *identity.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Append(nil)})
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

// ReadRenewal returns the certificate at path, if the authority of current signed it for the same member and key.
func ReadRenewal(path string, current *identity.Credentials) (identity.Certificate, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return identity.Certificate{}, err
	}
	renewed, err := decodeCertificate(decodeBlocks(data))
	if err == nil {
		err = renewed.VerifySignature(current.Authority)
	}
	expected := current.Certificate
	expected.NotAfter, expected.Signature = renewed.NotAfter, renewed.Signature
	if err == nil && renewed != expected {
		err = fmt.Errorf("it is for %s, member %d of site %s, and this node is %s, member %d of site %s, or has another key",
			renewed.Name, renewed.Index, renewed.Site, expected.Name, expected.Index, expected.Site)
	}
	if err != nil {
		return identity.Certificate{}, fmt.Errorf("%s: %w", path, err)
	}
	return renewed, nil
}
