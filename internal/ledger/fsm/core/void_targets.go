package core

import "slices"

// lateFreezes tracks the freezes that no later entry of the log proves to be committed. No element of its slices is ever modified.
type lateFreezes struct {
	// Unproven has the message number of each such freeze since the last resumption, in order. EarlierCount freezes precede them.
	Unproven     []uint64 `cbor:"1,keyasint,omitempty"`
	EarlierCount uint64   `cbor:"2,keyasint,omitempty"`
	// Contested has the sorted numbers of the messages with a freeze that was unproven at a resumption.
	Contested []uint64 `cbor:"3,keyasint,omitempty"`
}

// GetCountToProve returns the value of command.AppliedFreezeCount for a leader with this state.
func (f *lateFreezes) GetCountToProve() uint64 {
	if len(f.Unproven) == 0 {
		return 0
	}
	return f.EarlierCount + uint64(len(f.Unproven))
}

// IsProven reports whether each late freeze of the message with number is known to be committed in its own history.
func (f *lateFreezes) IsProven(number uint64) bool {
	_, isContested := slices.BinarySearch(f.Contested, number)
	return !isContested && !slices.Contains(f.Unproven, number)
}

// MarkProven drops the freezes among the first appliedCount.
func (f *lateFreezes) MarkProven(appliedCount uint64) {
	if appliedCount > f.EarlierCount && appliedCount <= f.GetCountToProve() {
		f.Unproven, f.EarlierCount = f.Unproven[appliedCount-f.EarlierCount:], appliedCount
	}
}
