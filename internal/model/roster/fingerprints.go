package roster

import "github.com/kernwick/kernwick/internal/model/memberset"

// ListFingerprints identifies the member at each index.
func (r *Roster) ListFingerprints() []uint32 {
	fingerprints := make([]uint32, len(r.Members))
	for index := range r.Members {
		fingerprints[index] = r.Members[index].GetFingerprint()
	}
	return fingerprints
}

// SelectUnmatched returns the indexes at which r and the roster with fingerprints have different members.
func (r *Roster) SelectUnmatched(fingerprints []uint32) (unmatched memberset.Set) {
	for index := range min(len(r.Members), len(fingerprints)) {
		if r.Members[index].GetFingerprint() != fingerprints[index] {
			unmatched.Add(memberset.Index(index))
		}
	}
	return unmatched
}
