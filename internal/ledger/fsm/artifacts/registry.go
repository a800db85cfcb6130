package artifacts

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/members"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
)

// The bounds of the state.
const (
	// MaxOwnCount bounds the artifacts of one origin, and MaxCount those in one ledger. Neither forgets an artifact.
	MaxOwnCount = 64
	MaxCount    = 512
	// MaxVersionCount bounds the stored versions of one artifact, and maxCatalogLength adds the deleted ones.
	MaxVersionCount  = 256
	maxCatalogLength = 1024
	// MaxAssignmentCount bounds the assignments of one artifact.
	MaxAssignmentCount = 64
	// maxPlanLength adds the replaced ones, so that every plan fits one command.
	maxPlanLength = MaxAssignmentCount + maxRolloutCount
	// MaxInlineBytes bounds the sum of the versions that are in the state itself.
	MaxInlineBytes = 8 << 20
	maxResendCount = 8
)

// Table is the replicated part of a Registry.
type Table struct {
	// Artifacts ascends by name.
	Artifacts []*Artifact `cbor:"1,keyasint,omitempty"`
	// Basis is what the publications were last derived from.
	Basis basis `cbor:"2,keyasint,omitzero"`
}

type basis struct {
	RosterVersion uint64 `cbor:"1,keyasint,omitempty"`
	VoidNumber    uint64 `cbor:"2,keyasint,omitempty"`
	IsServing     bool   `cbor:"3,keyasint,omitempty"`
	LossCount     int    `cbor:"4,keyasint,omitempty"`
}

// Artifact is what one site has of an artifact.
type Artifact struct {
	Plan     protocol.Plan `cbor:"1,keyasint"`
	Contents []content     `cbor:"2,keyasint,omitempty"`
	// Previous has the versions that the last such change of the plan has left without an assignment. They stay stored.
	Previous []protocol.Version `cbor:"3,keyasint,omitempty"`
	// Publications ascends by number.
	Publications []publication `cbor:"4,keyasint,omitempty"`
	Admissions   []admission   `cbor:"9,keyasint,omitempty"`

	// StoppedAt, unless zero, is the revision of a later plan, of which the site has applied only the stops.
	StoppedAt protocol.Revision `cbor:"11,keyasint,omitzero"`
	// IsUnconfirmed means that the site, which is not the origin, has lost history and has not got the origin's plan since.
	IsUnconfirmed bool `cbor:"12,keyasint,omitempty"`

	// The other fields are set only at the origin.
	Records []protocol.AdmissionRecord `cbor:"13,keyasint,omitempty"`
	Catalog []protocol.CatalogEntry    `cbor:"5,keyasint,omitempty"`
	// Rollouts ascends by start.
	Rollouts []protocol.Rollout `cbor:"10,keyasint,omitempty"`
	// Sites has the sites that any selector of the plan has ever named. IsFleetWide means that one has named none.
	Sites       []string `cbor:"6,keyasint,omitempty"`
	IsFleetWide bool     `cbor:"7,keyasint,omitempty"`
	// ChangedIndex is that of the command with the operator's last change, which the ticket of the next one must follow.
	ChangedIndex uint64 `cbor:"8,keyasint,omitempty"`
}

// CloneTable returns a copy that later commands do not modify.
func (t *Table) CloneTable() Table {
	clone := Table{Artifacts: slices.Clone(t.Artifacts), Basis: t.Basis}
	for i, original := range t.Artifacts {
		copied := *original
		copied.Publications = slices.Clone(original.Publications)
		clone.Artifacts[i] = &copied
	}
	return clone
}

func (t *Table) searchArtifact(name artifact.Name) (position int, found bool) {
	return slices.BinarySearchFunc(t.Artifacts, name, func(a *Artifact, target artifact.Name) int { return cmp.Compare(a.Plan.Artifact, target) })
}

// FindArtifact returns nil for an unknown name.
func (t *Table) FindArtifact(name artifact.Name) *Artifact {
	if position, found := t.searchArtifact(name); found {
		return t.Artifacts[position]
	}
	return nil
}

// Registry is the part of the state machine that has the artifacts.
type Registry struct {
	Table
	store    *messages.Store
	members  *members.MemberRegistry
	observer messages.Observer
	// changeCount counts the changes of plans and rollouts since this replica has built the state. Nothing replicated depends on it.
	changeCount uint64
	// derivations only saves work: a replica without it reaches the same state.
	derivations map[artifact.Name]*derivation
}

// NewRegistry returns a registry without artifacts.
func NewRegistry(store *messages.Store, memberRegistry *members.MemberRegistry, observer messages.Observer) *Registry {
	return &Registry{store: store, members: memberRegistry, observer: observer, derivations: map[artifact.Name]*derivation{}}
}

// GetChangeCount returns a number that increases with each change of a plan or a rollout.
func (r *Registry) GetChangeCount() uint64 { return r.changeCount }

// IsOwn reports whether this site is the origin of a.
func (r *Registry) IsOwn(a *Artifact) bool { return a.Plan.Artifact.Site() == r.store.SiteName }

// findOwnArtifact returns NotFound for an unknown name.
func (r *Registry) findOwnArtifact(name artifact.Name) (*Artifact, *protocol.Error) {
	if a := r.FindArtifact(name); a != nil && r.IsOwn(a) {
		return a, nil
	}
	return nil, protocol.Errorf(protocol.NotFound, "name", "artifact %q does not exist; put a version first", name)
}

// checkArtifactCount refuses an artifact that is new and exceeds a limit.
func (r *Registry) checkArtifactCount(name artifact.Name) *protocol.Error {
	if r.FindArtifact(name) != nil {
		return nil
	}
	sameOriginCount := 0
	for _, a := range r.Artifacts {
		if a.Plan.Artifact.Site() == name.Site() {
			sameOriginCount++
		}
	}
	switch {
	case name.Site() == r.store.SiteName && sameOriginCount >= MaxOwnCount:
		return protocol.Errorf(protocol.NoCapacity, "name", "artifact %q exceeds the limit of %d artifacts of site %s", name, MaxOwnCount, name.Site())
	case len(r.Artifacts) >= MaxCount:
		return protocol.Errorf(protocol.NoCapacity, "name", "artifact %q exceeds the limit of %d artifacts in site %s", name, MaxCount, r.store.SiteName)
	default:
		return nil
	}
}

func (r *Registry) findOrAddArtifact(name artifact.Name) *Artifact {
	position, found := r.searchArtifact(name)
	if !found {
		// A lost history may have had the artifact.
		added := &Artifact{Plan: protocol.Plan{Artifact: name}, IsUnconfirmed: len(r.store.Losses) > 0 && name.Site() != r.store.SiteName}
		r.Artifacts = slices.Insert(r.Artifacts, position, added)
	}
	return r.Artifacts[position]
}

// withElement returns a new slice with the elements of list, and then added.
func withElement[T any](list []T, added T) []T { return append(slices.Clip(list), added) }

// withoutElements returns a new slice without the elements that isRemoved selects.
func withoutElements[T any](list []T, isRemoved func(T) bool) []T {
	if kept := slices.DeleteFunc(slices.Clone(list), isRemoved); len(kept) > 0 {
		return kept
	}
	return nil
}
