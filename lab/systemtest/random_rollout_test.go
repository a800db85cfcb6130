package systemtest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/lab/scenario"
)

var rolloutSeedCount = flag.Uint64("rollout.seeds", 4, "number of seeds of TestRandomRolloutsConverge")

// findLastHandedVersion returns what the application of device has installed.
func (f *artifactFleet) findLastHandedVersion(device string) string {
	for _, handoff := range slices.Backward(f.ListHandoffs(device)) {
		if artifact.IsSender(handoff.Sender) && !handoff.IsGap {
			return f.versionsByDigest[handoff.SHA256]
		}
	}
	return ""
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// callRandomly makes one call of an operator, which the ledger may refuse or not answer.
func (f *rolloutFleet) callRandomly(random *rand.Rand, robots []string) {
	version, robot := pickOne(random, "v1", "v2", "v3"), pickOne(random, robots...)
	start := buildRollout(protocol.RolloutTerms{
		Waves: []string{"name=" + robot, "site=" + getSiteOf(robot)}, Soak: time.Second, Level: protocol.Level(random.IntN(2)),
	})
	start.Version = version
	change := &protocol.ChangeRollout{ID: f.id, Action: protocol.RolloutAction(random.IntN(len(protocol.RolloutActionNames)))}
	operation := pickOne[protocol.Operation](random, start, start, change, change, change,
		&protocol.Assign{Artifact: mapArtifact, ID: "pin", Version: version, To: "name=" + robot, Priority: random.Int32N(2)},
		&protocol.Assign{Artifact: mapArtifact, ID: "all", Version: version, To: allRobots},
		&protocol.Unassign{Artifact: mapArtifact, ID: "pin"})
	response := f.tryCall(f.selectGateway("s00"), "s00", protocol.Request{Operation: operation}, 2*time.Second)
	if response != nil && response.Err == nil && len(response.Artifacts[0].Rollouts) > 0 {
		f.id = protocol.RolloutID{Artifact: mapArtifact, Start: response.Artifacts[0].Rollouts[0].Rollout.Start}
	}
}

func (f *rolloutFleet) injectRandomFault(random *rand.Rand, robots []string) (undo func()) {
	site := pickOne(random, "s00", "s01")
	gateways := f.listNodes(site + "-gateway")
	switch random.IntN(6) {
	case 0:
		return f.cutOffSite("s01")
	case 1:
		return f.injectFault(pickOne(random, scenario.ActionKill, scenario.ActionPause), pickOne(random, gateways...))
	case 2:
		return f.cutPower(gateways...)
	case 3:
		f.wipeNode(pickOne(random, robots...))
	case 4:
		f.reportFailure(pickOne(random, robots...))
	default:
		return f.cutPower(pickOne(random, robots...))
	}
	return func() {}
}

// Each ledger also checks its invariants after every command.
func TestRandomRolloutsConverge(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	for seed := range *rolloutSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newRolloutFleet(t), rand.New(rand.NewPCG(seed, 0))
			robots := slices.Concat(f.listNodes("s00-robot"), f.listNodes("s01-robot"))
			for range 20 {
				undo := f.injectRandomFault(random, robots)
				for range 3 {
					f.callRandomly(random, robots)
					f.Run(time.Duration(random.IntN(1500)) * time.Millisecond)
				}
				undo()
				f.Run(3 * time.Second)
			}

			f.Run(settleTimeout)
			f.callOrigin(&protocol.ResendArtifact{Artifact: mapArtifact, To: allRobots, FailedOnly: true})
			if rollouts := f.callOrigin(&protocol.ArtifactsQuery{Artifact: mapArtifact}).Artifacts[0].Rollouts; len(rollouts) > 0 && rollouts[0].Rollout.State.IsActive() {
				f.id.Artifact, f.id.Start = mapArtifact, rollouts[0].Rollout.Start
				f.changeRollout(protocol.RetryRollout)
				f.waitUntilRollout(time.Minute, "complete 3")
			}
			f.Run(settleTimeout)
			for _, robot := range robots {
				installed := f.findLastHandedVersion(robot)
				if state := f.describeDevice(robot); !strings.HasPrefix(state, "current "+installed+">"+installed) {
					t.Errorf("%s has installed %s, and is %q", robot, installed, state)
				}
			}
		})
	}
}
