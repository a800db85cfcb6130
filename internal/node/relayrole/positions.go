package relayrole

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// maxPositionBatchBytes bounds a ledger entry, so that it delays no closure. The rest follows without the spacing.
	maxPositionBatchBytes = 64 << 10
)

// positionQueue forwards the position reports of one site's devices, with at most one batch in flight.
type positionQueue struct {
	site string
	// waiting has the latest report of each link, in the order of waitingLinks.
	waiting      map[*link.Link]waitingPosition
	waitingLinks []*link.Link
	dueAt        monotonic.Time
	isReporting  bool
}

type waitingPosition struct {
	wire.Position
	from *link.Link
	// parsedTicket is zero if the device only asks for a ticket.
	parsedTicket ticket.Ticket
	byteCount    int
}

func (r *relayRole) handlePosition(from *link.Link, data []byte) error {
	return wire.Handle(data, wire.ReadPosition, func(position wire.Position) error {
		site, added := from.Peer().Site, waitingPosition{Position: position, from: from, byteCount: len(data) + len(from.Peer().Name)}
		if position.Ticket != "" {
			issuer, parsed, err := ticket.Parse(position.Ticket)
			if err != nil || issuer != site {
				from.Send(link.Control, wire.PositionAnswer{Call: position.Call, Refusal: "as_of is not a ticket of site " + site}.Append(nil))
				return nil
			}
			added.parsedTicket = parsed
		}
		index := slices.IndexFunc(r.positions, func(q *positionQueue) bool { return q.site == site })
		if index < 0 {
			index, r.positions = len(r.positions), append(r.positions, &positionQueue{site: site, waiting: map[*link.Link]waitingPosition{}})
		}
		r.positions[index].addPosition(added)
		return nil
	})
}

func (q *positionQueue) addPosition(added waitingPosition) {
	if _, isWaiting := q.waiting[added.from]; !isWaiting {
		q.waitingLinks = append(q.waitingLinks, added.from)
	}
	q.waiting[added.from] = added
}

// dropPositions follows the end of a device's link. The device repeats its report on the next one.
func (r *relayRole) dropPositions(closed *link.Link) {
	for _, q := range r.positions {
		if _, isWaiting := q.waiting[closed]; isWaiting {
			delete(q.waiting, closed)
			q.waitingLinks = slices.DeleteFunc(q.waitingLinks, func(other *link.Link) bool { return other == closed })
		}
	}
}

// forwardPositions needs no deadline, because the tick wakes the role.
func (r *relayRole) forwardPositions(now monotonic.Time) {
	for _, q := range r.positions {
		if q.isReporting || now < q.dueAt || len(q.waitingLinks) == 0 {
			continue
		}
		taken, batch := q.takeBatch()
		if q.isReporting = true; len(q.waitingLinks) == 0 {
			q.dueAt = now.Add(positionBatchSpacing)
		}
		r.router.Call(now, q.site, &protocol.Request{Operation: batch}, func(response *protocol.Response) {
			q.isReporting = false
			answerPositions(taken, response.Ticket.Format(q.site), response)
		})
	}
}

func (q *positionQueue) takeBatch() (taken []waitingPosition, batch *protocol.ReportOwnPositions) {
	batch = &protocol.ReportOwnPositions{}
	for byteCount := 0; len(taken) < len(q.waitingLinks) && byteCount < maxPositionBatchBytes; {
		next := q.waiting[q.waitingLinks[len(taken)]]
		delete(q.waiting, next.from)
		taken, byteCount = append(taken, next), byteCount+next.byteCount
		if !next.parsedTicket.IsZero() {
			batch.Reports = append(batch.Reports, protocol.OwnPosition{
				Name: next.from.Peer().Name, Incarnation: next.Incarnation, Ticket: next.parsedTicket, TTL: next.TTL, Lookahead: next.Lookahead, Zones: next.Zones,
			})
		}
	}
	q.waitingLinks = slices.Delete(q.waitingLinks, 0, len(taken))
	return taken, batch
}

func answerPositions(taken []waitingPosition, nextTicket string, response *protocol.Response) {
	var buffer []byte
	reportIndex := 0
	for _, position := range taken {
		answer := wire.PositionAnswer{Call: position.Call, Ticket: nextTicket}
		if !position.parsedTicket.IsZero() {
			answer.Refusal = response.Refusals[reportIndex]
			reportIndex++
		}
		if response.Err != nil {
			answer.Refusal = response.Err.Detail
		}
		if !position.from.IsClosed() {
			buffer = answer.Append(buffer[:0])
			position.from.Send(link.Control, buffer)
		}
	}
}
