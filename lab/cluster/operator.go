package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/operator"
	"github.com/kernwick/kernwick/lab/scenario"
)

// isOperatorOf reports whether the first gateway of site is on this machine.
func (c *Cluster) isOperatorOf(site string) bool {
	first := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Site == site && node.API != "" })
	return first >= 0 && c.IsLocal(first)
}

// startSites runs `kernwick sites start` for each site of this machine's operator. It gives up at the first crash.
func (c *Cluster) startSites(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			if crashes := c.ListCrashes(); len(crashes) > 0 {
				cancel(errors.New(crashes[0]))
			}
		}
	}()
	return runInParallel(len(c.spec.Sites), len(c.spec.Sites), func(index int) error {
		site := c.spec.Sites[index].Name
		if !c.isOperatorOf(site) {
			return nil
		}
		err := c.operateSite(site, func(siteOperator *operator.Operator) error {
			_, err := siteOperator.StartSite(ctx, site)
			return err
		})
		if err != nil {
			return fmt.Errorf("%w; the logs of the nodes are in %s", err, c.Directory.getNodesPath())
		}
		return nil
	})
}

// operateSite calls run with an operator that has the fleet directory and the gateways of site.
func (c *Cluster) operateSite(site string, run func(*operator.Operator) error) error {
	api, err := c.NewClient(site)
	if err != nil {
		return err
	}
	defer api.Close()
	return run(c.operator.WithClient(api))
}

// WatchSite runs `kernwick sites recover` whenever site needs it and all its voters answer, until ctx ends. The site is
// then held, and handleRecovery gets the last time at which it was known to be serving.
func (c *Cluster) WatchSite(ctx context.Context, site string, handleRecovery func(servingAt time.Time)) error {
	if !c.hasFault(scenario.ActionWipe) && !c.hasFault(scenario.ActionRollback) {
		return nil // Any other fault must end without an operator.
	}
	api, err := c.NewClient(site)
	if err != nil {
		return err
	}
	defer api.Close()
	siteOperator, servingAt := c.operator.WithClient(api), time.Now()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(inspectionInterval):
		}
		inspectedAt := time.Now()
		switch status, err := api.GetSite(ctx, site); {
		case err != nil:
		case status.Phase == client.PhaseServing:
			servingAt = inspectedAt
		case status.Condition == client.ConditionNeedsRecovery || status.Condition == client.ConditionNeedsStart:
			if recoverWithAllVoters(ctx, siteOperator, site) {
				handleRecovery(servingAt)
			}
		}
	}
}

// recoverWithAllVoters reports whether it has recovered site. The next inspection follows up on a failure.
func recoverWithAllVoters(ctx context.Context, siteOperator *operator.Operator, site string) bool {
	planned, err := siteOperator.RecoverSite(ctx, site, client.RecoveryOptions{DryRun: true})
	if err != nil || len(planned.Excluded) > 0 {
		return false
	}
	_, err = siteOperator.RecoverSite(ctx, site, client.RecoveryOptions{})
	return err == nil
}
