package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
)

func TestResumeAfterAPowerCutThatDestroysADisk(t *testing.T) {
	o := connectOperator(t, apitest.StartZoneFleet(t))
	o.runCommand("sites resume s00", 0, "already serving")
	o.runCommand("zones close s00/z01 --holder door", 0)
	gateways := []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"}
	for _, name := range append(gateways, "s00-robot-0002") {
		o.StopNode(name)
	}
	if err := os.RemoveAll(filepath.Join(filepath.Dir(fleet.GetConfigPath(o.Directory, gateways[2])), "data")); err != nil {
		t.Fatal(err)
	}
	for _, name := range gateways {
		o.StartNode(name)
	}
	o.runCommand("sites recover s00 --accept-data-loss", 0, "sites resume")
	o.runCommand("sites", 0, "site s00 is held, because history 2")
	o.runCommand("zones clearance s00/z01", exitCodePending, "held")
	o.runCommand("sites settings s00 --positions-never-lapse", 0)
	for _, robot := range []string{"s00-robot-0000", "s00-robot-0001"} {
		o.runCommand("members move "+robot+" --zone z01", 0)
	}
	o.runCommand("sites resume s00", 1, "robot s00-robot-0002 has not reached this history", "robot s00-robot-0002 has no position")
	o.runCommand("sites resume s00 --absent s00-robot-0002", 0, "serving again. Closed zones: z01.")
	o.runCommand("members immobilize s00-robot-0002 --for 1h --reason off", 0)
	o.runCommand("zones clearance s00/z01 --wait 30s", 0)
	o.runCommand("audit export --site s00 --kind phase,history_lost", 0, `"state":"held"`, `"members":["s00-robot-0002"],"state":"serving"`)
}

func TestResumeTakesItsTicketAndAsksOnlyAfterTheWait(t *testing.T) {
	for answer, expected := range map[string][]string{
		"y\n": {"wait", "ready", "ticket", "zones", "resume s00~checked"},
		"\n":  {"wait", "ready", "ticket", "zones"},
	} {
		var mutex sync.Mutex
		var calls []string
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			call := filepath.Base(request.URL.Path)
			var body any = client.TicketResult{Ticket: "s00~checked"}
			switch call {
			case "resume":
				call += " " + request.Header.Get(client.TicketHeader)
			case "s00":
				hold := &client.Hold{UnmarkedRobots: []string{"absent"}}
				if call = "ready"; len(calls) < 2 {
					call, hold.RemainingWait = "wait", client.Duration(time.Minute)
				}
				body = client.Site{Name: "s00", Quorum: true, SitePhase: client.SitePhase{Phase: client.PhaseHeld, Hold: hold}}
			}
			calls = append(calls, call)
			writer.Header().Set(client.AnswerToHeader, request.Header.Get(client.RequestIDHeader))
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(body)
		}))
		var printed strings.Builder
		api := &connection{command: &cobra.Command{}, addresses: server.URL, token: "token", timeout: time.Minute}
		api.command.SetContext(t.Context())
		api.command.SetIn(strings.NewReader(answer))
		api.command.SetErr(&printed)
		if err := api.openClient(); err != nil {
			t.Fatal(err)
		}
		_, err := api.resumeSite("s00", []string{"absent"}, true)
		api.Close()
		server.Close()
		// A slow machine makes the client repeat a call, and probe the gateway's health.
		calls = slices.Compact(slices.DeleteFunc(calls, func(call string) bool { return call == "healthz" }))
		if (err == nil) != (answer == "y\n") || !slices.Equal(calls, expected) || !strings.Contains(printed.String(), "waiting 1m0s") {
			t.Errorf("after the answer %q, the calls are %q, expected %q; error %v; output %q", answer, calls, expected, err, printed.String())
		}
	}
}
