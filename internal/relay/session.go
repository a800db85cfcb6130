package relay

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// maxReportedSenders bounds the senders that a device may name before the relay has seen them.
	maxReportedSenders = 1 << 14
	// latePatchAge leaves a device that has fallen behind most of the promised delay to catch up.
	latePatchAge = 500 * time.Millisecond
	// maxSessionClaims is the number of stored claims from which a new claim moves the oldest of its sender to the archive.
	maxSessionClaims = 1 << 15
)

// Connection is the path to one device: a link, or the in-process path to the relay's own inbox.
type Connection interface {
	transfer.Sink
	Send(class link.Class, parts ...[]byte)
	// SendQuietly is Send for a message that nothing waits for.
	SendQuietly(class link.Class, parts ...[]byte)
	Capabilities() *identity.Capabilities
	Format() message.Format
	IsResponsive() bool
	IsWindowLimited() bool
	SetPatchLate(isLate bool)
	Close(now monotonic.Time, reason string)
}

// Session is the state of one connected device. It sends nothing until the device attaches.
type Session struct {
	server     *Server
	connection Connection
	member     memberset.Index
	// fingerprint identifies the device, since a lost history can reassign member.
	fingerprint uint32

	cursors map[message.Sender]*cursor
	// cursorList has the values of cursors in order of creation.
	cursorList []*cursor
	senders    senderBudget
	// skipsClaimed means that a claim may move a cursor forward.
	skipsClaimed bool
	// hasRepeatedAttach means that a claim which is not ordered with the last Attach may predate a loss.
	hasRepeatedAttach bool
	// hasLostMessages means that the last Attach followed a loss of stored messages, and that the device may still lack a retained one.
	hasLostMessages bool
	// queues has the sendable cursors by class. An element counts only while its queuedClass matches.
	queues  [link.ClassCount]queue.Queue[*cursor]
	uploads *transfer.Uploads
	// patchesSince is the arrival of the oldest large payload that was requested since uploads last had none.
	patchesSince monotonic.Time
	// claimCount sums the lengths of the cursors' claims. unmatchedClaimCount sums what their archives hold beyond hasSpace.
	claimCount, unmatchedClaimCount int
	// resultCount is the number of its elements in the server's resultQueues.
	resultCount int
	// heldClaims wait for a summary write.
	heldClaims []heldClaim
	// lostSafety has the unanswered results of ListLostSafety for the last Attach.
	lostSafety []message.ID

	attachedAt monotonic.Time
	witness    positionWitness

	// baseState is the base of the next delta.
	baseState offeredState

	nextBurst burstPlan
	timer     burstTimer
	// isInBurst means that a burst has started and has unsent offers.
	isInBurst          bool
	isStorageFailed    bool
	stalls             wire.Stalls
	incarnation        receipt.Incarnation
	cancelRegistration func()
	// hasForeignInbox makes the session ignore the device, which thus stays unreachable and unregistered.
	hasForeignInbox bool
	// uncheckedPositions are those of the Attach that the relay's feeds have not reached.
	uncheckedPositions []message.ID
	// hasUnregisteredClaims means that the device has just started, so that no other relay has checked its inbox.
	hasUnregisteredClaims bool
	// withheld has, for each origin site, the last message that reportWithheldReceipt has reported.
	withheld []message.ID
	fallback string
	refusals payloadRefusals
	// wasDuplicate is set by MarkDuplicates.
	wasDuplicate bool
	// isRegistering limits a device to one request in the ledger at a time.
	isRegistering, hasAskedToRegister bool
	// parts holds the arguments of Connection.Send, which would otherwise be allocated for each offer.
	parts [2][]byte
}

// Open adds the session of member.
func (s *Server) Open(connection Connection, member memberset.Index) *Session {
	session := &Session{
		server:             s,
		connection:         connection,
		member:             member,
		fingerprint:        s.config.GetFingerprint(member),
		cursors:            map[message.Sender]*cursor{},
		senders:            senderBudget{site: s.config.Site},
		uploads:            s.config.Payloads.NewUploads(connection),
		cancelRegistration: func() {},
	}
	session.nextBurst.joinGroup(memberset.Of(member))
	s.sessions = append(s.sessions, session)
	return session
}

// Close removes the session.
func (s *Session) Close() {
	if s.isAttached() {
		s.server.setAttached(s.member, nil)
	}
	s.cancelRegistration()
	s.witness.reset()
	s.archiveClaims()
	s.dropResults()
	s.uploads.CancelAll()
	s.server.sessions = slices.DeleteFunc(s.server.sessions, func(other *Session) bool { return other == s })
	s.server.unreplayed = slices.DeleteFunc(s.server.unreplayed, func(other *Session) bool { return other == s })
	s.server.scheduler.removeSession(s)
}

// HandleMessage processes a message of the device that is ordered with its Attach.
func (s *Session) HandleMessage(now monotonic.Time, data []byte) error {
	return s.HandleMessageOfClass(now, link.Control, data)
}

// HandleMessageOfClass processes a message of the device.
func (s *Session) HandleMessageOfClass(now monotonic.Time, class link.Class, data []byte) error {
	if s.hasForeignInbox {
		return nil
	}
	switch wire.GetType(data) {
	case wire.TypeAttach:
		return wire.Handle(data, wire.ReadAttach, func(attach wire.Attach) error {
			s.handleAttach(now, attach)
			return nil
		})
	case wire.TypeWant:
		return wire.Handle(data, wire.ReadWant, func(want wire.Want) error { return s.handleWant(now, want) })
	case wire.TypeDeltaWant:
		return wire.Handle(data, wire.ReadDeltaWant, func(want wire.DeltaWant) error { return s.handleDeltaWant(now, want) })
	case wire.TypeReceipt:
		return wire.Handle(data, wire.ReadReceipt, func(report wire.Receipt) error { return s.handleReceipt(now, class, report) })
	case wire.TypeStalls:
		return wire.Handle(data, wire.ReadStalls, func(stalls wire.Stalls) error {
			s.stalls = stalls
			return nil
		})
	case wire.TypeResult:
		return wire.Handle(data, receipt.ReadResult, s.handleResult)
	case wire.TypeRegister:
		return wire.Handle(data, wire.ReadRegister, func(request wire.Register) error {
			s.handleRegister(now, request)
			return nil
		})
	default:
		return wire.RejectType(data)
	}
}

// SetStorageFailed records, for each poll, whether the device reports a full or failing disk.
func (s *Session) SetStorageFailed(isFailed bool) {
	s.isStorageFailed = isFailed
	s.noteStart()
}

// GetCurrentAt returns the last time at which the device had every committed safety message that targets it, or 0.
func (s *Session) GetCurrentAt() monotonic.Time { return s.computeCurrentAt(false) }

// computeCurrentAt considers only the senders of the site's own ledger if isZonesOnly.
func (s *Session) computeCurrentAt(isZonesOnly bool) monotonic.Time {
	if !s.isAttached() || !s.checkPositions() || !isZonesOnly && s.lacksWithheldMessage() || s.holdsOutdatedZoneState() || s.mayBeUnknownToLedger() || s.checkInbox(s.uncheckedPositions) {
		return 0
	}
	currentAt := s.server.currentAt
	for _, progress := range s.cursorList {
		if isZonesOnly && (progress.sender.Site() != s.server.config.Site || !zonestate.IsReserved(progress.sender)) {
			continue
		}
		if s.senders.mayWithholdPurgedSafety(progress, s.member) {
			return 0
		}
		if lackedAt := progress.getCurrentAt(s.member); lackedAt < currentAt && !s.server.summaries.feedEnds.hasEnded(s.server.now, progress.sender) {
			currentAt = lackedAt
		}
	}
	return currentAt
}

func (s *Session) isAttached() bool { return s.server.findAttached(s.member) == s }

func (s *Session) handleAttach(now monotonic.Time, attach wire.Attach) {
	isRepeated := s.isAttached()
	if !isRepeated && s.checkInbox(attach.Resolved) {
		return
	}
	s.uploads.CancelAll()
	s.dropResults()
	s.server.setAttached(s.member, s)
	s.witnessAttach(attach.Resolved)
	s.fallback = attach.GetFallback()
	s.baseState = offeredState{} // The device may have dropped the offer of the base.
	s.attachedAt, s.lostSafety = now, attach.ListLostSafety()
	s.hasLostMessages = isRepeated || len(s.lostSafety) > 0
	s.senders.isUnlimited, s.skipsClaimed, s.hasRepeatedAttach = attach.IsPartial(), attach.IsPartial(), isRepeated
	resolved := make(map[*cursor]message.Serial, len(attach.Resolved))
	for _, id := range attach.Resolved {
		if progress := s.findReportedCursor(id.Sender); progress != nil {
			resolved[progress] = id.Serial
			s.senders.addSender(progress, id.Serial)
		}
	}
	for _, known := range s.server.streamList {
		s.bindCursor(known)
	}
	for _, progress := range s.cursorList {
		// A device attaches again when it has lost messages, so its earlier receipts no longer show what it holds.
		if isRepeated {
			progress.resolved = message.Serial{}
		}
		progress.markResolved(resolved[progress])
		progress.restartAfter(resolved[progress], s.member)
		s.scheduleCursor(now, progress)
	}
	s.noteAttachedPayloads()
}

func (s *Session) getCursor(sender message.Sender) *cursor {
	progress := s.cursors[sender]
	if progress == nil {
		progress = &cursor{sender: sender, stream: s.server.streams[sender], queuedClass: notQueued}
		s.cursors[sender] = progress
		s.cursorList = append(s.cursorList, progress)
	}
	return progress
}

// findReportedCursor is getCursor for a sender that the device names. It returns nil if there are too many unknown ones.
func (s *Session) findReportedCursor(sender message.Sender) *cursor {
	if s.server.streams[sender] == nil && len(s.cursors) >= len(s.server.streams)+maxReportedSenders && !s.server.summaries.namesSender(sender) {
		return s.cursors[sender]
	}
	return s.getCursor(sender)
}

// bindCursor returns the cursor in senderStream, or nil if the device has not named the sender and was never its target.
func (s *Session) bindCursor(senderStream *stream) *cursor {
	if s.cursors[senderStream.sender] == nil && !senderStream.hasTargeted(s.member) {
		return nil
	}
	progress := s.getCursor(senderStream.sender)
	progress.stream = senderStream
	return progress
}

// openCursors resumes delivery from a feed that was just loaded.
func (s *Session) openCursors(now monotonic.Time, feedOrigin *origin) {
	for _, known := range s.server.streamList {
		if known.origin != feedOrigin || !s.isAttached() {
			continue
		}
		if progress := s.bindCursor(known); progress != nil {
			progress.restartAfter(progress.sent, s.member)
			s.scheduleCursor(now, progress)
		}
	}
}

// closeCursors stops delivery from a feed that was just unloaded. A device
// with unresolved offers from it reconnects, because it may be waiting for payloads.
func (s *Session) closeCursors(now monotonic.Time, originSite string) {
	for _, progress := range s.cursorList {
		if progress.sender.Site() == originSite {
			if progress.unresolved.Len() > 0 {
				s.connection.Close(now, "the feed from site "+originSite+" restarted")
			}
			progress.restartAfter(progress.sent, s.member)
		}
	}
}

func (s *Session) handlePublish(now monotonic.Time, senderStream *stream, newEntry entry, holds holdRange) {
	progress := s.getCursor(senderStream.sender)
	progress.stream = senderStream
	if !newEntry.serial.After(progress.sent) {
		return
	}
	progress.noteTargeted(newEntry, s.member)
	if !progress.next.exists() {
		progress.next = newEntry
	}
	s.cancelSupersededUploads(now, progress)
	if newEntry.priority == message.Safety {
		s.promoteSender(progress)
	}
	s.nextBurst.joinGroup(newEntry.Targets)
	s.queueCursor(now, progress)
	switch {
	case progress.queuedClass == notQueued:
	case holds.isImmediate:
		s.connection.Wake(progress.queuedClass)
	case s.isInBurst:
		s.startBurst()
	default:
		s.server.scheduler.addOffer(now, s, holds, newEntry.header.Size)
	}
}

// promoteSender raises the payloads for which a new safety message of progress waits, also the chunks that the link already holds.
func (s *Session) promoteSender(progress *cursor) {
	s.uploads.Promote(progress.sender)
	if sink, isLink := s.connection.(chunkSink); isLink && progress.latestBulkChunks.After(progress.resolved) {
		sink.PromoteChunks()
	}
	progress.latestBulkChunks = message.Serial{}
}

func (s *Session) handleExpiry(now monotonic.Time, id message.ID) {
	if s.uploads.Cancel(func(upload *transfer.Upload) bool { return upload.ID == id }) && !s.withdrawMessage(s.cursors[id.Sender], id.Serial) {
		s.offerAgain(now, s.cursors[id.Sender])
	}
}

// replaceExpiredOffers sends a gap, once, for each expired offer that has blocked its sender
// since the last call. The device has its payload, but perhaps no verdict of a decoder.
func (s *Session) replaceExpiredOffers(now monotonic.Time) {
	for _, progress := range s.cursorList {
		if progress.unresolved.Len() == 0 || progress.stream == nil || progress.stream.origin == nil {
			continue
		}
		if oldest := progress.unresolved.Items()[0]; oldest != progress.stalledOffer {
			progress.stalledOffer, progress.stalledCount = oldest, 0
		}
		if offered := progress.stream.findEntry(progress.stalledOffer); offered != nil && !progress.isWithdrawn(*offered) {
			continue
		}
		progress.stalledCount++
		if progress.stalledCount == 2 {
			s.offerAgain(now, progress)
		}
	}
}

// offerAgain repeats the unresolved offers of a sender, so that an expired one becomes a gap.
func (s *Session) offerAgain(now monotonic.Time, progress *cursor) {
	if progress.sent.After(progress.resolved) {
		progress.restartAfter(progress.resolved, s.member)
		s.scheduleCursor(now, progress)
	}
}

func (s *Session) handleWant(now monotonic.Time, want wire.Want) error {
	if len(want.Ranges) == 0 {
		return s.uploads.Start(&transfer.Upload{Transfer: want.Transfer})
	}
	upload, err := s.prepareUpload(now, want)
	if upload == nil {
		return err
	}
	return s.uploads.Start(upload)
}

// prepareUpload returns nil if the device gets no payload for want.
func (s *Session) prepareUpload(now monotonic.Time, want wire.Want) (*transfer.Upload, error) {
	if !s.isAttached() {
		return nil, nil
	}
	if want.ID.Sender == s.server.stateSender {
		s.baseState = offeredState{} // The device could not read a delta, and so cannot read the next.
	}
	progress := s.cursors[want.ID.Sender]
	var requested *entry
	if progress != nil && progress.stream != nil {
		requested = progress.stream.findEntry(want.ID.Serial)
		if (requested == nil || progress.isWithdrawn(*requested)) && s.withdrawMessage(progress, want.ID.Serial) {
			return nil, nil
		}
	}
	if requested == nil && progress != nil && !want.ID.Serial.After(progress.resolved) {
		return nil, nil // The device knows the message from another relay, and repeats the Want.
	}
	if requested == nil || !requested.Targets.Contains(s.member) {
		return nil, fmt.Errorf("message %s is not known to target this device", want.ID)
	}
	if progress.isWithdrawn(*requested) {
		s.offerAgain(now, progress)
		return nil, nil
	}
	loaded, isReadable := s.server.loadEntry(progress.stream, *requested)
	if !isReadable {
		return nil, fmt.Errorf("the header of message %s is unreadable", want.ID)
	}
	if loaded.header.Size > maxInlineBytes {
		s.connection.SetPatchLate(s.recordPatchRequest(now, loaded.arrivedAt) || loaded.isBacklog(now))
	}
	class := progress.getChunkClass(loaded)
	progress.noteChunks(loaded.serial, class)
	return &transfer.Upload{
		Transfer: want.Transfer, Blob: loaded.blob, Key: progress.stream.origin.key, Class: class, Ranges: want.Ranges, ID: want.ID,
		ArrivedAt: loaded.arrivedAt,
	}, nil
}

func (s *Session) handleReceipt(now monotonic.Time, class link.Class, report wire.Receipt) error {
	// One link belongs to one start of the device, so its incarnation holds for the earlier claims too.
	s.nameStart(now, report.Incarnation)
	s.noteStart()
	s.hasUnregisteredClaims = s.hasUnregisteredClaims || report.Incarnation == 0
	if s.hasUnregisteredClaims && s.checkInbox(s.uncheckedPositions) {
		return nil
	}
	for i := range report.Claims {
		claim := &report.Claims[i]
		progress := s.findReportedCursor(claim.Sender)
		if progress == nil {
			continue // The device repeats the claim when it is offered a message of that sender.
		}
		s.senders.addSender(progress, claim.End())
		isUrgent := claim.End().After(progress.resolved) && progress.latestUrgent.After(progress.resolved)
		progress.markResolved(claim.End())
		if claim.Sender == s.server.payloadSender {
			s.notePayloadClaim(progress, claim, class == link.Control)
		}
		if s.skipsClaimed && (class == link.Control || !s.hasRepeatedAttach) && claim.End().After(progress.sent) {
			progress.restartAfter(claim.End(), s.member) // The Attach omitted the sender.
		}
		s.scheduleCursor(now, progress)
		if claim.Outcome != receipt.Skipped {
			s.storeClaim(progress, claim)
			s.reportCheckedClaim(now, claim, isUrgent)
		} else {
			s.reportWithheldReceipt(now, progress, claim.End())
		}
	}
	if lateness, isConfirmed := s.timer.stopIfConfirmed(now); isConfirmed {
		s.server.scheduler.congestion.addSample(now, lateness)
	}
	return nil
}

func (s *Session) handleRegister(now monotonic.Time, request wire.Register) {
	if s.isRegistering {
		return
	}
	s.isRegistering, s.hasAskedToRegister = true, true
	var resolved []message.ID
	for _, progress := range s.cursorList {
		if progress.sender.Site() == s.server.config.Site {
			resolved = append(resolved, message.ID{Sender: progress.sender, Serial: progress.resolved})
		}
	}
	registration := Registration{Register: request, Member: s.member, Capabilities: s.connection.Capabilities(), Resolved: resolved}
	s.cancelRegistration = s.server.config.Upstream.Register(now, registration,
		func(result wire.Registered) {
			s.isRegistering = false
			if result.Accepted {
				s.nameStart(s.server.now, result.Incarnation) // A late answer is no evidence that the start still runs.
			}
			s.connection.Send(link.Control, result.Append(nil))
		})
}

// recordPatchRequest reports whether a large payload queues behind older ones or was interrupted by a change of the relay, so that the device is falling behind.
func (s *Session) recordPatchRequest(now, arrivedAt monotonic.Time) (isLate bool) {
	isQueued := s.uploads.HasLargePayload()
	if !isQueued || arrivedAt < s.patchesSince {
		s.patchesSince = arrivedAt
	}
	return isQueued && now.Sub(s.patchesSince) >= latePatchAge || s.patchesSince < s.attachedAt
}
