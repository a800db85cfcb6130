package daemon

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// handOver keeps the node running until other nodes have taken over its ledgers, or engine.HandoverTimeout has passed.
func (d *Daemon) handOver() {
	for deadline := readClock().Add(engine.HandoverTimeout); readClock() < deadline; time.Sleep(handoverCheckInterval) {
		isComplete := false
		err := d.RunEngineTurn(func(now monotonic.Time, core *engine.Engine) { isComplete = core.HandOver(now) })
		if err != nil || isComplete {
			return
		}
	}
}
