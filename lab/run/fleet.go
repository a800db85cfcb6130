package run

import (
	"context"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

// processFleet implements load.Fleet on real processes.
type processFleet struct {
	loop    *eventLoop
	cluster *cluster.Cluster
}

func (f processFleet) Apply(fault *scenario.Fault, nodes []int, done func(error)) {
	f.loop.startAction(func() error { return f.cluster.Apply(fault, nodes) }, done)
}

func (f processFleet) Undo(fault *scenario.Fault, nodes []int, done func(error)) {
	f.loop.startAction(func() error { return f.cluster.Undo(fault, nodes) }, done)
}

func (f processFleet) SaveDisk(node int, done func(error)) {
	f.loop.startAction(func() error { return f.cluster.SaveDisk(node) }, done)
}

func (f processFleet) AuditDisk(node int, done func(checker.Audit, error)) {
	startCall(f.loop, func() (checker.Audit, error) { return load.ConvertAudit(f.cluster.AuditDisk(node)) }, done)
}

// listVoters returns the voters of each site.
func listVoters(ctx context.Context, gateways *client.Client, names *converter) ([][]int, error) {
	list, err := gateways.ListSites(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the sites: %w", err)
	}
	voters := make([][]int, len(names.scenario.Sites))
	for _, site := range list.Sites {
		for _, voter := range site.Voters {
			voters[names.siteIndexes[site.Name]] = append(voters[names.siteIndexes[site.Name]], names.nodeIndexes[voter.Name])
		}
	}
	if index := slices.IndexFunc(voters, func(nodes []int) bool { return len(nodes) == 0 }); index >= 0 {
		return nil, fmt.Errorf("the API lists no voter of site %s", names.scenario.Sites[index].Name)
	}
	return voters, nil
}

// verifyIndexes verifies that the index of each member of site is its offset within the site.
func verifyIndexes(ctx context.Context, gateways *client.Client, names *converter, site *scenario.Site) error {
	list, err := gateways.ListMembers(ctx, "site="+site.Name)
	if err != nil {
		return fmt.Errorf("list the members of site %s: %w", site.Name, err)
	}
	for _, member := range list.Members {
		if expected := names.nodeIndexes[member.Name] - site.FirstNode; member.Index != expected {
			return fmt.Errorf("member %s has index %d, expected %d", member.Name, member.Index, expected)
		}
	}
	return nil
}
