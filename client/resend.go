package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

// ResendScope says which targets of a message count as having missed it. Each scope includes the ones before it.
type ResendScope string

// The scopes.
const (
	// ResendRefused has the targets that were refused and did not confirm later.
	ResendRefused ResendScope = "refused"
	// ResendUndelivered adds the pending targets. They may get the message and then its copy.
	ResendUndelivered ResendScope = "undelivered"
	// ResendUnapplied adds the targets whose application has not committed the message.
	ResendUnapplied ResendScope = "unapplied"
)

// Resend repeats a message for the targets that missed it.
type Resend struct {
	// ID is that of the earlier message.
	ID string
	// Payload must equal that message's, which gateways delete at its expiry.
	Payload []byte
	// To is ResendUnapplied by default.
	To ResendScope
	// Retention is by default that of the earlier message.
	Retention time.Duration
	// Threshold is as in a Publication. By default it is the share that the earlier message needed.
	// A percentage counts among the required targets that lack the message. Those that have it must all confirm the copy.
	Threshold string
	// IdempotencyKey by default depends only on ID and To, so a repeated call returns the same message.
	IdempotencyKey string
}

func (r *Resend) getKey(id string) string {
	if r.To == "" || r.To == ResendUnapplied {
		return cmp.Or(r.IdempotencyKey, "resend-"+id)
	}
	return cmp.Or(r.IdempotencyKey, "resend-"+string(r.To)+"-"+id)
}

// ResendMessage publishes a copy of a message, under a new ID, to the targets that lack it.
// It requires those of them that the message required, and all that lack it if it required none of those.
// It omits the targets of the sender's later messages with that subject and other content, and fails with status 412 if none remains.
// It refuses a message that may lack required targets, since the copy would be complete without them.
// For other content or fewer targets, use Publication.ResendOf.
func (c *Client) ResendMessage(ctx context.Context, resend Resend) (*Status, error) {
	original, err := c.GetStatus(ctx, resend.ID, LevelDelivered)
	if GetStatusCode(err) == http.StatusGone {
		return c.replayResend(ctx, &resend, err)
	} else if err != nil {
		return nil, err
	}
	if digest := fmt.Sprintf("%x", sha256.Sum256(resend.Payload)); digest != original.SHA256 {
		return nil, fmt.Errorf("the payload has %d bytes with sha256 %s, but message %s had %d bytes with sha256 %s",
			len(resend.Payload), digest, original.ID, original.Size, original.SHA256)
	}
	// A gateway refuses these too, but only after the upload.
	switch {
	case original.Priority == "safety" && original.Subject != "": // The gateway explains why it rejects a closure.
	case len(original.UnresolvedSites) > 0:
		return nil, fmt.Errorf("message %s has the unresolved sites %v, in which its targets are unknown: publish it again", original.ID, original.UnresolvedSites)
	case original.Cause == "roster_outdated":
		return nil, fmt.Errorf("message %s has failed with roster_outdated, and a copy would omit the same members: publish it again", original.ID)
	case len(original.UnverifiedSites) > 0 && original.Outcome != OutcomeComplete:
		return nil, fmt.Errorf("message %s may lack required members of the unverified sites %v, which a copy would omit too: publish it again", original.ID, original.UnverifiedSites)
	}
	// A token that is limited to some sites needs a selector that names them.
	targetSites := fmt.Sprintf("site in (%s)", strings.Join(slices.Sorted(maps.Keys(original.Sites)), ","))
	return c.Publish(ctx, Publication{
		ResendOf: original.ID, ResendTo: cmp.Or(resend.To, ResendUnapplied), To: targetSites,
		KeepRequired: true, Threshold: cmp.Or(resend.Threshold, formatThresholdShare(original)),
		Retention: cmp.Or(resend.Retention, time.Duration(original.Retention)), Payload: resend.Payload,
		Sender: original.Sender, Priority: original.Priority, Subject: original.Subject,
		ContentType: original.ContentType, Attributes: original.Attributes, MinFormat: original.MinFormat,
		IdempotencyKey: resend.getKey(original.ID),
	})
}

// formatThresholdShare returns the threshold of status as a percentage of its required targets. A count could exceed
// the required targets of a copy. It rounds down, since the ledger rounds up, so the same targets need the same count.
func formatThresholdShare(status *Status) string {
	const partsPerPercent = 10_000
	if status.ThresholdCount >= status.Required.Total {
		return "all"
	}
	parts := max(int64(status.ThresholdCount)*100*partsPerPercent/int64(status.Required.Total), 1)
	return fmt.Sprintf("%d.%04d%%", parts/partsPerPercent, parts%partsPerPercent)
}

// replayResend returns the copy that an earlier call has published under the same key, or else goneErr, which says that the original is purged.
func (c *Client) replayResend(ctx context.Context, resend *Resend, goneErr error) (*Status, error) {
	key := resend.getKey(resend.ID)
	status, err := callAPI[Status](ctx, c, newRequest(http.MethodGet, query{}.setText("resend_key", key), "messages", resend.ID))
	switch {
	case err != nil && isTransient(err):
		return nil, err
	case err != nil || resend.Retention != 0 && time.Duration(status.Retention) != resend.Retention || status.SHA256 != fmt.Sprintf("%x", sha256.Sum256(resend.Payload)):
		return nil, goneErr
	}
	status.Replayed = true
	return status, nil
}
