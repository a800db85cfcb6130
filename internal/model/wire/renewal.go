package wire

import "github.com/kernwick/kernwick/internal/model/identity"

// TypeRenewal carries an identity.Chain from a relay to a leaf. It is no part of format v1, and needs identity.Capabilities.HasRenewals.
const TypeRenewal Type = 28

// AppendRenewal appends the message. identity.ReadChain parses it after its type.
func AppendRenewal(buffer []byte, chain *identity.Chain) []byte {
	return chain.Append(append(buffer, byte(TypeRenewal)))
}
