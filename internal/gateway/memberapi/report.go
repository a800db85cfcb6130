// Package memberapi has the HTTP handlers that describe one member. They ask its site, its relay and the sites of all
// senders for each request, and say which of those have not answered. docs/reference/member-report.md describes them.
package memberapi

import (
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/artifactapi"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// partTimeout is how long a request waits for the relay and for each site. It exceeds the leader's wait for the relay.
const partTimeout = 900 * time.Millisecond

// Exchange is one authenticated request and its response.
type Exchange interface {
	artifactapi.Exchange
	// FetchMember reads the member that the path names, even if it is removed.
	FetchMember() (*protocol.Member, error)
	ConvertMember(*protocol.Member) client.Member
	// ExplainPending returns the cause for which the message with id is pending for member.
	ExplainPending(id message.ID, blockedBy *message.ID, member *protocol.Member) client.Peer
	// ReadSender reads the optional query parameter sender, and checks it against the token. It includes GetQueryError.
	ReadSender() (message.Sender, error)
}

// GetReport answers with a client.MemberReport.
func GetReport(x Exchange) error {
	member, err := x.FetchMember()
	if err != nil {
		return err
	}
	report := client.MemberReport{Member: x.ConvertMember(member), Artifacts: []client.MemberArtifact{}}
	var link *protocol.LinkReport
	var calls sync.WaitGroup
	calls.Go(func() { link, report.LinkUnknown = fetchLink(x, member) })
	if !member.Removed {
		calls.Go(func() {
			report.Artifacts, report.ArtifactsUnknown = artifactapi.ListMemberArtifacts(x, member.Site, member.Name)
		})
	}
	pending := fetchPending(x, member, protocol.PendingQuery{})
	calls.Wait()
	report.Pending, report.Lease = pending.convertMessages(x, member, link), describeLease(member, link)
	if link != nil {
		report.CertificateExpiresAt, report.Link = time.Unix(link.CertificateNotAfter, 0).UTC(), convertLink(link.Statistics)
	}
	return x.WriteJSON(http.StatusOK, report)
}

// fetchLink returns either the report of the member's relay, or why there is none.
func fetchLink(x Exchange, member *protocol.Member) (link *protocol.LinkReport, unknownReason string) {
	if member.Relay == "" {
		return nil, "no relay has reported the member to the site's leader"
	}
	response, err := x.QueryLedger(x.GetRequest().Context(), member.Site, &protocol.LinkQuery{Relay: member.Relay, Member: member.Index}, partTimeout)
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		return nil, problem.Detail
	} else if err != nil {
		return nil, err.Error()
	} else if response.Link == nil {
		return nil, "its last relay " + member.Relay + " no longer serves it"
	}
	return response.Link, ""
}

func convertLink(statistics *protocol.LinkStatistics) *client.Link {
	if statistics == nil {
		return nil
	}
	convertToMillis := func(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
	return &client.Link{
		Responsive: statistics.IsResponsive, OpenedAt: time.Now().Add(-statistics.Age).UTC(),
		RoundTripMillis: convertToMillis(statistics.RTT), BaseRoundTripMillis: convertToMillis(statistics.BaseRTT),
		SentPackets: int(statistics.SentPacketCount), LostPackets: int(statistics.LostPacketCount), LossPeriodMillis: statistics.LossPeriod.Milliseconds(),
		BytesPerSecond: statistics.BytesPerSecond,
	}
}

// describeLease prefers what the ledger has committed, which the relay may not have yet.
func describeLease(member *protocol.Member, link *protocol.LinkReport) client.Lease {
	switch {
	case member.Removed:
		return client.Lease{State: client.LeaseRemoved}
	case member.Duplicate:
		return client.Lease{State: client.LeaseDuplicate}
	case member.Parked != nil:
		return client.Lease{State: client.LeaseParked}
	case member.AwaitsApproval:
		return client.Lease{State: client.LeaseUnapproved}
	case member.IsAwaitingKey:
		return client.Lease{State: client.LeaseAwaitingKey}
	case member.IsLeaseSuspended:
		return client.Lease{State: client.LeaseSuspended}
	case link == nil || link.Statistics != nil && !link.Statistics.IsResponsive:
		// The device may have moved to a relay that has not reported it yet.
		return client.Lease{State: client.LeaseUnknown}
	case !link.HasLease:
		return client.Lease{State: client.LeaseWithheld}
	}
	return client.Lease{State: client.LeaseGranted, AgeMillis: link.LeaseAge.Milliseconds()}
}
