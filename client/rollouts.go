package client

import (
	"context"
	"net/http"
	"strings"
	"time"
)

// RolloutRequest assigns a version wave by wave. Artifact, Version and To are required.
type RolloutRequest struct {
	// Artifact is SITE/NAME.
	Artifact string `json:"artifact" doc:"SITE/NAME, or NAME alone."`
	Version  string `json:"version"`
	To       string `json:"to"`
	// Waves selects among the devices that match To. A last wave has all the others.
	Waves []string `json:"waves,omitempty" doc:"Selectors among the devices that match to. A last wave has all the others."`
	// MaxFailed is a count, or a percentage of the devices in the started waves. The default is 0.
	MaxFailed string `json:"max_failed,omitempty" doc:"A count, or a percentage of the devices in the started waves. Default: 0."`
	// Soak follows each wave, once Threshold of its connected devices have answered at Level. The default Threshold is all.
	Soak      Duration `json:"soak,omitempty"`
	Threshold string   `json:"threshold,omitempty" doc:"How many of a wave's connected devices must answer before its soak: all (default), a percentage or a count."`
	Level     Level    `json:"level,omitempty"`
	// Window is when devices may begin to get the version, such as "22:00-05:00", in the time zone of each site.
	Window   string `json:"window,omitempty" doc:"Such as 22:00-05:00, in the time zone of each site."`
	Priority int32  `json:"priority,omitempty"`
}

// RolloutState is the phase of a rollout.
type RolloutState string

// The states of a rollout.
const (
	RolloutRunning RolloutState = "running"
	RolloutPaused  RolloutState = "paused"
	// RolloutFailed means that the failure budget was exceeded. Like a paused rollout, it can be resumed or retried.
	RolloutFailed RolloutState = "failed"
	// RolloutComplete means that the rollout has become an ordinary assignment.
	RolloutComplete   RolloutState = "complete"
	RolloutCancelled  RolloutState = "cancelled"
	RolloutRolledBack RolloutState = "rolled_back"
)

// WaveCounts divides devices. Each is in one of the fields after Total.
type WaveCounts struct {
	Total   int `json:"total"`
	Current int `json:"current"`
	// Failed includes refusals. Offline has the unreachable devices that have not failed, also those that have confirmed the version.
	Failed  int `json:"failed"`
	Offline int `json:"offline"`
	// Pending devices have been sent the version, and Waiting ones have not.
	Pending int `json:"pending"`
	Waiting int `json:"waiting"`
}

// Wave is the progress of one wave.
type Wave struct {
	// Selector is empty for the last wave.
	Selector string     `json:"selector,omitempty"`
	Devices  WaveCounts `json:"devices"`
}

// Rollout is the state of a rollout.
type Rollout struct {
	ID string `json:"id"`
	RolloutRequest
	State RolloutState `json:"state" enum:"running,paused,failed,complete,cancelled,rolled_back"`
	// Detail says why the rollout has stopped, or what it waits for.
	Detail string `json:"detail,omitempty"`
	// Wave is the number of started waves.
	Wave int `json:"wave"`
	// Progress has each wave, and Devices their sum. They are frozen at the completion, and empty after an earlier end.
	Progress []Wave     `json:"progress"`
	Devices  WaveCounts `json:"devices"`
	// UnknownSites has the sites with devices in a started wave that have not reported on the present state. No wave starts meanwhile.
	UnknownSites []string  `json:"unknown_sites,omitempty"`
	StartedAt    time.Time `json:"started_at"`
	ChangedAt    time.Time `json:"changed_at"`
}

// RolloutList has the rollouts of a site's artifacts, the latest first.
type RolloutList struct {
	Rollouts []Rollout `json:"rollouts"`
}

// RolloutResumption is the body of a resume.
type RolloutResumption struct {
	// MaxFailed, unless empty, replaces the failure budget.
	MaxFailed string `json:"max_failed,omitempty"`
}

// StartRollout returns once the artifact's origin has committed the rollout, which it then runs by itself.
func (c *Client) StartRollout(ctx context.Context, rollout RolloutRequest) (*Rollout, error) {
	site, _, _ := strings.Cut(rollout.Artifact, "/")
	return mutateInOrder[Rollout](ctx, c, newJSONRequest(http.MethodPost, rollout, "sites", site, "rollouts"))
}

// ListRollouts returns the last rollouts of each artifact of site.
func (c *Client) ListRollouts(ctx context.Context, site string) (*RolloutList, error) {
	return callAPI[RolloutList](ctx, c, newRequest(http.MethodGet, nil, "sites", site, "rollouts"))
}

// GetRollout returns the state and the progress of a rollout.
func (c *Client) GetRollout(ctx context.Context, id string) (*Rollout, error) {
	return callAPI[Rollout](ctx, c, newRequest(http.MethodGet, nil, "rollouts", id))
}

// WaitForRollout returns the rollout once it is no longer running or, as it then is, after timeout. observe, unless nil, gets it meanwhile.
func (c *Client) WaitForRollout(ctx context.Context, id string, timeout time.Duration, observe func(*Rollout)) (*Rollout, error) {
	for deadline := time.Now().Add(timeout); ; {
		rollout, err := c.GetRollout(ctx, id)
		if err != nil || rollout.State != RolloutRunning || !time.Now().Before(deadline) {
			return rollout, err
		}
		if observe != nil {
			observe(rollout)
		}
		if err := waitForNextPoll(ctx, deadline); err != nil {
			return nil, err
		}
	}
}

func (c *Client) changeRollout(ctx context.Context, id, action string) (*Rollout, error) {
	return mutateInOrder[Rollout](ctx, c, newRequest(http.MethodPost, nil, "rollouts", id, action))
}

// PauseRollout keeps further devices from getting the version, once their site has learned of it.
func (c *Client) PauseRollout(ctx context.Context, id string) (*Rollout, error) {
	return c.changeRollout(ctx, id, "pause")
}

// ResumeRollout continues a paused or failed rollout. It fails again, and reaches no further device, if it still exceeds its budget.
func (c *Client) ResumeRollout(ctx context.Context, id string, resumption RolloutResumption) (*Rollout, error) {
	return mutateInOrder[Rollout](ctx, c, newJSONRequest(http.MethodPost, resumption, "rollouts", id, "resume"))
}

// CancelRollout ends a rollout. The devices that were sent the version keep it, and no other gets it.
func (c *Client) CancelRollout(ctx context.Context, id string) (*Rollout, error) {
	return c.changeRollout(ctx, id, "cancel")
}

// RetryRollout sends the failed devices the version again, and continues the rollout.
func (c *Client) RetryRollout(ctx context.Context, id string) (*Rollout, error) {
	return c.changeRollout(ctx, id, "retry")
}

// RollBackRollout returns every device to its earlier assignment at once, also after the rollout's completion.
// It fails with a 409 that names the devices which have none.
func (c *Client) RollBackRollout(ctx context.Context, id string) (*Rollout, error) {
	return c.changeRollout(ctx, id, "rollback")
}
