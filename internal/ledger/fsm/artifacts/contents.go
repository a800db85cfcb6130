package artifacts

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

// content is the stored bytes of one or more versions of an artifact.
type content struct {
	Digest message.Digest `cbor:"1,keyasint"`
	Size   uint32         `cbor:"2,keyasint"`
	// Data has the bytes if the log entry has carried them. Otherwise they are in the payload store of every voter.
	Data []byte `cbor:"3,keyasint,omitempty"`
	// IsUnverified means that the site has lost history, and perhaps every voter that had the bytes. The origin then sends them again.
	IsUnverified bool `cbor:"4,keyasint,omitempty"`
}

func (c *content) isInline() bool { return c.Size <= protocol.MaxInlinePayload }

func (c *content) getHeader() *feed.Header { return &feed.Header{Digest: c.Digest, Size: c.Size} }

// findContent returns nil unless a, which may be nil, has the bytes with digest.
func (a *Artifact) findContent(digest message.Digest) *content {
	if a == nil {
		return nil
	}
	if position := slices.IndexFunc(a.Contents, func(c content) bool { return c.Digest == digest }); position >= 0 {
		return &a.Contents[position]
	}
	return nil
}

func (a *Artifact) markContentsUnverified() {
	a.Contents = slices.Clone(a.Contents)
	for i := range a.Contents {
		a.Contents[i].IsUnverified = !a.Contents[i].isInline()
	}
}

// ListMissingVersions returns the versions that plan can assign in this site, and that a, which may be nil, may lack.
func (r *Registry) ListMissingVersions(a *Artifact, plan *protocol.Plan) []protocol.Version {
	return withoutElements(r.listNeededVersions(plan), func(version protocol.Version) bool {
		stored := a.findContent(version.Digest)
		return stored != nil && !stored.IsUnverified
	})
}

// GetInlineData returns the bytes of a stored version, or nil if they are in the payload store.
func (a *Artifact) GetInlineData(version *protocol.Version) []byte {
	return a.findContent(version.Digest).Data
}

// SumStoredBytes returns the size of all stored versions, and that of those in the state itself.
func (t *Table) SumStoredBytes() (total, inline uint64) {
	for _, a := range t.Artifacts {
		for i := range a.Contents {
			if total += uint64(a.Contents[i].Size); a.Contents[i].isInline() {
				inline += uint64(a.Contents[i].Size)
			}
		}
	}
	return total, inline
}

// checkSpace refuses a version that is not stored and does not fit.
func (r *Registry) checkSpace(a *Artifact, version *protocol.Version, maxBytes uint64) *protocol.Error {
	const remedy = "delete versions of its own artifacts, or remove assignments of those of other sites"
	total, inline := r.SumStoredBytes()
	switch size := uint64(version.Size); {
	case a.findContent(version.Digest) != nil:
		return nil
	case total+size > maxBytes:
		return protocol.Errorf(protocol.NoCapacity, "body", "site %s stores %d bytes of artifacts, and %d more exceed max_artifact_size %d; %s, or raise that limit",
			r.store.SiteName, total, size, maxBytes, remedy)
	case size <= protocol.MaxInlinePayload && inline+size > MaxInlineBytes:
		return protocol.Errorf(protocol.NoCapacity, "body", "site %s stores %d bytes of versions of up to %d bytes, and %d more exceed the limit of %d; %s",
			r.store.SiteName, inline, protocol.MaxInlinePayload, size, MaxInlineBytes, remedy)
	default:
		return nil
	}
}

func (r *Registry) addContent(a *Artifact, request *protocol.StoreVersion) {
	if a.findContent(request.Version.Digest) != nil {
		a.Contents = slices.Clone(a.Contents)
		a.findContent(request.Version.Digest).IsUnverified = false
		return
	}
	added := content{Digest: request.Version.Digest, Size: request.Version.Size, Data: request.Payload}
	if a.Contents = withElement(a.Contents, added); !added.isInline() {
		r.observer.RetainPayload(added.getHeader(), nil)
	}
}

// listNeededVersions returns the versions that plan can assign in this site or, at its origin, in any.
func (r *Registry) listNeededVersions(plan *protocol.Plan) []protocol.Version {
	return r.listVersions(plan, plan.Assignments)
}

func (r *Registry) listVersions(plan *protocol.Plan, assignments []protocol.Assignment) (versions []protocol.Version) {
	for i := range assignments {
		assignment, site := &assignments[i], r.store.SiteName
		if (plan.Artifact.Site() == site || r.getSelector(assignment.To).AllowsSite(site)) && !slices.Contains(versions, assignment.Version) {
			versions = append(versions, assignment.Version)
		}
	}
	return versions
}

// listRollbackVersions returns the stored versions that a rollback can assign now. A rollout whose own assignment is replaced permits none.
func (r *Registry) listRollbackVersions(a *Artifact) []protocol.Version {
	restorable := withoutElements(a.Plan.Replaced, func(replaced protocol.Assignment) bool {
		return searchAssignment(a.Plan.Assignments, replaced.ReplacedBy) < 0
	})
	return withoutElements(r.listVersions(&a.Plan, restorable), func(version protocol.Version) bool { return a.findContent(version.Digest) == nil })
}

// listPreviousVersions returns the versions that stay stored although they are not assigned.
func (r *Registry) listPreviousVersions(a *Artifact) []protocol.Version {
	listed := slices.Concat(r.listNeededVersions(&a.Plan), a.Previous)
	return slices.Concat(a.Previous, withoutElements(r.listRollbackVersions(a), func(version protocol.Version) bool { return slices.Contains(listed, version) }))
}

// updatePrevious precedes the change of the plan of a to next. An artifact without an assignment in this site keeps no version for one.
func (r *Registry) updatePrevious(a *Artifact, next *protocol.Plan) {
	needed := r.listNeededVersions(next)
	isExcluded := func(version protocol.Version) bool {
		return needed == nil || slices.Contains(needed, version) || a.findContent(version.Digest) == nil
	}
	if replaced := withoutElements(r.listNeededVersions(&a.Plan), isExcluded); replaced != nil {
		a.Previous = replaced
	} else {
		a.Previous = withoutElements(a.Previous, isExcluded)
	}
}

// releaseUnusedContents keeps the versions that are in the catalog, assigned in this site, or previous.
func (r *Registry) releaseUnusedContents(a *Artifact) {
	used := slices.Concat(r.listNeededVersions(&a.Plan), r.listPreviousVersions(a))
	for _, entry := range a.Catalog {
		if !entry.IsDeleted {
			used = append(used, entry.Version)
		}
	}
	a.Contents = withoutElements(a.Contents, func(c content) bool {
		isUsed := slices.ContainsFunc(used, func(version protocol.Version) bool { return version.Digest == c.Digest })
		if !isUsed && !c.isInline() {
			r.observer.ReleasePayload(c.getHeader())
		}
		return !isUsed
	})
}

// allRetainedContents yields one content for each reference that the observer holds.
func (t *Table) allRetainedContents(yield func(*content) bool) {
	for _, a := range t.Artifacts {
		for i := range a.Contents {
			if !a.Contents[i].isInline() && !yield(&a.Contents[i]) {
				return
			}
		}
	}
}

// ListRetainedPayloads returns one digest for each reference that the observer holds.
func (t *Table) ListRetainedPayloads() (digests []message.Digest) {
	for c := range t.allRetainedContents {
		digests = append(digests, c.Digest)
	}
	return digests
}

// RetainPayloads takes the references of a table that was restored from a snapshot.
func (r *Registry) RetainPayloads() {
	for c := range r.allRetainedContents {
		r.observer.RetainPayload(c.getHeader(), nil)
	}
}

// ReleasePayloads drops the references of a table that a snapshot replaces.
func (r *Registry) ReleasePayloads() {
	for c := range r.allRetainedContents {
		r.observer.ReleasePayload(c.getHeader())
	}
}
