package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const (
	inputSender = "north/" + record.UnrecordedStream + "-input"
	// longWait is the wait for something that must happen.
	longWait = "60s"
)

var (
	invalidInputCodes = []any{http.StatusBadRequest, http.StatusUnprocessableEntity}
	invalidParameters = map[string][]string{
		"sender": {"", "bad", "north/", "/x", "north/a/b", "north/a b", "north/" + strings.Repeat("x", 300), "north/é", "north/a~b", "north/.."},
		"to": {"", " ", "site=", "site in (", "site==north,,", "site=nowhere", "class=Robots", "zone=z99", "=north", "site=north;class=robot",
			strings.Repeat("(", 5000)},
		"require":    {"class=nothing", "zone in a", ""},
		"threshold":  {"0", "-1", "0%", "101%", "1.5", "most", "100000", "NaN%", "Inf%", strings.Repeat("9", 30), "%", ""},
		"priority":   {"high", "0", ""},
		"retention":  {"0s", "-1s", "10", "1d", "100000h", strings.Repeat("9", 30) + "s"},
		"min_format": {"0", "3", "v2", "-1", "258"},
		"wait":       {"5", "-1s", "25h", "true"},
		"level":      {"read"}, "if_latest": {"none"}, "allow_empty_require": {"maybe"}, "subject": {"", strings.Repeat("x", 5000)},
		"attribute": {"novalue", "=x"}, "treshold": {"all"},
	}
)

// inputProbe compares status codes and exit codes with the documented ones, after the faults. Its messages target the gated robot.
type inputProbe struct {
	*load
	robot *gatedNode
}

func (p inputProbe) sendAll(ctx context.Context) {
	p.sendPublishes(ctx)
	p.sendQueries(ctx)
	p.sendChanges(ctx)
	p.runCommands(ctx)
	p.sendRandomDatagrams(ctx)
}

func (p inputProbe) expectCall(ctx context.Context, c call, expectedCodes ...any) response {
	c.timeout = stepTimeout
	answer := p.sendUntilDefinite(ctx, c)
	p.recordComparison("bad_input", fmt.Sprintf("%s %.150s %.60v: %s", c.method, c.path, c.body, answer.body), answer.code, expectedCodes...)
	return answer
}

// newInputPublish returns a valid publish, with the names and values of parameters in place of the defaults.
func newInputPublish(parameters ...string) call {
	query := url.Values{"sender": {inputSender}, "to": {"site=north,class=robot"}}
	for pair := range slices.Chunk(parameters, 2) {
		query.Set(pair[0], pair[1])
	}
	return call{method: http.MethodPost, path: "/v1/messages?" + query.Encode(), body: []byte("x")}
}

func (c call) withBody(body []byte) call {
	c.body = body
	return c
}

func (p inputProbe) publishMessage(ctx context.Context, expectedCode int, parameters ...string) (id string) {
	return decodeBody[client.Status](p.expectCall(ctx, newInputPublish(parameters...), expectedCode)).ID
}

func (p inputProbe) sendPublishes(ctx context.Context) {
	for name, values := range invalidParameters {
		for _, value := range values {
			p.expectCall(ctx, newInputPublish(name, value), invalidInputCodes...)
		}
	}
	for _, onlyParameter := range []string{"sender=" + inputSender, "to=site"} {
		p.expectCall(ctx, call{method: http.MethodPost, path: "/v1/messages?" + onlyParameter, body: []byte("x")}, invalidInputCodes...)
	}
	p.expectCall(ctx, newInputPublish("sender", "nowhere/x"), append(invalidInputCodes, http.StatusNotFound)...)
	p.expectCall(ctx, newInputPublish("subject", "a", "if_latest", "garbage"), append(invalidInputCodes, http.StatusPreconditionFailed)...)
	p.expectCall(ctx, newInputPublish().withHeader("Authorization", "Bearer invalid"), http.StatusUnauthorized)
	p.expectCall(ctx, newInputPublish().withBody(make([]byte, maxPayloadBytes+1)), http.StatusRequestEntityTooLarge)
	p.expectCall(ctx, newInputPublish("wait", longWait).withBody([]byte{}), http.StatusOK)
	p.expectCall(ctx, newInputPublish("to", "name=north-g1", "wait", longWait).withBody(make([]byte, maxPayloadBytes)), http.StatusOK)
	p.publishMessage(ctx, http.StatusOK, "require", "class=nothing", "allow_empty_require", "true", "wait", longWait)
	p.publishMessage(ctx, http.StatusConflict, "min_format", "2", "wait", longWait)
	key := rand.Text()
	addKey := func(c call) call { return c.withHeader("Idempotency-Key", key) }
	p.expectCall(ctx, addKey(newInputPublish()), http.StatusAccepted)
	p.expectCall(ctx, addKey(newInputPublish()).withBody([]byte("y")), http.StatusUnprocessableEntity)
	for name, value := range map[string]string{"to": "site=south", "priority": "safety", "threshold": "1", "subject": "a", "retention": "2h"} {
		p.expectCall(ctx, addKey(newInputPublish(name, value)), http.StatusUnprocessableEntity)
	}
	p.expectCall(ctx, addKey(newInputPublish("wait", longWait)), http.StatusOK)
}

func (p inputProbe) sendQueries(ctx context.Context) {
	path := "/v1/messages/" + p.publishMessage(ctx, http.StatusOK, "subject", gatedZone, "wait", longWait)
	for suffix := range strings.FieldsSeq("?x=1 ?wait=1s&wait=2s ?wait=%zz /peers?state=lost /peers?limit=0 /peers?limit=10001 /peers?after=garbage " +
		"/events?format=x /clearance /clearance/events") {
		p.expectCall(ctx, newRead("%s", path+suffix), invalidInputCodes...)
	}
	for _, target := range []string{"/v1/messages?outcome=done", "/v1/messages?after=garbage", "/v1/members?selector=a%20in"} {
		p.expectCall(ctx, newRead("%s", target), invalidInputCodes...)
	}
	for _, target := range []string{path + "000", "/v1/messages/garbage", "/v1/members/nobody", "/v1/sites/nowhere"} {
		p.expectCall(ctx, newRead("%s", target), http.StatusNotFound)
	}
	for _, suffix := range []string{"/clearance?zone=z99", "/clearance/events?zone=z99"} {
		p.expectCall(ctx, newRead("%s", path+suffix), http.StatusUnprocessableEntity)
	}
	p.expectCall(ctx, newRead("%s/clearance?zone=%s", path, gatedZone), http.StatusConflict) // Its priority is not safety.
	closureID := p.publishMessage(ctx, http.StatusOK, "subject", gatedZone, "priority", "safety", "wait", longWait)
	p.expectCall(ctx, newRead("/v1/messages/%s/clearance?zone=%s&wait=%s", closureID, gatedZone, longWait), http.StatusOK)
	p.expectCall(ctx, newRead("/v1/messages/%s/clearance?zone=b", closureID), http.StatusConflict)
}

func (p inputProbe) sendChanges(ctx context.Context) {
	newChange := func(method, path, body string) call {
		return call{method: method, path: path, body: []byte(strings.ReplaceAll(body, "ROBOT", record.GatedRobot))}.withHeader("Content-Type", "application/json")
	}
	fetchTicket := func() string {
		answer := p.expectCall(ctx, newChange(http.MethodPut, "/v1/sites/north/positions", `{"positions": {}}`), http.StatusOK)
		return decodeBody[client.PositionsResult](answer).LedgerTime
	}
	newReport := func(body string) call {
		return newChange(http.MethodPut, "/v1/sites/north/positions", strings.ReplaceAll(body, "TICKET", fetchTicket()))
	}
	for _, zoneList := range []string{`["a"]`, `[]`} {
		p.expectCall(ctx, newReport(`{"positions": {"ROBOT": `+zoneList+`}}`), http.StatusPreconditionRequired)
	}
	for _, body := range []string{"", "{", "[]", strings.Repeat("[", 100_000), `{"position": {}}`, `{"positions": {"ROBOT": "a"}}`,
		`{"positions": {"ROBOT": ["z99"]}, "as_of": "TICKET"}`, `{"positions": {}, "ttl": "-1s"}`, `{"positions": {}, "ttl": 10}`,
		`{"positions": {}, "source_sequence": 1}`, `{"positions": {}, "ttl": "2m"}`, `{"positions": {"ROBOT": ["a"]}, "as_of": "x"}`} {
		p.expectCall(ctx, newReport(body), invalidInputCodes...)
	}
	for _, name := range []string{"nobody", "south-s0"} {
		p.expectCall(ctx, newReport(`{"positions": {"`+name+`": ["a"]}, "as_of": "TICKET"}`), http.StatusNotFound, http.StatusUnprocessableEntity)
	}
	for _, labels := range []string{`{"class": "scanner"}`, `{"zone": "b"}`, `{"a b": "c"}`, `{"team": 1}`} {
		p.expectCall(ctx, newChange(http.MethodPatch, "/v1/members/"+record.GatedRobot, `{"labels": `+labels+`}`), invalidInputCodes...)
	}
	statement := newChange(http.MethodPut, "/v1/members/"+record.GatedRobot+"/immobilization", `{"duration": "25h", "reason": "x"}`)
	p.expectCall(ctx, statement.withHeader(client.TicketHeader, fetchTicket()), invalidInputCodes...)
	p.expectCall(ctx, call{method: http.MethodDelete, path: "/v1/members/nobody"}, http.StatusNotFound)
}

func (p inputProbe) expectCommand(ctx context.Context, commandLine string, expectedCode int) {
	exitCode, _ := p.runKernwick(ctx, nil, strings.Fields(commandLine)...)
	p.recordComparison("bad_input", "kernwick "+commandLine, exitCode, expectedCode)
}

func (p inputProbe) runCommands(ctx context.Context) {
	const options = " --sender " + inputSender + " --to site=north,class=robot"
	const publish = "publish -" + options
	for commandLine, expectedCode := range map[string]int{
		publish: 0, publish + " --min-format 2": 4, publish + " --token invalid": 1, "publish /nonexistent" + options: 1, "status garbage": 1,
		"publish - --sender " + inputSender: 2, publish + " --unknown": 2, publish + " --wait 5": 2,
		"status": 2, "unknown": 2, "clearance id": 2, "members unknown": 2, "lab unknown": 2,
	} {
		p.expectCommand(ctx, commandLine, expectedCode)
	}
	p.robot.pauseNode()
	p.expectCommand(ctx, publish+" --wait 1s", 3)
	id := p.publishMessage(ctx, http.StatusConflict, "subject", gatedZone, "priority", "safety", "wait", "1s")
	readClearance := "clearance " + id + " --zone " + gatedZone
	p.expectCommand(ctx, "status "+id, 3)
	p.expectCommand(ctx, readClearance, 3)
	p.robot.resumeNode()
	p.expectCommand(ctx, readClearance+" --wait "+longWait, 0)
	p.expectCommand(ctx, "clearance "+id+" --zone z99", 1)
	p.expectCommand(ctx, "messages expire "+id, 0)
	p.expectCommand(ctx, readClearance, 4)
}

// sendRandomDatagrams sends each first byte to this fleet's nodes with a fixed port. Every node must then confirm a message.
func (p inputProbe) sendRandomDatagrams(ctx context.Context) {
	for _, m := range p.listFleet() {
		if m.Port == 0 {
			continue
		}
		socket, err := net.Dial("udp", p.getAddress(m))
		exitOnError(err)
		for firstByte := range 256 {
			datagram := make([]byte, 9000)
			_, _ = rand.Read(datagram) // Read never fails.
			datagram[0] = byte(firstByte)
			_, _ = socket.Write(datagram[:drawElement([]int{0, 1, 15, 16, 17, 40, 200, 1200, 1472, 9000})]) // The next publish shows a node that is down.
		}
		exitOnError(socket.Close())
	}
	p.publishMessage(ctx, http.StatusOK, "to", "site", "wait", longWait)
}
