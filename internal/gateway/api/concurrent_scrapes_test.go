package api

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/monitoring"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// contendedNode records whether two scrapes wait for the node's lock at once.
type contendedNode struct {
	monitoring.Node
	waiterCount atomic.Int64
	hasOverlap  atomic.Bool
}

// GetHealth is the first call of a scrape, and ends its goroutine.
func (n *contendedNode) GetHealth() engine.Health {
	if n.waiterCount.Add(1) > 1 {
		n.hasOverlap.Store(true)
	}
	time.Sleep(5 * time.Millisecond)
	n.waiterCount.Add(-1)
	runtime.Goexit()
	return engine.Health{}
}

func TestOneScrapeAtATimeWaitsForTheNode(t *testing.T) {
	node := &contendedNode{}
	apiServer := &server{nodeMetrics: monitoring.Collector{Gateway: node}}
	var scrapes sync.WaitGroup
	for range 8 {
		scrapes.Go(func() { apiServer.formatMetrics() })
	}
	scrapes.Wait()
	if node.hasOverlap.Load() {
		t.Error("two scrapes waited for the node's lock at once")
	}
}
