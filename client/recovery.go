package client

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"
)

// Condition says what the ledger of a site needs.
type Condition string

// The conditions.
const (
	// ConditionRunning means that the ledger has a quorum.
	ConditionRunning Condition = "running"
	// ConditionWaiting means that the ledger continues by itself once its voters run and reach each other.
	ConditionWaiting Condition = "waiting"
	// ConditionNeedsStart means that no gateway knows a history of the site.
	ConditionNeedsStart Condition = "needs_start"
	// ConditionNeedsRecovery means that only RecoverSite continues the ledger.
	ConditionNeedsRecovery Condition = "needs_recovery"
	// ConditionNeedsUpgrade means that the ledger is that of an earlier release.
	ConditionNeedsUpgrade Condition = "needs_upgrade"
)

// Charter describes a history of a site's ledger that has begun or, after a dry run, would begin.
type Charter struct {
	Site string `json:"site"`
	// History is the number, above those of the site's earlier histories. HistoryID is random.
	History   int    `json:"history"`
	HistoryID string `json:"history_id"`
	// Voters are the gateways with which the ledger continues.
	Voters []string `json:"voters"`
	// Excluded are the former voters that did not answer or have a failing disk. What only they had is lost.
	Excluded []string `json:"excluded"`
	// BaseHistory and BaseIndex identify the last entry of the log that continues. BaseIndex is 0 if no log does.
	BaseHistory int    `json:"base_history"`
	BaseIndex   uint64 `json:"base_index"`
	// Complete reports that no committed entry is lost, because every voter takes part with its original disk.
	Complete bool `json:"complete"`
	// Members names those of the newest roster that the gateways know, which has RosterVersion. The log may add later ones.
	Members       []string `json:"members"`
	RosterVersion uint64   `json:"roster_version"`
	// Sites names the sites of the fleet.
	Sites []string `json:"sites"`
}

// Recovery is the result of a recovery.
type Recovery = Charter

// KeyBinding states that only the machine with MachineID may use PublicKey.
type KeyBinding struct {
	PublicKey []byte `json:"public_key"`
	MachineID string `json:"machine_id"`
}

// FleetRecords is what the fleet directory adds to a new history.
type FleetRecords struct {
	// Rosters is a rosters file. Its JSON form is base64.
	Rosters  []byte       `json:"rosters,omitempty" doc:"A rosters file with sites that the gateways may not know."`
	Bindings []KeyBinding `json:"bindings,omitempty" doc:"Bindings that replace those of the log that continues."`
}

// StartOptions modifies StartSite.
type StartOptions struct {
	// DryRun surveys the gateways and returns the charter, but changes nothing.
	DryRun bool
	// Rosters is a rosters file with sites that the gateways may not know.
	Rosters []byte
}

// RecoveryOptions modifies RecoverSiteWithOptions.
type RecoveryOptions struct {
	// DryRun and Rosters are as in StartOptions.
	DryRun  bool
	Rosters []byte
	// Bindings replace those of the log that continues.
	Bindings []KeyBinding
	// Source names the gateway whose log continues. It is required if logs of different histories answer.
	Source string
	// MinHistory and MaxHistory, unless 0, bound the number of the new history.
	MinHistory, MaxHistory int
	// Import, unless 0, names the log that steps of RunTransferStep have given the voters, which then replaces theirs.
	// IsUpgrade states that it has every entry that the site's earlier release has committed.
	Import    uint64
	IsUpgrade bool
}

// StartSite begins the first history of a new site. It fails with status 503 while a voter does not answer, and with
// 409 if a gateway knows a history of the site. `kernwick sites start` also consults the fleet directory.
func (c *Client) StartSite(ctx context.Context, site string, options StartOptions) (*Charter, error) {
	return c.beginHistory(ctx, site, "start", query{}, options.DryRun, FleetRecords{Rosters: options.Rosters})
}

// RecoverSiteWithOptions begins a later history of site, with the voters that answer and from the best of their logs.
// It fails with status 409 while the ledger has a quorum and is not halted.
func (c *Client) RecoverSiteWithOptions(ctx context.Context, site string, options RecoveryOptions) (*Charter, error) {
	parameters := query{}.setText("confirm", site).setText("source", options.Source)
	for name, number := range map[string]int{"min_history": options.MinHistory, "max_history": options.MaxHistory} {
		if number != 0 {
			parameters = parameters.setText(name, strconv.Itoa(number))
		}
	}
	if options.Import != 0 {
		parameters = parameters.setText("import", strconv.FormatUint(options.Import, 16)).setFlag("upgrade", options.IsUpgrade)
	}
	return c.beginHistory(ctx, site, "recover", parameters, options.DryRun, FleetRecords{Rosters: options.Rosters, Bindings: options.Bindings})
}

// RecoverSiteWithReport is RecoverSiteWithOptions without options.
func (c *Client) RecoverSiteWithReport(ctx context.Context, site string) (*Recovery, error) {
	return c.RecoverSiteWithOptions(ctx, site, RecoveryOptions{})
}

// beginHistory asks one gateway at a time, because two would choose different charters.
func (c *Client) beginHistory(ctx context.Context, site, action string, parameters query, isDryRun bool, records FleetRecords) (_ *Charter, err error) {
	if isDryRun {
		parameters = parameters.setText("dry_run", "true")
	}
	request := newRequest(http.MethodPost, parameters, "sites", site, action)
	request.body, request.contentType = newJSONRequest(http.MethodPost, records).body, "application/json"
	firstIndex := c.findRunningGateway(ctx)
	for offset := range c.routes {
		begun, attemptErr := callGateway[Charter](ctx, c, (firstIndex+offset)%len(c.routes), request)
		if attemptErr == nil || GetStatusCode(attemptErr) != 0 || ctx.Err() != nil {
			return begun, attemptErr
		}
		err = attemptErr
	}
	return nil, errors.Join(ErrUnreachable, err)
}

// findRunningGateway returns the index of a gateway that answers, or 0. A paused one would hold a request for the whole retry timeout.
func (c *Client) findRunningGateway(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(c.routes)+1)*c.failoverDelay)
	defer cancel()
	answer, _, err := c.sendWithFailover(ctx, &request{method: http.MethodGet, target: healthPath})
	if err != nil {
		return 0
	}
	answer.closeStream()
	return answer.gatewayIndex
}
