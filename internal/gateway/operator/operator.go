// Package operator carries out the commands that begin a history of a site's ledger. A gateway surveys the voters and
// chooses the charter. This package adds what only the fleet directory knows: the counter of histories, and the sites.
package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// retryInterval is the pause before StartSite asks again for a gateway that does not run yet.
const retryInterval = 50 * time.Millisecond

// diagnosisTimeout bounds a question whose answer only selects an advice.
const diagnosisTimeout = 5 * time.Second

// ErrAlreadyStarted is wrapped by the error for a site that has had a history.
var ErrAlreadyStarted = errors.New("has had a history, so it cannot start again")

// Operator has a fleet's API, and its directory if that is at hand.
type Operator struct {
	api *client.Client
	// directory is empty without one. rosters are those of its nodes.
	directory string
	rosters   []*roster.Roster
	// ReportWait, unless it is nil, gets each reason for which StartSite waits. It is called concurrently.
	ReportWait func(site string, reason error)
	// ReportProgress, unless it is nil, gets each stage of an upgrade or a restore.
	ReportProgress func(format string, arguments ...any)
}

// New returns an operator. directory may be empty, except for StartSite.
func New(api *client.Client, directory string) (o *Operator, err error) {
	o = &Operator{api: api, directory: directory}
	if directory != "" {
		o.rosters, err = fleet.ReadRosters(directory)
	}
	return o, err
}

// WithClient returns an operator with the same fleet directory that calls api.
func (o *Operator) WithClient(api *client.Client) *Operator {
	other := *o
	other.api = api
	return &other
}

// ListSites returns the sites of the fleet directory.
func (o *Operator) ListSites() (sites []string) {
	for _, site := range o.rosters {
		sites = append(sites, site.Site)
	}
	return sites
}

// StartResult is the outcome of StartSite.
type StartResult struct {
	Site string
	Err  error
}

// StartSites calls StartSite for each of sites concurrently, since one may wait for a voter that another lends.
func (o *Operator) StartSites(ctx context.Context, sites []string) []StartResult {
	results := make([]StartResult, len(sites))
	var group sync.WaitGroup
	for i, site := range sites {
		group.Go(func() {
			results[i].Site = site
			_, results[i].Err = o.StartSite(ctx, site)
		})
	}
	group.Wait()
	return results
}

// StartFleet begins the first history of every site of a new fleet directory.
func StartFleet(ctx context.Context, api *client.Client, directory string) error {
	o, err := New(api, directory)
	if err != nil {
		return err
	}
	for _, result := range o.StartSites(ctx, o.ListSites()) {
		err = errors.Join(err, result.Err)
	}
	return err
}

// StartSite begins the first history of site. It waits for the site's voters until ctx is done.
func (o *Operator) StartSite(ctx context.Context, site string) (*client.Charter, error) {
	counter, err := o.openCounter(site)
	if err != nil {
		return nil, err
	}
	highest, hasStarted, err := counter.Read()
	if err != nil {
		return nil, err
	} else if hasStarted {
		return nil, o.explainEarlierStart(ctx, site)
	}
	var started *client.Charter
	isReserved := highest == charter.FirstNumber
	err = o.retryUntilDone(ctx, site, func() (err error) {
		started, err = o.tryStart(ctx, site, counter, &isReserved)
		return err
	})
	if err == nil || errors.Is(err, ErrAlreadyStarted) {
		err = errors.Join(err, counter.MarkStarted())
	}
	return started, err
}

// tryStart makes one attempt. isReserved means that this or an interrupted command may have sent the charter.
func (o *Operator) tryStart(ctx context.Context, site string, counter fleet.HistoryCounter, isReserved *bool) (*client.Charter, error) {
	planned, err := o.api.StartSite(ctx, site, client.StartOptions{DryRun: true})
	if err == nil {
		if err := counter.Reserve(charter.FirstNumber); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		*isReserved = true
		planned, err = o.api.StartSite(ctx, site, client.StartOptions{Rosters: o.encodeMissingRosters(planned)})
	}
	if client.GetStatusCode(err) != http.StatusConflict {
		return planned, err
	}
	switch health, healthErr := o.api.GetSite(ctx, site); {
	case healthErr != nil:
		return nil, healthErr
	case health.Condition == client.ConditionNeedsUpgrade:
		return nil, err
	case !*isReserved || health.History != int(charter.FirstNumber) || health.Condition == client.ConditionNeedsRecovery:
		return nil, newAlreadyStartedError(site)
	case !health.Quorum:
		return nil, fmt.Errorf("%w: %s", errNoLeader, health.Advice)
	}
	return nil, nil
}

var errNoLeader = errors.New("the site has its charter, but no leader")

// explainEarlierStart does not advise a recovery to a site whose logs only await their upgrade.
func (o *Operator) explainEarlierStart(ctx context.Context, site string) error {
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	if health, err := o.api.GetSite(ctx, site); err == nil && health.Condition == client.ConditionNeedsUpgrade {
		return fmt.Errorf("site %s %w: %s", site, ErrAlreadyStarted, health.Advice)
	}
	return newAlreadyStartedError(site)
}

func newAlreadyStartedError(site string) error {
	return fmt.Errorf("site %s %w; if its ledger is lost, run `kernwick sites recover %[1]s --accept-data-loss`", site, ErrAlreadyStarted)
}

func (o *Operator) retryUntilDone(ctx context.Context, site string, attempt func() error) error {
	var reason error
	for {
		err := attempt()
		isTransient := errors.Is(err, client.ErrUnreachable) || errors.Is(err, errNoLeader) || client.GetStatusCode(err) == http.StatusServiceUnavailable
		if err == nil || ctx.Err() == nil && !isTransient {
			return err
		}
		if ctx.Err() == nil || reason == nil {
			reason = err
		}
		if o.ReportWait != nil {
			o.ReportWait(site, reason)
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return fmt.Errorf("site %s is not started: %w: %w", site, context.Cause(ctx), reason)
		}
	}
}

// SendFunc sends a command that replaces a history, such as Client.RecoverSiteWithOptions.
type SendFunc func(ctx context.Context, site string, options client.RecoveryOptions) (*client.Charter, error)

// ReplaceHistory begins a later history of site through send. With a fleet directory, it first records the number there,
// and restores the bindings that it has.
func (o *Operator) ReplaceHistory(ctx context.Context, site string, options client.RecoveryOptions, send SendFunc) (*client.Charter, error) {
	if o.directory == "" {
		return send(ctx, site, options)
	}
	counter, err := o.openCounter(site)
	if err != nil {
		return nil, err
	}
	highest, _, err := counter.Read()
	if err != nil {
		return nil, err
	}
	bindings, err := fleet.LoadBindings(o.directory, site)
	if err != nil {
		return nil, err
	}
	for _, binding := range bindings {
		options.Bindings = append(options.Bindings, client.KeyBinding{PublicKey: binding.PublicKey[:], MachineID: identity.FormatMachineID(binding.MachineID)})
	}
	options.MinHistory = max(options.MinHistory, int(highest)+1)
	dryRun := options
	dryRun.DryRun = true
	planned, err := send(ctx, site, dryRun)
	if err != nil || options.DryRun {
		return planned, err
	}
	if err := counter.Reserve(history.Number(planned.History)); err != nil {
		return nil, fmt.Errorf("record history %d of site %s in the fleet directory: %w", planned.History, site, err)
	}
	options.MinHistory, options.MaxHistory, options.Rosters = planned.History, planned.History, o.encodeMissingRosters(planned)
	return send(ctx, site, options)
}

// RecoverSite continues the best surviving log of site in a later history.
func (o *Operator) RecoverSite(ctx context.Context, site string, options client.RecoveryOptions) (*client.Charter, error) {
	return o.ReplaceHistory(ctx, site, options, o.api.RecoverSiteWithOptions)
}

func (o *Operator) openCounter(site string) (fleet.HistoryCounter, error) {
	if err := message.ValidateName("SITE", site); err != nil {
		return fleet.HistoryCounter{}, err
	}
	return fleet.OpenHistoryCounter(o.directory, site)
}

// encodeMissingRosters returns the rosters of the directory that planned lacks, or nil.
func (o *Operator) encodeMissingRosters(planned *client.Charter) []byte {
	missing := slices.DeleteFunc(slices.Clone(o.rosters), func(site *roster.Roster) bool {
		return slices.Contains(planned.Sites, site.Site) && (site.Site != planned.Site || site.Version <= planned.RosterVersion)
	})
	if len(missing) == 0 {
		return nil
	}
	return config.EncodeRosters(missing)
}
