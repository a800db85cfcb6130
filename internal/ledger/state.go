package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/hashindex"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// observer receives the effects of applied commands. It must not change the state.
type observer interface {
	retainPayload(header *feed.Header, inline []byte)
	releasePayload(header *feed.Header)
	handleFeedChange(site string)
	handleMessageChange(*entry)
	handleRosterChange()
	// shareRoster returns an equal roster, which may be one that is in memory anyway.
	shareRoster(*roster.Roster) *roster.Roster
	handleAuditEvent(*audit.Event)
	// combineAnnouncements returns the settings that apply while the ledger has none.
	combineAnnouncements() *roster.Settings
}

// state is the deterministic state machine. Only applyCommand and applyResumption change what a snapshot holds.
type state struct {
	scalars
	siteName string
	observer observer

	// sites is sorted by name. own is nil until the site's roster is committed.
	sites []*site
	own   *site

	members memberTable
	senders map[message.Sender]*sender
	nonces  nonceTable
	zones   zoneTable

	// entries has every message that is not purged, by ascending number.
	entries []*entry
	keys    *hashindex.Index[idempotencyKey, entry]
	// expiries has the retained messages whose retention has started to run.
	expiries expiryHeap
	// expired has the expired messages that are in no backlog, in the order in which their history started.
	expired []*entry
	// backlogs has no empty element.
	backlogs map[*site]siteBacklogs
	// retainedBytes sums the payloads of the retained messages. The others sum estimateMemory and getWeight of all.
	retainedBytes, memoryBytes, weight uint64

	// appliedAt is the time of the command in progress on this replica's clock. Nothing replicated depends on it.
	appliedAt monotonic.Time
	// generation counts snapshots. A progress of an earlier generation is shared with one and is copied on write.
	generation uint32
	// clearanceVersion changes whenever the result of a clearance may have.
	clearanceVersion uint64
	selectors        selectorCache
	interner         interner
}

// scalars is the part of the state that a snapshot copies by value.
type scalars struct {
	Epoch message.Epoch
	// NeedsEpoch is set from a cold start or a forced recovery until the next epoch begins.
	NeedsEpoch bool
	// RecoveredVoters is the voter set of a forced recovery, until the next epoch begins.
	RecoveredVoters []string
	// LeavingVoters are the voters of the roster that an unfinished change replaces.
	LeavingVoters []string `cbor:",omitempty"`
	// Stamp belongs to the last applied command.
	Stamp stamp
	// IsRosterAhead means that a newer own roster arrived before the epoch began.
	IsRosterAhead bool
	History       history
	// LastNumber is the number of the last accepted message. Retention runs for those through StartedThrough.
	LastNumber, StartedThrough uint64
	PositionFeed               positionFeed
	// PositionSources is replaced, never modified.
	PositionSources map[string]positionSource `cbor:",omitempty"`
	// Timeline is that of each Time that is still comparable with Stamp.
	Timeline uint64 `cbor:",omitempty"`
	// AuditHead is the last audit event.
	AuditHead audit.Position
}

// site is a target site: its roster as this ledger knows it, and its feed.
type site struct {
	name  string
	index *roster.LabelIndex
	feed  *feed.Feed
}

func (s *site) getRoster() *roster.Roster { return s.index.Roster() }

// sender is one ordered stream of messages.
type sender struct {
	name         message.Sender
	lastSequence uint64
	// entries has the messages that are not purged, by ascending sequence.
	entries []*entry
	// subjects maps a subject to its latest message, which may be purged.
	subjects map[string]message.Serial
	// closures has the latest message on each subject that is a zone, until it expires.
	closures []closure
	streams  map[*site]*stream
}

func newState(siteName string, observer observer) *state {
	return &state{
		siteName:  siteName,
		observer:  observer,
		senders:   map[message.Sender]*sender{},
		backlogs:  map[*site]siteBacklogs{},
		keys:      hashindex.New(func(e *entry) idempotencyKey { return e.key }),
		selectors: selectorCache{},
	}
}

func (s *state) searchSite(name string) (position int, found bool) {
	return slices.BinarySearchFunc(s.sites, name, func(candidate *site, target string) int { return cmp.Compare(candidate.name, target) })
}

func (s *state) findSite(name string) *site {
	if position, found := s.searchSite(name); found {
		return s.sites[position]
	}
	return nil
}

func (s *state) listRosters() []*roster.Roster {
	rosters := make([]*roster.Roster, len(s.sites))
	for i, target := range s.sites {
		rosters[i] = target.getRoster()
	}
	return rosters
}

func (s *state) addSender(name message.Sender) *sender {
	created := &sender{name: name, subjects: map[string]message.Serial{}, streams: map[*site]*stream{}}
	s.senders[name] = created
	return created
}

// searchSequence returns the position of the first message with at least sequence.
func (s *sender) searchSequence(sequence uint64) (position int, found bool) {
	return slices.BinarySearchFunc(s.entries, sequence, func(e *entry, target uint64) int { return cmp.Compare(e.getSerial().Sequence, target) })
}

// searchNumber returns the position of the first of entries with at least number.
func searchNumber(entries []*entry, number uint64) (position int, found bool) {
	return slices.BinarySearchFunc(entries, number, func(e *entry, target uint64) int { return cmp.Compare(e.number, target) })
}

// findEntry returns the message with id, or a Gone or NotFound error.
func (s *state) findEntry(id message.ID) (*entry, *Error) {
	if origin := s.senders[id.Sender]; origin != nil {
		position, found := origin.searchSequence(id.Serial.Sequence)
		if found && origin.entries[position].getSerial() == id.Serial {
			return origin.entries[position], nil
		}
		if !found && id.Serial.Sequence > 0 && id.Serial.Sequence <= origin.lastSequence && id.Serial.Epoch <= s.getMessageEpoch() {
			return nil, newGoneError(id)
		}
	}
	return nil, errorf(NotFound, "id", "message %s does not exist", id)
}

func newGoneError(id message.ID) *Error {
	return errorf(Gone, "id", "message %s has expired and its status is purged", id)
}

// appendRecord gives record the next position of the feed for target.
func (s *state) appendRecord(target *site, record *feed.Record) {
	record.Position = target.feed.Head() + 1
	target.feed.Append(record)
	s.observer.handleFeedChange(target.name)
}

// listSenders returns the senders in name order.
func (s *state) listSenders() []*sender {
	return slices.SortedFunc(maps.Values(s.senders), func(a, b *sender) int { return cmp.Compare(a.name, b.name) })
}
