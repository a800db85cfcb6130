package export

// Artifact is what the ledger has of one artifact, of any origin. Artifacts ascend by name.
type Artifact struct {
	// Name is SITE/NAME.
	Name     string   `cbor:"1,keyasint"`
	Revision Revision `cbor:"2,keyasint"`
	// Assignments ascends by precedence.
	Assignments []Assignment `cbor:"3,keyasint,omitempty"`
	Resends     []Resend     `cbor:"4,keyasint,omitempty"`
	Contents    []Content    `cbor:"5,keyasint,omitempty"`
	// Previous has the versions that stay stored although they are no longer assigned.
	Previous     []ArtifactVersion `cbor:"6,keyasint,omitempty"`
	Publications []ArtifactMessage `cbor:"7,keyasint,omitempty"`
	// Only the origin has Catalog, and the sites that need the assignments: Sites, or all.
	Catalog     []CatalogEntry `cbor:"8,keyasint,omitempty"`
	Sites       []string       `cbor:"9,keyasint,omitempty"`
	IsFleetWide bool           `cbor:"10,keyasint,omitempty"`
	// Rollouts ascends by start, and is set only by the origin too.
	Rollouts   []Rollout   `cbor:"11,keyasint,omitempty"`
	Admissions []Admission `cbor:"12,keyasint,omitempty"`
	// Replaced has the assignments that a rollback restores, and RolledBack the starts of the rollouts that were rolled back.
	Replaced   []Assignment `cbor:"13,keyasint,omitempty"`
	RolledBack []Revision   `cbor:"14,keyasint,omitempty"`
	// StoppedAt is a later revision, of which the site has applied only the pauses and rollbacks.
	StoppedAt Revision `cbor:"15,keyasint,omitzero"`
	// IsUnconfirmed means that the site has lost history, and has not got the origin's assignments since.
	IsUnconfirmed bool `cbor:"16,keyasint,omitempty"`
	// Records has the admissions that other sites have reported to the origin.
	Records []AdmissionRecord `cbor:"17,keyasint,omitempty"`
}

// Revision orders the changes of an artifact's assignments.
type Revision struct {
	Epoch  uint64 `cbor:"1,keyasint"`
	Number uint64 `cbor:"2,keyasint"`
}

// ArtifactVersion is one content of an artifact.
type ArtifactVersion struct {
	Name        string `cbor:"1,keyasint"`
	Digest      Digest `cbor:"2,keyasint"`
	Size        uint32 `cbor:"3,keyasint"`
	ContentType string `cbor:"4,keyasint,omitempty"`
}

// CatalogEntry is a version at its origin.
type CatalogEntry struct {
	Version   ArtifactVersion `cbor:"1,keyasint"`
	CreatedAt WallTime        `cbor:"2,keyasint"`
	IsDeleted bool            `cbor:"3,keyasint,omitempty"`
}

// Assignment gives a version to the members that match a selector.
type Assignment struct {
	ID         string          `cbor:"1,keyasint"`
	To         string          `cbor:"2,keyasint"`
	Version    ArtifactVersion `cbor:"3,keyasint"`
	Priority   int32           `cbor:"4,keyasint,omitempty"`
	AssignedAt WallTime        `cbor:"5,keyasint"`
	// Rollout is the start of the rollout that made it, or zero. Stage is set unless that is complete.
	Rollout Revision `cbor:"6,keyasint,omitzero"`
	Stage   *Stage   `cbor:"7,keyasint,omitempty"`
	// Sequence ascends with the order of the calls. 0.4.0 writes none.
	Sequence uint64 `cbor:"8,keyasint,omitempty"`
	// ReplacedBy is the start of the rollout that has replaced it, or zero.
	ReplacedBy Revision `cbor:"9,keyasint,omitzero"`
}

// Resend is a request to send members their version again, which each site carries out when it reaches Revision.
type Resend struct {
	Revision   Revision `cbor:"1,keyasint"`
	To         string   `cbor:"2,keyasint"`
	FailedOnly bool     `cbor:"3,keyasint,omitempty"`
	// IsRetry limits it to the members of the active rollout, each of which waits for another admission.
	IsRetry bool `cbor:"4,keyasint,omitempty"`
}

// Content is the stored bytes of a version. If Data is shorter than Size, they follow as payload parts.
type Content struct {
	Digest Digest `cbor:"1,keyasint"`
	Size   uint32 `cbor:"2,keyasint"`
	Data   []byte `cbor:"3,keyasint,omitempty"`
	// IsUnverified means that the site may have lost the bytes, so that the origin sends them again.
	IsUnverified bool `cbor:"4,keyasint,omitempty"`
}

// ArtifactMessage is a message with a version. It is the last one for Members, and Former may still have it.
type ArtifactMessage struct {
	Number      uint64          `cbor:"1,keyasint"`
	Serial      Serial          `cbor:"2,keyasint"`
	Version     ArtifactVersion `cbor:"3,keyasint"`
	PublishedAt WallTime        `cbor:"4,keyasint"`
	Members     Members         `cbor:"5,keyasint,omitempty"`
	Former      Members         `cbor:"6,keyasint,omitempty"`
}
