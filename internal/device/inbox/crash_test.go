package inbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// published is one message that targets the device, and its expected fate.
type published struct {
	id          message.ID
	encoded     []byte
	payload     []byte
	outcome     receipt.Outcome
	description string
}

// transcript is the state of the model's application: the entries that it has processed.
type transcript map[message.Sender][]string

// crashModel plays a relay that reorders and duplicates, and an application that stores its state in the inbox.
type crashModel struct {
	*fixture
	source *rand.ChaCha8
	random *rand.Rand

	history []published
	// highestPriority bounds the priorities in history. The zero value allows all.
	highestPriority message.Priority
	// inFlight delivers messages and chunks.
	inFlight []func()
	// claimed is the highest outcome, Delivered or Applied, or the other outcome, claimed for a message.
	claimed map[message.ID]receipt.Outcome

	cursor    Cursor
	processed transcript
	// committedCount is the number of entries in the last commit that was reported as durable.
	committedCount int
}

func rejectInvalidSubject(config *Config) {
	config.FindDecoder = func(contentType string) func(*message.Header, io.Reader) error {
		if contentType == "" {
			return nil
		}
		return func(header *message.Header, _ io.Reader) error {
			if header.Subject == "invalid" {
				return errors.New("rejected")
			}
			return nil
		}
	}
}

func (m *crashModel) generateHistory(sender message.Sender) {
	var previous uint64
	for range 20 {
		sequence := previous + 1 + m.random.Uint64N(3)
		offer := newOffer(sender, previous, sequence, []uint32{0, 10, 10, 300, 300, 1024, 1024, 5000, 5000, 40_000}[m.random.IntN(10)])
		offer.More, offer.Header.Priority = m.random.IntN(2) == 0, max(message.Priority(m.random.IntN(3)), m.highestPriority)
		next := published{id: offer.Header.ID, payload: generatePayload(offer.Header), description: fmt.Sprint(sequence)}
		switch m.random.IntN(8) {
		case 0:
			gap := newGap(previous, sequence, sequence)
			gap.Sender = sender
			next.encoded, next.outcome, next.description = gap.Append(nil), receipt.Skipped, fmt.Sprintf("expired:%d-%d", sequence, sequence)
		case 1:
			offer.Header.ContentType, offer.Header.Subject = "decoded/type", "invalid"
			next.outcome, next.description = receipt.Refused, fmt.Sprintf("version:%d-%d", sequence, sequence)
		case 2, 3:
			offer.Header.ContentType = "decoded/type"
		}
		if next.encoded == nil {
			next.encoded = encodeOffer(offer)
		}
		m.history, previous = append(m.history, next), sequence
	}
}

// collectClaims checks the new claims against the history.
func (m *crashModel) collectClaims() {
	for _, claim := range m.claims {
		for _, known := range m.history {
			if sequence := known.id.Serial.Sequence; known.id.Sender != claim.Sender || sequence < claim.First || sequence > claim.Last {
				continue
			}
			if claim.Outcome != known.outcome && (claim.Outcome != receipt.Applied || known.outcome != receipt.Delivered) {
				m.t.Fatalf("claim %+v covers %s with outcome %d", claim, known.id, known.outcome)
			}
			m.claimed[known.id] = max(m.claimed[known.id], claim.Outcome)
		}
	}
	m.claims = nil
}

func loadTranscript(f *fixture) (Cursor, transcript) {
	cursor, state := f.inbox.GetCommitted()
	loaded := transcript{}
	if len(state) > 0 {
		storetest.Require(f.t, json.Unmarshal(state, &loaded))
	}
	return cursor, loaded
}

func (p transcript) countEntries() int { return len(p[closures]) + len(p[patches]) }

// checkDisk verifies that the disk supports every claim and commit, and yields each entry once, in order.
func (m *crashModel) checkDisk(fs *store.MemFS) {
	m.collectClaims()
	recovered := openInbox(m.t, fs)
	cursor, entries := loadTranscript(recovered)
	if entries.countEntries() < m.committedCount || recovered.inbox.Counters().CorruptionCount > 0 {
		m.t.Fatalf("%d of %d committed entries survived, with counters %+v", entries.countEntries(), m.committedCount, recovered.inbox.Counters())
	}
	for next, isPresent := recovered.inbox.Next(); isPresent; next, isPresent = recovered.inbox.Next() {
		entries[next.ID().Sender] = append(entries[next.ID().Sender], recovered.describeEntry(next))
	}
	for _, known := range m.history {
		remaining := entries[known.id.Sender]
		outcome, isClaimed := m.claimed[known.id]
		switch {
		case outcome == receipt.Applied && known.id.Serial.After(cursor[known.id.Sender].GetPosition()):
			m.t.Fatalf("%s was claimed as applied, but the cursor is %v", known.id, cursor)
		case len(remaining) == 0 && isClaimed:
			m.t.Fatalf("%s was claimed, but is not on the disk", known.id)
		case len(remaining) == 0:
		case remaining[0] != known.description:
			m.t.Fatalf("entry %s of %s, expected %s", remaining[0], known.id.Sender, known.description)
		default:
			entries[known.id.Sender] = remaining[1:]
		}
	}
	if entries.countEntries() > 0 {
		m.t.Fatalf("extra entries %v", entries)
	}
}

func (m *crashModel) restart(fs *store.MemFS) {
	m.collectClaims()
	fs.SetHook(func(store.Operation, string) { m.checkDisk(fs.Crash(m.source)) })
	if m.random.IntN(4) == 0 {
		fs.SetWriteError(syscall.ENOSPC)
	}
	m.fixture, m.inFlight = openInbox(m.t, fs, rejectInvalidSubject, func(config *Config) { config.SegmentBytes = 8 << 10 }), nil
	m.cursor, m.processed = loadTranscript(m.fixture)
}

// answerRequests turns each Attach into offers, and each Want into chunks.
func (m *crashModel) answerRequests() {
	for _, attach := range m.attaches {
		resolved := map[message.Sender]message.Serial{}
		for _, id := range attach.Resolved {
			resolved[id.Sender] = id.Serial
		}
		for _, known := range m.history {
			if known.id.Serial.After(resolved[known.id.Sender]) {
				m.inFlight = append(m.inFlight, func() { m.sendMessage(slices.Clone(known.encoded)) })
			}
		}
	}
	for _, want := range m.wants {
		data := m.history[slices.IndexFunc(m.history, func(publication published) bool { return publication.id == want.ID })].payload
		for _, requested := range want.Ranges {
			for offset := requested.Start; offset < requested.End; offset += 4000 {
				chunk := data[offset:min(offset+4000, requested.End)]
				m.inFlight = append(m.inFlight, func() { m.inbox.HandleChunk(m.Now, want.Transfer, uint64(offset), chunk) })
			}
		}
	}
	m.attaches, m.wants = nil, nil
}

func (m *crashModel) processEntries() {
	for next, isPresent := m.inbox.Next(); isPresent; next, isPresent = m.inbox.Next() {
		id := next.ID()
		m.cursor[id.Sender], m.processed[id.Sender] = m.cursor[id.Sender].Add(next.GetRange()), append(m.processed[id.Sender], m.describeEntry(next))
	}
	state, err := json.Marshal(m.processed)
	storetest.Require(m.t, err)
	count := m.processed.countEntries()
	m.inbox.Commit(m.Now, maps.Clone(m.cursor), state, func(_ monotonic.Time, err error) {
		if err == nil {
			m.committedCount = max(m.committedCount, count)
		}
	})
}

func (m *crashModel) runStep() {
	m.answerRequests()
	switch choice := m.random.IntN(20); {
	case choice < 12 && len(m.inFlight) > 0:
		index := m.random.IntN(min(len(m.inFlight), 1+m.random.IntN(50)))
		m.inFlight[index]()
		if m.random.IntN(10) > 0 {
			m.inFlight = slices.Delete(m.inFlight, index, index+1)
		}
	case choice == 12:
		m.processEntries()
	case len(m.Jobs) > 0:
		m.RunJob(m.random.IntN(len(m.Jobs)))
	default:
		m.Now = m.Now.Add(100 * time.Millisecond)
	}
	m.Advance(m.Now)
}

func (m *crashModel) injectFault() {
	switch m.random.IntN(150) {
	case 0:
		m.restart(m.fs.Crash(m.source))
	case 1:
		m.restart(m.fs.Clone())
	case 2:
		m.inbox.Attach(m.Now, m.receiveMessage)
	case 3:
		m.fs.SetWriteError(syscall.ENOSPC)
	case 4:
		m.fs.SetSyncError(syscall.EIO)
	case 5, 6, 7, 8, 9, 10:
		m.repairDisk()
	}
}

func (m *crashModel) repairDisk() {
	m.fs.SetWriteError(nil)
	m.fs.SetSyncError(nil)
}

func TestClaimsHoldAfterCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			source := storetest.NewRandom(seed)
			m := &crashModel{fixture: &fixture{t: t}, source: source, random: rand.New(source), claimed: map[message.ID]receipt.Outcome{}}
			m.generateHistory(closures)
			m.generateHistory(patches)
			m.restart(store.NewMemFS())
			for range 400 {
				m.injectFault()
				m.runStep()
				if len(m.claims) > 0 {
					m.checkDisk(m.fs.Crash(nil))
				}
			}
			m.repairDisk()
			for stepCount := 0; m.committedCount < len(m.history) || len(m.claimed) < len(m.history); stepCount++ {
				m.runStep()
				if stepCount == 10_000 {
					t.Fatalf("%d entries are committed and %d claimed, of %d", m.committedCount, len(m.claimed), len(m.history))
				}
				m.collectClaims()
			}
			m.checkDisk(m.fs.Crash(nil))
		})
	}
}
