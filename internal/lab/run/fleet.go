package run

import (
	"context"
	"fmt"

	"github.com/kernwick/kernwick/internal/lab/checker"
	"github.com/kernwick/kernwick/internal/lab/cluster"
	"github.com/kernwick/kernwick/internal/lab/load"
	"github.com/kernwick/kernwick/internal/lab/scenario"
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

// inspectFleet returns the voters of each site, and verifies that each member's index is its offset within its site.
func inspectFleet(ctx context.Context, manifest *cluster.Manifest, names *converter) ([][]int, error) {
	voters := make([][]int, len(names.scenario.Sites))
	for index := range voters {
		var err error
		if voters[index], err = inspectSite(ctx, manifest, names, &names.scenario.Sites[index]); err != nil {
			return nil, fmt.Errorf("inspect site %s: %w", names.scenario.Sites[index].Name, err)
		}
	}
	return voters, nil
}

func inspectSite(ctx context.Context, manifest *cluster.Manifest, names *converter, site *scenario.Site) (voters []int, err error) {
	gateways, err := manifest.NewClient(site.Name)
	if err != nil {
		return nil, err
	}
	defer gateways.Close()
	list, err := gateways.ListMembers(ctx, "site="+site.Name)
	if err != nil {
		return nil, err
	}
	for _, member := range list.Members {
		if expected := names.nodeIndexes[member.Name] - site.FirstNode; member.Index != expected {
			return nil, fmt.Errorf("member %s has index %d, expected %d", member.Name, member.Index, expected)
		}
	}
	health, err := gateways.GetSite(ctx, site.Name)
	if err != nil {
		return nil, err
	}
	for _, voter := range health.Voters {
		voters = append(voters, names.nodeIndexes[voter.Name])
	}
	return voters, nil
}
