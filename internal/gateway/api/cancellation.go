package api

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/httpserver"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// cancelParameter is accepted by a publish, a close and a release. Tickets order the other changes.
const cancelParameter = "cancel"

// errCallCancelled ends the handler of a request with the parameter cancel, whose answer is then 200.
var errCallCancelled = errors.New("call is cancelled")

// parseCancellation sets x.isCancellation. The handler then builds the same ledger request as for the
// call itself, because the nonce depends on it, but skips the checks that depend on the fleet's state.
func (x *exchange) parseCancellation() error {
	x.isCancellation = x.query.getFlag(cancelParameter)
	if x.isCancellation && x.request.Header.Get(client.CallIDHeader) == "" {
		return newProblem(http.StatusBadRequest, cancelParameter, "true", "requires the header %s", client.CallIDHeader)
	}
	for _, name := range []string{"payload_size", "payload_sha256"} {
		if !x.isCancellation && x.query.values.Has(name) {
			return newProblem(http.StatusBadRequest, name, x.query.values.Get(name), "requires cancel=true")
		}
	}
	return x.query.err
}

// readBodyParameters adds the URL-encoded parameters in the body of a publish's cancellation to x.query.
func (x *exchange) readBodyParameters(allowedNames []string) error {
	body, release, err := x.readBody(controlPool, httpserver.MaxHeaderBytes)
	if err != nil {
		return err
	}
	defer release()
	x.query, err = parseQuery(x.request.URL.RawQuery+"&"+string(body), allowedNames)
	return err
}

// cancelCall commits the cancellation of call. It returns errCallCancelled on success.
func (x *exchange) cancelCall(ctx context.Context, site string, call *protocol.Request) error {
	var response *protocol.Response
	request := &protocol.Request{Nonce: call.Nonce, Caller: x.claims.Name, Operation: &protocol.CancelCall{}}
	err := x.gateway.Call(ctx, site, request, func(first *protocol.Response) bool {
		response = first
		return false
	})
	switch {
	case response == nil:
		return newProblem(http.StatusServiceUnavailable, "site", site, "did not confirm the cancellation: %v", err)
	case response.Err == nil || response.IsRecorded:
		return errCallCancelled
	}
	return x.convertLedgerError(response.Err)
}

// cancelPublish takes the payload's size and digest from the query, so that it needs no upload.
func (x *exchange) cancelPublish(publish *protocol.Publish) error {
	x.query.requireParameters("payload_size", "payload_sha256")
	publish.Size = uint32(parseParameter(&x.query, "payload_size", 0, func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 32) }))
	publish.Digest = parseParameter(&x.query, "payload_sha256", message.Digest{}, parseDigest)
	if x.query.err != nil {
		return x.query.err
	}
	_, err := x.callLedger(publish.Sender.Site(), &protocol.Request{Operation: publish}, ledgerTimeout)
	return err
}

func parseDigest(text string) (message.Digest, error) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != len(message.Digest{}) {
		return message.Digest{}, fmt.Errorf("payload_sha256 %q must be %d hexadecimal digits", text, 2*len(message.Digest{}))
	}
	return message.Digest(data), nil
}
