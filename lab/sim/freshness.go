package sim

import "github.com/kernwick/kernwick/lab/checker"

const (
	// maxObservedNodeCount bounds the nodes whose freshness is recorded, and so the memory of a large run.
	maxObservedNodeCount = 2000
)

// freshnessClaim is a claim that a node made when its application log had lineCount lines.
type freshnessClaim struct {
	checker.Freshness
	lineCount int
}

// recordFreshness notes each instant at which a ready node reports that it is fresher than before.
func (a *application) recordFreshness(p *process) {
	s := p.node.sim
	if a.isDisabled || !s.isChecked || p.node.Index >= maxObservedNodeCount || p.engine.Inbox().HasEntries() {
		return
	}
	health := p.engine.GetHealth(p.getTime())
	claim := checker.Freshness{At: s.Now(), CurrentAt: s.Now() - health.Staleness}
	if health.Ready && (len(a.claims) == 0 || claim.CurrentAt >= a.claims[len(a.claims)-1].CurrentAt+freshnessResolution) {
		a.claims = append(a.claims, freshnessClaim{claim, len(a.log)})
	}
}

// checkLog replays the lines of the log and the claims between them.
func (a *application) checkLog(device *checker.DeviceCheck) {
	checkedCount := 0
	checkLines := func(lineCount int) {
		for ; checkedCount < lineCount; checkedCount++ {
			device.CheckHandoff(a.log[checkedCount].Value())
		}
	}
	for _, claim := range a.claims {
		checkLines(claim.lineCount)
		device.CheckFreshness(claim.Freshness)
	}
	checkLines(len(a.log))
	device.Finish()
}
