package sim

import (
	"math/rand/v2"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
)

// copiedCallInterval is the mean number of successful changes for each one that is copied.
const copiedCallInterval = 4

// callCopier imitates a proxy that delivers a change again, long after its answer. No copy may have any effect.
type callCopier struct {
	// maxDelay is zero if no call is copied.
	maxDelay time.Duration
	// random is separate from the simulation's, so that a copy changes no other draw.
	random *rand.Rand
	// tickets has the latest ticket of each site.
	tickets map[string]ticket.Ticket
}

func newCallCopier(seed uint64, maxDelay time.Duration) *callCopier {
	return &callCopier{maxDelay: maxDelay, random: rand.New(rand.NewPCG(seed, copiedCallInterval)), tickets: map[string]ticket.Ticket{}}
}

// scheduleCopy follows the successful response to c.
func (c *call) scheduleCopy(response *protocol.Response) {
	copier := c.copier
	if copier.maxDelay == 0 || response.Ticket.IsZero() {
		return
	}
	copier.tickets[c.site] = response.Ticket
	copied := c.buildRequest()
	if copied.Ticket.IsZero() {
		copied.Ticket = c.earlierTicket
	}
	// The upload of a large payload would be a load that the plan lacks.
	isLarge := copied.AsPublish() != nil && copied.AsPublish().Size > protocol.MaxInlinePayload
	if !copied.IsMutation() || copied.Ticket.IsZero() || isLarge || copier.random.IntN(copiedCallInterval) != 0 {
		return
	}
	target := c.sim.nodes[c.route[copier.random.IntN(len(c.route))]]
	c.sim.scheduleAfter(time.Duration(copier.random.Int64N(int64(copier.maxDelay))), func() {
		if gateway := target.process; gateway != nil {
			gateway.handleInput(func() { gateway.engine.Call(gateway.getTime(), c.site, copied, func(*protocol.Response) {}) })
		}
	})
}
