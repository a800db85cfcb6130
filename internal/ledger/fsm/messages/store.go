package messages

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/hashindex"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/results"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/limits"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/hashpages"
)

// Observer receives the changes of messages.
type Observer interface {
	RetainPayload(header *feed.Header, inline []byte)
	ReleasePayload(header *feed.Header)
	HandleMessageChange(*Entry)
	// An archived message reaches HandleMessageChange only if both of these are true. isDecided is for LevelDelivered.
	HasWatches(message.Sender) bool
	IsWatched(id message.ID, isDecided bool) bool
}

// Store has every message that is not purged, which is either recent or in archive. It knows no positions and no zones.
type Store struct {
	*RecentMessages
	Archive archive
	// feedPager stores the old records of the feeds.
	feedPager *feed.Pager
	// residentPayloadCount is the number of small payloads whose locations the node keeps in memory.
	residentPayloadCount int64
	Results              results.Table
}

// RecentMessages has the senders, and the messages that are in memory.
type RecentMessages struct {
	*core.SiteTable
	messageObserver Observer
	Senders         map[message.Sender]*Sender
	// SubjectCount sums the subjects of senders.
	SubjectCount int
	// Entries is sorted by number.
	Entries  []*Entry
	Recent   recentIndex
	Backlogs backlogTable
	// Unverified has, for each site, the messages whose targets it has yet to verify. They delay no other message.
	Unverified backlogTable
	// generation counts snapshots. A progress of an earlier generation is shared with one and is copied on write.
	generation    uint32
	Interner      interner
	confirmations confirmationCache
}

// Sender is one ordered stream of messages.
type Sender struct {
	name         message.Sender
	LastSequence uint64
	// Entries has the recent messages, and spans locates the archived ones. Both ascend.
	Entries []*Entry
	Spans   []archivedSpan
	// subjects maps a subject to its latest message, which may be purged.
	subjects map[string]message.Serial
	// Closures has the latest message on each subject that is a zone, until it expires.
	Closures []Closure
	streams  map[*core.Site]*stream
	// PurgedNumber is the highest number of a purged message. It is the floor for the tickets of the sender's publishes.
	PurgedNumber uint64
}

// NewStore returns a store without messages, whose caches of pages follow from cacheBytes.
func NewStore(sites *core.SiteTable, observer Observer, pages paging.Store, cacheBytes int) *Store {
	recent := &RecentMessages{
		SiteTable: sites, messageObserver: observer, Senders: map[message.Sender]*Sender{}, Backlogs: backlogTable{}, Unverified: backlogTable{},
		Recent: recentIndex{keys: hashindex.New(func(e *Entry) IdempotencyKey { return e.key })},
	}
	s := &Store{RecentMessages: recent, Archive: archive{
		store: pages, Numbers: hashpages.New(pages, 0), deadlines: noDeadlines, UnverifiedPageCounts: map[*core.Site]int{},
	}, residentPayloadCount: int64(cacheBytes / limits.CacheBytesPerResidentPayload)}
	s.Archive.Cache = paging.NewCache[[]*archivedMessage](pages, ArchiveFormat{s.FindSite}, cacheBytes/2)
	// A purge works on two pages of each feed.
	s.feedPager = feed.NewPager(pages, 2*cacheBytes, s.findHeader)
	return s
}

// GetReadError is not nil once a page could not be read. The state is then unusable.
func (s *Store) GetReadError() error {
	return cmp.Or(s.Archive.Cache.Err(), s.Archive.Numbers.Err(), s.feedPager.Err())
}

func (s *RecentMessages) addSender(name message.Sender) *Sender {
	created := &Sender{name: name, subjects: map[string]message.Serial{}, streams: map[*core.Site]*stream{}}
	s.Senders[name] = created
	return created
}

// SearchSequence returns the position of the first message with at least sequence.
func (s *Sender) SearchSequence(sequence uint64) (position int, found bool) {
	if len(s.Entries) == 0 || sequence < s.Entries[0].Header.Sequence {
		return 0, false
	}
	return slices.BinarySearchFunc(s.Entries, sequence, func(e *Entry, target uint64) int { return cmp.Compare(e.GetSerial().Sequence, target) })
}

// SearchNumber returns the position of the first of entries with at least number.
func SearchNumber(entries []*Entry, number uint64) (position int, found bool) {
	return slices.BinarySearchFunc(entries, number, func(e *Entry, target uint64) int { return cmp.Compare(e.Number, target) })
}

// FindEntry returns the message with id, or a Gone or NotFound error. For an archived message it returns a copy.
func (s *Store) FindEntry(id message.ID) (*Entry, *protocol.Error) {
	if origin := s.Senders[id.Sender]; origin != nil {
		e := s.findSequence(origin, id.Serial.Sequence)
		if e != nil && e.GetSerial() == id.Serial {
			return e, nil
		}
		if e == nil && id.Serial.Sequence > 0 && id.Serial.Sequence <= origin.LastSequence && id.Serial.Epoch <= s.GetMessageEpoch() {
			return nil, NewGoneError(id)
		}
	}
	return nil, protocol.Errorf(protocol.NotFound, "id", "message %s does not exist", id)
}

func (s *Store) findSequence(origin *Sender, sequence uint64) *Entry {
	if position, found := origin.SearchSequence(sequence); found {
		return origin.Entries[position]
	}
	if m := s.Archive.findSequence(origin, sequence); m != nil {
		return origin.unpackMessage(m)
	}
	return nil
}

// findHeader requires a message that is not purged.
func (s *Store) findHeader(id message.ID) *feed.Header {
	origin := s.Senders[id.Sender]
	if position, found := origin.SearchSequence(id.Serial.Sequence); found {
		return &origin.Entries[position].Header
	}
	return &s.Archive.findSequence(origin, id.Serial.Sequence).header
}

// NewGoneError returns the error for a purged message.
func NewGoneError(id message.ID) *protocol.Error {
	return protocol.Errorf(protocol.Gone, "id", "message %s has expired and its status is purged", id)
}

// appendRecord gives record the next position of the feed for target.
func (s *Store) appendRecord(target *core.Site, record *feed.Record) {
	record.Position = target.Feed.Head() + 1
	target.Feed.Append(record)
	if s.PageLength > 0 {
		s.sealFeedPage(target)
	}
	s.Observer.HandleFeedChange(target.Name)
}

// sealFeedPage gives the feeds different page lengths, so that they do not all write and read a page in the same command.
func (s *Store) sealFeedPage(target *core.Site) {
	offset := 0
	for _, character := range []byte(target.Name) {
		offset = (31*offset + int(character)) & 63
	}
	length := min(s.PageLength, limits.MaxPageLength) // The cache must hold two pages of each feed.
	target.Feed.SealPage(s.feedPager, length-length*offset/256)
}

// listSenders returns the senders in name order.
func (s *RecentMessages) listSenders() []*Sender {
	return slices.SortedFunc(maps.Values(s.Senders), func(a, b *Sender) int { return cmp.Compare(a.name, b.name) })
}
