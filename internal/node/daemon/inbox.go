package daemon

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/message"
)

// ErrReplaced ends a subscription when a later one starts.
var ErrReplaced = errors.New("a later subscription has replaced this one")

// Subscription reads the inbox. One goroutine at a time may use it.
type Subscription struct {
	daemon *Daemon
	signal chan struct{}
	// isWaiting is guarded by the daemon's lock.
	isWaiting bool
}

// Subscribe restarts delivery after cursor, and ends the previous subscription.
func (d *Daemon) Subscribe(cursor inbox.Cursor) (*Subscription, error) {
	return d.startSubscription(cursor, false)
}

// SubscribeOnePerSender is Subscribe with inbox.Inbox.LimitToOnePerSender.
func (d *Daemon) SubscribeOnePerSender(cursor inbox.Cursor) (*Subscription, error) {
	return d.startSubscription(cursor, true)
}

func (d *Daemon) startSubscription(cursor inbox.Cursor, isOnePerSender bool) (*Subscription, error) {
	subscription := &Subscription{daemon: d, signal: make(chan struct{}, 1)}
	err := d.runTurn(func(monotonic.Time) {
		d.wakeSubscription()
		d.subscription = subscription
		d.engine.Inbox().Subscribe(cursor)
		if isOnePerSender {
			d.engine.Inbox().LimitToOnePerSender()
		}
	})
	return subscription, err
}

func (d *Daemon) wakeSubscription() {
	if d.subscription != nil {
		d.subscription.isWaiting = false
		select {
		case d.subscription.signal <- struct{}{}:
		default:
		}
	}
}

// Next blocks until there is an entry.
func (s *Subscription) Next(ctx context.Context) (inbox.Entry, error) {
	for ctx.Err() == nil {
		if entry, found, err := s.takeEntry(); found || err != nil {
			return entry, err
		}
		select {
		case <-s.signal:
			ensurePreemption()
		case <-ctx.Done():
		}
	}
	return inbox.Entry{}, ctx.Err()
}

// takeEntry does not advance the engine, because handing over an entry sends nothing.
func (s *Subscription) takeEntry() (entry inbox.Entry, found bool, err error) {
	d := s.daemon
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.err != nil:
		return entry, false, d.err
	case d.subscription != s:
		return entry, false, ErrReplaced
	case d.engine.Inbox().HasEntries():
		entry, found = d.engine.Inbox().Next()
		if !found {
			d.requestTurn() // The record was corrupt, and the next turn requests it again.
		}
	}
	s.isWaiting = !found
	return entry, found, nil
}

// TrackUnreadEntries makes HasEntries report uncommitted entries. It must precede every Subscribe.
func (d *Daemon) TrackUnreadEntries() error {
	return d.runTurn(func(monotonic.Time) {
		cursor, _ := d.engine.Inbox().GetCommitted()
		d.engine.Inbox().Subscribe(cursor)
	})
}

// HasEntries reports whether the subscription has an entry to read.
func (d *Daemon) HasEntries() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.err == nil && d.engine.Inbox().HasEntries()
}

// ReadPayload reads the payload of an uncommitted message, as io.ReaderAt does.
func (d *Daemon) ReadPayload(id message.ID, offset int64, buffer []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err != nil {
		return 0, d.err
	}
	length, err := d.engine.Inbox().ReadPayload(id, offset, buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		d.requestTurn() // The next turn requests a corrupt payload again.
	}
	return length, err
}

// AddStartHook makes OnStart also call hook.
func (o *Options) AddStartHook(hook func(*Daemon)) {
	previous := o.OnStart
	o.OnStart = func(d *Daemon) {
		if previous != nil {
			previous(d)
		}
		hook(d)
	}
}

// Commit is the argument of Daemon.Commit.
type Commit struct {
	// Cursor is overwritten by its summary.
	Cursor inbox.Cursor
	// State is nil to keep the stored one.
	State []byte
	// IsRelease selects inbox.Inbox.ReleaseCursor.
	IsRelease bool
}

// commitResult is the outcome of the commits of one checkpoint. Closing done publishes err.
type commitResult struct {
	done chan struct{}
	err  error
}

func (r *commitResult) finish(_ monotonic.Time, err error) {
	r.err = err
	close(r.done)
}

// Commit stores a cursor and a state in one record. It does not wait for the disk. isDivergent is inbox.Inbox.IsLastCommitDivergent.
func (d *Daemon) Commit(commit Commit) (isDivergent bool, err error) {
	var argumentErr error
	err = d.runOptionalTurn(func(now monotonic.Time) (needsAdvance bool) {
		in := d.engine.Inbox()
		if argumentErr = in.ValidateCommit(commit.Cursor, commit.State); argumentErr != nil {
			return false
		}
		if commit.IsRelease {
			in.ReleaseCursor(commit.Cursor)
		}
		var done func(monotonic.Time, error)
		if !in.HasCommitWaiter() {
			d.lastCommit = &commitResult{done: make(chan struct{})}
			done = d.lastCommit.finish
		}
		needsAdvance = in.Commit(now, commit.Cursor, commit.State, done)
		isDivergent = in.IsLastCommitDivergent()
		in.SummarizeCursor(commit.Cursor)
		return needsAdvance
	})
	return isDivergent, cmp.Or(err, argumentErr)
}

// WaitForCommit waits until the latest commit is durable, and returns the disk's error if it failed.
func (d *Daemon) WaitForCommit(ctx context.Context) error {
	d.mutex.Lock()
	result := d.lastCommit
	d.engine.Inbox().ExpediteCommit()
	d.mutex.Unlock()
	if result == nil {
		return nil
	}
	select {
	case <-result.done:
		return result.err
	case <-ctx.Done():
		return ctx.Err()
	case <-d.done:
		return d.Err()
	}
}

// CountUncommitted returns the number of readable entries after the committed cursor.
func (d *Daemon) CountUncommitted() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.engine.Inbox().CountUncommitted()
}

// GetCommitted returns the stored cursor and state.
func (d *Daemon) GetCommitted() (inbox.Cursor, []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.engine.Inbox().GetCommitted()
}

// ReportStall calls inbox.Inbox.ReportStall.
func (d *Daemon) ReportStall(id message.ID, detail string) error {
	var argumentErr error
	err := d.runTurn(func(monotonic.Time) { argumentErr = d.engine.Inbox().ReportStall(id, detail) })
	return cmp.Or(err, argumentErr)
}

// ListCommittedRanges calls inbox.Inbox.ListCommittedRanges.
func (d *Daemon) ListCommittedRanges(sender message.Sender) inbox.Ranges {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.engine.Inbox().ListCommittedRanges(sender)
}

// CountExclusions calls inbox.Inbox.CountExclusions.
func (d *Daemon) CountExclusions() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.engine.Inbox().CountExclusions()
}
