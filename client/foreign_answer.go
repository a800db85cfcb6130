package client

import (
	"fmt"
	"io"
	"net/http"
)

// A gateway copies the header RequestIDHeader of a request to the header AnswerToHeader of its response. The client
// draws a new ID for each attempt, so neither a proxy's own page nor an answer from its cache passes for the gateway's.
const (
	RequestIDHeader = "Kernwick-Request-Id"
	AnswerToHeader  = "Kernwick-Answer-To"
)

// A proxy may repeat a request by itself, and return only the answer to its last copy. Every HTTP proxy removes the
// options of the header Connection, so a gateway sets ProxiedHeader if such a request lacks DirectConnectionOption.
const (
	DirectConnectionOption = "Kernwick-Direct"
	ProxiedHeader          = "Kernwick-Proxied"
)

// IsRepeatedByProxies reports whether method is that of a change which HTTP permits a proxy to repeat.
func IsRepeatedByProxies(method string) bool {
	return method == http.MethodPut || method == http.MethodDelete
}

// maxForeignBodyBytes bounds the part of a foreign answer that an error quotes.
const maxForeignBodyBytes = 200

// ForeignAnswerError describes a response that is no gateway's answer to the request. Whatever its status code, it
// proves neither success nor rejection: a proxy may have forwarded the request before it answered.
type ForeignAnswerError struct {
	Address    string
	StatusCode int
	// Body is the start of the response's body.
	Body string
}

func (e *ForeignAnswerError) Error() string {
	return fmt.Sprintf("the response of %s, with status %d and body %q, lacks the header %s of this request: "+
		"it comes from a proxy, a cache or another server, or from a gateway of an earlier release",
		e.Address, e.StatusCode, e.Body, AnswerToHeader)
}

// mayPass reports whether the status code is one with which a proxy reports an outage or an overload.
func (e *ForeignAnswerError) mayPass() bool {
	return e.StatusCode >= http.StatusInternalServerError || isTransientStatus(e.StatusCode)
}

func readForeignAnswer(address string, response *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxForeignBodyBytes))
	cause := &ForeignAnswerError{Address: address, StatusCode: response.StatusCode, Body: string(body)}
	return &responseError{cause: cause, statusCode: response.StatusCode, retryAfter: parseRetryAfter(response)}
}
