package api_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/token"
)

var parkedStatement = client.Immobilization{Reason: "parked", Duration: client.Duration(time.Hour)}

func TestDelayedCallOfAGoClientUndoesNoLaterChange(t *testing.T) {
	fleet, gateway := startFleet(t)
	enrollment := client.Enrollment{Name: "stolen", Class: "display", PublicKey: []byte(strings.Repeat("k", 32))}
	type change func(context.Context, *client.Client) (*client.Member, error)
	original, err := fleet.Client.GetMember(t.Context(), robot0)
	requireNoError(t, err)
	confirmOriginal := func(ctx context.Context, c *client.Client) (*client.Member, error) {
		return c.ConfirmOriginal(ctx, robot0, client.Original{Incarnation: uint32(original.Incarnation)})
	}
	for title, test := range map[string]struct{ delayed, later change }{
		"confirmation": {confirmOriginal, confirmOriginal},
		"enrollment": {
			func(ctx context.Context, c *client.Client) (*client.Member, error) {
				return c.EnrollMember(ctx, "s00", enrollment)
			},
			func(ctx context.Context, c *client.Client) (*client.Member, error) {
				return c.RemoveMember(ctx, enrollment.Name)
			},
		},
		"immobilization": {
			func(ctx context.Context, c *client.Client) (*client.Member, error) {
				return c.ImmobilizeMember(ctx, robot0, parkedStatement)
			},
			func(ctx context.Context, c *client.Client) (*client.Member, error) {
				return c.ImmobilizeMember(ctx, robot0, client.Immobilization{})
			},
		},
		"transfer": {
			func(ctx context.Context, c *client.Client) (*client.Member, error) {
				return c.TransferMember(ctx, "s00/"+robot1, client.Transfer{Site: "s01", OffSite: true})
			},
			func(ctx context.Context, c *client.Client) (*client.Member, error) {
				return c.TransferMember(ctx, "s01/"+robot1, client.Transfer{Site: "s00", OffSite: true})
			},
		},
	} {
		t.Log(title)
		ctx, cancel := context.WithCancel(t.Context())
		deliveries, lossy := make(chan func(), 100), startLossyClient(t, fleet)
		handle := func(request *http.Request, _ http.Handler) {
			body, _ := io.ReadAll(request.Body)
			requestLine, tickets := request.Method+" "+request.RequestURI, request.Header.Get(client.TicketHeader)
			deliveries <- func() {
				gateway.sendRequest(requestLine, string(body), client.TicketHeader, tickets).
					checkProblem(http.StatusPreconditionFailed, client.TicketHeader)
			}
			cancel()
		}
		lossy.handleLost.Store(&handle)
		if _, err := test.delayed(ctx, lossy.Client); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatalf("error is %v, expected ErrOutcomeUnknown", err)
		}
		for _, applyChange := range []change{test.delayed, test.later} {
			_, err := applyChange(t.Context(), fleet.Client)
			requireNoError(t, err)
		}
		(<-deliveries)()
	}
}

func (e endpoint) getTicket(site string) string {
	e.Helper()
	return decodeResponse[client.TicketResult](e.sendRequest("GET /v1/sites/"+site+"/ticket", "").requireStatus(http.StatusOK)).Ticket
}

func (e endpoint) getTicketsOfBothSites() string {
	return e.getTicket("s00") + "," + e.getTicket("s01")
}

// sendWithTicket sends a request that needs a ticket: first without one, and then with that of the 428.
func (e endpoint) sendWithTicket(requestLine, body string, headers ...string) response {
	e.Helper()
	first := e.sendRequest(requestLine, body, headers...)
	if first.statusCode != http.StatusPreconditionRequired {
		return first
	}
	return e.sendRequest(requestLine, body, append(headers, client.TicketHeader, first.header.Get(client.TicketHeader))...)
}

func TestImmobilizationThatIsDelayedPastAMoveIsRefused(t *testing.T) {
	fleet, _ := startFleet(t)
	moveRobot := sync.OnceValue(func() error {
		return apitest.MoveMember(t.Context(), fleet.Client, "s00", robot0, "z01", "z02")
	})
	delayed := startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		if request.Header.Get(client.TicketHeader) != client.FetchTicket {
			_ = moveRobot()
		}
		gateway.ServeHTTP(writer, request)
	})
	_, err := delayed.ImmobilizeMember(t.Context(), robot0, parkedStatement)
	requireNoError(t, moveRobot())
	checkEqual(t, "status", client.GetStatusCode(err), http.StatusPreconditionFailed)
}

func TestRequestWithoutATicketOfEachSiteChangesNothing(t *testing.T) {
	fleet, gateway := startFleet(t)
	sendTransfer := func(tickets string, expectedStatus int) string {
		return gateway.sendRequest("POST /v1/members/"+robot1+"/transfer", `{"site": "s01", "off_site": true}`, client.TicketHeader, tickets).
			checkProblem(expectedStatus, client.TicketHeader).Ticket
	}
	tickets := sendTransfer(client.FetchTicket, http.StatusPreconditionRequired)
	for oneTicket := range strings.SplitSeq(tickets, ",") {
		sendTransfer(oneTicket, http.StatusPreconditionRequired)
	}
	for _, malformed := range []string{tickets + ",", tickets[1:], "s00~x", "none"} {
		sendTransfer(malformed, http.StatusBadRequest)
	}
	member, err := fleet.Client.GetMember(t.Context(), robot1)
	requireNoError(t, err)
	checkEqual(t, "removed", member.Removed, false)
}

// The delayed call is that of a client in another language, with or without a ticket, and with a call ID of any form.
func TestDelayedImmobilizationUndoesNoLaterChange(t *testing.T) {
	fleet, gateway := startFleet(t)
	const statement, callID = `{"duration": "1h", "reason": "parked"}`, "unixms.9000000000000.ahead"
	for name, applyChange := range map[string]func() error{
		robot0: func() error {
			_, err := fleet.Client.ImmobilizeMember(t.Context(), robot0, client.Immobilization{})
			return err
		},
		robot1: func() error { return apitest.MoveMember(t.Context(), fleet.Client, "s00", robot1, "z01", "z02") },
	} {
		requestLine, earlier := "PUT /v1/members/"+name+"/immobilization", gateway.getTicket("s00")
		requireNoError(t, applyChange())
		gateway.sendRequest(requestLine, statement, client.CallIDHeader, callID).checkProblem(http.StatusPreconditionRequired, client.TicketHeader)
		refusal := gateway.sendRequest(requestLine, statement, client.CallIDHeader, callID, client.TicketHeader, earlier).
			checkProblem(http.StatusPreconditionFailed, client.TicketHeader)
		checkEqual(t, "final", refusal.Final, true)
		member, err := fleet.Client.GetMember(t.Context(), name)
		requireNoError(t, err)
		checkEqual(t, "immobilization", member.Immobilized, nil)
		gateway.sendRequest(requestLine, statement, client.TicketHeader, refusal.Ticket).requireStatus(http.StatusOK)
	}
}

func TestCallsThatNeedNoTicketReturnOne(t *testing.T) {
	fleet, gateway := startFleet(t)
	for _, call := range []struct{ requestLine, body string }{
		{"POST /v1/messages?sender=s00/orders&to=class=robot", "order"},
		{"PUT /v1/sites/s00/zones/z01/closures/door", ""},
		{"GET /v1/members/" + robot0, ""},
		{"PATCH /v1/members/" + robot0, `{"labels": {"team": "red"}}`},
		{"DELETE /v1/members/" + robot0, ""},
	} {
		if answer := gateway.sendRequest(call.requestLine, call.body); answer.statusCode/100 != 2 || !strings.HasPrefix(answer.header.Get(client.TicketHeader), "s00~") {
			t.Errorf("%s has the status %d and the ticket %q", call.requestLine, answer.statusCode, answer.header.Get(client.TicketHeader))
		}
	}
	sender := endpoint{t, gateway.url, token.Issue(fleet.Authority.Key, token.Claims{Actions: []token.Action{token.Publish}, Sites: []string{"s00"}})}
	sender.getTicket("s00")
	sender.sendRequest("GET /v1/sites/s01/ticket", "").checkProblem(http.StatusForbidden, "site")
}

func TestCopyOfAPurgedPublishOfTheGoClientIsRefused(t *testing.T) {
	fleet, gateway := startFleet(t)
	settings, err := fleet.Client.GetSettings(t.Context(), "s00")
	requireNoError(t, err)
	settings.History = client.Duration(time.Second)
	_, err = fleet.Client.SetSettings(t.Context(), "s00", *settings)
	requireNoError(t, err)
	copies := make(chan *http.Request, 100)
	sender := startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		if request.Method == http.MethodPost {
			copies <- request.Clone(t.Context())
		}
		gateway.ServeHTTP(writer, request)
	})
	// This is the client's first call.
	publication := client.Publication{Sender: "s00/orders", To: "class=robot", Priority: "safety", Retention: time.Second}
	status, err := sender.Publish(t.Context(), publication)
	requireNoError(t, err)
	apitest.WaitUntil(t, "the message is purged", func() bool {
		return gateway.sendRequest("GET /v1/messages/"+status.ID, "").statusCode == http.StatusGone
	})
	copied := <-copies
	var headers []string
	for _, name := range []string{client.TicketHeader, client.CallIDHeader, "Idempotency-Key"} {
		headers = append(headers, name, copied.Header.Get(name))
	}
	gateway.sendRequest("POST "+copied.RequestURI, "", headers...).checkProblem(http.StatusGone, client.TicketHeader)
}

func TestImmobilizationFromBeforeAMoveIsRefusedDespiteALaterTicket(t *testing.T) {
	fleet, gateway := startFleet(t)
	immobilizeRobot := func(age string) response {
		issued, err := fleet.Client.GetTicket(t.Context(), "s00")
		requireNoError(t, err)
		return gateway.sendRequest("PUT /v1/members/"+robot0+"/immobilization", `{"duration": "1h", "reason": "repair"}`,
			client.TicketHeader, issued, client.StatementAgeHeader, age)
	}
	immobilizeRobot("1h").checkProblem(http.StatusBadRequest, client.StatementAgeHeader)
	movedAt := time.Now()
	_, err := fleet.Client.MeasurePositions(t.Context(), "s00", func(context.Context) (client.Positions, error) {
		return client.Positions{Positions: map[string][]string{robot0: nil}}, nil
	})
	requireNoError(t, err)
	if answer := immobilizeRobot(client.MaxStatementAge.String()); time.Since(movedAt) < client.MaxStatementAge/2 {
		answer.checkProblem(http.StatusPreconditionFailed, client.TicketHeader)
	}
}
