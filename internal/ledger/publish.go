package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// idempotencyKey is a truncated SHA-256 of the sender and the client's key or the request's nonce. Zero means none.
type idempotencyKey [16]byte

func computeKey(request *Request) (key idempotencyKey) {
	input := codec.AppendBytes(codec.AppendBytes(nil, request.AsPublish().Sender), request.AsPublish().IdempotencyKey)
	if request.AsPublish().IdempotencyKey == "" {
		if request.Nonce == 0 {
			return key
		}
		input = codec.AppendUint(input, request.Nonce)
	}
	digest := message.ComputeDigest(input)
	return idempotencyKey(digest[:len(key)])
}

// mayHaveKey is true if a message has key, and almost never otherwise. It reads no page.
func (s *messageStore) mayHaveKey(key idempotencyKey) bool {
	return s.recent.keys.Find(key) != nil || s.archive.hasKeyPrefix(key)
}

// findKey returns the message with key, or nil. For an archived message it returns a copy.
func (s *messageStore) findKey(key idempotencyKey) *entry {
	if m := s.archive.findKey(key); m != nil {
		return s.senders[m.header.Sender].unpackMessage(m)
	}
	return s.recent.keys.Find(key)
}

// computeFingerprint hashes the parameters of a publish.
func computeFingerprint(request *Publish) uint64 {
	parameters := *request
	parameters.ResendAnswers = nil
	if request.ResendOf != "" && request.IfLatest != "" {
		parameters.IfLatest = request.ResendOf // The gateway sets the latest message that it has seen, which the copy itself changes.
	}
	parameters.Payload, parameters.Resolved, parameters.After, parameters.PublisherID = nil, nil, "", 0
	digest := sha256.Sum256(encodeCBOR(&parameters))
	return binary.LittleEndian.Uint64(digest[:])
}

// publisherMask has the bits of entry.fingerprint that come from Publish.PublisherID instead of computeFingerprint.
const publisherMask = math.MaxUint32

func (s *state) publishMessage(envelope *Request, limit capacity, fullSites []string) result {
	request := envelope.AsPublish()
	key, fingerprint := computeKey(envelope), computeFingerprint(request)
	if known := s.findKey(key); known != nil {
		if (known.fingerprint^fingerprint)&^publisherMask != 0 || known.header.Digest != request.Digest {
			return result{err: errorf(Invalid, "Idempotency-Key", "Idempotency-Key %q belongs to message %s, which has other content or parameters",
				request.IdempotencyKey, known.getID())}
		}
		s.recordPublisherStep(request, key)
		s.recordReplayedCall(known, envelope)
		return result{entry: known, isReplay: request.IdempotencyKey != ""}
	}
	if err := s.checkPredecessor(request); err != nil {
		return result{err: err}
	}
	targets, err := s.selectTargets(request)
	if err != nil {
		return result{err: err}
	}
	if err := cmp.Or(checkTargets(request, targets), s.checkIfLatest(request),
		s.checkCapacity(request, limit), s.checkFullSites(request, targets, fullSites)); err != nil {
		return result{err: err}
	}
	e := s.acceptMessage(request, targets, key, fingerprint&^publisherMask|request.PublisherID&publisherMask)
	s.recordPublish(e, envelope)
	return result{entry: e}
}

// checkTargets leaves what depends on an unresolved site to entry.findSelectionFailure.
func checkTargets(request *Publish, targets []SiteTargets) *Error {
	requiredCount := 0
	for _, inSite := range targets {
		if inSite.canRequire {
			return nil
		}
		requiredCount += inSite.Required.Len()
	}
	switch {
	case len(targets) == 0:
		return errorf(Invalid, "to", "to %q matches no member", request.To)
	case requiredCount == 0 && !request.AllowEmptyRequire:
		return errorf(Invalid, "require", "require %q matches none of the targets; set allow_empty_require to accept that", request.Require)
	case request.Threshold.computeCount(requiredCount) > int64(requiredCount):
		return errorf(Invalid, "threshold", "threshold %d exceeds the %d required targets", request.Threshold.Count, requiredCount)
	default:
		return nil
	}
}

func (s *recentMessages) checkIfLatest(request *Publish) *Error {
	if request.IfLatest == "" {
		return nil
	}
	latest := IfLatestNone
	if origin := s.senders[request.Sender]; origin != nil {
		if serial, found := origin.subjects[request.Subject]; found {
			latest = message.ID{Sender: request.Sender, Serial: serial}.String()
		} else if _, hasForgotten := origin.subjects[forgottenSubject]; hasForgotten {
			return errorf(Conflict, "if_latest", "if_latest %s cannot be checked for subject %q: sender %s has forgotten subjects, because its site had more than %d",
				request.IfLatest, request.Subject, request.Sender, maxKeptSubjectCount)
		}
	}
	if latest != request.IfLatest {
		return errorf(PreconditionFailed, "if_latest", "if_latest is %s, but the latest message on subject %q is %s", request.IfLatest, request.Subject, latest)
	}
	return nil
}

// acceptMessage gives the message the sender's next sequence and announces it to each site without a backlog. It cannot fail.
func (s *messageStore) acceptMessage(request *Publish, targets []SiteTargets, key idempotencyKey, fingerprint uint64) *entry {
	origin := s.senders[request.Sender]
	if origin == nil {
		origin = s.addSender(request.Sender)
	}
	origin.lastSequence++
	s.LastNumber++
	mustWait := func(inSite SiteTargets) bool {
		return inSite.isUnresolved || len(s.backlogs) > 0 && s.backlogs.getItems(origin.name, s.findSite(inSite.Site)) != nil
	}
	if slices.ContainsFunc(targets, func(inSite SiteTargets) bool { return inSite.awaitsAnswer() || mustWait(inSite) }) {
		targets = slices.Insert(targets, 0, SiteTargets{Site: s.siteName})
	}
	builder := s.newEntryBuilder(&message.Header{
		ID:       message.ID{Sender: origin.name, Serial: message.Serial{Epoch: s.getMessageEpoch(), Sequence: origin.lastSequence}},
		Priority: request.Priority, MinFormat: request.MinFormat, Size: request.Size, Digest: request.Digest,
		ContentType: request.ContentType, Subject: request.Subject, Attributes: request.Attributes,
	}, len(targets))
	s.messageObserver.retainPayload(&builder.entry.header, getInlinePayload(request))
	var unresolved []unresolvedSite
	for slot, inSite := range targets {
		target := s.findSite(inSite.Site)
		if target == s.own {
			builder.addInboxMemory(target.index, inSite.Targets)
		}
		s.recordAnsweredMembers(target, inSite)
		record := builder.addDelivery(delivery{site: target, rosterVersion: inSite.RosterVersion}, inSite.getAudience())
		if inSite.awaitsAnswer() {
			unresolved = append(unresolved, unresolvedSite{site: target, slot: slot, canRequire: inSite.canRequire, transfer: inSite.transfer})
		}
		if !inSite.Targets.IsEmpty() && !mustWait(inSite) {
			s.appendRecord(target, record)
		}
	}
	if unresolved != nil {
		builder.entry.progress.otherSites.resolution = s.newResolution(request, unresolved, !hasUnresolvedSite(targets))
	}
	builder.terms.retention = request.Retention
	builder.terms.thresholdCount = int32(request.Threshold.computeCount(int(builder.terms.requiredCount)))
	e := builder.finishEntry()
	e.number, e.key, e.fingerprint = s.LastNumber, key, fingerprint
	e.acceptedAt, e.clearableUntil = s.Stamp.Wall, s.computeDeadline(request.Retention)
	s.indexEntry(origin, e.getView())
	s.recordCompletion(e)
	s.setLatest(origin, e)
	s.messageObserver.handleMessageChange(e)
	return e
}

// getInlinePayload returns nil only if the log entry does not carry the payload.
func getInlinePayload(request *Publish) []byte {
	if request.Size == 0 {
		return []byte{}
	}
	return request.Payload
}

// findLatest returns the latest message on subject, if it is recent.
func (s *sender) findLatest(subject string) *entry {
	if position, found := s.searchSequence(s.subjects[subject].Sequence); found {
		return s.entries[position]
	}
	return nil
}

func (s *messageStore) setLatest(origin *sender, e *entry) {
	if e.header.Subject == "" {
		return
	}
	if previous := origin.findLatest(e.header.Subject); previous != nil {
		s.editProgress(previous).isSuperseded = true
		s.untrackClosure(origin, previous)
		s.messageObserver.handleMessageChange(previous)
	}
	previousID := message.ID{Sender: origin.name, Serial: origin.subjects[e.header.Subject]}
	origin.subjects[e.header.Subject] = e.getSerial()
	if previousID.Serial.Sequence == 0 {
		s.subjectCount++
	}
	if s.messageObserver.isWatched(previousID, false) {
		if m := s.archive.findSequence(origin, previousID.Serial.Sequence); m != nil {
			s.notifyArchived(origin, m, inArchive)
		}
	}
	s.trackClosure(origin, e)
}
