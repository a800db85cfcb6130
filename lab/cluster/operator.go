package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/operator"
)

// startSites runs `kernwick sites start` for each site whose first gateway is on this machine. It gives up at the first crash.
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
		first := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Site == site && node.API != "" })
		if first < 0 || !c.IsLocal(first) {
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
