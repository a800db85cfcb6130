package export

import "time"

// Stage limits an assignment to the members that their site has admitted. StartedCount is 0 once its rollout is cancelled.
type Stage struct {
	Waves        []string `cbor:"1,keyasint,omitempty"`
	StartedCount int      `cbor:"2,keyasint,omitempty"`
	IsOpen       bool     `cbor:"3,keyasint,omitempty"`
	Window       Window   `cbor:"4,keyasint"`
	NeedsApplied bool     `cbor:"5,keyasint,omitempty"`
}

// Window is a start and an end in minutes since local midnight. Equal ones mean the whole day.
type Window = [2]uint16

// Share is a count and parts per million, of which at most one is not 0.
type Share = [2]uint32

// Admission has the members to which a site has given the version of the rollout that started with a revision.
type Admission struct {
	Rollout Revision `cbor:"1,keyasint"`
	Members Members  `cbor:"2,keyasint"`
	// Retried has those that have failed and were chosen for a repetition, and Deferred those of them that still wait for it.
	Retried  Members `cbor:"3,keyasint,omitempty"`
	Deferred Members `cbor:"4,keyasint,omitempty"`
	// OpenedCount is the number of waves that had started at the last admission.
	OpenedCount int `cbor:"5,keyasint,omitempty"`
	// Failed has those that have failed and were not chosen for a repetition. Unknown members may have been admitted in a lost history.
	Failed  Members `cbor:"6,keyasint,omitempty"`
	Unknown Members `cbor:"7,keyasint,omitempty"`
}

// AdmissionRecord is the Admission of another site, as that has reported it.
type AdmissionRecord struct {
	Site    string   `cbor:"1,keyasint"`
	Rollout Revision `cbor:"2,keyasint"`
	Members Members  `cbor:"3,keyasint,omitempty"`
	// Failed includes the retried members.
	Failed  Members `cbor:"4,keyasint,omitempty"`
	Unknown Members `cbor:"5,keyasint,omitempty"`
	// IsFinal means that the site has admitted no member since.
	IsFinal bool `cbor:"6,keyasint,omitempty"`
}

// Rollout is a rollout at its origin.
type Rollout struct {
	Start        Revision        `cbor:"1,keyasint"`
	Version      ArtifactVersion `cbor:"2,keyasint"`
	To           string          `cbor:"3,keyasint"`
	Waves        []string        `cbor:"4,keyasint,omitempty"`
	AssignmentID string          `cbor:"5,keyasint"`
	Priority     int32           `cbor:"6,keyasint,omitempty"`
	Soak         time.Duration   `cbor:"7,keyasint,omitempty"`
	// A Threshold of zeros means all members, and a MaxFailed of zeros none.
	Threshold    Share  `cbor:"8,keyasint"`
	MaxFailed    Share  `cbor:"9,keyasint"`
	NeedsApplied bool   `cbor:"10,keyasint,omitempty"`
	Window       Window `cbor:"11,keyasint"`
	// State is named as in the HTTP API.
	State        string      `cbor:"12,keyasint"`
	Reason       string      `cbor:"13,keyasint,omitempty"`
	StartedCount int         `cbor:"14,keyasint"`
	SoakEndsAt   *LedgerTime `cbor:"15,keyasint,omitempty"`
	StartedAt    WallTime    `cbor:"16,keyasint"`
	ChangedAt    WallTime    `cbor:"17,keyasint"`
	// 0.4.0 writes Replaced and SoakEndsAt instead of Artifact.Replaced and RemainingSoak.
	Replaced []Assignment `cbor:"18,keyasint,omitempty"`
	// Counts has the current, failed, offline, pending and waiting members of each wave at the completion.
	Counts [][5]int `cbor:"19,keyasint,omitempty"`
	// LossCount is the number of the header's AuditLosses that an operator has seen the rollout continue after.
	LossCount int `cbor:"20,keyasint,omitempty"`
	// RemainingSoak is set once the last started wave has begun its soak.
	RemainingSoak *time.Duration `cbor:"21,keyasint,omitempty"`
}
