package admission

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A large payload is paced on each link, so its time in the backlog says nothing about the site's capacity. Unless it is urgent, it counts
// in the window of bulk, and obeys only the limit that follows the queueing delay. It waits before the voters store it,
// because their confirmations must still hold at its proposal.

func isLarge(publish *protocol.Publish) bool { return publish.Size > protocol.MaxInlinePayload }

func (a *Controller) hasRoomForLargePayload(now monotonic.Time) bool {
	return !a.isRestricted(now, message.Normal) && !a.isRestricted(now, message.Bulk)
}

// MustDelayStaging reports whether AdmitPublish would refuse the large payload of request now, and a wait can change that.
func (a *Controller) MustDelayStaging(now monotonic.Time, request *protocol.Request) bool {
	publish := request.AsPublish()
	return publish != nil && isLarge(publish) && !a.hasRoomForLargePayload(now) && !a.IsOverloaded(now, publish.Priority) &&
		!a.isUrgent(now, publish) && !a.isCopy(messages.ComputeKey(request))
}
