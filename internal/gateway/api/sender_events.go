package api

import (
	"errors"
	"math"
	"net/http"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
)

func (x *exchange) streamSender() error {
	x.query.requireParameters("sender")
	query := protocol.SenderQuery{
		Sender:        parseParameter(&x.query, "sender", "", message.ParseSender),
		FirstSequence: uint64(x.query.getInteger("first_sequence", math.MaxInt)),
		Level:         x.query.getLevel(),
	}
	stream := newEventStream(x)
	if x.query.err != nil {
		return x.query.err
	}
	if err := x.authorizeSender(query.Sender, "sender", string(query.Sender), http.StatusUnprocessableEntity); err != nil {
		return err
	}
	if resumeToken := x.request.Header.Get(client.ResumeTokenHeader); resumeToken != "" {
		// Any other text, such as the token of an earlier release, proves nothing, so the stream starts over.
		query.Ticket, _ = parseSiteTicket(query.Sender.Site(), client.ResumeTokenHeader, resumeToken)
	}
	var reported reportedStatuses
	for ctx := stream.startWatch(); ; {
		sent, isReissued := query, false
		request := &protocol.Request{Operation: &protocol.StatusQuery{Watch: true, Sender: &sent}}
		err := x.watchLedger(ctx, query.Sender.Site(), request, ledgerTimeout, func(response *protocol.Response) bool {
			// A new leader gets the original request, and would repeat every message since then.
			isReissued = response.Sender.IsInitial && query != sent
			if isReissued {
				return false
			}
			if response.Sender.IsRewound || response.Sender.IsInitial && response.Sender.Ticket.Epoch != query.Ticket.Epoch {
				reported = reportedStatuses{}
			}
			query.FirstSequence, query.Ticket = response.Sender.ResumeSequence, response.Sender.Ticket
			batch := client.StatusBatch{
				Messages: reported.selectUnreported(response.Sender, query.Level), Purged: response.Sender.Purged, Rewound: response.Sender.IsRewound,
				ResumeToken: query.Ticket.Format(query.Sender.Site()), ResumeSequence: query.FirstSequence,
			}
			appendEvent(stream, client.EventMessages, &batch)
			return stream.flushEvents()
		})
		if !isReissued && !errors.Is(err, relaydaemon.ErrSlowReader) {
			return stream.finishStream(err)
		}
	}
}
