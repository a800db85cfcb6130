package sim

import (
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// drawSequence returns faults of one node that do harm only together, and that independent draws would rarely combine.
func (g *generator) drawSequence() []scenario.FaultEvent {
	at := g.drawDuration(0, randomDuration-2*time.Second)
	switch g.IntN(6) {
	case 0, 1:
		return g.drawLostSync(at)
	case 2:
		return []scenario.FaultEvent{g.drawEvent(scenario.ActionForeignDisk, at, 2*time.Second, g.IntN(len(g.scenario.Nodes)))}
	case 3:
		return g.drawClone(at / 2)
	default:
		return g.drawStoppedClock(at)
	}
}

func (g *generator) drawEvent(action scenario.Action, at, maxLength time.Duration, nodes ...int) scenario.FaultEvent {
	return scenario.FaultEvent{Fault: scenario.Fault{Action: action, At: at, For: g.drawDuration(10*time.Millisecond, maxLength)}, Nodes: nodes}
}

// drawLostSync restarts a process whose last sync failed, so that it reads data that is not on the disk, and then cuts its power.
func (g *generator) drawLostSync(at time.Duration) []scenario.FaultEvent {
	node := g.IntN(len(g.scenario.Nodes))
	failure := g.drawEvent(actionFailSync, at, 500*time.Millisecond, node)
	restart := g.drawEvent(scenario.ActionKill, at+failure.For-time.Millisecond, 300*time.Millisecond, node)
	powerLossAt := restart.At + restart.For + g.drawDuration(100*time.Millisecond, 1500*time.Millisecond)
	return []scenario.FaultEvent{failure, restart, g.drawEvent(scenario.ActionPowerLoss, powerLossAt, 300*time.Millisecond, node)}
}

// drawClone runs a copy of a robot. In most cases the real robot is then paused, so that only the copy confirms.
func (g *generator) drawClone(at time.Duration) []scenario.FaultEvent {
	robot := g.drawNode((*scenario.Node).IsRobot)
	clone := g.drawEvent(scenario.ActionClone, at, randomDuration, robot)
	if g.drawBernoulli(0.3) {
		return []scenario.FaultEvent{clone}
	}
	overlap := g.drawDuration(0, 6*time.Second)
	clone.For += overlap
	return []scenario.FaultEvent{clone, g.drawEvent(scenario.ActionPause, at+overlap, randomDuration, robot)}
}

// drawStoppedClock stops the clock of a relay. Half of them resume while they are cut off from all other relays.
func (g *generator) drawStoppedClock(at time.Duration) []scenario.FaultEvent {
	relay := g.drawNode(func(node *scenario.Node) bool { return node.Class.IsRelay })
	stop := g.drawEvent(scenario.ActionStopClock, at, g.drawMilliseconds(300, 2000, 6000), relay)
	sequence := []scenario.FaultEvent{stop}
	if g.drawBernoulli(0.5) {
		cut := g.drawEvent(actionCutPair, at, 4*time.Second)
		cut.For += stop.For
		for _, other := range g.scenario.Nodes {
			cut.Nodes = []int{relay, other.Index}
			if other.Class.IsRelay && other.Index != relay {
				sequence = append(sequence, cut)
			}
		}
	}
	return sequence
}
