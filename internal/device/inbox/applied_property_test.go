package inbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// statementModel plays a relay, and a truthful application that stores its cursor outside the inbox.
type statementModel struct {
	*fixture
	source *rand.ChaCha8
	random *rand.Rand
	// history has the messages that target the device, in order. Other devices' sequences lie between them.
	history []*wire.Offer
	cursor  Ranges
	// backups and cursorBackups are what a restore can return to.
	backups       []*store.MemFS
	cursorBackups []Ranges
	// isHandled is the truth, and isApplied what the inbox has claimed.
	isHandled, isApplied map[message.Serial]bool
}

func newStatementModel(t *testing.T, seed uint64) *statementModel {
	source := storetest.NewRandom(seed)
	return &statementModel{
		fixture: openInbox(t, store.NewMemFS()), source: source, random: rand.New(source),
		isHandled: map[message.Serial]bool{}, isApplied: map[message.Serial]bool{},
	}
}

// addMessage inserts a message after the first count of the history.
func (m *statementModel) addMessage(count int, epoch message.Epoch) {
	sequence := 1 + m.random.Uint64N(3)
	if count > 0 {
		sequence += m.history[count-1].Header.ID.Serial.Sequence
	}
	offer := newOffer(closures, 0, sequence, []uint32{10, fetchedBytes}[m.random.IntN(2)])
	offer.Header.ID.Serial.Epoch = epoch
	m.history = append(m.history[:count], offer)
}

func (m *statementModel) getLastEpoch() message.Epoch {
	if len(m.history) == 0 {
		return 1
	}
	return m.history[len(m.history)-1].Header.ID.Serial.Epoch
}

// serveDevice offers all that the inbox lacks. A message may be a gap for one disk, and not for the next.
func (m *statementModel) serveDevice(gapPercent int) {
	m.inbox.Attach(m.Now, m.receiveMessage)
	var previous, resolved message.Serial
	for _, id := range m.attaches[len(m.attaches)-1].Resolved {
		resolved = id.Serial
	}
	for _, offer := range m.history {
		serial := offer.Header.ID.Serial
		switch offer.Previous = previous; {
		case !serial.After(resolved):
		case m.random.IntN(100) < gapPercent:
			m.sendGap(&wire.Gap{Previous: previous, Sender: closures, Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence})
		default:
			m.sendOffers(offer)
		}
		previous = serial
	}
	for len(m.wants) > 0 { // An answer can cause further requests.
		want := m.wants[0]
		m.wants = m.wants[1:]
		if found := slices.IndexFunc(m.history, func(offer *wire.Offer) bool { return offer.Header.ID == want.ID }); found >= 0 && len(want.Ranges) > 0 {
			m.inbox.HandleChunk(m.Now, want.Transfer, 0, generatePayload(m.history[found].Header))
			m.RunFor(0)
		}
	}
}

func (m *statementModel) readSomeEntries(maxCount int) {
	for range maxCount {
		next, isPresent := m.inbox.Next()
		if !isPresent {
			return
		}
		stated := next.GetRange()
		if m.random.IntN(8) == 0 {
			continue // The application omits the entry.
		}
		if next.Gap == nil && m.random.IntN(4) == 0 {
			stated.Disposition = Skipped
		} else if next.Gap == nil {
			m.isHandled[stated.End()] = true
		}
		m.cursor = m.cursor.Add(stated)
	}
}

func (m *statementModel) restart(fs *store.MemFS) {
	m.checkClaims()
	m.fixture = openWithoutSubscriber(m.t, fs)
	if m.random.IntN(2) == 0 {
		m.serveDevice(10) // The cursor is late.
	}
	m.inbox.Subscribe(Cursor{closures: m.cursor})
}

func (m *statementModel) injectFault() {
	switch m.random.IntN(7) {
	case 0:
		m.restart(m.fs.Crash(m.source))
	case 1:
		m.restart(store.NewMemFS())
	case 2:
		m.backups, m.cursorBackups = append(m.backups, m.fs.Crash(nil)), append(m.cursorBackups, m.cursor)
	case 3:
		if len(m.backups) > 0 {
			m.restart(m.backups[m.random.IntN(len(m.backups))].Crash(nil))
		}
	case 4:
		if len(m.cursorBackups) > 0 {
			m.cursor = m.cursorBackups[m.random.IntN(len(m.cursorBackups))]
			m.inbox.Subscribe(Cursor{closures: m.cursor})
		}
	case 5: // The application forgets its oldest ranges, or keeps only its last ID.
		if len(m.cursor) > 0 {
			m.cursor = NewRanges(slices.Clone(m.cursor[m.random.IntN(len(m.cursor)):])...)
		}
		if m.random.IntN(2) == 0 {
			committed, _ := m.inbox.GetCommitted()
			m.cursor = committed[closures]
		}
		m.inbox.Subscribe(Cursor{closures: m.cursor})
	case 6: // The ledger loses its last epoch and recovers a further message of the one before, and the device is wiped.
		lostEpoch := m.getLastEpoch()
		if count := slices.IndexFunc(m.history, func(offer *wire.Offer) bool { return offer.Header.ID.Serial.Epoch == lostEpoch }); count > 0 {
			m.addMessage(count, m.history[count-1].Header.ID.Serial.Epoch)
			m.addMessage(count+1, lostEpoch+1)
			m.backups = nil
			m.restart(store.NewMemFS())
		}
	}
}

func (m *statementModel) checkClaims() {
	for _, claim := range m.claims {
		for _, offer := range m.history {
			if serial := offer.Header.ID.Serial; claim.Outcome == receipt.Applied && containsSerial(&claim, serial) {
				if m.isApplied[serial] = true; !m.isHandled[serial] {
					m.t.Fatalf("claim %+v covers %v, which the application has not handled; its cursor is %+v", claim, serial, m.cursor)
				}
			}
		}
	}
	m.claims = nil
}

func (m *statementModel) runSteps(hasFaults bool) {
	for range 150 {
		switch m.random.IntN(6) {
		case 0, 1:
			m.addMessage(len(m.history), m.getLastEpoch()+message.Epoch(m.random.IntN(8)/7))
			m.serveDevice(10)
		case 2:
			m.readSomeEntries(m.random.IntN(8))
		case 3:
			cursor := Cursor{closures: m.cursor}
			m.inbox.Commit(m.Now, cursor, nil, nil)
			m.inbox.SummarizeCursor(cursor)
			m.cursor = cursor[closures]
		case 4:
			m.RunFor(commitDelay)
		case 5:
			if hasFaults {
				m.injectFault()
			}
		}
		m.checkClaims()
	}
	m.readSomeEntries(len(m.history))
	m.commitRanges(m.cursor)
	m.checkClaims()
}

func TestAppliedIsClaimedOnlyForStatedEntries(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newStatementModel(t, seed)
			if m.runSteps(true); len(m.isApplied) == 0 {
				t.Error("nothing is applied, so the run shows nothing")
			}
		})
	}
}

func TestEveryHandledEntryIsAppliedWithoutFaults(t *testing.T) {
	for seed := range uint64(50) {
		m := newStatementModel(t, seed)
		if m.runSteps(false); len(m.isApplied) != len(m.isHandled) {
			t.Errorf("seed %d: %d of %d handled messages are applied", seed, len(m.isApplied), len(m.isHandled))
		}
	}
}
