package daemon

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// zoneWatch wakes the callers of GetZones. The daemon's lock guards it.
type zoneWatch struct {
	// changed is nil unless a caller has got the zones that reported describes.
	changed  chan struct{}
	reported zoneSummary
}

type zoneSummary struct {
	revision                   uint64
	isCurrent, isSafetyWaiting bool
}

func (w *zoneWatch) notify() {
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}

func (w *zoneWatch) compareZones(zones engine.Zones) {
	if summary := (zoneSummary{zones.Revision, zones.ValidFor > 0, zones.SafetyWaiting}); summary != w.reported {
		w.reported = summary
		w.notify()
	}
}

func (w *zoneWatch) checkEngine(now monotonic.Time, source *engine.Engine) {
	if w.changed != nil {
		w.compareZones(source.GetZones(now))
	}
}

// GetZones returns the zone state, and a channel that is closed when it changes or the node stops. The channel is nil once the node has stopped.
func (d *Daemon) GetZones() (engine.Zones, <-chan struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err != nil {
		return engine.Zones{Problem: d.err.Error()}, nil
	}
	zones := d.engine.GetZones(readClock())
	d.zoneWatch.compareZones(zones)
	if d.zoneWatch.changed == nil {
		d.zoneWatch.changed = make(chan struct{})
	}
	return zones, d.zoneWatch.changed
}

// AcknowledgeZones reports the zone state with id as applied.
func (d *Daemon) AcknowledgeZones(id message.ID) error {
	var argumentErr error
	err := d.runTurn(func(monotonic.Time) { argumentErr = d.engine.Inbox().AcknowledgeZones(id) })
	return cmp.Or(err, argumentErr)
}
