package httpserver

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// SharedTicker runs the periodic checks of all open streams on one timer. With a timer each, thousands of
// streams would wake the process thousands of times a second. It is safe for concurrent use.
type SharedTicker struct {
	mutex     sync.Mutex
	callbacks map[*func()]struct{}
	isArmed   bool
}

// AddCallback runs callback at most interval from now, and then once per interval, which must be the same in every call.
// callback must not block. A run that has begun may end after removeCallback has returned.
func (t *SharedTicker) AddCallback(interval time.Duration, callback func()) (removeCallback func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isArmed {
		t.isArmed, t.callbacks = true, map[*func()]struct{}{}
		time.AfterFunc(interval, func() { t.runCallbacks(interval) })
	}
	t.callbacks[&callback] = struct{}{}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.callbacks, &callback)
	}
}

func (t *SharedTicker) runCallbacks(interval time.Duration) {
	t.mutex.Lock()
	due := slices.Collect(maps.Keys(t.callbacks))
	if t.isArmed = len(due) > 0; t.isArmed {
		time.AfterFunc(interval, func() { t.runCallbacks(interval) })
	}
	t.mutex.Unlock()
	for _, callback := range due {
		(*callback)()
	}
}
