package fsm

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// archiveAll archives every message that can be.
func (f *fixture) archiveAll(pageLength int) {
	order := &messages.Archival{PageLength: pageLength}
	for _, e := range f.Entries {
		order.Numbers = append(order.Numbers, e.Number)
	}
	f.stampAndApply(&Command{Archival: order})
}

// reloadSnapshot replaces the state by one that is read from its snapshot.
func (f *fixture) reloadSnapshot() {
	decoded, err := f.decodeSnapshot(ledgertest.SerializeView(f.t, f.CaptureSnapshot()), &messages.View{})
	if err != nil {
		f.t.Fatalf("restore: %v", err)
	}
	f.TransferPayloads(decoded)
	f.State = decoded.FinishRestore()
	f.CountReferences(len(f.Archive.Pages), nil)
}

// modelMessage is a message in a model of the ledger that stores the state of every target.
type modelMessage struct {
	id                  message.ID
	request             *protocol.Publish
	peers               map[peerKey]*protocol.Peer
	thresholdCount      int
	dueAt, expiredAt    time.Duration
	isExpired, isPurged bool
}

func (m *modelMessage) refusePending(reason protocol.Reason, detail string, isSelected func(peerKey) bool) {
	for key, peer := range m.peers {
		if peer.State == protocol.PeerPending && isSelected(key) {
			peer.State, peer.Reason, peer.Detail = protocol.PeerRefused, reason, detail
		}
	}
}

func (m *modelMessage) expire(now time.Duration) {
	if !m.isExpired {
		m.isExpired, m.expiredAt = true, now
		m.refusePending(protocol.ReasonExpired, "", func(peerKey) bool { return true })
	}
}

func (m *modelMessage) applyFact(siteName string, fact *receipt.Fact) {
	isClaiming := func(key peerKey) bool { return key.site == siteName && fact.Members.Contains(key.index) }
	if serial := m.id.Serial; m.id.Sender != fact.Sender || serial.Epoch != fact.Epoch || serial.Sequence < fact.First || serial.Sequence > fact.Last {
		return
	}
	if fact.Outcome == receipt.Refused {
		m.refusePending(protocol.ReasonVersion, fact.Detail, isClaiming)
		return
	}
	for key, peer := range m.peers {
		switch {
		case !isClaiming(key):
		case peer.State != protocol.PeerRefused:
			peer.State, peer.Applied = protocol.PeerDelivered, peer.Applied || fact.Outcome == receipt.Applied
		case peer.Reason == protocol.ReasonExpired:
			peer.LateReceipt = true
		}
	}
}

func (m *modelMessage) getOutcome() protocol.Outcome {
	counts := map[protocol.PeerState]int{}
	for _, peer := range m.peers {
		if peer.Required {
			counts[peer.State]++
		}
	}
	switch {
	case counts[protocol.PeerDelivered] >= m.thresholdCount:
		return protocol.OutcomeComplete
	case counts[protocol.PeerDelivered]+counts[protocol.PeerPending] < m.thresholdCount:
		return protocol.OutcomeFailed
	}
	return protocol.OutcomePending
}

// archiveModel gives the same commands to the model, to a ledger that archives, and to one that never does.
type archiveModel struct {
	archiving, plain *fixture
	messages         []*modelMessage
	// hasDelayedStep means that time has passed during an unfinished removal, whose further events have the time of their step.
	hasDelayedStep bool
}

var modelSenders = []message.Sender{ledgertest.TestSender, "s00/notices"}

func (m *archiveModel) applyToBoth(step func(*fixture)) {
	step(m.plain)
	step(m.archiving)
}

func (m *archiveModel) drawMessage(t *rapid.T) *modelMessage {
	if len(m.messages) == 0 {
		t.Skip()
	}
	return m.messages[len(m.messages)-1-rapid.IntRange(0, len(m.messages)-1).Draw(t, "message")]
}

func (m *archiveModel) Publish(t *rapid.T) {
	template := ledgertest.NewPublish(rapid.SampledFrom([]string{"class=robot", "site=s01,class=robot", "site=s00,zone=z0", "site=s00,zone=z1"}).Draw(t, "to"), ledgertest.MakeAnswerAdder(m.plain.SiteTable))
	template.Sender, template.Subject = rapid.SampledFrom(modelSenders).Draw(t, "sender"), rapid.SampledFrom([]string{"", "z0", "other"}).Draw(t, "subject")
	template.Priority, template.Retention = message.Priority(rapid.IntRange(0, 2).Draw(t, "priority")), time.Duration(rapid.IntRange(1, 30).Draw(t, "minutes"))*time.Minute
	template.Threshold = rapid.SampledFrom([]protocol.Threshold{{}, {Count: 1}, {PartsPerMillion: 300_000}}).Draw(t, "threshold")
	for range rapid.IntRange(1, 4).Draw(t, "count") {
		added := &modelMessage{request: new(*template), peers: map[peerKey]*protocol.Peer{}, dueAt: m.plain.elapsed + template.Retention}
		added.request.IdempotencyKey = fmt.Sprint(len(m.messages))
		var outcome Result
		m.applyToBoth(func(f *fixture) { outcome = f.submitRequest(&protocol.Request{Operation: added.request}) })
		if outcome.Err != nil {
			return
		}
		added.id, added.thresholdCount = outcome.Entry.GetID(), int(outcome.Entry.ThresholdCount)
		for _, d := range outcome.Entry.AllDeliveries {
			for index := range d.Record.Targets.All() {
				added.peers[peerKey{d.Site.Name, index}] = &protocol.Peer{Site: d.Site.Name, Index: index, Required: d.Record.Required.Contains(index)}
			}
		}
		m.messages = append(m.messages, added)
	}
}

func (m *archiveModel) Confirm(t *rapid.T) {
	last := m.drawMessage(t).id
	for range rapid.IntRange(1, 3).Draw(t, "count") {
		fact := drawFact(t, last.Serial.Sequence, receipt.Delivered, receipt.Applied, receipt.Refused)
		fact.Sender, fact.Epoch, fact.Last = last.Sender, last.Serial.Epoch, last.Serial.Sequence
		if fact.Outcome == receipt.Refused {
			fact.Detail = rapid.SampledFrom([]string{"a", "b"}).Draw(t, "detail")
		}
		siteName := rapid.SampledFrom([]string{"s00", "s01", "s02"}).Draw(t, "site")
		m.applyToBoth(func(f *fixture) { f.mergeFacts(siteName, fact) })
		for _, known := range m.messages {
			known.applyFact(siteName, &fact)
		}
	}
}

func (m *archiveModel) AdvanceTime(t *rapid.T) {
	duration := time.Duration(rapid.IntRange(1, 12).Draw(t, "minutes")) * time.Minute
	m.hasDelayedStep = len(m.archiving.UnfinishedRemovals) > 0
	m.applyToBoth(func(f *fixture) { f.advanceTime(duration) })
	for _, known := range m.messages {
		if known.dueAt <= m.plain.elapsed {
			known.expire(m.plain.elapsed)
		}
		known.isPurged = known.isExpired && known.expiredAt < m.plain.elapsed-m.plain.limits.History
	}
}

func (m *archiveModel) ChangeByOperator(t *rapid.T) {
	known := m.drawMessage(t)
	switch rapid.IntRange(0, 3).Draw(t, "kind") {
	case 0:
		m.applyToBoth(func(f *fixture) { f.submitRequest(&protocol.Request{Operation: &protocol.Expire{ID: known.id}}) })
		known.expire(m.plain.elapsed)
	case 1:
		if !known.isPurged {
			m.applyToBoth(func(f *fixture) {
				ledgertest.ExpectEqual(t, "repeated publish", known.id, f.mustPublish(known.request))
			})
		}
	case 2:
		m.applyToBoth(func(f *fixture) { f.History.ElectionCount++ })
	default:
		robot := rapid.IntRange(0, 1).Draw(t, "robot")
		m.applyToBoth(func(f *fixture) {
			f.submitRequest(&protocol.Request{Operation: &protocol.Remove{Name: fmt.Sprint("s00-robot-", robot)}})
		})
		for _, known := range m.messages {
			known.refusePending(protocol.ReasonRemoved, "", func(key peerKey) bool { return key == peerKey{"s00", ledgertest.AllRobots[robot]} })
		}
	}
}

func (m *archiveModel) ContinueRemovals(*rapid.T) {
	m.applyToBoth(func(f *fixture) { f.stampAndApply(&Command{ContinuesRemovals: true}) })
}

func (m *archiveModel) Archive(t *rapid.T) {
	order := &messages.Archival{PageLength: rapid.IntRange(1, 6).Draw(t, "page length")}
	for _, e := range m.archiving.Entries {
		if rapid.IntRange(0, 4).Draw(t, "skip") < 4 {
			order.Numbers = append(order.Numbers, e.Number)
		}
	}
	m.plain.stampAndApply(&Command{})
	m.archiving.stampAndApply(&Command{Archival: order})
	if rapid.Bool().Draw(t, "reloads") {
		before := ledgertest.SerializeView(t, m.archiving.CaptureSnapshot())
		m.archiving.reloadSnapshot()
		ledgertest.ExpectEqual(t, "snapshot of the restored state", true, bytes.Equal(before, ledgertest.SerializeView(t, m.archiving.CaptureSnapshot())))
	}
}

func (m *archiveModel) Check(t *rapid.T) {
	for _, expected := range m.messages {
		m.checkMessage(t, expected)
	}
	m.checkPendingMessages(t)
	// The audit events and the statistics follow the steps of a removal. Everything else is equal at once.
	hasUnfinishedRemoval := len(m.archiving.UnfinishedRemovals) > 0
	if m.hasDelayedStep {
		m.plain.LastFailedAt = m.archiving.LastFailedAt
		m.applyToBoth(func(f *fixture) { f.payloads.receiptEvents = omitEventTimes(f.payloads.receiptEvents) })
		m.hasDelayedStep = hasUnfinishedRemoval
	}
	describe := func(f *fixture) (text []string) {
		text = append(text, fmt.Sprint(f.CountMessages(), f.CountRetainedMessages(), f.GetRetainedBytes(), f.SubjectCount))
		if !hasUnfinishedRemoval {
			text = append(text, fmt.Sprint(f.ComputeMessageStatistics(ledgertime.Wall(f.elapsed+time.Hour)), f.payloads))
		}
		for _, query := range []protocol.ListQuery{{Limit: 3}, {Sender: ledgertest.TestSender, Before: 9}, {Outcome: new(protocol.OutcomePending), Peer: "s00-robot-1"}} {
			list, _ := f.ListMessages(&query)
			text = append(text, fmt.Sprintf("%x", protocol.EncodeCBOR(&list.Messages)))
		}
		for _, target := range f.Sites {
			text = append(text, describeFeedContent(target.Feed))
		}
		return text
	}
	ledgertest.ExpectEqual(t, "totals, audit events, lists and feeds", describe(m.plain), describe(m.archiving))
	if a := &m.archiving.Archive; a.Totals.MessageCount == 0 {
		ledgertest.ExpectEqual(t, "pages, keys and runs of an empty archive", []int{0, 0, 0}, []int{len(a.Pages), a.Numbers.Len(), a.RunCount})
	}
}

var eventTimePattern = regexp.MustCompile(` \d+\n$`)

func omitEventTimes(events map[string]int) map[string]int {
	untimed := map[string]int{}
	for event, count := range events {
		untimed[eventTimePattern.ReplaceAllString(event, "")] += count
	}
	return untimed
}

func (m *archiveModel) checkMessage(t *rapid.T, expected *modelMessage) {
	list, err := m.archiving.ListPeers(&protocol.PeersQuery{ID: expected.id})
	if isGone := err != nil && err.Code == protocol.Gone; isGone != expected.isPurged || err == nil && len(list.Peers) != len(expected.peers) {
		t.Fatalf("message %s has the peers %v and the error %v, expected %+v", expected.id, list, err, expected)
	}
	if expected.isPurged {
		return
	}
	for _, peer := range list.Peers {
		peer.Name, peer.BlockedBy = "", nil
		if modeled := expected.peers[peerKey{peer.Site, peer.Index}]; peer != *modeled {
			t.Fatalf("message %s has the peer %+v, expected %+v", expected.id, peer, *modeled)
		}
	}
	if actual := m.archiving.mustGetStatus(expected.id).Outcome; actual != expected.getOutcome() {
		t.Fatalf("message %s is %s, expected %s", expected.id, actual, expected.getOutcome())
	}
	describe := func(f *fixture) *protocol.Response {
		described := &protocol.Response{Status: f.mustGetStatus(expected.id)}
		described.Clearance, _ = f.readLateClearance(&protocol.ClearanceQuery{ID: expected.id, Zone: "z0"}, ledgertime.Upper(f.elapsed))
		// Beyond their bounds, the searches for blockers end with different ones.
		if len(m.archiving.Senders[expected.id.Sender].Spans) > messages.MaxBlockerPageCount || len(described.Status.BlockedBy) == messages.MaxBlockerCount {
			described.Status.BlockedBy = nil
		} else {
			described.Peers, _ = f.ListPeers(&protocol.PeersQuery{ID: expected.id})
		}
		return described
	}
	if plain, archiving := describe(m.plain), describe(m.archiving); !bytes.Equal(protocol.EncodeResponse(plain), protocol.EncodeResponse(archiving)) {
		ledgertest.ExpectEqual(t, "reads", plain, archiving)
	}
}

// describeFeedContent omits the order of Expire records.
func describeFeedContent(source *feed.Feed) string {
	var published []string
	isExpired, tombstones := map[string]bool{}, map[string]message.Serial{}
	for records := source.GetRecordsAfter(0); len(records) > 0; records = source.GetRecordsAfter(records[len(records)-1].Position) {
		for _, record := range records {
			switch record.Kind {
			case feed.Publish:
				published = append(published, fmt.Sprint(record.Header.Expand(), *record.Audience))
			case feed.Expire:
				isExpired[source.FindRecord(record.Reference).Header.GetID().String()] = true
			case feed.Purge:
			}
		}
	}
	for _, name := range modelSenders {
		for _, robot := range ledgertest.AllRobots {
			tombstones[fmt.Sprint(name, robot)] = source.Base.FindLastPurged(name, robot)
		}
	}
	return fmt.Sprint(published, isExpired, tombstones)
}

func TestArchivingChangesNoAnswer(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		model := &archiveModel{archiving: newMultiSiteFixture(t, 3), plain: newMultiSiteFixture(t, 3)}
		model.archiving.limits.MessageCacheBytes = rapid.SampledFrom([]uint64{1, 8 << 10, 1 << 20}).Draw(t, "cache bytes")
		model.archiving.reloadSnapshot()
		model.applyToBoth(func(f *fixture) { f.payloads.receiptEvents = map[string]int{} })
		t.Repeat(rapid.StateMachineActions(model))
		for len(model.archiving.UnfinishedRemovals) > 0 {
			model.ContinueRemovals(t)
		}
		model.Check(t)
	})
}

func TestRemovalDecidesEveryArchivedMessageAtOnceAndVisitsFewPagesInEachCommand(t *testing.T) {
	const messageCount, pageLength = 2000, 16
	f := newFixture(t)
	var last message.ID
	for range messageCount {
		last = f.mustPublish(ledgertest.NewPublish("name=s00-robot-0"))
	}
	f.advanceTime(time.Second)
	f.archiveAll(pageLength)
	firstEventNumber := f.AuditHead.Number
	for command := (&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0"}}); command != nil || len(f.UnfinishedRemovals) > 0; command = nil {
		previous := f.AuditHead.Number
		if command != nil {
			f.mustSubmit(command)
		} else {
			f.stampAndApply(&Command{ContinuesRemovals: true})
		}
		if count := f.AuditHead.Number - previous; count > messages.MaxRemovalPageCount*pageLength+1 {
			t.Fatalf("one command has recorded %d events", count)
		}
		f.reloadSnapshot()
		pending, _ := f.ListMessages(&protocol.ListQuery{Outcome: new(protocol.OutcomePending)})
		ledgertest.ExpectEqual(t, "pending messages", 0, len(pending.Messages))
		ledgertest.ExpectEqual(t, "outcome of the last message", protocol.OutcomeFailed, f.mustGetStatus(last).Outcome)
	}
	ledgertest.ExpectEqual(t, "events of the removal and the outcomes", messageCount+1, int(f.AuditHead.Number-firstEventNumber))
}

func TestAbsentDeviceCostsRunsAndItsReturnReadsNoPage(t *testing.T) {
	const messageCount, siteCount = 2000, 3
	f := newMultiSiteFixture(t, siteCount)
	var last message.ID
	for i := range messageCount {
		last = f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) {
			p.Threshold, p.Retention = protocol.Threshold{Count: 1}, time.Duration(1+i%2)*time.Hour
		},
			ledgertest.MakeAnswerAdder(f.SiteTable)))
	}
	for _, target := range f.Sites {
		f.mergeFacts(target.Name, ledgertest.NewFact(last, receipt.Applied, 0, ledgertest.Robot1, ledgertest.Robot2, ledgertest.Robot3))
	}
	f.archiveAll(64)
	f.advanceTime(time.Hour)
	ledgertest.ExpectEqual(t, "recent messages, and runs of retained and expired ones", []int{0, 2 * siteCount}, []int{len(f.Entries), f.Archive.RunCount})

	f.reloadSnapshot()
	pages := maps.Clone(f.pages)
	clear(f.pages)
	f.mergeFacts("s01", ledgertest.NewFact(last, receipt.Delivered, 0, ledgertest.Robot0))
	f.mustSubmit(&protocol.Request{Nonce: 1, Operation: ledgertest.NewClosure("z0")})
	maps.Copy(f.pages, pages)
	ledgertest.ExpectEqual(t, "state after the return", protocol.PeerDelivered, f.mustGetPeer(last, "s01-robot-0").State)
}

func TestMessageThatCanClearAZoneIsNotArchived(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	undeclared := ledgertest.NewClosure("z0")
	undeclared.Subject = "z9"
	ids := []message.ID{f.mustPublish(ledgertest.NewClosure("z0")), f.mustPublish(ledgertest.NewClosure("z0")), f.mustPublish(undeclared)}
	f.archiveAll(4)
	for i, expected := range []messages.Location{messages.InArchive, messages.InMemory, messages.InMemory} {
		ledgertest.ExpectEqual(t, "location", expected, f.mustFind(ids[i]).Progress.Location)
	}
}

// The model has no unresolved sites, backlogs, registrations or positions.
func TestArchivingChangesNoStatusBesideBacklogs(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		archiving, plain := newMultiSiteFixture(t, 3), newMultiSiteFixture(t, 3)
		for range 60 {
			step := drawStep(t, plain.LastNumber)
			step(plain)
			step(archiving)
			plain.stampAndApply(&Command{})
			archiving.archiveAll(2)
		}
		archiving.reloadSnapshot()
		ledgertest.ExpectEqual(t, "messages and payloads", fmt.Sprint(plain.CountMessages(), plain.payloads), fmt.Sprint(archiving.CountMessages(), archiving.payloads))
		for _, e := range plain.Entries {
			expected, actual := plain.GetStatus(e), archiving.mustGetStatus(e.GetID())
			expected.BlockedBy, actual.BlockedBy = nil, nil
			ledgertest.ExpectEqual(t, "status", fmt.Sprint(expected), fmt.Sprint(actual))
		}
	})
}

func TestDistinctSubjectsOfArchivedMessagesCountTowardTheMemoryLimit(t *testing.T) {
	var estimates [2]uint64
	for subjectStep := range estimates {
		f := newMultiSiteFixture(t, 1)
		for i := range 100 {
			f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Subject = fmt.Sprint(i * subjectStep) }))
		}
		f.archiveAll(4)
		estimates[subjectStep] = f.EstimateMemory()
	}
	ledgertest.ExpectEqual(t, "distinct subjects take more memory", true, estimates[1] > estimates[0])
}

func TestLeaseRecordsDoNotPurgeTheRecentPartOfALongFeed(t *testing.T) {
	const messageCount = 8 * messages.KeptLeaseRecordCount
	f := newFixture(t)
	for range messageCount {
		f.mustPublish(ledgertest.NewPublish("site=s00"))
	}
	f.SetSiteHold(true)
	if own := f.Own.Feed; own.Base.PurgedThrough == 0 || own.Head()-own.Base.PurgedThrough < messageCount/4 {
		t.Errorf("the feed is purged through %d of %d, expected a purge that keeps a quarter", own.Base.PurgedThrough, own.Head())
	}
}
