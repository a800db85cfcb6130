package api_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/knownbug"
)

var parkedStatement = client.Immobilization{Reason: "parked", Duration: client.Duration(time.Hour)}

// formatLeadingCallID returns the ID of a delayed call whose clock leads by 500 ms more than that delay.
func formatLeadingCallID() string {
	return fmt.Sprintf("unixms.%d.ahead", time.Now().Add(500*time.Millisecond).UnixMilli())
}

func TestDelayedCallOfAGoClientWhoseClockLeadsUndoesNoLaterChange(t *testing.T) {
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
			requestLine, times := request.Method+" "+request.RequestURI, request.Header.Get(client.LedgerTimesHeader)
			deliveries <- func() {
				gateway.sendRequest(requestLine, string(body), client.CallIDHeader, formatLeadingCallID(), client.LedgerTimesHeader, times).
					checkProblem(http.StatusPreconditionFailed, client.CallIDHeader)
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

func TestImmobilizationWhoseReadingIsDelayedPastAMoveIsRefused(t *testing.T) {
	fleet, _ := startFleet(t)
	moveRobot := sync.OnceValue(func() error {
		time.Sleep(500 * time.Millisecond)
		return fleet.Client.SetPositions(t.Context(), "s00", client.Positions{Positions: map[string][]string{robot0: {"z01", "z02"}}})
	})
	getCallID := sync.OnceValue(formatLeadingCallID)
	delayed := startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		_ = moveRobot()
		request.Header.Set(client.CallIDHeader, getCallID())
		gateway.ServeHTTP(writer, request)
	})
	_, err := delayed.ImmobilizeMember(t.Context(), robot0, parkedStatement)
	requireNoError(t, moveRobot())
	checkEqual(t, "status", client.GetStatusCode(err), http.StatusConflict)
}

func TestRequestWithoutTheTimeOfEachSiteChangesNothing(t *testing.T) {
	fleet, gateway := startFleet(t)
	sendTransfer := func(times string, expectedStatus int) string {
		return gateway.sendRequest("POST /v1/members/"+robot1+"/transfer", `{"site": "s01", "off_site": true}`, client.LedgerTimesHeader, times).
			checkProblem(expectedStatus, client.LedgerTimesHeader).LedgerTimes
	}
	readings := sendTransfer(client.NoLedgerTimes, http.StatusPreconditionRequired)
	originReading, _, _ := strings.Cut(readings, "&")
	sendTransfer(originReading+";0s", http.StatusPreconditionRequired)
	for _, malformed := range []string{readings, readings + ";-1s", "s00=x;0s", "%;0s"} {
		sendTransfer(malformed, http.StatusBadRequest)
	}
	member, err := fleet.Client.GetMember(t.Context(), robot1)
	requireNoError(t, err)
	checkEqual(t, "removed", member.Removed, false)
}

func TestDelayedCallWithoutLedgerTimesUndoesNoLaterChange(t *testing.T) {
	fleet, gateway := startFleet(t)
	withdrawStatement := func() error {
		_, err := fleet.Client.ImmobilizeMember(t.Context(), robot0, client.Immobilization{})
		return err
	}
	moveRobot := func() error {
		return fleet.Client.SetPositions(t.Context(), "s00", client.Positions{Positions: map[string][]string{robot1: {"z01", "z02"}}})
	}
	for id, test := range map[string]struct {
		name        string
		applyChange func() error
	}{"clientfixes-1": {robot0, withdrawStatement}, "order-1": {robot1, moveRobot}} {
		requireNoError(t, test.applyChange())
		// A stalled gateway may date the arrival before the change, so a refusal is followed by a call with a longer delay and lead.
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			answer := gateway.sendRequest("PUT /v1/members/"+test.name+"/immobilization", `{"duration": "1h", "reason": "parked"}`, client.CallIDHeader, formatLeadingCallID())
			if answer.statusCode == http.StatusOK {
				break
			}
		}
		member, err := fleet.Client.GetMember(t.Context(), test.name)
		requireNoError(t, err)
		var symptom error
		if member.Immobilized != nil {
			symptom = errors.New("the delayed immobilization has taken effect")
		}
		t.Run(id, func(t *testing.T) { knownbug.ExpectFailure(t, id, symptom) })
	}
}

func TestCallTimeInAnotherUnitIsRefused(t *testing.T) {
	_, gateway := startFleet(t)
	for _, callTime := range []int64{time.Now().UnixMicro(), time.Now().UnixNano()} {
		gateway.sendRequest("DELETE /v1/members/"+robot0, "", client.CallIDHeader, fmt.Sprintf("unixms.%d.a", callTime)).checkProblem(http.StatusBadRequest, client.CallIDHeader)
	}
}
