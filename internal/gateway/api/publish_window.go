package api

import (
	"net/http"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// Each refusal multiplies the limit by windowDecrease, and each acceptance adds windowIncrease.
	windowDecrease = 0.9
	windowIncrease = 0.5
	minWindowLimit = 4
)

// publishWindows refuses, before its body is read, a publish that an overloaded ledger would refuse after a
// wait. It limits the publishes in progress to about those that the ledger admits. The zero value is ready to use.
type publishWindows struct {
	mutex   sync.Mutex
	windows map[windowKey]publishWindow
}

type windowKey struct {
	site     string
	priority message.Priority
}

type publishWindow struct {
	count        int
	limit        float64
	limitedUntil time.Time
}

// enterWindow counts a publish until leaveWindow, or refuses it.
func (p *publishWindows) enterWindow(now time.Time, key windowKey) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	window := p.windows[key]
	if now.Before(window.limitedUntil) && window.count >= int(window.limit) ||
		key.priority == message.Bulk && now.Before(p.windows[windowKey{key.site, message.Normal}].limitedUntil) {
		return newProblem(http.StatusTooManyRequests, "priority", key.priority.String(), "is refused, because site %s is overloaded; retry later", key.site)
	}
	if p.windows == nil {
		p.windows = map[windowKey]publishWindow{}
	}
	window.count++
	p.windows[key] = window
	return nil
}

func (p *publishWindows) leaveWindow(now time.Time, key windowKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	window := p.windows[key]
	window.count--
	if window.count == 0 && !now.Before(window.limitedUntil) {
		delete(p.windows, key)
	} else {
		p.windows[key] = window
	}
}

// recordAnswer adjusts the limit to the ledger's answer to a publish that is in the window.
func (p *publishWindows) recordAnswer(now time.Time, key windowKey, isOverloaded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	window, found := p.windows[key]
	switch {
	case !found || key.priority == message.Safety:
		return
	case !isOverloaded:
		window.limit += windowIncrease
	case !now.Before(window.limitedUntil):
		window.limit = float64(window.count)
		fallthrough
	default:
		window.limit = max(min(window.limit, float64(window.count))*windowDecrease, minWindowLimit)
		window.limitedUntil = now.Add(windowLifetime)
	}
	p.windows[key] = window
}
