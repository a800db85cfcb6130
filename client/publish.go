package client

import (
	"bytes"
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
)

// uploadBytesPerSecond is the rate that a gateway must sustain to avoid a second upload to another one.
const uploadBytesPerSecond = 4 << 20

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
	Payload        []byte
}

// Publish returns once the message is accepted. Wait waits for its receipts.
//
// An error that wraps ErrOutcomeUnknown means that the message may still be
// accepted. The next Publish of the same sender first repeats it until it has a
// definite answer, so it cannot be ordered after a later message. After any other
// error the message is not accepted.
func (c *Client) Publish(ctx context.Context, publication Publication) (*Status, error) {
	if strings.ContainsFunc(publication.ContentType+publication.IdempotencyKey, unicode.IsControl) {
		return nil, fmt.Errorf("content type %q and idempotency key %q must not contain control characters",
			publication.ContentType, publication.IdempotencyKey)
	}
	request := publication.buildRequest()
	if err := c.resolvePublishes(ctx, publication.Sender, request.idempotencyKey); err != nil {
		return nil, err
	}
	body, isOutcomeUnknown, err := c.fetch(ctx, request)
	if isOutcomeUnknown {
		c.addUnresolved(publication.Sender, request)
	}
	if c.settlePublish(publication.Sender, request.idempotencyKey, err) {
		return decodeBody[Status](body, err)
	}
	return nil, fmt.Errorf("%w for idempotency key %s: %w", ErrOutcomeUnknown, request.idempotencyKey, err)
}

func (p *Publication) buildRequest() *request {
	parameters := query{}.setText("sender", p.Sender).setText("to", p.To).setText("require", p.Require).
		setFlag("allow_empty_require", p.AllowEmptyRequire).setText("threshold", p.Threshold).setText("priority", p.Priority).
		setInteger("min_format", p.MinFormat).setText("subject", p.Subject).setText("if_latest", p.IfLatest)
	if p.Retention != 0 {
		parameters.setText("retention", p.Retention.String())
	}
	for _, key := range slices.Sorted(maps.Keys(p.Attributes)) {
		parameters["attribute"] = append(parameters["attribute"], key+"="+p.Attributes[key])
	}
	request := newRequest(http.MethodPost, parameters, "messages")
	request.body, request.contentType = p.Payload, p.ContentType
	request.idempotencyKey = cmp.Or(p.IdempotencyKey, rand.Text())
	request.duration = time.Duration(len(p.Payload)) * time.Second / uploadBytesPerSecond
	return request
}

// resolvePublishes repeats the unresolved publishes of sender, except the one with ownKey.
func (c *Client) resolvePublishes(ctx context.Context, sender, ownKey string) error {
	c.mutex.Lock()
	requests := slices.Clone(c.unresolved[sender])
	c.mutex.Unlock()
	for _, request := range requests {
		if request.idempotencyKey == ownKey {
			continue
		}
		if _, _, err := c.fetch(ctx, request); !c.settlePublish(sender, request.idempotencyKey, err) {
			return fmt.Errorf("not sent, because the earlier publish of sender %s with idempotency key %s is unresolved: %w",
				sender, request.idempotencyKey, err)
		}
	}
	return nil
}

func (c *Client) addUnresolved(sender string, unresolved *request) {
	// The caller may reuse its payload once Publish has returned.
	retained := *unresolved
	retained.body = bytes.Clone(unresolved.body)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.ContainsFunc(c.unresolved[sender], hasKey(retained.idempotencyKey)) {
		c.unresolved[sender] = append(c.unresolved[sender], &retained)
	}
}

// settlePublish forgets an unresolved publish if err is a definite answer, and reports whether key is resolved.
func (c *Client) settlePublish(sender, key string, err error) (isResolved bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil && (isTransient(err) || GetStatusCode(err) == http.StatusInsufficientStorage) {
		return !slices.ContainsFunc(c.unresolved[sender], hasKey(key))
	}
	if c.unresolved[sender] = slices.DeleteFunc(c.unresolved[sender], hasKey(key)); len(c.unresolved[sender]) == 0 {
		delete(c.unresolved, sender)
	}
	return true
}

func hasKey(key string) func(*request) bool {
	return func(candidate *request) bool { return candidate.idempotencyKey == key }
}
