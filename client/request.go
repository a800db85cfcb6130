package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// request is one API call, which may be sent to several gateways.
type request struct {
	method string
	// target is the path and the query.
	target string
	// targetErr, if set, says why target would name another resource. No copy of such a request is sent.
	targetErr      error
	body           []byte
	contentType    string
	idempotencyKey string
	// callID is set for a mutation.
	callID string
	// ticket is the value of TicketHeader, if the Client chooses it.
	ticket string
	// isTicketFixed means that the caller has chosen ticket.
	isTicketFixed bool
	// ticketSite is set for a change that takes the cached ticket of that site.
	ticketSite string
	// maxRenewalAge is the age of the call from which a 410 may be about a copy of it.
	maxRenewalAge time.Duration
	// isIdempotent means that a second execution is harmless while the caller waits, so that no 410 ends the call.
	isIdempotent bool
	// mayHaveForeignCopies means that the caller has chosen callID, so that another process may have sent the call.
	mayHaveForeignCopies bool
	// isUnsent marks an unresolved call of which only such a process has sent copies. It holds no slot of its scope.
	isUnsent bool
	identity callIdentity
	// precedesChange is set for a read that a change waits for, and which is therefore as urgent.
	precedesChange bool
	// isStatement means that a person has checked what the change states, so that only they can repeat it after a 412.
	isStatement bool
	// statementAge is the time from the statement until the client had its ticket.
	statementAge time.Duration
	// endsMembership means that a repetition after a 412 could remove another member that has taken the name.
	endsMembership bool
	// publisherID is set for a message of a Publisher.
	publisherID string
	// uploadID is set for an uploadProbe.
	uploadID string
	// resumeToken is set for a sender stream that is resumed.
	resumeToken string
	// isRepeatable means that a further copy has no other effect than a further call, after any delay.
	isRepeatable bool
	// duration is how long a healthy gateway may need, beyond an ordinary request.
	duration time.Duration
	isStream bool
	// isBackground is set for a publish below the priority safety.
	isBackground bool
	// yieldToOverload, if set, is called after a 429 that leaves no copy open. If it returns true, the request ends with that error.
	yieldToOverload func() bool
	// observeSuccess, if set, is called with the gateway and the latency of the attempt that succeeds.
	observeSuccess func(gatewayIndex int, latency time.Duration)
	// isUnresumable keeps a stream off the connection of the others, which is closed after a short silence so that they fail over.
	isUnresumable bool
	// isMultiplexed sends the request over the connection of the streams.
	isMultiplexed bool
	// predecessorDone, if set, is closed when the change that must precede this one has ended.
	predecessorDone <-chan struct{}
	// unknownCopies has the indexes of the gateways that may have executed a copy of this change, or may yet.
	unknownCopies []int
}

func (r *request) getClass() hedge.Class {
	switch {
	case r.isBackground:
		return hedge.Background
	case r.isStream || r.isChange() || r.precedesChange:
		return hedge.Urgent
	}
	return hedge.Query
}

// reply is one gateway's answer.
type reply struct {
	// sentAt is when the attempt had a connection, just before it wrote the request.
	sentAt monotonic.Time
	// connectionCount is above 1 if package http has repeated the request by itself, after a connection broke.
	connectionCount int
	gatewayIndex    int
	// connection is nil unless the request used the stream transport.
	connection *streamConnection
	// header is nil unless a gateway has answered.
	header http.Header
	// body is the whole response, unless the request is a stream.
	body   []byte
	stream io.ReadCloser
	// maxSilence is the longest time between two writes of a healthy event stream.
	maxSilence time.Duration
	// cancel aborts a read of stream.
	cancel context.CancelFunc
	err    error
}

func (r *reply) closeStream() {
	r.cancel()
	if r.stream != nil {
		_ = r.stream.Close()
	}
}

func newRequest(method string, parameters query, segments ...string) *request {
	var target strings.Builder
	var targetErr error
	target.WriteString("/v1")
	for index, segment := range segments {
		if targetErr == nil && (segment == "" || segment == "." || segment == "..") { // Servers and proxies remove these from a path.
			detail := fmt.Sprintf(`the name %q after %s/ is invalid: a name must not be empty, "." or ".."`, segment, target.String())
			targetErr = &Problem{Status: http.StatusBadRequest, Title: http.StatusText(http.StatusBadRequest), Detail: detail, Final: true}
		}
		if index == 1 && segments[0] == "members" {
			segment = strings.Replace(segment, "/", ":", 1) // Proxies decode or refuse the %2F of SITE/NAME.
		}
		target.WriteString("/" + url.PathEscape(segment))
	}
	if len(parameters) > 0 {
		target.WriteString("?" + url.Values(parameters).Encode())
	}
	return &request{method: method, target: target.String(), targetErr: targetErr}
}

func newJSONRequest[T any](method string, body T, segments ...string) *request {
	request := newRequest(method, nil, segments...)
	var err error
	if request.body, err = json.Marshal(body); err != nil {
		panic(fmt.Sprintf("client: %T is not encodable: %v", body, err))
	}
	request.contentType = "application/json"
	return request
}

// query builds URL parameters, and omits those that have their zero value.
type query url.Values

func (q query) setText(name, value string) query {
	if value != "" {
		q[name] = []string{value}
	}
	return q
}

func (q query) setInteger(name string, value int) query {
	if value != 0 {
		q.setText(name, strconv.Itoa(value))
	}
	return q
}

func (q query) setFlag(name string, value bool) query {
	if value {
		q.setText(name, "true")
	}
	return q
}

// buildHTTPRequest returns the copy of request for one attempt on route. progress may be nil.
func (c *Client) buildHTTPRequest(ctx context.Context, route *route, request *request, requestID string, progress *uploadProgress) (*http.Request, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, route.baseURL+request.target, bytes.NewReader(request.body))
	if err != nil {
		return nil, &Problem{Status: http.StatusBadRequest, Title: http.StatusText(http.StatusBadRequest), Detail: err.Error()}
	}
	if progress != nil {
		httpRequest.Body = progress.observeBody(httpRequest.Body)
	}
	httpRequest.Header.Set("Authorization", c.authorization)
	httpRequest.Header.Set(RequestIDHeader, requestID)
	httpRequest.Header.Set(RouteHeader, strconv.Itoa(route.number))
	if IsRepeatedByProxies(request.method) {
		httpRequest.Header.Set("Connection", DirectConnectionOption)
	}
	if request.contentType != "" {
		httpRequest.Header.Set("Content-Type", request.contentType)
	}
	if request.idempotencyKey != "" {
		httpRequest.Header.Set("Idempotency-Key", request.idempotencyKey)
	}
	if request.callID != "" {
		httpRequest.Header.Set(CallIDHeader, request.callID)
	}
	if request.ticket != "" {
		httpRequest.Header.Set(TicketHeader, request.ticket)
	}
	if age := request.statementAge - ticketReturnTime; age > 0 {
		httpRequest.Header.Set(StatementAgeHeader, age.String())
	}
	if request.publisherID != "" {
		httpRequest.Header.Set(PublisherIDHeader, request.publisherID)
	}
	if request.uploadID != "" {
		httpRequest.Header.Set(UploadIDHeader, request.uploadID)
	}
	if request.resumeToken != "" {
		httpRequest.Header.Set(ResumeTokenHeader, request.resumeToken)
	}
	return httpRequest, nil
}

// sendAttempt sends request to one gateway. It stores in answer the whole body, or a stream that the caller must close. progress may be nil.
func (c *Client) sendAttempt(ctx context.Context, answer *reply, request *request, progress *uploadProgress) error {
	if request.targetErr != nil {
		return request.targetErr
	}
	route, requestID := c.routes[answer.gatewayIndex], rand.Text()
	if progress != nil && len(request.body) > minProbedBodyBytes {
		probeContext, stopProbes := context.WithCancel(context.Background()) // ctx has the trace of this attempt's connection.
		defer stopProbes()
		go c.probeUpload(probeContext, progress, answer.gatewayIndex, requestID)
	}
	build := func() (*http.Request, error) { return c.buildHTTPRequest(ctx, route, request, requestID, progress) }
	response, err := route.roundTrip(build, request.isStream && !request.isUnresumable || request.isMultiplexed)
	if err != nil {
		return fmt.Errorf("%s: %w", route.baseURL, err)
	}
	if response.Header.Get(AnswerToHeader) != requestID {
		defer response.Body.Close()
		return readForeignAnswer(route.baseURL, response)
	}
	if err := c.histories.admitAnswer(route.baseURL, response.Header); err != nil {
		_ = response.Body.Close()
		return err
	}
	c.tickets.storeTicket(response.Header.Get(TicketHeader), c.readClock())
	answer.header = response.Header
	if request.isStream && response.StatusCode == http.StatusOK {
		answer.stream, answer.maxSilence = response.Body, MaxHeartbeatInterval
		if interval, err := time.ParseDuration(response.Header.Get(HeartbeatHeader)); err == nil {
			answer.maxSilence = min(2*interval, MaxHeartbeatInterval)
		}
		return nil
	}
	defer response.Body.Close()
	isResult := response.StatusCode < http.StatusMultipleChoices ||
		response.StatusCode == http.StatusConflict && hasJSONBody(response)
	if !isResult {
		return readProblem(response)
	}
	answer.body, err = io.ReadAll(response.Body)
	// Only its syntax shows that a body which ends with the connection is cut off. The change may have been made.
	endsWithConnection := response.ProtoMajor == 1 && response.ContentLength < 0 && len(response.TransferEncoding) == 0
	if err == nil && endsWithConnection && request.method != http.MethodGet && !json.Valid(answer.body) {
		return fmt.Errorf("%s: answer of %d bytes: %w", route.baseURL, len(answer.body), io.ErrUnexpectedEOF)
	}
	return err
}

// hasJSONBody ignores a charset, which a proxy may add.
func hasJSONBody(response *http.Response) bool {
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	return mediaType == "application/json"
}

// callAPI sends a request that is harmless to repeat, and decodes the answer.
func callAPI[T any](ctx context.Context, client *Client, request *request) (*T, error) {
	body, isOutcomeUnknown, err := client.fetchBody(ctx, request)
	if isOutcomeUnknown {
		return nil, request.wrapUnknownOutcome(err)
	}
	return decodeBody[T](body, err)
}

func callGateway[T any](ctx context.Context, client *Client, gatewayIndex int, request *request) (*T, error) {
	ctx, cancel := context.WithTimeout(ctx, client.retryTimeout)
	defer cancel()
	answer := &reply{gatewayIndex: gatewayIndex}
	err := client.sendAttempt(ctx, answer, request, nil)
	return decodeBody[T](answer.body, err)
}

func (c *Client) fetchBody(ctx context.Context, request *request) (body []byte, isOutcomeUnknown bool, err error) {
	reply, isOutcomeUnknown, err := c.sendWithFailover(ctx, request)
	if err != nil {
		return nil, isOutcomeUnknown, err
	}
	reply.closeStream()
	return reply.body, false, nil
}

func decodeBody[T any](body []byte, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := json.Unmarshal(body, value); err != nil {
		return nil, fmt.Errorf("response %.100q is not a %T: %w", body, *value, err)
	}
	return value, nil
}
