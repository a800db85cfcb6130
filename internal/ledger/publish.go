package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"unique"

	"github.com/kernwick/kernwick/internal/codec"
	"github.com/kernwick/kernwick/internal/feed"
	"github.com/kernwick/kernwick/internal/message"
)

// capacity is the part of the leader's Limits that a message of one priority may use.
type capacity struct {
	_                          struct{} `cbor:",toarray"`
	RetainedBytes, MemoryBytes uint64
	MessageCount, SenderCount  int
}

func (l *Limits) getCapacity(priority message.Priority) capacity {
	limit := capacity{
		RetainedBytes: l.MaxRetainedBytes, MemoryBytes: l.MaxMessageMemoryBytes, MessageCount: l.MaxMessageCount, SenderCount: l.MaxSenderCount,
	}
	if priority != message.Safety {
		limit.RetainedBytes -= limit.RetainedBytes * uint64(l.SafetyReservePercent) / 100
		limit.MemoryBytes -= limit.MemoryBytes * uint64(l.SafetyReservePercent) / 100
		limit.MessageCount -= limit.MessageCount * l.SafetyReservePercent / 100
		limit.SenderCount -= limit.SenderCount * l.SafetyReservePercent / 100
	}
	return limit
}

// idempotencyKey is a truncated SHA-256 of the sender and the client's key or the request's nonce. Zero means none.
type idempotencyKey [16]byte

func computeKey(request *Request) (key idempotencyKey) {
	input := codec.AppendBytes(codec.AppendBytes(nil, request.Publish.Sender), request.Publish.IdempotencyKey)
	if request.Publish.IdempotencyKey == "" {
		if request.Nonce == 0 {
			return key
		}
		input = codec.AppendUint(input, request.Nonce)
	}
	digest := message.ComputeDigest(input)
	return idempotencyKey(digest[:len(key)])
}

// computeFingerprint hashes the parameters of a publish.
func computeFingerprint(request *Publish) uint64 {
	parameters := *request
	parameters.Payload, parameters.Resolved, parameters.ResolveError = nil, nil, ""
	digest := sha256.Sum256(encodeCBOR(&parameters))
	return binary.LittleEndian.Uint64(digest[:])
}

func (s *state) publish(envelope *Request, limit capacity, fullSites []string) result {
	request := envelope.Publish
	key, fingerprint := computeKey(envelope), computeFingerprint(request)
	if known := s.keys[key]; known != nil {
		if known.fingerprint != fingerprint || known.header.Digest != request.Digest {
			return result{err: errorf(Invalid, "Idempotency-Key", "Idempotency-Key %q belongs to message %s, which has other content or parameters",
				request.IdempotencyKey, known.header.ID)}
		}
		return result{entry: known, isReplay: request.IdempotencyKey != ""}
	}
	targets, err := s.selectTargets(request)
	if err != nil {
		return result{err: err}
	}
	requiredCount := 0
	for _, inSite := range targets {
		requiredCount += inSite.Required.Len()
	}
	if err := cmp.Or(checkTargets(request, len(targets), requiredCount), s.checkIfLatest(request),
		s.checkCapacity(request, limit), s.checkFullSites(request, targets, fullSites)); err != nil {
		return result{err: err}
	}
	e := &entry{
		key:            key,
		fingerprint:    fingerprint,
		requiredCount:  int32(requiredCount),
		thresholdCount: int32(request.Threshold.computeCount(requiredCount)),
	}
	s.acceptMessage(e, request, targets)
	s.recordPublish(e, envelope)
	return result{entry: e}
}

func checkTargets(request *Publish, siteCount, requiredCount int) *Error {
	switch {
	case siteCount == 0:
		return errorf(Invalid, "to", "to %q matches no member", request.To)
	case requiredCount == 0 && !request.AllowEmptyRequire:
		return errorf(Invalid, "require", "require %q matches none of the targets; set allow_empty_require to accept that", request.Require)
	case request.Threshold.computeCount(requiredCount) > int64(requiredCount):
		return errorf(Invalid, "threshold", "threshold %d exceeds the %d required targets", request.Threshold.Count, requiredCount)
	default:
		return nil
	}
}

func (s *state) checkIfLatest(request *Publish) *Error {
	if request.IfLatest == "" {
		return nil
	}
	latest := IfLatestNone
	if origin := s.senders[request.Sender]; origin != nil {
		if serial, found := origin.subjects[request.Subject]; found {
			latest = message.ID{Sender: request.Sender, Serial: serial}.String()
		}
	}
	if latest != request.IfLatest {
		return errorf(PreconditionFailed, "if_latest", "if_latest is %s, but the latest message on subject %q is %s", request.IfLatest, request.Subject, latest)
	}
	return nil
}

func (s *state) checkCapacity(request *Publish, limit capacity) *Error {
	switch {
	case s.retainedBytes+uint64(request.Size) > limit.RetainedBytes:
		return errorf(NoCapacity, "retention", "site %s retains %d bytes, and %d more exceed the limit of %d for priority %s",
			s.siteName, s.retainedBytes, request.Size, limit.RetainedBytes, request.Priority)
	case len(s.entries) >= limit.MessageCount:
		return errorf(NoCapacity, "retention", "site %s holds %d messages, and the limit for priority %s is %d",
			s.siteName, len(s.entries), request.Priority, limit.MessageCount)
	case s.memoryBytes >= limit.MemoryBytes:
		return errorf(NoCapacity, "retention", "the %d messages of site %s take %d bytes of memory, and the limit for priority %s is %d",
			len(s.entries), s.siteName, s.memoryBytes, request.Priority, limit.MemoryBytes)
	case s.senders[request.Sender] == nil && len(s.senders) >= limit.SenderCount:
		return errorf(NoCapacity, "sender", "sender %q exceeds the limit of %d senders of site %s for priority %s",
			request.Sender, limit.SenderCount, s.siteName, request.Priority)
	default:
		return nil
	}
}

// acceptMessage completes e, gives it the sender's next sequence and announces it. It cannot fail.
func (s *state) acceptMessage(e *entry, request *Publish, targets []SiteTargets) {
	origin := s.senders[request.Sender]
	if origin == nil {
		origin = s.addSender(request.Sender)
	}
	origin.lastSequence++
	s.LastNumber++
	e.number, e.acceptedAt, e.retention = s.LastNumber, s.Stamp.Wall, request.Retention
	e.clearableUntil = s.computeDeadline(request.Retention)
	e.header = message.Header{
		ID:       message.ID{Sender: origin.name, Serial: message.Serial{Epoch: s.Epoch, Sequence: origin.lastSequence}},
		Priority: request.Priority, MinFormat: request.MinFormat, Size: request.Size, Digest: request.Digest,
		ContentType: internText(request.ContentType), Subject: internText(request.Subject), Attributes: request.Attributes,
	}
	e.progress = &progress{generation: s.generation, deliveries: make([]delivery, len(targets))}
	s.observer.retainPayload(&e.header, getInlinePayload(request))
	for slot, inSite := range targets {
		e.progress.deliveries[slot] = s.announceMessage(e, inSite)
	}
	s.indexEntry(origin, e)
	s.recordCompletion(e)
	s.setLatest(origin, e)
}

func internText(text string) string { return unique.Make(text).Value() }

// getInlinePayload returns nil only if the log entry does not carry the payload.
func getInlinePayload(request *Publish) []byte {
	if request.Size == 0 {
		return []byte{}
	}
	return request.Payload
}

func (s *state) announceMessage(e *entry, inSite SiteTargets) delivery {
	target, targets := s.findSite(inSite.Site), s.interner.internSet(inSite.Targets)
	record := &feed.Record{Kind: feed.Publish, Header: &e.header, Targets: targets, Required: s.interner.internSet(inSite.Required)}
	s.appendRecord(target, record)
	return delivery{
		site:          target,
		record:        record,
		receipts:      s.interner.internReceipts(receipts{awaited: levelSets{targets, targets}}),
		rosterVersion: inSite.RosterVersion,
	}
}

// findLatest returns the latest message on subject, unless there is none or it is purged.
func (s *sender) findLatest(subject string) *entry {
	if position, found := s.searchSequence(s.subjects[subject].Sequence); found {
		return s.entries[position]
	}
	return nil
}

func (s *state) setLatest(origin *sender, e *entry) {
	if e.header.Subject == "" {
		return
	}
	if previous := origin.findLatest(e.header.Subject); previous != nil {
		s.editProgress(previous).isSuperseded = true
		s.untrackClosure(origin, previous)
		s.observer.handleMessageChange(previous)
	}
	origin.subjects[e.header.Subject] = e.getSerial()
	s.trackClosure(origin, e)
}
