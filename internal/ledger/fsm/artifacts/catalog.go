package artifacts

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
)

// searchCatalog returns -1 unless a, which may be nil, has or had the version with name.
func (a *Artifact) searchCatalog(name string) int {
	if a == nil {
		return -1
	}
	return slices.IndexFunc(a.Catalog, func(entry protocol.CatalogEntry) bool { return entry.Version.Name == name })
}

// findVersion returns an error with code unless the catalog has the version with name.
func (a *Artifact) findVersion(name string, code protocol.Code) (protocol.Version, *protocol.Error) {
	if position := a.searchCatalog(name); position >= 0 && !a.Catalog[position].IsDeleted {
		return a.Catalog[position].Version, nil
	}
	return protocol.Version{}, protocol.Errorf(code, "version", "artifact %q has no version %q", a.Plan.Artifact, name)
}

func (a *Artifact) listStoredCatalog() []protocol.CatalogEntry {
	return withoutElements(a.Catalog, func(entry protocol.CatalogEntry) bool { return entry.IsDeleted })
}

// CheckVersion returns the error with which StoreVersion would refuse request now.
func (r *Registry) CheckVersion(request *protocol.StoreVersion, maxBytes uint64) *protocol.Error {
	a, version := r.FindArtifact(request.Artifact), &request.Version
	position := a.searchCatalog(version.Name)
	switch {
	case position >= 0 && a.Catalog[position].Version.Digest != version.Digest:
		return protocol.Errorf(protocol.Conflict, "version", "version %q of %q has the sha256 %s, and cannot change; put these bytes as another version",
			version.Name, request.Artifact, a.Catalog[position].Version.Digest)
	case position >= 0 && a.Catalog[position].Version.ContentType != version.ContentType:
		return protocol.Errorf(protocol.Conflict, "Content-Type", "version %q of %q has the Content-Type %q, and cannot change",
			version.Name, request.Artifact, a.Catalog[position].Version.ContentType)
	case position >= 0 && !a.Catalog[position].IsDeleted:
		return nil
	case a != nil && len(a.listStoredCatalog()) >= MaxVersionCount:
		return protocol.Errorf(protocol.NoCapacity, "version", "version %q exceeds the limit of %d versions of %q; delete one", version.Name, MaxVersionCount, request.Artifact)
	default:
		return cmp.Or(r.checkArtifactCount(request.Artifact), r.checkSpace(a, version, maxBytes))
	}
}

// StoreVersion keeps the bytes of request, which a majority of voters has, unless all versions would exceed maxBytes.
func (r *Registry) StoreVersion(request *protocol.StoreVersion, caller string, maxBytes uint64) *protocol.Error {
	if err := r.CheckVersion(request, maxBytes); err != nil {
		return err
	}
	a, version := r.findOrAddArtifact(request.Artifact), request.Version
	if r.addContent(a, request); !r.IsOwn(a) {
		r.updatePublications(a, nil) // A rollback may have assigned the version before it was stored.
		return nil
	}
	if _, err := a.findVersion(version.Name, protocol.NotFound); err == nil {
		return nil
	}
	catalog := withoutElements(a.Catalog, func(entry protocol.CatalogEntry) bool { return entry.Version.Name == version.Name })
	if len(catalog) == maxCatalogLength {
		oldest := slices.IndexFunc(catalog, func(entry protocol.CatalogEntry) bool { return entry.IsDeleted })
		catalog = slices.Delete(catalog, oldest, oldest+1)
	}
	a.Catalog = withElement(catalog, protocol.CatalogEntry{Version: version, CreatedAt: r.store.Stamp.Wall})
	r.recordEvent(a, caller, "put", "version %s of %d bytes with sha256 %s", version.Name, version.Size, version.Digest)
	return nil
}

func (r *Registry) deleteVersion(a *Artifact, request *protocol.DeleteVersion, caller string) *protocol.Error {
	version, err := a.findVersion(request.Version, protocol.NotFound)
	switch {
	case err != nil:
		return err
	case slices.Contains(r.listNeededVersions(&a.Plan), version):
		return protocol.Errorf(protocol.Conflict, "version", "version %q of %q is assigned, and cannot be deleted", version.Name, request.Artifact)
	case slices.Contains(r.listRollbackVersions(a), version):
		return protocol.Errorf(protocol.Conflict, "version", "version %q of %q is the previous one of a complete rollout, and stays for its rollback "+
			"until its assignment is replaced or removed", version.Name, request.Artifact)
	case slices.Contains(a.Previous, version):
		return protocol.Errorf(protocol.Conflict, "version", "version %q of %q is the previous one, and stays for a rollback until another is replaced", version.Name, request.Artifact)
	}
	a.Catalog = slices.Clone(a.Catalog)
	a.Catalog[a.searchCatalog(version.Name)].IsDeleted = true
	r.releaseUnusedContents(a)
	r.recordEvent(a, caller, "deleted", "version %s", version.Name)
	return nil
}

// ReadVersion returns a part of a version of an own artifact. Its data is empty if the bytes are in the payload store.
func (r *Registry) ReadVersion(query *protocol.VersionQuery) (*protocol.VersionPart, *protocol.Error) {
	a, err := r.findOwnArtifact(query.Artifact)
	if err != nil {
		return nil, err
	}
	version, err := a.findVersion(query.Version, protocol.NotFound)
	if err != nil {
		return nil, err
	}
	data := a.GetInlineData(&version)
	return &protocol.VersionPart{Version: version, Data: data[min(int(query.Offset), len(data)):]}, nil
}

func (r *Registry) recordEvent(a *Artifact, caller, state, format string, arguments ...any) {
	r.store.RecordEvent(audit.Event{Kind: audit.KindArtifact, Caller: caller, State: state, Detail: formatDetail(a.Plan.Artifact, format, arguments...)})
}

func formatDetail(name artifact.Name, format string, arguments ...any) string {
	return string(name) + ": " + fmt.Sprintf(format, arguments...)
}
