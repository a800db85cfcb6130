package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/kernwick/kernwick/internal/base/hedge"
)

// Publication is a message to publish. Sender and To are required, and other zero fields take the API's defaults.
type Publication struct {
	// Sender is SITE/NAME. Messages are ordered per sender.
	Sender string
	// To selects the targets, and Require those among them whose receipts count.
	To, Require       string
	AllowEmptyRequire bool
	// Threshold is "all", a percentage such as "95%", or a count.
	Threshold string
	// Priority is "safety", "normal" or "bulk".
	Priority  string
	Retention time.Duration
	MinFormat int
	Subject   string
	// IfLatest is the ID that the sender's latest message on Subject must have, or "none".
	IfLatest    string
	ContentType string
	// Attributes need wire format v2.
	Attributes map[string]string
	// IdempotencyKey is random if empty. Supply one to retry across restarts of the calling program.
	IdempotencyKey string
	// After is the IdempotencyKey of a publish of the sender that must be accepted first. A Publisher sets it.
	After string
	// ResendOf is the ID of an earlier message. To then selects among its targets that ResendTo names, by default ResendRefused.
	ResendOf string
	ResendTo ResendScope
	// KeepRequired limits the required targets to those that ResendOf required, unless that leaves none.
	KeepRequired bool
	// CallID is random if empty. Supply the one of an earlier call whose outcome is unknown, and
	// a rejection holds for that call too. A retry after a rejection needs a new one.
	CallID  string
	Payload []byte
}

// Publish returns once the message is accepted. Wait waits for its receipts.
//
// An error that wraps ErrOutcomeUnknown means that the message may still be
// accepted. To make sure that it is, publish it again with the same IdempotencyKey.
// The next Publish of the same sender first cancels the call, so it cannot be
// ordered after a later message. After any other error the message is not accepted, also
// if this Client has sent that key before.
func (c *Client) Publish(ctx context.Context, publication Publication) (*Status, error) {
	if err := publication.normalizeHeaders(); err != nil {
		return nil, err
	}
	status, err := sendMutation[Status](ctx, c, publication.getScopeName(), publication.buildRequest())
	if err == nil && publication.IdempotencyKey == "" {
		status.Replayed = false // Only another copy of this call can have the random key.
	}
	return status, err
}

func (p *Publication) getScopeName() string { return "sender " + p.Sender }

func (p *Publication) getIdentity() callIdentity {
	if p.IdempotencyKey == "" {
		return callIdentity{}
	}
	return callIdentity{scopeName: p.getScopeName(), key: p.IdempotencyKey}
}

// normalizeHeaders removes the spaces around the values that are sent as headers, as HTTP/1.1 does and HTTP/2 does not.
func (p *Publication) normalizeHeaders() error {
	for _, value := range []*string{&p.IdempotencyKey, &p.After, &p.CallID} {
		if *value != "" && strings.Trim(*value, " ") == "" {
			return fmt.Errorf("idempotency key %q, after %q and call ID %q must not consist of spaces", p.IdempotencyKey, p.After, p.CallID)
		}
		*value = strings.Trim(*value, " ")
	}
	p.ContentType = strings.Trim(p.ContentType, " ")
	if strings.ContainsFunc(p.ContentType+p.IdempotencyKey+p.CallID, unicode.IsControl) {
		return fmt.Errorf("content type %q, idempotency key %q and call ID %q must not contain control characters", p.ContentType, p.IdempotencyKey, p.CallID)
	}
	return nil
}

func (p *Publication) buildRequest() *request {
	parameters := query{}.setText("sender", p.Sender).setText("to", p.To).setText("require", p.Require).
		setFlag("allow_empty_require", p.AllowEmptyRequire).setText("threshold", p.Threshold).setText("priority", p.Priority).
		setInteger("min_format", p.MinFormat).setText("subject", p.Subject).setText("if_latest", p.IfLatest).
		setText("after", p.After).setText("resend_of", p.ResendOf).setText("resend_to", string(p.ResendTo)).setFlag("keep_required", p.KeepRequired)
	if p.Retention != 0 {
		parameters.setText("retention", p.Retention.String())
	}
	for _, key := range slices.Sorted(maps.Keys(p.Attributes)) {
		parameters["attribute"] = append(parameters["attribute"], key+"="+p.Attributes[key])
	}
	request := newRequest(http.MethodPost, parameters, "messages")
	request.body, request.contentType = p.Payload, p.ContentType
	request.idempotencyKey, request.callID, request.identity = cmp.Or(p.IdempotencyKey, rand.Text()), p.CallID, p.getIdentity()
	request.mayHaveForeignCopies = p.CallID != ""
	request.ticketSite, _, _ = strings.Cut(p.Sender, "/")
	// A message is never purged before its retention has ended, however short the site's history is.
	request.maxRenewalAge = min(cmp.Or(p.Retention, maxUnpurgedCallAge), maxUnpurgedCallAge)
	request.isBackground = !p.isSafety()
	request.duration = hedge.ComputeUploadTime(len(p.Payload))
	return request
}

func (p *Publication) isSafety() bool { return strings.EqualFold(p.Priority, "safety") }
