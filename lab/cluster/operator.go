package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/operator"
)

const inspectionInterval = 2 * time.Second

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

// watchSites runs watchSite for each site of this machine's operator, until Stop.
func (c *Cluster) watchSites() {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	c.stopOperator = func() { cancel(); group.Wait() }
	for _, site := range c.spec.Sites {
		if c.isOperatorOf(site.Name) {
			group.Go(func() { c.watchSite(ctx, site.Name) })
		}
	}
}

// watchSite runs `kernwick sites recover` whenever site needs it and all its voters answer. The site then stays held.
func (c *Cluster) watchSite(ctx context.Context, site string) {
	api, err := c.NewClient(site)
	if err != nil {
		return // startSites has had the same error.
	}
	defer api.Close()
	siteOperator := c.operator.WithClient(api)
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(inspectionInterval):
		}
		status, err := api.GetSite(ctx, site)
		if err != nil || status.Condition != client.ConditionNeedsRecovery && status.Condition != client.ConditionNeedsStart {
			continue
		}
		if planned, err := siteOperator.RecoverSite(ctx, site, client.RecoveryOptions{DryRun: true}); err == nil && len(planned.Excluded) == 0 {
			_, _ = siteOperator.RecoverSite(ctx, site, client.RecoveryOptions{}) // The next inspection finds a failure.
		}
	}
}
