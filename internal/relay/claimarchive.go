package relay

import (
	"cmp"
	"slices"
	"unique"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

const (
	// maxClaimsPerMessage exceeds what a correct device reports: one claim each as delivered, applied and refused.
	maxClaimsPerMessage = 4
	// minForgettableClaimCount is the number of one sender's claims from which a device may forget some.
	// Firmware may keep as few as 16 runs, of which half can be skipped ones.
	minForgettableClaimCount = 8
)

// claimArchive holds many claims of one device and sender. Devices make equal claims, so each takes about 8 bytes.
type claimArchive struct {
	// claims ascend by compareRuns.
	claims []unique.Handle[receipt.Claim]
}

func compareRuns(stored unique.Handle[receipt.Claim], claim receipt.Claim) int {
	value := stored.Value()
	return cmp.Or(cmp.Compare(value.Epoch, claim.Epoch), cmp.Compare(value.First, claim.First), cmp.Compare(value.Outcome, claim.Outcome))
}

// hasSpace reports whether the messages of source, which may be nil, can account for another claim.
func (a *claimArchive) hasSpace(source *stream) bool {
	return len(a.claims) < maxClaimsPerMessage*source.countEntries()
}

// addClaim inserts claim, in place of a shorter claim of the same run.
func (a *claimArchive) addClaim(claim receipt.Claim) {
	if index, isKnown := slices.BinarySearchFunc(a.claims, claim, compareRuns); !isKnown {
		a.claims = slices.Insert(a.claims, index, unique.Make(claim))
	} else if claim.Last > a.claims[index].Value().Last {
		a.claims[index] = unique.Make(claim)
	}
}

// claimVisitor repeats a claim, and reports whether all of its messages are purged.
type claimVisitor func(*receipt.Claim) (isObsolete bool)

func (a *claimArchive) countClaimsBefore(claim receipt.Claim) int {
	count, _ := slices.BinarySearchFunc(a.claims, claim, compareRuns)
	return count
}

// visitRange visits claims[start:end], and deletes the obsolete ones.
func (a *claimArchive) visitRange(start, end int, visit claimVisitor) {
	var claim receipt.Claim
	start += len(slices.DeleteFunc(a.claims[start:end], func(stored unique.Handle[receipt.Claim]) bool {
		claim = stored.Value()
		return visit(&claim)
	}))
	a.claims = slices.Delete(a.claims, start, end)
}

// dropObsoletePrefix visits claims until one is not obsolete. Deletion thus keeps up with purges, however long a replayPass takes.
func (a *claimArchive) dropObsoletePrefix(visit claimVisitor) {
	deletedCount := 0
	for deletedCount < len(a.claims) && visit(new(a.claims[deletedCount].Value())) {
		deletedCount++
	}
	a.claims = slices.Delete(a.claims, 0, deletedCount)
}

// formerClaims has the claims of closed sessions that their devices may not repeat.
type formerClaims struct {
	// keys is in order of creation.
	keys     []claimant
	archives map[claimant]*claimArchive
}

type claimant struct {
	member      memberset.Index
	fingerprint uint32
	sender      message.Sender
}

func (f *formerClaims) getArchive(key claimant) *claimArchive {
	if f.archives == nil {
		f.archives = map[claimant]*claimArchive{}
	}
	if f.archives[key] == nil {
		f.keys, f.archives[key] = append(f.keys, key), &claimArchive{}
	}
	return f.archives[key]
}

// archiveClaims passes the claims of a closing session to the server, because wire format v1 lets a device forget its oldest ones.
func (s *Session) archiveClaims() {
	if s.checkInbox(s.uncheckedPositions) || !s.mayReportClaims() {
		return
	}
	for _, progress := range s.cursorList {
		archivedClaims := progress.archive.claims
		progress.archive.claims = nil // A running replayPass still refers to the archive.
		if len(progress.claims)+len(archivedClaims) < minForgettableClaimCount || s.hasUncheckedClaims(progress.sender) {
			continue
		}
		archive := s.server.formerClaims.getArchive(claimant{s.member, s.fingerprint, progress.sender})
		addClaim := func(claim receipt.Claim) {
			if archive.hasSpace(progress.stream) {
				archive.addClaim(claim)
			}
		}
		for _, archived := range archivedClaims {
			addClaim(archived.Value())
		}
		for _, claim := range progress.claims {
			addClaim(claim)
		}
	}
}

// replayFormerClaims names no incarnation, so its claims count as deliveries but never for clearance.
func (s *Server) replayFormerClaims(now monotonic.Time, originSite string) {
	former := &s.formerClaims
	former.keys = slices.DeleteFunc(former.keys, func(key claimant) bool {
		archive := former.archives[key]
		if s.checkFormerClaims(key, archive) && (originSite == "" || originSite == key.sender.Site()) {
			archive.dropObsoletePrefix(s.newFormerClaimVisitor(now, key))
			s.archiveReplay.addSource(key.sender, replaySource{archive: archive, key: key}, originSite != "")
		}
		if len(archive.claims) == 0 {
			delete(former.archives, key)
		}
		return len(archive.claims) == 0
	})
}

// checkFormerClaims empties archive if its claims may be those of a clone or a replaced member. It reports whether they can be repeated now.
func (s *Server) checkFormerClaims(key claimant, archive *claimArchive) bool {
	if s.streams[key.sender] == nil || s.config.IsDuplicate != nil && s.config.IsDuplicate(key.member) || key.fingerprint != s.config.GetFingerprint(key.member) {
		archive.claims = nil
	}
	return len(archive.claims) > 0 && s.IsLoaded(key.sender.Site())
}

func (s *Server) newFormerClaimVisitor(now monotonic.Time, key claimant) claimVisitor {
	source := s.streams[key.sender]
	return func(claim *receipt.Claim) (isObsolete bool) {
		isCovered := source.coversClaim(claim)
		if isCovered {
			s.reportDurableClaim(now, claim, key.member, 0, false)
		}
		return !isCovered
	}
}
