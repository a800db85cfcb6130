package roster

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// maxEditCount bounds Edits.
const maxEditCount = 5

// Edit is the last change of labels or settings that a ledger made in Epoch. No two histories continue one epoch.
type Edit struct{ Epoch, Version uint64 }

// Edits is sorted by epoch, and has the last maxEditCount epochs. It is replaced, never modified.
type Edits []Edit

// LacksEdit reports whether a roster with e certainly does not descend from edit.
func (e Edits) LacksEdit(edit Edit) bool {
	if len(e) == maxEditCount && edit.Epoch < e[0].Epoch {
		return false
	}
	return !slices.ContainsFunc(e, func(own Edit) bool { return own.Epoch == edit.Epoch && own.Version >= edit.Version })
}

// LacksEditsOf reports whether other has a change of labels or settings that r does not descend from.
func (r *Roster) LacksEditsOf(other *Roster) bool {
	return slices.ContainsFunc(other.Edits, r.Edits.LacksEdit)
}

// AddEdits keeps the last edit of each epoch.
func (r *Roster) AddEdits(added ...Edit) {
	edits := slices.Concat(r.Edits, added)
	slices.SortFunc(edits, func(a, b Edit) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(b.Version, a.Version)) })
	edits = slices.CompactFunc(edits, func(a, b Edit) bool { return a.Epoch == b.Epoch })
	r.Edits = edits[max(len(edits)-maxEditCount, 0):]
}

func (e Edits) appendTo(buffer []byte) []byte {
	for _, edit := range e {
		buffer = codec.AppendUint(codec.AppendUint(buffer, edit.Epoch), edit.Version)
	}
	return buffer
}

func readEdits(reader *codec.Reader) (edits Edits) {
	for reader.Len() > 0 && reader.Err() == nil && len(edits) < maxEditCount {
		edits = append(edits, Edit{Epoch: reader.Uint(), Version: reader.Uint()})
	}
	return edits
}
