package protocol

import (
	"github.com/kernwick/kernwick/internal/model/message"
)

// Content is the payload that a request brings to a ledger. Above MaxInlinePayload, a majority of voters stores it before the request is proposed.
type Content struct {
	Digest   message.Digest
	Size     uint32
	Priority message.Priority
	// Data is nil once a large payload is in the payload store.
	Data []byte
}

// GetContent returns the zero Content for a request without a payload.
func (r *Request) GetContent() Content {
	switch o := r.Operation.(type) {
	case *Publish:
		return Content{Digest: o.Digest, Size: o.Size, Priority: o.Priority, Data: o.Payload}
	case *StoreVersion:
		return Content{Digest: o.Version.Digest, Size: o.Version.Size, Priority: message.Bulk, Data: o.Payload}
	default:
		return Content{}
	}
}

// OmitContentData returns the operation, or a copy of it without Content.Data.
func OmitContentData(operation Operation) Operation {
	switch o := operation.(type) {
	case *Publish:
		copied := *o
		copied.Payload = nil
		return &copied
	case *StoreVersion:
		copied := *o
		copied.Payload = nil
		return &copied
	default:
		return operation
	}
}
