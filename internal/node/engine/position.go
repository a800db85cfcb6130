package engine

import (
	"errors"
	"fmt"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

var (
	// ErrInvalidPosition is wrapped by the error for a report that no ledger would accept.
	ErrInvalidPosition = errors.New("invalid position")
	// ErrPositionRefused is wrapped by the error for a report that may not have taken effect.
	ErrPositionRefused = errors.New("position refused")
)

// PositionHandler gets the ticket for the next report, which a failed one may lack.
type PositionHandler func(ticket string, err error)

// positionReporter has a leaf's one unanswered report, which it sends to each new primary.
type positionReporter struct {
	// report has the last Call.
	report wire.Position
	// done is nil once report is answered.
	done PositionHandler
}

// ReportPosition sends report, of which it sets Call and Incarnation, to the site's ledger. An earlier report without an answer fails.
func (e *Engine) ReportPosition(report wire.Position, done PositionHandler) {
	leaf, isLeaf := e.role.(*leafRole)
	if !isLeaf {
		done("", fmt.Errorf("%w: a relay or a gateway reports its position through the HTTP API", ErrInvalidPosition))
		return
	}
	if err := validatePosition(&report); err != nil {
		done("", fmt.Errorf("%w: %w", ErrInvalidPosition, err))
		return
	}
	reporter := &leaf.positions
	reporter.finishReport("", "a later report has replaced it")
	report.Call, report.Incarnation = reporter.report.Call+1, e.inbox.GetIncarnation()
	reporter.report, reporter.done = report, done
	reporter.sendReport(leaf.selector.Primary())
}

func validatePosition(report *wire.Position) error {
	switch {
	case report.Ticket == "" && len(report.Zones) > 0:
		return errors.New("as_of is required; a report without zones returns one")
	case len(report.Ticket) > wire.MaxTicketLength:
		return fmt.Errorf("as_of has %d bytes, and is no ticket", len(report.Ticket))
	case report.TTL != 0 && (report.TTL < time.Millisecond || report.TTL > time.Hour):
		return fmt.Errorf("ttl %s is out of range", report.TTL)
	case report.Lookahead < 0 || report.Lookahead > time.Hour:
		return fmt.Errorf("lookahead %s is out of range", report.Lookahead)
	case len(report.Zones) > wire.MaxPositionZoneCount:
		return fmt.Errorf("%d zones exceed the limit of %d", len(report.Zones), wire.MaxPositionZoneCount)
	}
	for _, zone := range report.Zones {
		if len(zone) > message.MaxNameLength {
			return fmt.Errorf("zone %.80q exceeds %d bytes", zone, message.MaxNameLength)
		}
	}
	return nil
}

// sendReport accepts nil.
func (r *positionReporter) sendReport(primary *link.Link) {
	switch {
	case r.done == nil || primary == nil:
	case primary.Capabilities().HasPositions:
		primary.Send(link.Control, r.report.Append(nil))
	default:
		r.finishReport("", "relay "+primary.Peer().Name+" takes no positions; upgrade it")
	}
}

// handleAnswer also takes the answer of a former primary.
func (r *positionReporter) handleAnswer(answer wire.PositionAnswer) error {
	if answer.Call == r.report.Call {
		r.finishReport(answer.Ticket, answer.Refusal)
	}
	return nil
}

func (r *positionReporter) finishReport(ticket, refusal string) {
	done := r.done
	if r.done = nil; done == nil {
		return
	}
	if refusal != "" {
		done(ticket, fmt.Errorf("%w: %s", ErrPositionRefused, refusal))
		return
	}
	done(ticket, nil)
}
