package protocol

import "github.com/kernwick/kernwick/internal/model/receipt"

// ReportResults adds the results of applications to the messages of one of this site's senders. It is answered
// with an empty Response once each of them is committed, or concerns no target of a message that the ledger has.
type ReportResults receipt.ResultBatch

func (*ReportResults) isOperation() {}

// Validate checks what does not depend on the state.
func (r *ReportResults) Validate() *Error {
	if len(r.Results) == 0 {
		return Errorf(Invalid, "results", "results of site %s is empty", r.Site)
	}
	for i := range r.Results {
		if err := r.Results[i].Validate(); err != nil {
			return Errorf(Invalid, "results", "result for message %s: %v", r.Results[i].ID, err)
		}
	}
	return nil
}

// PeerResult is what the application of a target has reported about a message.
type PeerResult struct {
	Code   string `cbor:"1,keyasint"`
	Detail string `cbor:"2,keyasint,omitempty"`
	// IsDetailOmitted means that the ledger had no room for the detail, which only its audit log has.
	IsDetailOmitted bool `cbor:"3,keyasint,omitempty"`
}
