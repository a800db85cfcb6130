package client

import (
	"cmp"
	"context"
	"iter"
	"net/http"
	"time"
)

// fanOutDuration is how long a gateway may wait for an unreachable site before it answers without it.
const fanOutDuration = 1500 * time.Millisecond

// maxPeerLimit is the largest PeerFilter.Limit that a gateway accepts.
const maxPeerLimit = 10_000

// GetStatus returns the current status of a message, with its outcome at level.
func (c *Client) GetStatus(ctx context.Context, id string, level Level) (*Status, error) {
	return callAPI[Status](ctx, c, newRequest(http.MethodGet, query{}.setText("level", string(level)), "messages", id))
}

// Wait returns the status once the outcome at level is not pending or, still
// pending, after timeout. Only an Outcome of OutcomeComplete means success.
func (c *Client) Wait(ctx context.Context, id string, level Level, timeout time.Duration) (*Status, error) {
	watchCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for status, err := range c.watchStatus(watchCtx, id, query{}.setText("level", string(level)).setFlag("outcome_only", true)) {
		if err != nil && watchCtx.Err() == nil {
			return nil, err
		}
		if err == nil && status.Outcome != OutcomePending {
			return status, nil
		}
	}
	return c.GetStatus(ctx, id, level)
}

// Expire ends the retention of a message now.
func (c *Client) Expire(ctx context.Context, id string) (*Status, error) {
	return callAPI[Status](ctx, c, newRequest(http.MethodPost, nil, "messages", id, "expire"))
}

// MessageFilter selects recent messages. Zero fields do not filter.
type MessageFilter struct {
	// Site is the site of the senders.
	Site, Sender string
	// Peer is the name of a target.
	Peer    string
	Outcome Outcome
	Limit   int
	// After is MessagePage.Next of the previous page.
	After string
}

// ListMessages returns one page of recent messages, newest first.
func (c *Client) ListMessages(ctx context.Context, filter MessageFilter) (*MessagePage, error) {
	parameters := query{}.setText("site", filter.Site).setText("sender", filter.Sender).setText("peer", filter.Peer).
		setText("outcome", string(filter.Outcome)).setInteger("limit", filter.Limit).setText("after", filter.After)
	return callFanOut(ctx, c, newRequest(http.MethodGet, parameters, "messages"), (*MessagePage).isIsolated)
}

// PeerFilter selects the targets of a message. Zero fields do not filter.
type PeerFilter struct {
	State        State
	RequiredOnly bool
	// HasResult selects the targets whose application has reported a failure.
	HasResult bool
	// Limit is the size of a page.
	Limit int
	// After is PeerPage.Next of the previous page.
	After string
}

// ListPeers returns one page of the targets of a message.
func (c *Client) ListPeers(ctx context.Context, id string, filter PeerFilter) (*PeerPage, error) {
	parameters := query{}.setText("state", string(filter.State)).setFlag("required_only", filter.RequiredOnly).
		setFlag("has_result", filter.HasResult).setInteger("limit", filter.Limit).setText("after", filter.After)
	return callAPI[PeerPage](ctx, c, newRequest(http.MethodGet, parameters, "messages", id, "peers"))
}

// AllPeers yields the targets of a message from every page. An error ends the sequence.
// Without filter.Limit it asks for the largest pages, since each costs two round trips.
func (c *Client) AllPeers(ctx context.Context, id string, filter PeerFilter) iter.Seq2[*Peer, error] {
	filter.Limit = cmp.Or(filter.Limit, maxPeerLimit)
	return func(yield func(*Peer, error) bool) {
		for pageFilter := filter; ; {
			page, err := c.ListPeers(ctx, id, pageFilter)
			if err != nil {
				yield(nil, err)
				return
			}
			for i := range page.Peers {
				if !yield(&page.Peers[i], nil) {
					return
				}
			}
			pageFilter.After = page.Next
			if page.Next == "" {
				return
			}
		}
	}
}

// WatchOptions configures WatchPeers.
type WatchOptions struct {
	Format PeerFormat
	// Level, if LevelApplied, also reports PeerState.Applied, and keeps the stream open for it.
	Level Level
}

// WatchPeers yields the state of every target and then each change, until no
// target is pending. After a failover it yields the current states again. An
// error, such as that of ctx, ends the sequence.
func (c *Client) WatchPeers(ctx context.Context, id string, options WatchOptions) iter.Seq2[Event, error] {
	parameters := query{}.setText("format", string(options.Format)).setText("level", string(options.Level))
	return watchStream(ctx, c, newRequest(http.MethodGet, parameters.setSlowHeartbeat(), "messages", id, "events"), func(name string, data []byte) (event Event, isKnown bool, err error) {
		switch name {
		case EventPeers:
			event.Peers, err = decodeBody[PeerGroup](data, nil)
		case EventProgress:
			event.Progress, err = decodeBody[Progress](data, nil)
		}
		return event, event != Event{}, err
	})
}

// WatchStatus yields the status after each change, until the outcome at level
// is not pending. An error, such as that of ctx, ends the sequence.
func (c *Client) WatchStatus(ctx context.Context, id string, level Level) iter.Seq2[*Status, error] {
	return c.watchStatus(ctx, id, query{}.setText("level", string(level)))
}

func (c *Client) watchStatus(ctx context.Context, id string, parameters query) iter.Seq2[*Status, error] {
	return watchStream(ctx, c, newRequest(http.MethodGet, parameters.setSlowHeartbeat(), "messages", id, "status", "events"), decodeEvents[Status](EventStatus))
}
