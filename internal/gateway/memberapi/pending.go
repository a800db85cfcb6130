package memberapi

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// ListPending answers with client.PendingMessages.
func ListPending(x Exchange) error {
	query, err := parsePendingQuery(x)
	if err != nil {
		return err
	}
	member, err := x.FetchMember()
	if err != nil {
		return err
	}
	var link *protocol.LinkReport
	var call sync.WaitGroup
	call.Go(func() { link, _ = fetchLink(x, member) })
	pending := fetchPending(x, member, query)
	call.Wait()
	return x.WriteJSON(http.StatusOK, pending.convertMessages(x, member, link))
}

func parsePendingQuery(x Exchange) (query protocol.PendingQuery, err error) {
	query.Limit = x.ReadInteger("limit", protocol.MaxPendingLimit)
	cursor := x.ReadText("after")
	if query.Sender, err = x.ReadSender(); err != nil || cursor == "" {
		return query, err
	}
	if query.After, err = strconv.ParseUint(cursor, 10, 64); err != nil || query.Sender == "" {
		return query, convert.Problem(http.StatusBadRequest, "after", cursor,
			fmt.Errorf(`after %.200q must be the "next" of a previous page, and needs sender`, cursor))
	}
	return query, nil
}

// pendingAnswers has what the sites of the senders have answered.
type pendingAnswers struct {
	senders      []protocol.PendingMessages
	unknownSites []string
}

// fetchPending asks all sites at once, since any of them may have a sender that targets member.
func fetchPending(x Exchange, member *protocol.Member, query protocol.PendingQuery) (answers pendingAnswers) {
	query.Peer = member.Site + "/" + member.Name
	var sites []string
	for _, site := range x.ListRosters() {
		if query.Sender == "" || query.Sender.Site() == site.Site {
			sites = append(sites, site.Site)
		}
	}
	slices.Sort(sites)
	responses := make([]*protocol.Response, len(sites))
	var calls sync.WaitGroup
	for i, site := range sites {
		if x.GetClaims().AllowsSite(site) {
			// A site that fails, or that does not know the member yet, is unknown.
			calls.Go(func() { responses[i], _ = x.QueryLedger(x.GetRequest().Context(), site, &query, partTimeout) })
		}
	}
	calls.Wait()
	for i, response := range responses {
		if response == nil {
			answers.unknownSites = append(answers.unknownSites, sites[i])
			continue
		}
		for _, sender := range response.Pending {
			if x.GetClaims().AllowsSender(sender.Sender) {
				answers.senders = append(answers.senders, sender)
			}
		}
	}
	return answers
}

// convertMessages puts the senders with the most urgent messages first. link may be nil.
func (a *pendingAnswers) convertMessages(x Exchange, member *protocol.Member, link *protocol.LinkReport) client.PendingMessages {
	slices.SortStableFunc(a.senders, func(first, second protocol.PendingMessages) int {
		return cmp.Compare(findTopPriority(&first), findTopPriority(&second))
	})
	result := client.PendingMessages{Senders: make([]client.PendingSender, len(a.senders)), UnknownSites: a.unknownSites}
	explainer := explainer{exchange: x, member: *member}
	if link != nil {
		// The ledger knows only that the member receives some payload, and the relay which one.
		explainer.member.Transferring, explainer.uploads = false, link.Uploads
	}
	for i := range a.senders {
		result.Senders[i] = explainer.convertSender(&a.senders[i])
	}
	return result
}

// findTopPriority returns the most urgent priority of the listed messages, which has the lowest value.
func findTopPriority(sender *protocol.PendingMessages) message.Priority {
	top := message.Bulk
	for i := range sender.Messages {
		top = min(top, sender.Messages[i].Priority)
	}
	return top
}

type explainer struct {
	exchange Exchange
	member   protocol.Member
	uploads  []protocol.UploadProgress
}

func (e *explainer) convertSender(sender *protocol.PendingMessages) client.PendingSender {
	result := client.PendingSender{Sender: string(sender.Sender), MinCount: sender.MinCount, MaxCount: sender.MaxCount, Messages: []client.PendingMessage{}}
	if sender.Next != nil {
		result.Next = strconv.FormatUint(*sender.Next, 10)
	}
	blockedBy := sender.BlockedBy
	for _, pending := range sender.Messages {
		id := message.ID{Sender: sender.Sender, Serial: pending.Serial}
		peer := e.exchange.ExplainPending(id, blockedBy, &e.member)
		converted := client.PendingMessage{
			ID: id.String(), Sequence: id.Serial.Sequence, Priority: pending.Priority.String(), Subject: pending.Subject, Size: int(pending.Size),
			AcceptedAt: pending.AcceptedAt.UTC(), Cause: peer.Cause, Detail: peer.Detail, BlockedBy: peer.BlockedBy,
		}
		if index := slices.IndexFunc(e.uploads, func(upload protocol.UploadProgress) bool { return upload.ID == id }); index >= 0 {
			upload := &e.uploads[index]
			converted.Progress = &client.PayloadProgress{DoneBytes: int(upload.DoneBytes), TotalBytes: int(upload.TotalBytes), Delta: upload.IsDelta}
			converted.Cause = cmp.Or(converted.Cause, client.CauseTransferring)
		}
		result.Messages, blockedBy = append(result.Messages, converted), cmp.Or(blockedBy, &id)
	}
	return result
}
