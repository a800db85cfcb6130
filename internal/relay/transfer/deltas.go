package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/delta"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A delta is a blob like any other. A gateway that has both payloads encodes it in a job, and any other relay gets it from its upstream.
// Every failure ends as "no delta", after which the peer takes the whole payload. journal/decisions/deltas.md has the measurements.

const (
	// maxDeltaCount bounds the deltas that a relay knows, and maxDeltaWaiterCount the peers that wait for one.
	maxDeltaCount       = 256
	maxDeltaWaiterCount = 1 << 14
)

type deltaPhase uint8

const (
	// deltaAsked waits for the answer of need.Source.
	deltaAsked deltaPhase = iota
	deltaQueued
	deltaEncoding
	deltaResolved
)

// deltaState is what the relay knows about the delta between two payloads.
type deltaState struct {
	key   wire.DeltaKey
	phase deltaPhase
	// need has no Source unless the delta comes from another relay.
	need Need
	// blob is retained by the state. Once resolved, nil means that there is no delta.
	blob *payload.Blob
	// filler is nil unless the result of an encoding is being stored.
	filler  *payload.Filler
	waiters []func(wire.DeltaReference)
	// deadline ends the phases deltaAsked and deltaResolved.
	deadline monotonic.Time
	progress byteProgress
}

func (s *deltaState) getReference() wire.DeltaReference {
	if s.blob == nil {
		return wire.DeltaReference{}
	}
	return wire.DeltaReference{Size: s.blob.Size(), Digest: s.blob.Digest()}
}

// deltaTable has the states in the order of their creation. At most one is encoding, which bounds the memory.
type deltaTable struct {
	list        []*deltaState
	byKey       map[wire.DeltaKey]*deltaState
	queuedCount int
	encoding    *deltaState
}

// RequestDelta calls answer once, perhaps before it returns. Key and class are those of a pull of the target.
func (p *Payloads) RequestDelta(now monotonic.Time, key wire.DeltaKey, feed wire.FeedKey, class link.Class, answer func(wire.DeltaReference)) {
	switch state := p.resolveDelta(now, key, Need{Key: feed, Class: class, Source: p.config.FindUpstream(feed)}); {
	case state == nil || len(state.waiters) == maxDeltaWaiterCount:
		answer(wire.DeltaReference{})
	case state.phase == deltaResolved:
		answer(state.getReference())
	default:
		state.waiters = append(state.waiters, answer)
	}
}

// FindDelta returns the blob that RequestDelta has named, or nil if it is gone.
func (p *Payloads) FindDelta(now monotonic.Time, key wire.DeltaKey) *payload.Blob {
	state := p.deltas.byKey[key]
	if state == nil || state.phase != deltaResolved || state.blob == nil {
		return nil
	}
	state.deadline = now.Add(deltaLifetime)
	return state.blob
}

func (p *Payloads) isDelta(blob *payload.Blob) bool {
	return slices.ContainsFunc(p.deltas.list, func(state *deltaState) bool { return state.blob == blob })
}

func (p *Payloads) findCompleteBlob(digest message.Digest) *payload.Blob {
	if blob := p.config.Store.Find(digest); blob != nil && blob.IsComplete() && blob.Size() <= delta.MaxPayloadBytes {
		return blob
	}
	return nil
}

// resolveDelta returns the state of key, which it starts to resolve if it is new, or nil if there can be no delta.
func (p *Payloads) resolveDelta(now monotonic.Time, key wire.DeltaKey, need Need) *deltaState {
	table := &p.deltas
	if state := table.byKey[key]; state != nil {
		p.FindDelta(now, key)
		return state
	}
	target := p.config.Store.Find(key.Target)
	if target == nil || len(table.list) == maxDeltaCount {
		return nil
	}
	state := &deltaState{key: key, need: need}
	switch {
	case p.config.Gateways != nil && p.findCompleteBlob(key.Base) != nil && p.findCompleteBlob(key.Target) != nil:
		state.phase, state.need.Source = deltaQueued, nil
		table.queuedCount++
	case isUsable(need.Source):
		state.need.HasOneSource = true
		state.deadline = now.Add(deltaTimeout + need.Source.BaseRTT() + time.Duration(target.Size())*time.Second/minEncodedBytesPerSecond)
		need.Source.Send(link.Control, (&wire.DeltaQuery{Feed: need.Key, Key: key, Class: uint8(need.Class)}).Append(nil))
	default:
		return nil
	}
	table.list, table.byKey[key] = append(table.list, state), state
	p.startEncoding(now)
	return state
}

func (p *Payloads) handleDeltaQuery(now monotonic.Time, from *link.Link, query wire.DeltaQuery) error {
	class := link.Class(query.Class)
	if class < link.Safety || class >= link.ClassCount {
		return fmt.Errorf("delta class %d is not a data class", query.Class)
	}
	p.RequestDelta(now, query.Key, query.Feed, class, func(reference wire.DeltaReference) {
		from.Send(link.Control, (&wire.DeltaAnswer{Key: query.Key, Delta: reference}).Append(nil))
	})
	return nil
}

func (p *Payloads) handleDeltaAnswer(now monotonic.Time, from *link.Link, answer wire.DeltaAnswer) {
	state := p.deltas.byKey[answer.Key]
	if state == nil || state.phase != deltaAsked || state.need.Source != from {
		return
	}
	if answer.Delta.Size == 0 {
		p.rejectDelta(now, state, deltaRetryDelay)
		return
	}
	state.blob, state.progress.changedAt = p.config.Store.Retain(answer.Delta.Digest, answer.Delta.Size), now
	p.Fetch(now, state.blob, state.need)
	state.finishResolution(now.Add(deltaLifetime))
}

func (s *deltaState) finishResolution(expiresAt monotonic.Time) {
	waiters := s.waiters
	s.phase, s.deadline, s.waiters = deltaResolved, expiresAt, nil
	for _, answer := range waiters {
		answer(s.getReference())
	}
}

// rejectDelta makes "no delta" the answer for duration. It ends the uploads that wait for bytes of the delta.
func (p *Payloads) rejectDelta(now monotonic.Time, state *deltaState, duration time.Duration) {
	state.filler.Close()
	if blob := state.blob; blob != nil {
		state.blob, state.filler = nil, nil
		p.Release(now, blob.Digest())
		p.NotifyWrite(blob)
	}
	state.finishResolution(now.Add(duration))
}

// startEncoding starts the oldest queued encoding, unless one is running.
func (p *Payloads) startEncoding(now monotonic.Time) {
	table := &p.deltas
	for table.encoding == nil && table.queuedCount > 0 {
		state := table.list[slices.IndexFunc(table.list, func(state *deltaState) bool { return state.phase == deltaQueued })]
		table.queuedCount--
		base, target := p.findCompleteBlob(state.key.Base), p.findCompleteBlob(state.key.Target)
		if base == nil || target == nil {
			p.rejectDelta(now, state, deltaRetryDelay)
			continue
		}
		state.phase, table.encoding = deltaEncoding, state
		task := &encoding{readers: [2]*payload.Reader{base.NewReader(), target.NewReader()}, sizes: [2]uint32{base.Size(), target.Size()}}
		p.config.Submit(job.Job{Run: task.encodeDelta, Finish: func(now monotonic.Time) { p.finishEncoding(now, state, task) }, IsLong: true})
	}
}

// encoding is the job that computes one delta. Its arrays have the base, then the target.
type encoding struct {
	readers [2]*payload.Reader
	sizes   [2]uint32
	// result is nil if a read has failed, or if the payloads are too different.
	result []byte
	digest message.Digest
}

func (e *encoding) encodeDelta() {
	var payloads [2][]byte
	for index, reader := range e.readers {
		payloads[index] = make([]byte, e.sizes[index])
		if _, err := io.ReadFull(reader, payloads[index]); err != nil {
			return // Close returns the error.
		}
	}
	e.result = delta.Encode(payloads[0], payloads[1])
	e.digest = message.ComputeDigest(e.result)
}

func (p *Payloads) finishEncoding(now monotonic.Time, state *deltaState, task *encoding) {
	switch err := errors.Join(task.readers[0].Close(), task.readers[1].Close()); {
	case err != nil:
		p.rejectDelta(now, state, deltaRetryDelay)
	case task.result == nil:
		p.rejectDelta(now, state, deltaLifetime)
	default:
		p.counters.EncodedDeltaCount++
		state.blob = p.config.Store.Retain(task.digest, uint32(len(task.result)))
		state.filler = payload.NewFiller(state.blob, bytes.NewReader(task.result))
	}
}

// advanceEncoding stores the result of the running encoding in steps, and then starts the next.
func (p *Payloads) advanceEncoding(now monotonic.Time) {
	switch state := p.deltas.encoding; {
	case state == nil:
		return
	case state.phase == deltaResolved:
	case state.filler == nil:
		return
	case state.blob.IsComplete():
		state.filler.Close()
		state.filler = nil
		state.finishResolution(now.Add(deltaLifetime))
	case state.filler.Err() != nil || !p.config.Store.CanWrite(state.blob.Size()):
		p.rejectDelta(now, state, deltaRetryDelay)
	default:
		blob := state.blob
		state.filler.StartStep(p.config.Submit, func(monotonic.Time) { p.NotifyWrite(blob) })
		return
	}
	p.deltas.encoding = nil
	p.startEncoding(now)
}

// tickDeltas drops the unused deltas, and those that their source does not deliver.
func (p *Payloads) tickDeltas(now monotonic.Time) {
	table := &p.deltas
	table.list = slices.DeleteFunc(table.list, func(state *deltaState) bool {
		switch {
		case state.phase == deltaAsked && (now >= state.deadline || !isUsable(state.need.Source)), p.isDeltaLost(now, state):
			p.rejectDelta(now, state, deltaRetryDelay)
		case state.phase == deltaResolved && now >= state.deadline:
			p.rejectDelta(now, state, 0)
			delete(table.byKey, state.key)
			return true
		}
		return false
	})
}

// isDeltaLost reports whether the bytes of a resolved delta have stopped arriving. A referred pull has its own timeout.
func (p *Payloads) isDeltaLost(now monotonic.Time, state *deltaState) bool {
	if state.phase != deltaResolved || state.blob == nil || state.blob.IsComplete() {
		return false
	}
	current := p.pulls[state.blob]
	if state.progress.update(now, state.blob); current == nil {
		return true // The disk has lost bytes of it.
	}
	isStalled := now.Sub(max(state.progress.changedAt, current.flowProgressAt)) > deltaTimeout
	return !current.isReferred() && (current.isRejected || !isUsable(state.need.Source) || isStalled)
}
