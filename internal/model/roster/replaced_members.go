package roster

import (
	"encoding/binary"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// A history that has lost enrollments can assign their indexes again, so two rosters
// of one site need not descend from each other. See journal/bugs/review-1-forked-rosters.md.

// GetFingerprint returns 32 bits of the member's key, which tell two members with one index apart.
func (m *Member) GetFingerprint() uint32 { return binary.LittleEndian.Uint32(m.PublicKey[:]) }

// HasMember reports whether r has the key of member at index.
func (r *Roster) HasMember(index memberset.Index, member *Member) bool {
	return int(index) < len(r.Members) && r.Members[index].PublicKey == member.PublicKey
}

// SelectReplaced returns the named members of r whose index other lacks, or assigns to another key.
func (r *Roster) SelectReplaced(other *Roster) (replaced memberset.Set) {
	for i := range r.Members {
		if member := &r.Members[i]; member.Name != "" && !other.HasMember(memberset.Index(i), member) {
			replaced.Add(memberset.Index(i))
		}
	}
	return replaced
}
