package client

import "time"

// Artifact is what one site has of an artifact.
type Artifact struct {
	// Name is SITE/NAME. That site, the origin, orders the artifact's changes.
	Name string `json:"name"`
	// Revision changes with the assignments.
	Revision string `json:"revision"`
	// Assignments begins with the highest precedence. A device gets the version of the first one that matches it.
	Assignments []Assignment `json:"assignments" doc:"A device gets the version of the first one that matches it."`
	// Versions is set only by the origin.
	Versions []ArtifactVersion `json:"versions,omitempty"`
	// Previous names the versions that stay stored for a rollback.
	Previous []string `json:"previous,omitempty"`
	// Devices counts only the members of the site that has answered.
	Devices ArtifactCounts `json:"devices" doc:"Only the members of the site in the path."`
}

// ArtifactList has the artifacts of which a site is the origin, and those that are assigned in it.
type ArtifactList struct {
	Artifacts []Artifact `json:"artifacts"`
}

// ArtifactVersion is one immutable content of an artifact.
type ArtifactVersion struct {
	Version     string    `json:"version"`
	Size        int       `json:"size"`
	SHA256      string    `json:"sha256"`
	ContentType string    `json:"content_type"`
	CreatedAt   time.Time `json:"created_at"`
}

// AssignmentRequest gives a version to the devices that match To, now and later.
type AssignmentRequest struct {
	Version string `json:"version" required:"false"`
	To      string `json:"to" required:"false" doc:"A selector without zone."`
	// Priority decides between assignments that match one device. Among equal ones the latest call wins.
	Priority int32 `json:"priority,omitempty" doc:"The highest one wins, and among equal ones the latest call."`
}

// Assignment is a committed AssignmentRequest.
type Assignment struct {
	ID string `json:"id"`
	AssignmentRequest
	AssignedAt time.Time `json:"assigned_at"`
	// Rollout is the ID of the rollout that made it. Staged means that it holds only for the devices that the rollout has reached.
	Rollout string `json:"rollout,omitempty"`
	Staged  bool   `json:"staged,omitempty" doc:"It holds only for the devices that its rollout has reached."`
}

// ArtifactResend sends the devices that match To their assigned version again.
type ArtifactResend struct {
	To string `json:"to"`
	// FailedOnly limits it to the devices that have refused their version or reported a failure.
	FailedOnly bool `json:"failed_only,omitempty"`
}

// ArtifactState says whether a device has the version that is assigned to it.
type ArtifactState string

// The states of a device.
const (
	// ArtifactCurrent means that the device's latest start has confirmed its version.
	ArtifactCurrent ArtifactState = "current"
	ArtifactPending ArtifactState = "pending"
	// ArtifactRefused means that it does not accept the content type, or that its decoder has rejected the version.
	ArtifactRefused ArtifactState = "refused"
	// ArtifactFailed means that its application has reported a failure.
	ArtifactFailed ArtifactState = "failed"
	// ArtifactMissing selects every state but ArtifactCurrent in a query, and ArtifactNone selects no device.
	ArtifactMissing ArtifactState = "missing"
	ArtifactNone    ArtifactState = "none"
)

// ArtifactCounts has the number of devices with an assignment, and of those in each state.
type ArtifactCounts struct {
	Total   int `json:"total"`
	Current int `json:"current"`
	Pending int `json:"pending"`
	Refused int `json:"refused"`
	Failed  int `json:"failed"`
}

// The values of ArtifactSite.State.
const (
	// SiteSynchronized means that the site has the origin's assignments.
	SiteSynchronized = "synchronized"
	// SiteBehind means that it does not have them yet, usually because it is still fetching a version.
	SiteBehind = "behind"
	// SiteAhead means that it has a change that the origin has lost. The next change at the origin replaces that.
	SiteAhead = "ahead"
	// SiteUnknown means that the site, or the origin, has not answered.
	SiteUnknown = "unknown"
)

// ArtifactSite is the state of an artifact in one site.
type ArtifactSite struct {
	Site   string `json:"site"`
	State  string `json:"state" enum:"synchronized,behind,ahead,unknown"`
	Detail string `json:"detail,omitempty"`
	// Devices and Versions are empty if the site has not answered.
	Devices  ArtifactCounts `json:"devices"`
	Versions []VersionCount `json:"versions,omitempty"`
}

// VersionCount has the number of devices to which a version is assigned, and the number that have it.
type VersionCount struct {
	Version  string `json:"version"`
	Assigned int    `json:"assigned"`
	Held     int    `json:"held"`
}

// ArtifactPeer is the state of an artifact on one device.
type ArtifactPeer struct {
	Name  string        `json:"name"`
	Site  string        `json:"site"`
	State ArtifactState `json:"state" enum:"current,pending,refused,failed"`
	// Assigned is the version of the Assignment that wins. Has is the last one that the device's latest start has confirmed.
	Assigned   string `json:"assigned"`
	Assignment string `json:"assignment"`
	Has        string `json:"has,omitempty"`
	// Cause is what is known about a pending device, and Since is when a device began to lack its version.
	Cause      string    `json:"cause,omitempty"`
	Detail     string    `json:"detail,omitempty"`
	Since      time.Time `json:"since,omitzero"`
	LastSeenAt time.Time `json:"last_seen_at,omitzero"`
}

// ArtifactStatus is the state of an artifact in the fleet.
type ArtifactStatus struct {
	Artifact string `json:"artifact"`
	// Complete means that every site has answered and has the origin's assignments, and that every device is current.
	Complete bool           `json:"complete"`
	Devices  ArtifactCounts `json:"devices"`
	Sites    []ArtifactSite `json:"sites"`
	Peers    []ArtifactPeer `json:"peers"`
	// Next is the cursor of the next page of Peers. It is empty on the last.
	Next string `json:"next,omitempty"`
}

// MaxArtifactPeerLimit bounds ArtifactQuery.Limit.
const MaxArtifactPeerLimit = 100_000

// ArtifactQuery selects the devices of a status. Zero fields do not filter.
type ArtifactQuery struct {
	// Selector limits the counts and the peers, and State only the peers.
	Selector string
	State    ArtifactState
	Level    Level
	// Limit is 1,000 if zero. After is the Next of the previous page.
	Limit int
	After string
}
