package inbox

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const (
	// idleModelSenderCount makes a checkpoint exceed minBaseBytes. Only busySenderCount of them get further messages.
	idleModelSenderCount, busySenderCount = 300, 4
	// sequenceStride makes the sequences sparse.
	sequenceStride = 2
)

// idleModel is a relay, and an application that stores its cursor before each commit, which has only the changed sender.
type idleModel struct {
	*fixture
	random *rand.Rand
	// published and offered are the last sequences, and durable has those of the commits that were reported as durable.
	published, offered, durable map[message.Sender]uint64
	cursor                      Cursor
	// firstOmitted has the sequence that a skip cannot pass, until a later entry is handled or the application subscribes after it.
	firstOmitted map[message.Sender]uint64
	// isHandled has each entry that the application has got, and isApplied each that a claim has covered.
	isHandled, isApplied map[message.ID]bool
}

func (m *idleModel) offerMessages(sender message.Sender) {
	for ; m.offered[sender] < m.published[sender]; m.offered[sender] += sequenceStride {
		m.sendMessage(encodeOffer(newOffer(sender, m.offered[sender], m.offered[sender]+sequenceStride, 1)))
	}
}

// resumeOffers follows an Attach.
func (m *idleModel) resumeOffers() {
	for index := range busySenderCount {
		sender := getLongSender(index)
		m.offered[sender] = m.inbox.streams.bySender[sender].getConfirmed().Sequence
		m.offerMessages(sender)
	}
}

func (m *idleModel) commitSenders(cursor Cursor) {
	deadline, positions := m.Advance(m.Now), map[message.Sender]uint64{}
	jobCount, claimCount := len(m.Jobs), len(m.claims)
	for sender, ranges := range cursor {
		positions[sender] = ranges.GetPosition().Sequence
		if omitted := m.firstOmitted[sender]; omitted > 0 {
			positions[sender] = omitted - sequenceStride
		}
	}
	needsAdvance := m.inbox.Commit(m.Now, cursor, nil, func(_ monotonic.Time, err error) {
		if err == nil {
			maps.Copy(m.durable, positions)
		}
	})
	if !needsAdvance && (m.Advance(m.Now) < deadline || len(m.Jobs) != jobCount || len(m.claims) != claimCount) {
		m.t.Fatal("Commit returned needsAdvance=false, but Advance had new work")
	}
	m.inbox.SummarizeCursor(cursor)
	maps.Copy(m.cursor, cursor)
}

// handleEntry handles, skips or omits the next entry, and reports whether there was one.
func (m *idleModel) handleEntry() bool {
	next, found := m.inbox.Next()
	if !found {
		return false
	}
	id, stated := next.ID(), next.GetRange()
	if _, isRepeated := m.isHandled[id]; isRepeated && !id.Serial.After(m.cursor[id.Sender].GetPosition()) || next.Gap != nil {
		m.t.Fatalf("%v is repeated or a gap notice", id)
	}
	choice := m.random.IntN(8)
	if m.isHandled[id] = choice > 1; choice == 0 {
		m.firstOmitted[id.Sender] = cmp.Or(m.firstOmitted[id.Sender], id.Serial.Sequence)
		return true
	} else if choice == 1 {
		stated.Disposition = Skipped
	} else {
		delete(m.firstOmitted, id.Sender)
	}
	m.commitSenders(Cursor{id.Sender: m.cursor[id.Sender].Add(stated)})
	return true
}

func (m *idleModel) checkClaims() {
	for _, claim := range m.claims {
		for sequence := claim.First; claim.Outcome == receipt.Applied && sequence <= claim.Last; sequence++ {
			id := message.ID{Sender: claim.Sender, Serial: newSerial(sequence)}
			if isHandled, isKnown := m.isHandled[id]; isKnown && !isHandled {
				m.t.Fatalf("%v is applied, but the application has skipped or omitted it", id)
			}
			m.isApplied[id] = true
		}
	}
	m.claims = nil
}

func (m *idleModel) cutPower() {
	m.fixture = openWithoutSubscriber(m.t, m.fs.Crash(storetest.NewRandom(m.random.Uint64())))
	committed, _ := m.inbox.GetCommitted()
	for sender, sequence := range m.durable {
		if actual := committed[sender].GetPosition().Sequence; actual < sequence {
			m.t.Fatalf("%s is committed through %d, expected the durable %d", sender, actual, sequence)
		}
	}
	m.inbox.Subscribe(m.cursor)
	clear(m.firstOmitted)
	m.commitSenders(maps.Clone(m.cursor))
	m.resumeOffers()
}

func (m *idleModel) runStep() {
	switch action := m.random.IntN(100); {
	case action < 20:
		sender := getLongSender(m.random.IntN(busySenderCount))
		m.published[sender] += sequenceStride * (1 + m.random.Uint64N(4))
		m.offerMessages(sender)
	case action < 50:
		for count := m.random.IntN(6); count > 0 && m.handleEntry(); count-- {
		}
	case action < 70: // The jobs stay in progress.
		m.Now = m.Now.Add(time.Duration(m.random.Int64N(int64(commitDelay))))
		m.Advance(m.Now)
	case action < 85 && len(m.Jobs) > 0:
		m.RunJob(0)
	case action < 93:
		m.RunFor(time.Duration(m.random.Int64N(int64(4 * commitDelay))))
	case action < 95:
		m.fs.SetSyncError(errors.New("sync failed"))
		m.RunFor(2 * commitDelay)
		m.fs.SetSyncError(nil)
	case action < 98: // The relay has lost the last claims.
		m.inbox.Detach()
		m.RunFor(2 * commitDelay)
		m.inbox.Attach(m.Now, m.receiveMessage)
		m.resumeOffers()
	default:
		m.cutPower()
	}
}

// Commits, syncs in progress, failed syncs, new relays and power cuts interleave while senders become idle and active.
func TestIdleSendersLoseNoCommitAndNoAppliedClaim(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, cursor := openInboxWithSenders(t, idleModelSenderCount)
			m := &idleModel{
				fixture: f, random: rand.New(storetest.NewRandom(seed)), cursor: cursor, published: map[message.Sender]uint64{},
				offered: map[message.Sender]uint64{}, durable: map[message.Sender]uint64{}, isHandled: map[message.ID]bool{}, isApplied: map[message.ID]bool{},
				firstOmitted: map[message.Sender]uint64{},
			}
			for sender := range cursor {
				m.published[sender], m.offered[sender], m.durable[sender] = 1, 1, 1
			}
			m.inbox.Subscribe(cursor)
			for range 600 {
				m.runStep()
				m.checkClaims()
			}
			m.RunFor(time.Minute)
			m.inbox.Attach(m.Now, m.receiveMessage)
			m.resumeOffers()
			for m.RunFor(time.Minute); m.handleEntry(); {
			}
			m.RunFor(time.Minute)
			m.checkClaims()
			for index := range busySenderCount {
				sender := getLongSender(index)
				for sequence := uint64(1 + sequenceStride); sequence <= m.published[sender]; sequence += sequenceStride {
					id := message.ID{Sender: sender, Serial: newSerial(sequence)}
					if isHandled, isKnown := m.isHandled[id]; !isKnown || isHandled != m.isApplied[id] {
						t.Errorf("%v: handed over=%t, handled=%t, applied=%t", id, isKnown, isHandled, m.isApplied[id])
					}
				}
			}
		})
	}
}
