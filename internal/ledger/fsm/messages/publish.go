package messages

import (
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// IsAcceptedPublish reports whether request is a publish whose key belongs to a message that is not purged.
func (s *Store) IsAcceptedPublish(request *protocol.Request) bool {
	return request.AsPublish() != nil && s.FindKey(ComputeKey(request)) != nil
}

// FindKeyStatus returns the status of the message with the query's idempotency key.
func (s *Store) FindKeyStatus(query *protocol.StatusQuery) (*protocol.Status, *protocol.Error) {
	e := s.FindKey(ComputeKey(&protocol.Request{Operation: &protocol.Publish{Sender: query.ID.Sender, IdempotencyKey: query.IdempotencyKey}}))
	if e == nil {
		return nil, protocol.Errorf(protocol.NotFound, "resend_key", "sender %s has no message with the Idempotency-Key %q", query.ID.Sender, query.IdempotencyKey)
	}
	return s.GetStatus(e), nil
}

// ComputePredecessorKey returns the key of the publish that request.After names.
func ComputePredecessorKey(request *protocol.Publish) IdempotencyKey {
	return ComputeKey(&protocol.Request{Operation: &protocol.Publish{Sender: request.Sender, IdempotencyKey: request.After}})
}

// IdempotencyKey is a truncated SHA-256 of the sender and the client's key or the request's nonce. Zero means none.
type IdempotencyKey [16]byte

// ComputeKey returns the key of request, which must be a publish.
func ComputeKey(request *protocol.Request) (key IdempotencyKey) {
	input := codec.AppendBytes(codec.AppendBytes(nil, request.AsPublish().Sender), request.AsPublish().IdempotencyKey)
	if request.AsPublish().IdempotencyKey == "" {
		if request.Nonce == 0 {
			return key
		}
		input = codec.AppendUint(input, request.Nonce)
	}
	digest := message.ComputeDigest(input)
	return IdempotencyKey(digest[:len(key)])
}

// MayHaveKey is true if a message has key, and almost never otherwise. It reads no page of messages.
func (s *Store) MayHaveKey(key IdempotencyKey) bool {
	return s.Recent.keys.Find(key) != nil || s.Archive.hasKeyPrefix(key)
}

// FindKey returns the message with key, or nil. For an archived message it returns a copy.
func (s *Store) FindKey(key IdempotencyKey) *Entry {
	if m := s.Archive.findKey(key); m != nil {
		return s.Senders[m.header.Sender].unpackMessage(m)
	}
	return s.Recent.keys.Find(key)
}

// CheckIfLatest refuses a publish whose IfLatest is not the sender's latest message on its subject.
func (s *RecentMessages) CheckIfLatest(request *protocol.Publish) *protocol.Error {
	if request.IfLatest == "" {
		return nil
	}
	latest := protocol.IfLatestNone
	if origin := s.Senders[request.Sender]; origin != nil {
		if serial, found := origin.subjects[request.Subject]; found {
			latest = message.ID{Sender: request.Sender, Serial: serial}.String()
		} else if _, hasForgotten := origin.subjects[forgottenSubject]; hasForgotten {
			return protocol.Errorf(protocol.Conflict, "if_latest", "if_latest %s cannot be checked for subject %q: sender %s has forgotten subjects, because its site had more than %d",
				request.IfLatest, request.Subject, request.Sender, MaxKeptSubjectCount)
		}
	}
	if latest != request.IfLatest {
		return protocol.Errorf(protocol.PreconditionFailed, "if_latest", "if_latest is %s, but the latest message on subject %q is %s", request.IfLatest, request.Subject, latest)
	}
	return nil
}

// CheckSeries refuses a resend if its subject has a later version than the gateway has examined, also a purged one.
func (s *RecentMessages) CheckSeries(request *protocol.Publish) *protocol.Error {
	origin, examined := s.Senders[request.Sender], request.Resend.ExaminedSequence
	if origin == nil || examined == 0 || !strings.Contains(request.Subject, "@") { // IfLatest covers the subject itself.
		return nil
	}
	for subject, serial := range origin.subjects {
		if serial.Sequence > examined && (subject == forgottenSubject || protocol.IsSameSeries(subject, request.Subject)) {
			return protocol.Errorf(protocol.PreconditionFailed, "subject", "subject %q may have a later version that has just been accepted, or is purged; "+
				"repeat the resend, or publish the current version to the devices that need it", request.Subject)
		}
	}
	return nil
}

// AcceptMessage gives the message the sender's next sequence and announces it to each site without a backlog. It cannot fail.
func (s *Store) AcceptMessage(request *protocol.Publish, targets []protocol.SiteTargets, key IdempotencyKey, fingerprint uint64) *Entry {
	origin := s.Senders[request.Sender]
	if origin == nil {
		origin = s.addSender(request.Sender)
	}
	origin.LastSequence++
	s.LastNumber++
	mustWait := func(inSite protocol.SiteTargets) bool {
		return inSite.IsUnresolved || len(s.Backlogs) > 0 && s.Backlogs.getItems(origin.name, s.FindSite(inSite.Site)) != nil
	}
	soleSite := s.newSoleSiteResolution(request)
	if soleSite != nil || slices.ContainsFunc(targets, func(inSite protocol.SiteTargets) bool { return inSite.AwaitsAnswer() || mustWait(inSite) }) {
		targets = slices.Insert(targets, 0, protocol.SiteTargets{Site: s.SiteName})
	}
	builder := s.newEntryBuilder(&message.Header{
		ID:       message.ID{Sender: origin.name, Serial: message.Serial{Epoch: s.GetMessageEpoch(), Sequence: origin.LastSequence}},
		Priority: request.Priority, MinFormat: request.MinFormat, Size: request.Size, Digest: request.Digest,
		ContentType: request.ContentType, Subject: request.Subject, Attributes: request.Attributes,
	}, len(targets))
	s.messageObserver.RetainPayload(&builder.entry.Header, getInlinePayload(request))
	var unresolved []resolution.Site
	for slot, inSite := range targets {
		target := s.FindSite(inSite.Site)
		if target == s.Own {
			builder.addInboxMemory(target.Index, inSite.Targets)
		}
		s.RecordAnsweredMembers(target, inSite)
		record := builder.addDelivery(delivery{Site: target, rosterVersion: inSite.RosterVersion}, inSite.GetAudience())
		if inSite.AwaitsAnswer() {
			unresolved = append(unresolved, resolution.Site{Site: target, Slot: slot, CanRequire: inSite.CanRequire, Transfer: inSite.Transfer})
		}
		if !inSite.Targets.IsEmpty() && !mustWait(inSite) {
			s.appendRecord(target, record)
		}
	}
	if unresolved != nil {
		builder.entry.Progress.otherSites.resolution = s.newResolution(request, unresolved, !core.HasUnresolvedSite(targets))
	} else if soleSite != nil {
		builder.entry.Progress.otherSites.resolution = soleSite
	}
	builder.terms.Retention = request.Retention
	builder.terms.ThresholdCount = int32(request.Threshold.ComputeCount(int(builder.terms.RequiredCount)))
	e := builder.finishEntry()
	e.Number, e.key, e.Fingerprint = s.LastNumber, key, fingerprint
	e.acceptedAt, e.ClearableUntil = s.Stamp.Wall, s.ComputeDeadline(request.Retention)
	s.indexEntry(origin, e.getView())
	s.recordCompletion(e)
	s.setLatest(origin, e)
	s.messageObserver.HandleMessageChange(e)
	return e
}

// getInlinePayload returns nil only if the log entry does not carry the payload.
func getInlinePayload(request *protocol.Publish) []byte {
	if request.Size == 0 {
		return []byte{}
	}
	return request.Payload
}

// FindLatest returns the latest message on subject, if it is recent.
func (s *Sender) FindLatest(subject string) *Entry {
	if position, found := s.SearchSequence(s.subjects[subject].Sequence); found {
		return s.Entries[position]
	}
	return nil
}

func (s *Store) setLatest(origin *Sender, e *Entry) {
	if e.Header.Subject == "" {
		return
	}
	if previous := origin.FindLatest(e.Header.Subject); previous != nil {
		s.editProgress(previous).isSuperseded = true
		s.untrackClosure(origin, previous)
		s.messageObserver.HandleMessageChange(previous)
	}
	previousID := message.ID{Sender: origin.name, Serial: origin.subjects[e.Header.Subject]}
	origin.subjects[e.Header.Subject] = e.GetSerial()
	if previousID.Serial.Sequence == 0 {
		s.SubjectCount++
	}
	if s.messageObserver.IsWatched(previousID, false) {
		if m := s.Archive.findSequence(origin, previousID.Serial.Sequence); m != nil {
			s.notifyArchived(origin, m, InArchive)
		}
	}
	s.TrackClosure(origin, e)
}
