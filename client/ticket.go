package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// TicketHeader carries a ticket: an opaque token that names a state of one site's ledger. An answer has the next
	// one. A call that carries one cannot take effect after a conflicting later change, however long it is delayed.
	TicketHeader = "Kernwick-Ticket"
	// FetchTicket is the value of TicketHeader that makes a gateway answer with status 428 and the tickets that the
	// call needs, and execute nothing.
	FetchTicket = "fetch"
	// StatementAgeHeader carries the time from a person's statement about a robot until its ticket, as a duration.
	// The ledger treats a move or a start of the robot in that time as later than the ticket.
	StatementAgeHeader = "Kernwick-Statement-Age"
	// MaxStatementAge bounds that time, so a call that waits longer for a ticket fails with ErrStatementTooOld. It exceeds the time of a failover.
	MaxStatementAge = 3 * time.Second

	// ticketReturnTime is deducted from the age of a statement, which includes the return of its ticket. A move that was
	// acknowledged just before the statement could otherwise count as later.
	ticketReturnTime = 100 * time.Millisecond
	// maxPublishTicketAge is far below the default history, after which the purge of a later message outdates a ticket.
	maxPublishTicketAge = time.Minute
	// maxUnpurgedCallAge is an age of a call at which no copy of it can have been accepted and forgotten yet, unless its
	// retention is shorter.
	maxUnpurgedCallAge = time.Second
)

// ErrStatementTooOld marks a statement that was not sent, because its ticket took longer than MaxStatementAge.
var ErrStatementTooOld = errors.New("the ledger was slow to issue a ticket; check the robot again, then repeat the call")

// TicketResult answers GET /v1/sites/{site}/ticket.
type TicketResult struct {
	Ticket string `json:"ticket" doc:"An opaque value for the header Kernwick-Ticket, or for as_of."`
}

// GetTicket returns a new ticket of site. The Client keeps it for its changes. A close or a safety publish waits for a
// ticket only if the Client has none of that site, so calling GetTicket at the start saves the first one a round trip.
func (c *Client) GetTicket(ctx context.Context, site string) (string, error) {
	request := newRequest(http.MethodGet, nil, "sites", site, "ticket")
	request.precedesChange = true
	result, err := callAPI[TicketResult](ctx, c, request)
	if err != nil {
		return "", err
	}
	return result.Ticket, nil
}

// ticketCache has the latest ticket that each site has sent. The zero value is ready to use.
type ticketCache struct {
	mutex  sync.Mutex
	bySite map[string]*siteTicket
}

type siteTicket struct {
	// fetching is held by the one call that fetches a ticket for all that wait.
	fetching semaphore
	// ticketCache.mutex guards the remaining fields.
	text       string
	receivedAt monotonic.Time
}

// getSiteLocked requires c.mutex.
func (c *ticketCache) getSiteLocked(site string) *siteTicket {
	if c.bySite == nil {
		c.bySite = map[string]*siteTicket{}
	}
	if c.bySite[site] == nil {
		c.bySite[site] = &siteTicket{fetching: make(semaphore, 1)}
	}
	return c.bySite[site]
}

// storeTicket takes the TicketHeader of an answer. The text of a ticket starts with its site and a tilde.
func (c *ticketCache) storeTicket(text string, now monotonic.Time) {
	if site, _, isTicket := strings.Cut(text, "~"); isTicket && !strings.Contains(text, ",") {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		latest := c.getSiteLocked(site)
		latest.text, latest.receivedAt = text, now
	}
}

func (c *ticketCache) getLatest(site string) siteTicket {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return *c.getSiteLocked(site)
}

// attachCachedTicket gives a change a ticket of change.ticketSite, with which the ledger refuses a late copy.
// Any ticket from before the call is safe, so it usually costs no request.
func (c *Client) attachCachedTicket(ctx context.Context, change *request) error {
	isUsable := func(latest siteTicket) bool {
		return latest.text != "" && (!change.isBackground || c.readClock().Sub(latest.receivedAt) < maxPublishTicketAge)
	}
	if latest := c.tickets.getLatest(change.ticketSite); !isUsable(latest) {
		ctx, cancel := context.WithTimeout(ctx, c.retryTimeout)
		defer cancel()
		select {
		case latest.fetching <- struct{}{}:
			defer latest.fetching.release()
		case <-ctx.Done():
			return ctx.Err()
		}
		if !isUsable(c.tickets.getLatest(change.ticketSite)) {
			// The change gets the same rejection, and its own explanation.
			if _, err := c.GetTicket(ctx, change.ticketSite); err != nil && isTransient(err) {
				return err
			}
		}
	}
	change.ticket = cmp.Or(c.tickets.getLatest(change.ticketSite).text, FetchTicket)
	return nil
}

// findTicketProblem returns the refusal of a call for its ticket, which has a new one, or nil.
func findTicketProblem(err error) *Problem {
	if problem, found := errors.AsType[*Problem](err); found && problem.Ticket != "" {
		return problem
	}
	return nil
}

func isTicketRequired(err error) bool {
	return findTicketProblem(err) != nil && GetStatusCode(err) == http.StatusPreconditionRequired
}

// fetchChange is fetchBody for a change, and renews the ticket that the Client has chosen for it.
// isUnresolved means that a copy may yet take effect.
func (c *Client) fetchChange(ctx context.Context, change *request) (body []byte, isUnresolved bool, err error) {
	// isForgotten means that a copy may have taken effect, and that no later rejection would tell.
	isForgotten := false
	for startedAt := c.readClock(); ; {
		body, isUnresolved, err = c.fetchBody(ctx, change)
		problem, age := findTicketProblem(err), c.readClock().Sub(startedAt)
		switch {
		case problem == nil && isForgotten && err != nil && !isUnresolved:
			return nil, false, change.wrapUnknownOutcome(err)
		case problem == nil || change.ticket == "" || change.isTicketFixed:
			return body, isUnresolved, err
		case problem.Status == http.StatusGone && age < max(change.maxRenewalAge, min(time.Duration(problem.RememberedForMillis)*time.Millisecond, c.retryTimeout)):
			// The ticket was outdated before the call. The copies that have it can only get a remembered result.
		case problem.Status == http.StatusGone && change.isIdempotent && age < c.retryTimeout:
			isForgotten = true
		case problem.Status == http.StatusGone:
			return nil, false, change.wrapUnknownOutcome(err)
		case problem.Status == http.StatusPreconditionRequired && change.isStatement && age > MaxStatementAge:
			return nil, false, fmt.Errorf("%s was not sent after %s: %w", change.describeCall(), age.Round(time.Millisecond), ErrStatementTooOld)
		case problem.Status == http.StatusPreconditionRequired && age < c.retryTimeout:
			change.forgetOwnCopies() // They lack the ticket too.
		case change.isStatement || change.endsMembership || age >= c.retryTimeout:
			return nil, false, err
		default:
			// No copy can take effect. The caller still waits, so its call is concurrent with the later change.
			change.callID = rand.Text()
			change.forgetOwnCopies()
		}
		if change.ticket = problem.Ticket; change.isStatement {
			change.statementAge = age
		}
	}
}

// mutateInOrder sends a change with a ticket, so that it cannot undo a later change of this process or of any other.
func mutateInOrder[T any](ctx context.Context, client *Client, mutation *request) (*T, error) {
	mutation.ticket = FetchTicket
	return sendChange[T](ctx, client, mutation)
}
