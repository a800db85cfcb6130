package clearancewatch

import (
	"context"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

const (

	// CauseLedgerDistant replaces "clear" in a response that is older than that.
	CauseLedgerDistant = protocol.Cause(client.CauseLedgerDistant)
)

// ledgerWatch runs one watch of request in the site's ledger. It may modify request.
type ledgerWatch func(ctx context.Context, request *protocol.Request, handle func(*protocol.Response) (keepGoing bool)) error

// Watch follows a clearance or a zone list of site for caller, and passes responses whose ValidFor counts from validFrom.
// A handler must not use a later reading of the clock instead, since the process may be paused at any time.
// It returns the error of watchLedger, or one that wraps ErrInterrupted.
func (s *Table) Watch(
	ctx context.Context, site, caller string, request protocol.Request, watchLedger ledgerWatch,
	handle func(response *protocol.Response, validFrom time.Time) (keepGoing bool),
) error {
	source := func(ctx context.Context, handle func(timedResponse) bool) error {
		return watchTimedResponses(ctx, watchLedger, request, handle)
	}
	return s.watchResponses(ctx, newWatchKey(site, caller, &request), source, func(response timedResponse) bool {
		now := time.Now()
		return handle(deductAge(*response.Response, now.Sub(response.madeAt)), now)
	})
}

// watchTimedResponses is the watchSource of request.
//
// The leader made each response no earlier than its Elapsed after the request was sent, which bounds
// its age whatever has delayed it. A response that is older than usual is discarded, and a new watch
// starts. A long first delay counts only if it recurs, since an election causes one too.
func watchTimedResponses(ctx context.Context, watchLedger ledgerWatch, request protocol.Request, handle func(timedResponse) (keepGoing bool)) error {
	var firstAge time.Duration
	for {
		sentAt, isFirst, shouldRestart := time.Now(), true, false
		err := watchLedger(ctx, new(request), func(response *protocol.Response) bool {
			now := time.Now()
			age := max(now.Sub(sentAt)-response.Elapsed, 0)
			if isFirst {
				shouldRestart = age > maxUsualAge && firstAge <= maxUsualAge
				firstAge, isFirst = age, false
			}
			maxAge := max(maxUsualAge, firstAge+maxAgeGrowth)
			shouldRestart = shouldRestart || age > maxAge
			if shouldRestart || !handle(timedResponse{Response: response, madeAt: now.Add(-age), maxAge: maxAge}) {
				return false
			}
			shouldRestart = age > MaxClearanceDelay
			return !shouldRestart
		})
		if err != nil || !shouldRestart {
			return err
		}
	}
}

// deductAge copies what it changes, because a ledger on this gateway retains the response.
func deductAge(response protocol.Response, age time.Duration) *protocol.Response {
	if response.Clearance != nil {
		response.Clearance = new(*response.Clearance)
		shortenClearance(response.Clearance, age)
	}
	if response.Zones != nil {
		list := *response.Zones
		list.Zones, list.ValidFor = slices.Clone(list.Zones), max(list.ValidFor-age, 0)
		for index := range list.Zones {
			shortenClearance(&list.Zones[index], age)
		}
		response.Zones = &list
	}
	return &response
}

func shortenClearance(clearance *protocol.Clearance, age time.Duration) {
	clearance.ValidFor = max(clearance.ValidFor-age, 0)
	if clearance.Clear && age > MaxClearanceDelay {
		clearance.Clear, clearance.Cause = false, CauseLedgerDistant
	}
}
