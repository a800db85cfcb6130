package relay

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// A device handles its backlog, and may forget those claims, before its start is proven.
// They wait for the verdict in claim files of their own, which outlast the session and the relay.
const (
	// unprovenFileLength replaces claimFileLength in such a file, since it has only one member.
	unprovenFileLength = 256
	// maxVerdictGap is less than the 5 s for which a roster lists a duplicate at least.
	maxVerdictGap = 4 * time.Second
)

// unprovenStart is zero for claims that need no verdict.
type unprovenStart struct {
	member      memberset.Index
	incarnation receipt.Incarnation
}

// getUnprovenStart returns the start that claimFile.encode has named in fact.
func getUnprovenStart(fact *receipt.Fact) (start unprovenStart) {
	if len(fact.Incarnations) > 0 {
		start = unprovenStart{slices.Collect(fact.Members.All())[0], fact.Incarnations[0]}
	}
	return start
}

// resolveUnprovenFiles moves the claims of proven starts to ordinary files, and deletes those of duplicates.
// The proof of a later start counts too, unless the relay may have missed a duplicate in between.
func (s *Server) resolveUnprovenFiles() (resolvedNames []string) {
	store, site, claimCount := &s.claimStore, s.config.GetRoster(), 0
	hasVerdictGap := s.now.Sub(store.currentAt) > maxVerdictGap
	store.currentAt = s.currentAt
	var provenFiles []*claimFile
	store.files = slices.DeleteFunc(store.files, func(file *claimFile) (isResolved bool) {
		start := file.key.start
		if start.incarnation == 0 {
			return false
		}
		if !site.Duplicates.Contains(start.member) {
			proven := s.config.GetProvenIncarnation(start.member)
			// An earlier start is proven again after a duplicate. At the first check, that verdict may only be outdated.
			file.needsOwnVerdict = file.needsOwnVerdict || hasVerdictGap || file.wasChecked && proven != 0 && proven < start.incarnation
			file.wasChecked = true
			if proven < start.incarnation || proven > start.incarnation && file.needsOwnVerdict || claimCount >= maxRestoredClaimCount {
				return false
			}
			provenFiles, claimCount = append(provenFiles, file), claimCount+len(file.facts)
		}
		resolvedNames = append(resolvedNames, file.key.getName())
		delete(store.byKey, file.key)
		return true
	})
	for _, source := range provenFiles {
		member := source.key.start.member
		for _, fact := range source.facts {
			if fact.Members.Contains(member) && source.fingerprints[member] == s.config.GetFingerprint(member) {
				file := store.getFile(getClaimFileKey(&fact.Claim, unprovenStart{}))
				file.addClaim(&fact.Claim, member, source.fingerprints[member])
				file.isRestored, file.needsCopy = true, file.needsCopy || source.needsCopy
			}
		}
	}
	return resolvedNames
}
