package protocol

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// MaxArtifactSelectorLength bounds each selector of a Plan, in bytes, so that every plan fits one command.
	MaxArtifactSelectorLength = 8 << 10
	// MaxVersionPartBytes bounds VersionPart.Data.
	MaxVersionPartBytes = 256 << 10
)

// StoreVersion makes the bytes of a version durable in a site. At the artifact's origin it also adds the version to the
// catalog, and is answered with Artifacts. Other sites get it from the origin's leader, before the plan that needs it.
type StoreVersion struct {
	Artifact artifact.Name `cbor:"1,keyasint"`
	Version  Version       `cbor:"2,keyasint"`
	// Payload is like that of a Publish.
	Payload []byte `cbor:"3,keyasint,omitempty"`
	// Base, unless zero, is the digest of another version that the site stores.
	Base message.Digest `cbor:"4,keyasint,omitzero"`
}

// DeleteVersion removes a version from the origin's catalog. It is answered with Artifacts.
type DeleteVersion struct {
	Artifact artifact.Name
	Version  string
}

// Assign creates or replaces the assignment with ID, and makes it the latest. It is answered with Artifacts.
type Assign struct {
	Artifact        artifact.Name
	ID, To, Version string
	Priority        int32
}

// Unassign removes an assignment. It is answered with Artifacts.
type Unassign struct {
	Artifact artifact.Name
	ID       string
}

// ResendArtifact gives the members that match To their version again, as a new message. It is answered with Artifacts.
type ResendArtifact struct {
	Artifact artifact.Name
	To       string
	// FailedOnly limits it to the members that have refused their version or reported a failure.
	FailedOnly bool
}

// InstallPlan replaces a site's copy of a plan of another site, unless that copy is as new. It is answered with Installation.
type InstallPlan struct {
	Plan Plan
	// Admissions has the origin's records of the site, which uses them if it has lost history.
	Admissions []AdmissionRecord `cbor:",omitempty"`
	// LossEpoch, unless zero, follows the origin's last loss of history. The site closes the stage of a copy of an earlier epoch.
	LossEpoch message.Epoch `cbor:",omitempty"`
}

// PlansQuery reads which plans of Origin a site has. It is answered with Plans.
type PlansQuery struct {
	Origin string
}

// ArtifactsQuery describes Artifact or, if that is empty, every artifact that the site has. It is answered with Artifacts.
type ArtifactsQuery struct {
	Artifact artifact.Name
}

// ArtifactPeersQuery reads the state of the site's members that have an assignment. It is answered with ArtifactPeers.
type ArtifactPeersQuery struct {
	Artifact artifact.Name
	// Selector filters if it is not empty.
	Selector string
	Level    Level
	// States selects the peers to list. The counts include all.
	States []ArtifactState
	// Plan, if set, replaces the site's own copy, which is older.
	Plan *Plan
}

// VersionQuery reads a version at the origin, from Offset on. It is answered with VersionPart.
type VersionQuery struct {
	Artifact artifact.Name
	Version  string
	Offset   uint32
}

// ArtifactChange is an operator's change of an artifact, which goes to its origin.
type ArtifactChange interface {
	mutation
	GetArtifact() artifact.Name
}

// GetArtifact implements ArtifactChange.
func (o *DeleteVersion) GetArtifact() artifact.Name { return o.Artifact }

// GetArtifact implements ArtifactChange.
func (o *Assign) GetArtifact() artifact.Name { return o.Artifact }

// GetArtifact implements ArtifactChange.
func (o *Unassign) GetArtifact() artifact.Name { return o.Artifact }

// GetArtifact implements ArtifactChange.
func (o *ResendArtifact) GetArtifact() artifact.Name { return o.Artifact }

func (*StoreVersion) isOperation()       {}
func (*DeleteVersion) isOperation()      {}
func (*Assign) isOperation()             {}
func (*Unassign) isOperation()           {}
func (*ResendArtifact) isOperation()     {}
func (*InstallPlan) isOperation()        {}
func (*PlansQuery) isOperation()         {}
func (*ArtifactsQuery) isOperation()     {}
func (*ArtifactPeersQuery) isOperation() {}
func (*VersionQuery) isOperation()       {}

func (o *StoreVersion) validate(_ string, limits *Limits) *Error {
	_, err := artifact.ParseName(string(o.Artifact))
	payload := Publish{Size: o.Version.Size, Digest: o.Version.Digest, Payload: o.Payload}
	return cmp.Or(NewError(Invalid, "name", err), NewError(Invalid, "version", artifact.ValidateVersion(o.Version.Name)),
		CheckText("Content-Type", o.Version.ContentType, message.MaxContentTypeLength), payload.checkPayload(limits))
}

func (o *DeleteVersion) validate(siteName string, _ *Limits) *Error {
	return checkOrigin(o.Artifact, siteName)
}

func (o *Assign) validate(siteName string, _ *Limits) *Error {
	return cmp.Or(checkOrigin(o.Artifact, siteName), NewError(Invalid, "id", message.ValidateName("id", o.ID)), checkLiveSelector("to", o.To))
}

func (o *Unassign) validate(siteName string, _ *Limits) *Error {
	return checkOrigin(o.Artifact, siteName)
}

func (o *ResendArtifact) validate(siteName string, _ *Limits) *Error {
	return cmp.Or(checkOrigin(o.Artifact, siteName), checkLiveSelector("to", o.To))
}

func (o *InstallPlan) validate(siteName string, _ *Limits) *Error {
	if o.Plan.Artifact.Site() == siteName {
		return Errorf(Invalid, "name", "artifact %q belongs to site %s, which installs no copy of it", o.Plan.Artifact, siteName)
	}
	for _, assignment := range slices.Concat(o.Plan.Assignments, o.Plan.Replaced) {
		if stage := assignment.Stage; stage != nil && (stage.StartedCount < 0 || stage.StartedCount > len(stage.Waves)+1 || stage.Level > LevelApplied) {
			return Errorf(Invalid, "plan", "assignment %q has %d started waves of %d, and the level %d", assignment.ID, stage.StartedCount, len(stage.Waves)+1, uint8(stage.Level))
		}
	}
	_, err := artifact.ParseName(string(o.Plan.Artifact))
	return NewError(Invalid, "name", err)
}

func checkOrigin(name artifact.Name, siteName string) *Error {
	if _, err := artifact.ParseName(string(name)); err != nil {
		return NewError(Invalid, "name", err)
	}
	if name.Site() != siteName {
		return Errorf(Invalid, "name", "artifact %q does not belong to site %s", name, siteName)
	}
	return nil
}

// checkLiveSelector validates a selector that every site evaluates again whenever its roster changes.
func checkLiveSelector(parameter, text string) *Error {
	if len(text) > MaxArtifactSelectorLength {
		return Errorf(Invalid, parameter, "%s of %d bytes exceeds the limit of %d; give the members a label", parameter, len(text), MaxArtifactSelectorLength)
	}
	selector, err := labelselector.Parse(text)
	if err != nil {
		return Errorf(Invalid, parameter, "%s: %v", parameter, err)
	}
	if selector.UsesZone() {
		return Errorf(Invalid, parameter, "%s %q uses zone, so a robot would get another version with each move; select by a label", parameter, text)
	}
	return nil
}
