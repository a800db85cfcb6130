package artifacts

import (
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/message"
)

// An export has everything but the claims, which end with their starts, and what orders or identifies calls.

func convertAll[From, To any](list []From, convert func(From) To) (converted []To) {
	for _, element := range list {
		converted = append(converted, convert(element))
	}
	return converted
}

func exportVersion(v protocol.Version) export.ArtifactVersion {
	return export.ArtifactVersion{Name: v.Name, Digest: v.Digest, Size: v.Size, ContentType: v.ContentType}
}

func importVersion(v export.ArtifactVersion) protocol.Version {
	return protocol.Version{Name: v.Name, Digest: v.Digest, Size: v.Size, ContentType: v.ContentType}
}

func exportRevision(r protocol.Revision) export.Revision {
	return export.Revision{Epoch: uint64(r.Epoch), Number: r.Number}
}

func importRevision(r export.Revision) protocol.Revision {
	return protocol.Revision{Epoch: message.Epoch(r.Epoch), Number: r.Number}
}

func exportAssignment(a protocol.Assignment) export.Assignment {
	return export.Assignment{
		ID: a.ID, To: a.To, Version: exportVersion(a.Version), Priority: a.Priority, AssignedAt: int64(a.AssignedAt),
		Rollout: exportRevision(a.Rollout), Stage: exportStage(a.Stage), Sequence: a.Sequence, ReplacedBy: exportRevision(a.ReplacedBy),
	}
}

func importAssignment(a export.Assignment) protocol.Assignment {
	return protocol.Assignment{
		ID: a.ID, To: a.To, Version: importVersion(a.Version), Priority: a.Priority, AssignedAt: ledgertime.Wall(a.AssignedAt),
		Rollout: importRevision(a.Rollout), Stage: importStage(a.Stage), Sequence: a.Sequence, ReplacedBy: importRevision(a.ReplacedBy),
	}
}

// ExportArtifacts returns the artifacts, in order of name.
func (t *Table) ExportArtifacts() []export.Artifact {
	return convertAll(t.Artifacts, func(a *Artifact) export.Artifact {
		return export.Artifact{
			Name: string(a.Plan.Artifact), Revision: exportRevision(a.Plan.Revision), Assignments: convertAll(a.Plan.Assignments, exportAssignment),
			Previous: convertAll(a.Previous, exportVersion), Sites: a.Sites, IsFleetWide: a.IsFleetWide,
			Rollouts: convertAll(a.Rollouts, exportRollout), Admissions: convertAll(a.Admissions, exportAdmission), Records: convertAll(a.Records, exportRecord),
			Replaced: convertAll(a.Plan.Replaced, exportAssignment), RolledBack: convertAll(a.Plan.RolledBack, exportRevision),
			StoppedAt: exportRevision(a.StoppedAt), IsUnconfirmed: a.IsUnconfirmed,
			Resends: convertAll(a.Plan.Resends, func(r protocol.PlannedResend) export.Resend {
				return export.Resend{Revision: exportRevision(r.Revision), To: r.To, FailedOnly: r.FailedOnly, IsRetry: r.IsRetry}
			}),
			Contents: convertAll(a.Contents, func(c content) export.Content {
				return export.Content{Digest: c.Digest, Size: c.Size, Data: c.Data, IsUnverified: c.IsUnverified}
			}),
			Catalog: convertAll(a.Catalog, func(e protocol.CatalogEntry) export.CatalogEntry {
				return export.CatalogEntry{Version: exportVersion(e.Version), CreatedAt: int64(e.CreatedAt), IsDeleted: e.IsDeleted}
			}),
			Publications: convertAll(a.Publications, func(p publication) export.ArtifactMessage {
				return export.ArtifactMessage{
					Number: p.Number, Serial: messages.ExportSerial(p.Serial), Version: exportVersion(p.Version), PublishedAt: int64(p.PublishedAt),
					Members: p.Members, Former: p.Former,
				}
			}),
		}
	})
}

// ImportArtifacts is the inverse of ExportArtifacts. It requires the header of the export.
func (r *Registry) ImportArtifacts(records []export.Artifact) {
	r.ImportTable(records)
	r.Basis.LossCount = len(r.store.Losses)
	for i, a := range r.Artifacts {
		r.migrateArtifact(a, &records[i])
	}
}

// ImportTable converts records without the migration of those of 0.4.0.
func (t *Table) ImportTable(records []export.Artifact) {
	t.Artifacts = convertAll(records, func(a export.Artifact) *Artifact {
		return &Artifact{
			Plan: protocol.Plan{
				Artifact: artifact.Name(a.Name), Revision: importRevision(a.Revision), Assignments: convertAll(a.Assignments, importAssignment),
				Replaced: convertAll(a.Replaced, importAssignment), RolledBack: convertAll(a.RolledBack, importRevision),
				Resends: convertAll(a.Resends, func(r export.Resend) protocol.PlannedResend {
					return protocol.PlannedResend{Revision: importRevision(r.Revision), To: r.To, FailedOnly: r.FailedOnly, IsRetry: r.IsRetry}
				}),
			},
			StoppedAt: importRevision(a.StoppedAt), IsUnconfirmed: a.IsUnconfirmed, Records: convertAll(a.Records, importRecord),
			Previous: convertAll(a.Previous, importVersion), Sites: a.Sites, IsFleetWide: a.IsFleetWide,
			Rollouts: convertAll(a.Rollouts, importRollout), Admissions: convertAll(a.Admissions, importAdmission),
			Contents: convertAll(a.Contents, func(c export.Content) content {
				return content{Digest: c.Digest, Size: c.Size, Data: c.Data, IsUnverified: c.IsUnverified}
			}),
			Catalog: convertAll(a.Catalog, func(e export.CatalogEntry) protocol.CatalogEntry {
				return protocol.CatalogEntry{Version: importVersion(e.Version), CreatedAt: ledgertime.Wall(e.CreatedAt), IsDeleted: e.IsDeleted}
			}),
			Publications: convertAll(a.Publications, func(p export.ArtifactMessage) publication {
				return publication{
					Number: p.Number, Serial: messages.ImportSerial(p.Serial), Version: importVersion(p.Version), PublishedAt: ledgertime.Wall(p.PublishedAt),
					Members: p.Members, Former: p.Former,
				}
			}),
		}
	})
}
