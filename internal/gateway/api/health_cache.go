package api

import (
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// healthCache keeps a burst of requests from queueing at the core's lock for their authorization. The zero value is ready to use.
type healthCache struct {
	mutex  sync.Mutex
	health engine.Health
	readAt time.Time
	// ownRoster is that of the gateway's site at readAt. A later one may remove the gateway.
	ownRoster *roster.Roster
}

func (c *healthCache) getHealth(gateway Gateway, site string) engine.Health {
	ownRoster := roster.FindSite(site, gateway.GetRosters())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.readAt) >= healthCacheLifetime || ownRoster != c.ownRoster {
		c.health = gateway.GetHealth()
		c.readAt, c.ownRoster = time.Now(), ownRoster
	}
	return c.health
}
