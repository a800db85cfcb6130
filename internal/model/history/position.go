package history

import "cmp"

// Position identifies an entry of a ledger's Raft log. The zero value precedes the first entry.
type Position struct {
	Term  uint64 `cbor:"1,keyasint,omitempty"`
	Index uint64 `cbor:"2,keyasint,omitempty"`
}

// Compare orders the last positions of two logs as a Raft election does. Within one history, the greater log has
// every entry of the other that was committed.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}
