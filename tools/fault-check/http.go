package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const (
	firstAttemptTimeout, maxAttemptTimeout = 700 * time.Millisecond, 8 * time.Second
	// maxEventValidity bounds the time from a ledger's read to the end of the validity of its event.
	maxEventValidity = time.Second
)

// call is a request in plain HTTP, without the retries and tickets of the Go client.
type call struct {
	method, path string
	// body is sent as it is if it has the type []byte, and otherwise as JSON.
	body    any
	headers map[string]string
	// gateway is random, and timeout is firstAttemptTimeout, if they are zero.
	gateway string
	timeout time.Duration
}

func newRead(pathFormat string, arguments ...any) call {
	return call{method: http.MethodGet, path: fmt.Sprintf(pathFormat, arguments...)}
}

func (c call) withHeader(name, value string) call {
	headers := map[string]string{name: value}
	maps.Copy(headers, c.headers)
	c.headers = headers
	return c
}

func newPublishCall(p client.Publication) call {
	query := url.Values{"sender": {p.Sender}, "to": {p.To}, "priority": {p.Priority}, "retention": {p.Retention.String()}, "threshold": {p.Threshold}}
	return call{method: http.MethodPost, path: "/v1/messages?" + query.Encode(), body: p.Payload}.withHeader("Idempotency-Key", p.IdempotencyKey)
}

// response has the code 0 if no complete answer has arrived.
type response struct {
	record.Interval
	code int
	body []byte
}

func (r response) isDefinite() bool {
	return !slices.Contains([]int{0, http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusServiceUnavailable}, r.code)
}

// decodeBody returns the zero value for each field that the body lacks.
func decodeBody[T any](r response) *T {
	value := new(T)
	_ = json.Unmarshal(r.body, value)
	return value
}

func newRequest(ctx context.Context, baseURL string, c call) *http.Request {
	content, isRaw := c.body.([]byte)
	if c.body != nil && !isRaw {
		var err error
		content, err = json.Marshal(c.body)
		exitOnError(err)
		c = c.withHeader("Content-Type", "application/json")
	}
	request, err := http.NewRequestWithContext(ctx, c.method, baseURL+c.path, bytes.NewReader(content))
	exitOnError(err)
	request.GetBody = nil // Prevents a retry by net/http, after which a rejection would not be definite.
	for name, value := range c.headers {
		request.Header.Set(name, value)
	}
	return request
}

// readResponse completes a request that was sent at start.
func readResponse(start record.Timestamp, answer *http.Response, err error) response {
	if err != nil {
		return response{Interval: record.EndInterval(start)}
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil {
		return response{Interval: record.EndInterval(start)}
	}
	return response{record.EndInterval(start), answer.StatusCode, body}
}

func (l *load) openCall(ctx context.Context, c call) (*http.Response, error) {
	baseURL := l.urls[cmp.Or(c.gateway, drawElement(l.gatewayNames))]
	return l.rawClient.Do(newRequest(ctx, baseURL, c.withHeader("Authorization", "Bearer "+l.token)))
}

func (l *load) sendOnce(ctx context.Context, c call) response {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(c.timeout, firstAttemptTimeout))
	defer cancel()
	start := record.GetTime()
	answer, err := l.openCall(ctx, c)
	return readResponse(start, answer, err)
}

// sendUntilDefinite repeats c with one call ID, as docs/reference/http-api.md prescribes. The interval spans all attempts.
func (l *load) sendUntilDefinite(ctx context.Context, c call) (result response) {
	if c.method != http.MethodGet {
		c = c.withHeader(client.CallIDHeader, rand.Text())
	}
	start := record.GetTime()
	c.timeout = cmp.Or(c.timeout, firstAttemptTimeout)
	waitUntil(ctx, fmt.Sprintf("%s %.100s has a definite answer", c.method, c.path), func() bool {
		result = l.sendOnce(ctx, c)
		if result.End-result.Start >= c.timeout && c.timeout < maxAttemptTimeout {
			c.timeout += c.timeout / 4 // A slow machine finally gets its time.
		}
		return result.isDefinite()
	})
	result.Start = start
	return result
}

// recordClearanceEvents records, for duration, each event of a clearance stream with the fields of template.
func (l *load) recordClearanceEvents(ctx context.Context, c call, duration time.Duration, template record.Clearance) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	start := record.GetTime()
	stream, err := l.openCall(ctx, c)
	if err != nil {
		return
	}
	defer stream.Body.Close()
	for lines := bufio.NewScanner(stream.Body); lines.Scan(); {
		data, isData := bytes.CutPrefix(lines.Bytes(), []byte("data:"))
		if answer := decodeBody[client.Clearance](response{body: data}); isData && answer.Blocking != nil {
			validUntil := start + time.Duration(answer.ElapsedMillis+answer.ValidForMillis)*time.Millisecond
			recorded := template
			recorded.Interval, recorded.Answer = record.EndInterval(max(start, validUntil-maxEventValidity)), answer
			l.writeEvent(record.Event{Clearance: &recorded})
		}
	}
}

// recordClearance records the answer to a request for a clearance, if it is one, with the fields of template.
func (l *load) recordClearance(answer response, template record.Clearance) (isClear bool) {
	template.Interval, template.StatusCode, template.Answer = answer.Interval, answer.code, decodeBody[client.Clearance](answer)
	if template.Answer.Blocking != nil {
		l.writeEvent(record.Event{Clearance: &template})
	}
	return template.Answer.Clear
}

// runKernwick runs a command against the named gateways, or all. It returns the exit code and the standard output.
func (l *load) runKernwick(ctx context.Context, gatewayNames []string, arguments ...string) (exitCode int, output []byte) {
	if gatewayNames == nil {
		gatewayNames = l.gatewayNames
	}
	var urls []string
	for _, name := range gatewayNames {
		urls = append(urls, l.urls[name])
	}
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, l.binary, arguments...)
	command.Env = append(os.Environ(), "KERNWICK_API="+strings.Join(urls, ","), "KERNWICK_TOKEN="+l.token, "KERNWICK_CA="+filepath.Join(l.fleetDirectory, "tls-ca.pem"))
	command.Stdin, command.Stderr = strings.NewReader("x"), &errorOutput
	output, err := command.Output()
	if err != nil {
		log.Printf("kernwick %.80q: %v: %.400s", arguments, err, &errorOutput)
	}
	return command.ProcessState.ExitCode(), output
}

// repeatKernwick runs a command until it succeeds, and returns its standard output.
func (l *load) repeatKernwick(ctx context.Context, gatewayNames []string, arguments ...string) (output []byte) {
	waitUntil(ctx, fmt.Sprintf("kernwick %q succeeds", arguments), func() bool {
		var exitCode int
		exitCode, output = l.runKernwick(ctx, gatewayNames, arguments...)
		return exitCode == 0
	})
	return output
}
