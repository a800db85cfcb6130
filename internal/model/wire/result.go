package wire

import (
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// These types are no part of format v1. They need identity.Capabilities.HasResults.
const (
	// TypeResult carries a receipt.Result from a device.
	TypeResult Type = 24
	// TypeResultAck carries the ID of a result that the ledger of its sender has committed, or has no use for.
	TypeResultAck Type = 25
)

// AppendResult appends a message of TypeResult.
func AppendResult(buffer []byte, result *receipt.Result) []byte {
	return result.Append(append(buffer, byte(TypeResult)))
}

// AppendResultAck appends a message of TypeResultAck.
func AppendResultAck(buffer []byte, id message.ID) []byte {
	return id.Append(append(buffer, byte(TypeResultAck)))
}
