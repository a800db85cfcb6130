package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/hashindex"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// observer receives the effects of applied commands. It must not change the state.
type observer interface {
	siteObserver
	messageObserver
}

// siteObserver receives the changes of feeds and rosters, and the audit events.
type siteObserver interface {
	handleFeedChange(site string)
	handleRosterChange()
	// shareRoster returns an equal roster, which may be one that is in memory anyway.
	shareRoster(*roster.Roster) *roster.Roster
	// handleAuditEvent must not retain the pointer.
	handleAuditEvent(*audit.Event)
}

// messageObserver receives the changes of messages.
type messageObserver interface {
	retainPayload(header *feed.Header, inline []byte)
	releasePayload(header *feed.Header)
	handleMessageChange(*entry)
	// An archived message reaches handleMessageChange only if both of these are true. isDecided is for LevelDelivered.
	hasWatches(message.Sender) bool
	isWatched(id message.ID, isDecided bool) bool
}

// state is the deterministic state machine. Only applyCommand, applyResumption and applyCharter change what a snapshot holds.
//
// Each part has its own fields, and embeds the parts that it may use:
//
//	state -> zoneRegistry -> messageStore -> recentMessages -> siteTable -> stateCore
//	                      -> memberRegistry -----------------> siteTable
//
// The methods of state itself change several parts.
type state struct {
	*zoneRegistry
	nonces nonceTable
}

// zoneRegistry has the closures of zones, publishes them as messages, and decides their clearance.
type zoneRegistry struct {
	*memberRegistry
	*messageStore
	zones zoneTable
}

// memberRegistry has the starts and positions of the own site's members. It knows no messages.
type memberRegistry struct {
	*siteTable
	members memberTable
}

// messageStore has every message that is not purged, which is either recent or in archive. It knows no positions and no zones.
type messageStore struct {
	*recentMessages
	archive archive
	// feedPager stores the old records of the feeds.
	feedPager *feed.Pager
}

// recentMessages has the senders, and the messages that are in memory.
type recentMessages struct {
	*siteTable
	messageObserver messageObserver
	senders         map[message.Sender]*sender
	// subjectCount sums the subjects of senders.
	subjectCount int
	// entries is sorted by number.
	entries  []*entry
	recent   recentIndex
	backlogs backlogTable
	// unverified has, for each site, the messages whose targets it has yet to verify. They delay no other message.
	unverified backlogTable
	// generation counts snapshots. A progress of an earlier generation is shared with one and is copied on write.
	generation    uint32
	interner      interner
	confirmations confirmationCache
}

// siteTable has the rosters of all sites, and the selectors over them.
type siteTable struct {
	*stateCore
	// sites is sorted by name. own is nil until the site's roster is committed.
	sites        []*site
	own          *site
	selectors    selectorCache
	allowedSites map[allowedSitesKey][]*site
}

// stateCore has what every part needs: ledger time, the epoch, and the receiver of effects.
type stateCore struct {
	scalars
	siteName string
	observer siteObserver
	// appliedAt is the time of the command in progress on this replica's clock. Nothing replicated depends on it.
	appliedAt monotonic.Time
	// clearanceVersion changes whenever the result of a clearance may have.
	clearanceVersion uint64
	// lastEvent saves the allocation of each audit event.
	lastEvent audit.Event
}

// scalars is the part of the state that a snapshot copies by value.
type scalars struct {
	Epoch    message.Epoch `cbor:"Epoch"`
	Charters charterState  `cbor:"Charters,omitzero"`
	// NeedsEpoch is set from a cold start or a founding until the next epoch begins.
	NeedsEpoch bool `cbor:"NeedsEpoch"`
	// LeavingVoters are the voters of the roster that an unfinished change replaces.
	LeavingVoters []string `cbor:"LeavingVoters,omitempty"`
	// Stamp belongs to the last applied command.
	Stamp   stamp       `cbor:"Stamp"`
	History inheritance `cbor:"History"`
	Phase   phaseState  `cbor:"Phase,omitzero"`
	// LastNumber is the number of the last accepted message. Retention runs for those through StartedThrough.
	LastNumber     uint64 `cbor:"LastNumber"`
	StartedThrough uint64 `cbor:"StartedThrough"`
	// Timeline is that of each Time that is still comparable with Stamp.
	Timeline uint64 `cbor:"Timeline,omitempty"`
	// Tickets numbers the commands, and Order has the indexes with which tickets are compared.
	Tickets ticket.Log `cbor:"Tickets,omitzero"`
	Order   siteOrder  `cbor:"Order,omitzero"`
	// AuditHead is the last audit event.
	AuditHead audit.Position `cbor:"AuditHead"`
	// PageLength is that of the last archival. While it is 0, the state has no pages.
	PageLength int `cbor:"PageLength,omitempty"`
	// InterruptedAt is the time of the last command before the last resumption, or 0.
	InterruptedAt wallTime `cbor:"InterruptedAt,omitempty"`
	// Losses is replaced, never modified.
	Losses []audit.Loss `cbor:"Losses,omitempty"`
	// AnsweredMembers is by site. It is replaced, never modified.
	AnsweredMembers map[string]answeredMembers `cbor:"AnsweredMembers,omitempty"`
	// Withholdings is replaced, never modified.
	Withholdings []withholding `cbor:"Withholdings,omitempty"`
	// Replacements is in order of RosterVersion within a site. It is replaced, never modified.
	Replacements []Replacement `cbor:"Replacements,omitempty"`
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
	// entries has the recent messages, and spans locates the archived ones. Both ascend.
	entries []*entry
	spans   []archivedSpan
	// subjects maps a subject to its latest message, which may be purged.
	subjects map[string]message.Serial
	// closures has the latest message on each subject that is a zone, until it expires.
	closures []closure
	streams  map[*site]*stream
	// purgedNumber is the highest number of a purged message. It is the floor for the tickets of the sender's publishes.
	purgedNumber uint64
}

// stateConfig is what a state needs from its replica. Nothing replicated depends on cacheBytes.
type stateConfig struct {
	siteName   string
	observer   observer
	pages      paging.Store
	cacheBytes int
}

// newState returns a state without rosters and without an epoch.
func newState(config stateConfig) *state {
	sites := newSiteTable(config.siteName, config.observer)
	store := newMessageStore(sites, config.observer, config.pages, config.cacheBytes)
	return &state{zoneRegistry: &zoneRegistry{memberRegistry: &memberRegistry{siteTable: sites}, messageStore: store}}
}

// newSiteTable returns the empty table of the ledger of siteName.
func newSiteTable(siteName string, observer siteObserver) *siteTable {
	return &siteTable{
		stateCore: &stateCore{siteName: siteName, observer: observer},
		selectors: selectorCache{}, allowedSites: map[allowedSitesKey][]*site{},
	}
}

// newMessageStore returns a store without messages, whose caches of pages follow from cacheBytes.
func newMessageStore(sites *siteTable, observer messageObserver, pages paging.Store, cacheBytes int) *messageStore {
	recent := &recentMessages{
		siteTable: sites, messageObserver: observer, senders: map[message.Sender]*sender{}, backlogs: backlogTable{}, unverified: backlogTable{},
		recent: recentIndex{keys: hashindex.New(func(e *entry) idempotencyKey { return e.key })},
	}
	s := &messageStore{recentMessages: recent, archive: archive{numbers: map[uint64]uint64{}, nextExpiry: neverDue, nextPurge: neverDue}}
	s.archive.cache = paging.NewCache[[]*archivedMessage](pages, archiveFormat{s.findSite}, cacheBytes/2)
	// A purge works on two pages of each feed.
	s.feedPager = feed.NewPager(pages, 2*cacheBytes, s.findHeader)
	return s
}

// invalidateClearances must follow each change that can alter a clearance. The leader then evaluates all of them again.
func (s *stateCore) invalidateClearances() { s.clearanceVersion++ }

// getClearanceVersion returns a value that changes with each invalidateClearances.
func (s *stateCore) getClearanceVersion() uint64 { return s.clearanceVersion }

// getReadError is not nil once a page could not be read. The state is then unusable.
func (s *messageStore) getReadError() error { return cmp.Or(s.archive.cache.Err(), s.feedPager.Err()) }

func (s *siteTable) searchSite(name string) (position int, found bool) {
	return slices.BinarySearchFunc(s.sites, name, func(candidate *site, target string) int { return cmp.Compare(candidate.name, target) })
}

func (s *siteTable) findSite(name string) *site {
	if position, found := s.searchSite(name); found {
		return s.sites[position]
	}
	return nil
}

func (s *siteTable) listRosters() []*roster.Roster {
	rosters := make([]*roster.Roster, len(s.sites))
	for i, target := range s.sites {
		rosters[i] = target.getRoster()
	}
	return rosters
}

func (s *recentMessages) addSender(name message.Sender) *sender {
	created := &sender{name: name, subjects: map[string]message.Serial{}, streams: map[*site]*stream{}}
	s.senders[name] = created
	return created
}

// searchSequence returns the position of the first message with at least sequence.
func (s *sender) searchSequence(sequence uint64) (position int, found bool) {
	if len(s.entries) == 0 || sequence < s.entries[0].header.Sequence {
		return 0, false
	}
	return slices.BinarySearchFunc(s.entries, sequence, func(e *entry, target uint64) int { return cmp.Compare(e.getSerial().Sequence, target) })
}

// searchNumber returns the position of the first of entries with at least number.
func searchNumber(entries []*entry, number uint64) (position int, found bool) {
	return slices.BinarySearchFunc(entries, number, func(e *entry, target uint64) int { return cmp.Compare(e.number, target) })
}

// findEntry returns the message with id, or a Gone or NotFound error. For an archived message it returns a copy.
func (s *messageStore) findEntry(id message.ID) (*entry, *Error) {
	if origin := s.senders[id.Sender]; origin != nil {
		e := s.findSequence(origin, id.Serial.Sequence)
		if e != nil && e.getSerial() == id.Serial {
			return e, nil
		}
		if e == nil && id.Serial.Sequence > 0 && id.Serial.Sequence <= origin.lastSequence && id.Serial.Epoch <= s.getMessageEpoch() {
			return nil, newGoneError(id)
		}
	}
	return nil, errorf(NotFound, "id", "message %s does not exist", id)
}

func (s *messageStore) findSequence(origin *sender, sequence uint64) *entry {
	if position, found := origin.searchSequence(sequence); found {
		return origin.entries[position]
	}
	if m := s.archive.findSequence(origin, sequence); m != nil {
		return origin.unpackMessage(m)
	}
	return nil
}

// findHeader requires a message that is not purged.
func (s *messageStore) findHeader(id message.ID) *feed.Header {
	origin := s.senders[id.Sender]
	if position, found := origin.searchSequence(id.Serial.Sequence); found {
		return &origin.entries[position].header
	}
	return &s.archive.findSequence(origin, id.Serial.Sequence).header
}

func newGoneError(id message.ID) *Error {
	return errorf(Gone, "id", "message %s has expired and its status is purged", id)
}

// appendRecord gives record the next position of the feed for target.
func (s *messageStore) appendRecord(target *site, record *feed.Record) {
	record.Position = target.feed.Head() + 1
	target.feed.Append(record)
	if s.PageLength > 0 {
		s.sealFeedPage(target)
	}
	s.observer.handleFeedChange(target.name)
}

// sealFeedPage gives the feeds different page lengths, so that they do not all write and read a page in the same command.
func (s *messageStore) sealFeedPage(target *site) {
	offset := 0
	for _, character := range []byte(target.name) {
		offset = (31*offset + int(character)) & 63
	}
	target.feed.SealPage(s.feedPager, s.PageLength-s.PageLength*offset/256)
}

// listSenders returns the senders in name order.
func (s *recentMessages) listSenders() []*sender {
	return slices.SortedFunc(maps.Values(s.senders), func(a, b *sender) int { return cmp.Compare(a.name, b.name) })
}

// setApplyTime precedes each command. now is on this replica's clock, and follows the commit of that command.
func (s *stateCore) setApplyTime(now monotonic.Time) { s.appliedAt = now }
