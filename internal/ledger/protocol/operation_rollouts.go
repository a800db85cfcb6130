package protocol

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// The bounds of a rollout.
const (
	MaxWaveCount = 16
)

// RolloutTerms is what an operator has asked of a rollout.
type RolloutTerms struct {
	To string `cbor:"1,keyasint"`
	// Waves selects among the members that match To. A last wave has all the others.
	Waves []string `cbor:"2,keyasint,omitempty"`
	// AssignmentID and Priority are those of the assignment that a complete rollout leaves.
	AssignmentID string `cbor:"3,keyasint"`
	Priority     int32  `cbor:"4,keyasint,omitempty"`
	// Soak follows each wave, once Threshold of its connected members have answered at Level.
	Soak      time.Duration `cbor:"5,keyasint,omitempty"`
	Threshold Threshold     `cbor:"6,keyasint"`
	Level     Level         `cbor:"7,keyasint,omitempty"`
	MaxFailed FailureBudget `cbor:"8,keyasint"`
	Window    Window        `cbor:"9,keyasint"`
}

// StartRollout assigns Version wave by wave. It is answered with Artifacts.
type StartRollout struct {
	Artifact artifact.Name
	Version  string
	Terms    RolloutTerms
}

// RolloutAction is an operator's change of a rollout.
type RolloutAction uint8

// The actions.
const (
	PauseRollout RolloutAction = iota
	ResumeRollout
	CancelRollout
	RetryRollout
	RollBackRollout
)

// RolloutActionNames has the name of each RolloutAction.
var RolloutActionNames = []string{"pause", "resume", "cancel", "retry", "rollback"}

func (a RolloutAction) String() string { return formatEnum(a, RolloutActionNames) }

// ChangeRollout applies Action to a rollout. It is answered with Artifacts.
type ChangeRollout struct {
	ID     RolloutID
	Action RolloutAction
	// MaxFailed, if set, replaces the budget in a ResumeRollout.
	MaxFailed *FailureBudget
}

// GetArtifact implements ArtifactChange.
func (o *StartRollout) GetArtifact() artifact.Name { return o.Artifact }

// GetArtifact implements ArtifactChange.
func (o *ChangeRollout) GetArtifact() artifact.Name { return o.ID.Artifact }

func (*StartRollout) isOperation()  {}
func (*ChangeRollout) isOperation() {}

func (o *StartRollout) validate(siteName string, _ *Limits) *Error {
	terms := &o.Terms
	if len(terms.Waves) > MaxWaveCount {
		return Errorf(Invalid, "waves", "%d waves exceed the limit of %d", len(terms.Waves), MaxWaveCount)
	}
	if terms.Soak < 0 || terms.Soak > MaxSoak {
		return Errorf(Invalid, "soak", "soak %s must be between 0 and %s", terms.Soak, MaxSoak)
	}
	if terms.Level > LevelApplied {
		return Errorf(Invalid, "level", "level %d must be delivered or applied", uint8(terms.Level))
	}
	err := cmp.Or(checkOrigin(o.Artifact, siteName), checkLiveSelector("to", terms.To), NewError(Invalid, "id", message.ValidateName("id", terms.AssignmentID)))
	for _, wave := range terms.Waves {
		err = cmp.Or(err, checkLiveSelector("waves", wave))
	}
	return err
}

func (o *ChangeRollout) validate(siteName string, _ *Limits) *Error {
	if o.Action > RollBackRollout {
		return Errorf(Invalid, "action", "action %d must be one of %s", uint8(o.Action), strings.Join(RolloutActionNames, ", "))
	}
	return checkOrigin(o.ID.Artifact, siteName)
}

// RolloutID names a rollout by the revision with which it started, which no later history uses again.
type RolloutID struct {
	Artifact artifact.Name
	Start    Revision
}

// String has the syntax of a message's ID.
func (id RolloutID) String() string {
	return message.ID{Sender: message.Sender(id.Artifact), Serial: message.Serial{Epoch: id.Start.Epoch, Sequence: id.Start.Number}}.String()
}

// ParseRolloutID parses the result of RolloutID.String.
func ParseRolloutID(text string) (RolloutID, error) {
	id, err := message.ParseID(text)
	if err != nil {
		return RolloutID{}, fmt.Errorf("id %q is not the ID of a rollout", text)
	}
	return RolloutID{Artifact: artifact.Name(id.Sender), Start: Revision{Epoch: id.Serial.Epoch, Number: id.Serial.Sequence}}, nil
}

// FailureBudget is how many members of the started waves may fail. At most one field is set, and the zero value allows none.
type FailureBudget Threshold

// ParseFailureBudget parses a count, or a percentage such as "2%".
func ParseFailureBudget(text string) (FailureBudget, error) {
	if text == "0" || text == "0%" {
		return FailureBudget{}, nil
	}
	parsed, err := ParseThreshold(text)
	if err != nil || text == "all" {
		return FailureBudget{}, fmt.Errorf("max_failed %q must be a count, or a percentage such as 2%%", text)
	}
	return FailureBudget(parsed), nil
}

// ComputeLimit returns the number of failures that are allowed among memberCount members. Percentages round down.
func (b FailureBudget) ComputeLimit(memberCount int) int {
	return int(b.Count) + int(int64(memberCount)*int64(b.PartsPerMillion)/PartsPerMillion)
}

func (b FailureBudget) String() string {
	if b.PartsPerMillion == 0 {
		return strconv.Itoa(int(b.Count))
	}
	return strconv.FormatFloat(float64(b.PartsPerMillion)/(PartsPerMillion/100), 'f', -1, 64) + "%"
}

// Window is a period of each day, in minutes since local midnight. It passes midnight if End is below Start. The zero value is the whole day.
type Window struct {
	_          struct{} `cbor:",toarray"`
	Start, End uint16
}

const windowTimeLayout = "15:04"

func getMinuteOfDay(instant time.Time) uint16 { return uint16(60*instant.Hour() + instant.Minute()) }

// ParseWindow parses a period such as "22:00-05:00".
func ParseWindow(text string) (Window, error) {
	startText, endText, _ := strings.Cut(strings.ReplaceAll(text, " ", ""), "-")
	start, startErr := time.Parse(windowTimeLayout, startText)
	end, endErr := time.Parse(windowTimeLayout, strings.Replace(endText, "24:00", "00:00", 1))
	if startErr != nil || endErr != nil || start.Equal(end) {
		return Window{}, fmt.Errorf("window %q must be two different times of day, such as 22:00-05:00", text)
	}
	return Window{Start: getMinuteOfDay(start), End: getMinuteOfDay(end)}, nil
}

// IsWholeDay reports whether w is the zero value.
func (w Window) IsWholeDay() bool { return w.Start == w.End }

// Contains reports whether the time of day of instant, in its location, is in w.
func (w Window) Contains(instant time.Time) bool {
	minute := getMinuteOfDay(instant)
	if w.Start < w.End {
		return w.Start <= minute && minute < w.End
	}
	return w.Start <= minute || minute < w.End
}

func (w Window) String() string {
	if w.IsWholeDay() {
		return ""
	}
	return fmt.Sprintf("%02d:%02d-%02d:%02d", w.Start/60, w.Start%60, w.End/60, w.End%60)
}

// Stage limits the assignment of an unfinished rollout to the members that their own site has admitted.
type Stage struct {
	// Waves is like that of the terms, and StartedCount counts the last wave too. Both are empty once the rollout is cancelled.
	Waves        []string `cbor:"1,keyasint,omitempty"`
	StartedCount int      `cbor:"2,keyasint,omitempty"`
	// IsOpen means that each site admits the connected members of the started waves, within Window.
	IsOpen bool   `cbor:"3,keyasint,omitempty"`
	Window Window `cbor:"4,keyasint"`
	Level  Level  `cbor:"5,keyasint,omitempty"`
}

// RolloutState is the phase of a rollout.
type RolloutState uint8

const (
	// RolloutRunning means that sites admit members, and that the origin starts further waves.
	RolloutRunning RolloutState = iota
	// RolloutPaused means that neither happens until an operator resumes the rollout.
	RolloutPaused
	// RolloutFailed is RolloutPaused after the failure budget was exceeded.
	RolloutFailed
	// RolloutComplete means that the rollout has become an ordinary assignment.
	RolloutComplete
	// RolloutCancelled means that the admitted members keep the version, and that no other gets it.
	RolloutCancelled
	// RolloutRolledBack means that its assignment is removed.
	RolloutRolledBack
)

// RolloutStateNames has the name of each RolloutState.
var RolloutStateNames = []string{"running", "paused", "failed", "complete", "cancelled", "rolled_back"}

func (s RolloutState) String() string { return formatEnum(s, RolloutStateNames) }

// IsActive reports whether the rollout can still start a wave.
func (s RolloutState) IsActive() bool { return s <= RolloutFailed }

// Rollout is the state of a rollout at its origin. Its slices are replaced, never modified.
type Rollout struct {
	Start   Revision     `cbor:"1,keyasint"`
	Version Version      `cbor:"2,keyasint"`
	Terms   RolloutTerms `cbor:"3,keyasint"`
	State   RolloutState `cbor:"4,keyasint,omitempty"`
	// Reason explains a state that no operator has chosen.
	Reason string `cbor:"5,keyasint,omitempty"`
	// StartedCount is the number of started waves. RemainingSoak is set once the last of them has begun its soak.
	StartedCount  int             `cbor:"6,keyasint"`
	RemainingSoak *time.Duration  `cbor:"14,keyasint,omitempty"`
	StartedAt     ledgertime.Wall `cbor:"8,keyasint"`
	ChangedAt     ledgertime.Wall `cbor:"9,keyasint"`
	// Counts has the members of each wave at the completion.
	Counts []WaveCounts `cbor:"11,keyasint,omitempty"`
	// LossCount is the number of losses of history that the origin had when an operator last let the rollout run.
	LossCount int `cbor:"12,keyasint,omitempty"`
	// Nonce is that of the call that started it.
	Nonce uint64 `cbor:"13,keyasint,omitempty"`
}

// WaveCounts divides the members of a wave. Each is in one field.
type WaveCounts struct {
	_ struct{} `cbor:",toarray"`
	// Current members are admitted, have confirmed the version, and are connected to a site that is serving. Failed includes refusals.
	// Offline has the unreachable members that have not failed, unless their wave awaits its first window.
	Current, Failed, Offline int
	// Pending has the other admitted members. Waiting ones are not admitted, or their site has not reported.
	Pending, Waiting int
}

// Sum returns the number of members.
func (c *WaveCounts) Sum() int { return c.Current + c.Failed + c.Offline + c.Pending + c.Waiting }

// AddCounts adds other to c.
func (c *WaveCounts) AddCounts(other WaveCounts) {
	c.Current, c.Failed, c.Offline = c.Current+other.Current, c.Failed+other.Failed, c.Offline+other.Offline
	c.Pending, c.Waiting = c.Pending+other.Pending, c.Waiting+other.Waiting
}

// StageReport is one site's part of an active rollout.
type StageReport struct {
	Rollout Revision
	Waves   []WaveCounts
	// Obstacle says why the site admits nobody although the stage is open, or is empty.
	Obstacle string
	// UnansweredRetryCount is the number of members that have failed, and have not answered the repetition of the version.
	UnansweredRetryCount int
	// IsOpen is that of the site's copy of the stage.
	IsOpen bool `cbor:",omitempty"`
}

// AdmissionRecord is what one site has reported about its members in a rollout. The origin stores it.
type AdmissionRecord struct {
	Site    string   `cbor:"1,keyasint"`
	Rollout Revision `cbor:"2,keyasint"`
	// Members are admitted, and Failed has those that have failed, also if they await a repetition. Unknown members may have been admitted in a lost history.
	Members memberset.Set `cbor:"3,keyasint,omitzero"`
	Failed  memberset.Set `cbor:"4,keyasint,omitzero"`
	Unknown memberset.Set `cbor:"5,keyasint,omitzero"`
	// IsFinal means that the site had closed the stage, and that the origin has not opened it since.
	IsFinal bool `cbor:"6,keyasint,omitempty"`
	// FirstHistory, unless zero, is the site's history at the start of the rollout. The origin sets it, and a report or an export omits it.
	FirstHistory history.Number `cbor:"7,keyasint,omitempty"`
}

// Equal reports whether all fields that a site reports are equal.
func (r *AdmissionRecord) Equal(other *AdmissionRecord) bool {
	return r.Site == other.Site && r.Rollout == other.Rollout && r.IsFinal == other.IsFinal &&
		r.Members.Equal(other.Members) && r.Failed.Equal(other.Failed) && r.Unknown.Equal(other.Unknown)
}

// RolloutDescription is a rollout with what its origin's leader knows of the sites.
type RolloutDescription struct {
	Rollout Rollout
	// Waves is empty for a rollout that was cancelled or rolled back before its completion.
	Waves []WaveCounts
	// UnknownSites has the sites with members in a started wave that have not reported on the present state.
	UnknownSites []string
	// Obstacles is by site.
	Obstacles     map[string]string
	RemainingSoak time.Duration
	// BlockingRetryCount sums StageReport.UnansweredRetryCount if those members could exceed the failure budget, and is otherwise 0.
	BlockingRetryCount int
}
