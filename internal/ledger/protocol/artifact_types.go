package protocol

import (
	"cmp"
	"fmt"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Version is one immutable content of an artifact.
type Version struct {
	Name        string         `cbor:"1,keyasint"`
	Digest      message.Digest `cbor:"2,keyasint"`
	Size        uint32         `cbor:"3,keyasint"`
	ContentType string         `cbor:"4,keyasint,omitempty"`
}

// Revision orders the plans of one artifact. Epoch is the origin's message epoch at the change, so each change in a
// later history follows all those of an earlier one, lost ones included. The zero value precedes every plan.
type Revision struct {
	_      struct{} `cbor:",toarray"`
	Epoch  message.Epoch
	Number uint64
}

// After reports whether r follows other.
func (r Revision) After(other Revision) bool {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.Number, other.Number)) > 0
}

func (r Revision) String() string { return fmt.Sprintf("%x.%d", uint64(r.Epoch), r.Number) }

// Plan is what every site needs to know of an artifact. Its slices are replaced, never modified.
type Plan struct {
	Artifact artifact.Name `cbor:"1,keyasint"`
	Revision Revision      `cbor:"2,keyasint"`
	// Assignments ascends by precedence: by priority, and then by the order of the calls. The last one that matches a member wins.
	Assignments []Assignment `cbor:"3,keyasint,omitempty"`
	// Resends has the last calls of ResendArtifact.
	Resends []PlannedResend `cbor:"4,keyasint,omitempty"`
	// Replaced has the assignments that the completion of a rollout has replaced, and that its rollback restores.
	Replaced []Assignment `cbor:"5,keyasint,omitempty"`
	// RolledBack has the start of each remembered rollout that was rolled back. A site that lacks a version of the plan still removes those.
	RolledBack []Revision `cbor:"6,keyasint,omitempty"`
}

// Assignment gives Version to the members that match To, now and later.
type Assignment struct {
	ID         string          `cbor:"1,keyasint"`
	To         string          `cbor:"2,keyasint"`
	Version    Version         `cbor:"3,keyasint"`
	Priority   int32           `cbor:"4,keyasint,omitempty"`
	AssignedAt ledgertime.Wall `cbor:"5,keyasint"`
	// Rollout, unless zero, is the start of the rollout that made the assignment. Stage is set unless that is complete.
	Rollout Revision `cbor:"6,keyasint,omitzero"`
	Stage   *Stage   `cbor:"7,keyasint,omitempty"`
	// Sequence ascends with the order of the calls.
	Sequence uint64 `cbor:"8,keyasint,omitempty"`
	// ReplacedBy is the start of the rollout that has moved the assignment to Plan.Replaced, and is otherwise zero.
	ReplacedBy Revision `cbor:"9,keyasint,omitzero"`
}

// PlannedResend takes effect in a site once, when its plan reaches or passes Revision.
type PlannedResend struct {
	Revision   Revision `cbor:"1,keyasint"`
	To         string   `cbor:"2,keyasint"`
	FailedOnly bool     `cbor:"3,keyasint,omitempty"`
	// IsRetry limits it to the members of the active rollout, each of which waits for another admission.
	IsRetry bool `cbor:"4,keyasint,omitempty"`
}

// Installation answers an InstallPlan.
type Installation struct {
	// Revision is that of the site's copy afterwards.
	Revision Revision
	// Missing has the versions that the site must store before it installs the plan, and Base is its StoreVersion.Base.
	Missing []Version
	Base    message.Digest
}

// PlanReport describes a site's copy of a plan.
type PlanReport struct {
	Artifact artifact.Name
	Revision Revision
	// IsIncomplete means that the site may have lost a later plan, admissions, or the bytes of a version.
	IsIncomplete bool
	// Stage is nil unless the plan has an active rollout.
	Stage *StageReport
	// Admissions has one element for each assignment with a stage, unless the site may have lost some.
	Admissions []AdmissionRecord `cbor:",omitempty"`
	// RolledBack is that of the plan.
	RolledBack []Revision `cbor:",omitempty"`
}

// CatalogEntry is a version at its origin.
type CatalogEntry struct {
	Version   Version         `cbor:"1,keyasint"`
	CreatedAt ledgertime.Wall `cbor:"2,keyasint"`
	// IsDeleted means that only the name and the digest remain, so that the name gets no other content.
	IsDeleted bool `cbor:"3,keyasint,omitempty"`
}

// ArtifactDescription is what one site has of an artifact.
type ArtifactDescription struct {
	Plan Plan
	// Counts is for the site's own members, at LevelDelivered.
	Counts ArtifactCounts
	// Previous has the versions that the site keeps although they are no longer assigned.
	Previous []Version
	// The other fields are set only by the origin. Catalog omits the deleted versions.
	Catalog []CatalogEntry
	// Rollouts begins with the latest or, in the answer to a StartRollout, with the one that it has started.
	Rollouts []RolloutDescription
	// Sites has those that must have the plan, the origin included.
	Sites []string
	// LossEpoch is the first epoch of the origin's history. A copy that is newer than Plan and precedes it has a lost change.
	LossEpoch message.Epoch
	// Refusals has, by site, the error with which that site has last refused the plan or one of its versions.
	Refusals map[string]string
}

// ArtifactState says whether a member has the version that is assigned to it.
type ArtifactState uint8

const (
	// ArtifactCurrent means that the member's latest start has confirmed that version.
	ArtifactCurrent ArtifactState = iota
	// ArtifactPending means that it has not answered.
	ArtifactPending
	// ArtifactRefused means that it cannot use the version's content type, or that its decoder has rejected it.
	ArtifactRefused
	// ArtifactFailed means that its application has reported a failure.
	ArtifactFailed
	artifactStateCount
)

// ArtifactStateNames has the name of each ArtifactState.
var ArtifactStateNames = []string{"current", "pending", "refused", "failed"}

func (s ArtifactState) String() string { return formatEnum(s, ArtifactStateNames) }

// ArtifactCounts has the number of members in each ArtifactState.
type ArtifactCounts [artifactStateCount]int

// ArtifactPeers answers an ArtifactPeersQuery.
type ArtifactPeers struct {
	// Revision is that of the site's own plan, or zero.
	Revision Revision
	// StoppedAt, unless zero, is a later revision of which the site has applied only the stops.
	StoppedAt Revision `cbor:",omitzero"`
	Counts    ArtifactCounts
	// Versions has each version that a counted member has or is assigned.
	Versions []VersionCount
	// Peers ascends by index.
	Peers []ArtifactPeer
}

// VersionCount has the number of members to which a version is assigned, and the number that have it.
type VersionCount struct {
	Name                     string
	AssignedCount, HeldCount int
}

// ArtifactCause explains ArtifactPending. It has the names of the HTTP API.
type ArtifactCause string

// The causes.
const (
	// ArtifactSiteBehind means that the site lacks the plan, and ArtifactSiteHeld that it publishes nothing until it is resumed.
	ArtifactSiteBehind ArtifactCause = "site_behind"
	ArtifactSiteHeld   ArtifactCause = "site_held"
	// ArtifactAdmissionLost means that the site has lost history, and that the member may have the version of an unfinished rollout.
	ArtifactAdmissionLost ArtifactCause = "admission_lost"
	// ArtifactRestarted means that only an earlier start has confirmed the version.
	ArtifactRestarted ArtifactCause = "restarted"
	// ArtifactNotApplied means that the member has the version, and that its application has not committed it.
	ArtifactNotApplied ArtifactCause = "not_applied"
	// ArtifactDuplicateKey means that several machines use the member's key, so that no claim counts.
	ArtifactDuplicateKey ArtifactCause = "duplicate_identity"

	ArtifactDeviceUnreachable  ArtifactCause = "unreachable"
	ArtifactStorageFull        ArtifactCause = "storage_full"
	ArtifactTransferring       ArtifactCause = "transferring"
	ArtifactDecoderUnavailable ArtifactCause = "decoder_unavailable"
	ArtifactApplicationBlocked ArtifactCause = "application_blocked"
)

// ArtifactPeer is the state of one member.
type ArtifactPeer struct {
	_     struct{} `cbor:",toarray"`
	Index memberset.Index
	Name  string
	State ArtifactState
	// Assigned is the version of the Assignment that wins. Held is the last one that the latest start has confirmed, or empty.
	Assignment, Assigned, Held string
	Cause                      ArtifactCause
	Detail                     string
	// Since is when a member that is not current began to lack its version. LastSeenAt is like that of a Member.
	Since, LastSeenAt ledgertime.Wall
}

// VersionPart answers a VersionQuery.
type VersionPart struct {
	Version Version
	// Data has at most MaxVersionPartBytes. The replica leaves it empty for a version in the payload store, and the router fills it.
	Data []byte
}
