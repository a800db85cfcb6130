package api

import (
	"context"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
)

// overflowingGateway answers each call with one page, and then finds its reader too slow.
type overflowingGateway struct {
	restartedGateway
	pages []*protocol.SenderEvents
}

func (g *overflowingGateway) Call(_ context.Context, _ string, _ *protocol.Request, handle func(*protocol.Response) bool) error {
	handle(&protocol.Response{More: true, Sender: g.pages[0]})
	if g.pages = g.pages[1:]; len(g.pages) == 0 {
		return nil
	}
	return relaydaemon.ErrSlowReader
}

func (g *overflowingGateway) addPage(epoch message.Epoch, outcomes ...protocol.Outcome) {
	page := &protocol.SenderEvents{IsInitial: true, ResumeSequence: 1, Ticket: ticket.Ticket{Epoch: epoch}}
	for i, outcome := range outcomes {
		page.Messages = append(page.Messages, protocol.Status{ID: message.ID{Sender: "s00/a", Serial: message.Serial{Epoch: epoch, Sequence: uint64(i + 1)}}, Outcome: outcome})
	}
	g.pages = append(g.pages, page)
}

func TestSlowReaderOfASenderStreamGetsEachStatusOnceInAnEpoch(t *testing.T) {
	const pending, complete = protocol.OutcomePending, protocol.OutcomeComplete
	gateway, recorder := &overflowingGateway{}, httptest.NewRecorder()
	gateway.addPage(7, pending, complete, pending)
	gateway.addPage(7, pending, complete, complete, complete)
	gateway.addPage(8, pending, complete)
	x := newTestExchange(&server{gateway: gateway, metrics: newServerMetrics(&uploadBudget{})}, nil, 0)
	x.writer, x.query.values, x.rosters = recorder, url.Values{"sender": {"s00/a"}}, []*roster.Roster{{Site: "s00"}}
	if err := x.streamSender(); err != nil {
		t.Fatal(err)
	}
	var sequences []string
	for _, match := range regexp.MustCompile(`"sequence":(\d+)`).FindAllStringSubmatch(recorder.Body.String(), -1) {
		sequences = append(sequences, match[1])
	}
	if actual, expected := strings.Join(sequences, " "), "1 2 3 3 4 1 2"; actual != expected {
		t.Errorf("the stream has the sequences %s, expected %s", actual, expected)
	}
}
