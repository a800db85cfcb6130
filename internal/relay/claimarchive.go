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
	// nextIndex is where the next replay starts.
	nextIndex int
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

// visitNextClaims continues the last call with up to maxStoredClaims claims, and deletes those that visit reports as obsolete.
func (a *claimArchive) visitNextClaims(visit func(*receipt.Claim) (isObsolete bool)) (deletedCount int) {
	if a.nextIndex >= len(a.claims) {
		a.nextIndex = 0
	}
	end := min(a.nextIndex+maxStoredClaims, len(a.claims))
	a.nextIndex += len(slices.DeleteFunc(a.claims[a.nextIndex:end], func(stored unique.Handle[receipt.Claim]) bool { return visit(new(stored.Value())) }))
	a.claims = slices.Delete(a.claims, a.nextIndex, end)
	return end - a.nextIndex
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
	if s.checkInbox(s.uncheckedPositions) || !s.isStartProven() {
		return
	}
	for _, progress := range s.cursorList {
		if len(progress.claims)+len(progress.archive.claims) < minForgettableClaimCount || s.hasUncheckedClaims(progress.sender) {
			continue
		}
		archive := s.server.formerClaims.getArchive(claimant{s.member, s.fingerprint, progress.sender})
		addClaim := func(claim receipt.Claim) {
			if archive.hasSpace(progress.stream) {
				archive.addClaim(claim)
			}
		}
		for _, archived := range progress.archive.claims {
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
		archive, source := former.archives[key], s.streams[key.sender]
		switch site := key.sender.Site(); {
		case source == nil || s.config.IsDuplicate != nil && s.config.IsDuplicate(key.member):
			archive.claims = nil // They may be those of a clone.
		case key.fingerprint != s.config.GetFingerprint(key.member):
			archive.claims = nil
		case s.IsLoaded(site) && (originSite == "" || originSite == site):
			archive.visitNextClaims(func(claim *receipt.Claim) (isObsolete bool) {
				_, isCovered := source.searchClaim(claim)
				if isCovered {
					s.reportDurableClaim(now, claim, key.member, 0, false)
				}
				return !isCovered
			})
		}
		if len(archive.claims) == 0 {
			delete(former.archives, key)
		}
		return len(archive.claims) == 0
	})
}
