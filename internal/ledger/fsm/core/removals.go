package core

import "github.com/kernwick/kernwick/internal/model/memberset"

// UnfinishedRemoval has the archived messages, from NextNumber through LastNumber, whose receipts already refuse
// Members of Site, and whose stored outcomes and audit events may not reflect that yet.
type UnfinishedRemoval struct {
	_                      struct{} `cbor:",toarray"`
	Site                   string
	Members                memberset.Set
	NextNumber, LastNumber uint64
}

// Covers reports whether the message with number has yet to be visited.
func (r *UnfinishedRemoval) Covers(number uint64) bool {
	return r.NextNumber <= number && number <= r.LastNumber
}
