// Package relay serves the devices of one site from that site's feeds. It keeps
// one shared index of messages and a cursor per device and sender, so a slow
// device costs no memory and delays no other.
package relay

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/relay/transfer"
)

// Upstream carries what devices report toward the ledgers.
type Upstream interface {
	// ReportClaim forwards a claim of member. The caller repeats it through ReplayClaims.
	ReportClaim(now monotonic.Time, claim *receipt.Claim, member memberset.Index, incarnation receipt.Incarnation, isUrgent bool)
	// Register forwards a registration to the site's ledger.
	Register(now monotonic.Time, registration Registration, respond func(wire.Registered)) (cancel func())
}

// Config holds the dependencies of a Server.
type Config struct {
	Site     string
	Payloads *transfer.Payloads
	Upstream Upstream
	// ReportPositions may be nil, which takes every position for explained.
	ReportPositions PositionReporter
	ReportResults   ResultReporter
	// MaxPrefetchBytes is the largest payload that is pulled before a device asks for it.
	MaxPrefetchBytes uint32
	// StoresSummaries means that the caller stores the results of TakeChangedSummaries, and then calls FinishSummaryWrite.
	StoresSummaries bool
	// IsDuplicate reports whether several machines use the identity of a member. It may be nil.
	IsDuplicate func(memberset.Index) bool
	// AcceptsMachine is roster.Member.AcceptsMachine. It may be nil.
	AcceptsMachine func(member memberset.Index, machineID uint64) bool
	// DeclaresZoneState reports whether the class of a member has zone_state. It may be nil.
	DeclaresZoneState func(memberset.Index) bool
	// GetFingerprint identifies the present member with an index. It may be nil.
	GetFingerprint func(memberset.Index) uint32
	// GetRoster returns the roster of Site. It is nil unless the caller calls SyncClaimFiles.
	GetRoster func() *roster.Roster
}

// Server delivers the messages that target one site to the devices that are attached to it.
type Server struct {
	config    Config
	origins   map[string]*origin
	suspended map[string]*suspendedIndex
	// feedMembers is by origin.
	feedMembers map[string]feedMembers
	streams     map[message.Sender]*stream
	// streamList has the values of streams in order of creation.
	streamList []*stream
	summaries  safetySummaries
	// sessions is in order of creation, and attached is indexed by member.
	sessions, attached []*Session
	scheduler          scheduler
	currentAt          monotonic.Time
	compressor         compressor
	// stateSender is that of the site's zone states, and payloadSender that of its closures' payloads.
	stateSender, payloadSender message.Sender
	deltas                     stateDeltas
	deltaPacer                 deltaPacer
	starts                     heardStarts
	formerClaims               formerClaims
	claimStore                 claimStore
	archiveReplay              archiveReplay
	// unreplayed has the sessions that the periodic replay has not reached.
	unreplayed   []*Session
	resultQueues []*resultQueue
	// now is the time of the last Advance.
	now monotonic.Time
	// offerHeader and scratch hold the offer that is being encoded.
	offerHeader message.Header
	offerBatch  wire.OfferBatchWriter
	scratch     []byte
}

// NewServer returns a server without feeds or sessions.
func NewServer(config Config) *Server {
	if config.GetFingerprint == nil {
		config.GetFingerprint = func(memberset.Index) uint32 { return 0 }
	}
	if config.DeclaresZoneState == nil {
		config.DeclaresZoneState = func(memberset.Index) bool { return false }
	}
	if config.AcceptsMachine == nil {
		config.AcceptsMachine = func(memberset.Index, uint64) bool { return true }
	}
	return &Server{
		starts:      heardStarts{set: map[receipt.Start]bool{}},
		config:      config,
		stateSender: zonestate.GetStateSender(config.Site), payloadSender: zonestate.GetPayloadSender(config.Site),
		origins:     map[string]*origin{},
		suspended:   map[string]*suspendedIndex{},
		feedMembers: map[string]feedMembers{},
		streams:     map[message.Sender]*stream{},
		summaries:   safetySummaries{byOrigin: map[string]*safetySummary{}, feedEnds: retentionEnds{}, durable: map[string]feed.LastSerials{}},
		scheduler:   scheduler{nextStartAt: monotonic.Never},
	}
}

// CurrentAt returns the value of the last SetCurrentAt, or 0 if the site's own feed was unloaded since.
func (s *Server) CurrentAt() monotonic.Time { return s.currentAt }

// SetCurrentAt records that the server has every message that the site's ledger had committed at currentAt.
func (s *Server) SetCurrentAt(currentAt monotonic.Time) { s.currentAt = max(s.currentAt, currentAt) }

// GetPresence describes the attached devices.
func (s *Server) GetPresence() wire.Presence {
	presence := wire.Presence{Site: s.config.Site}
	for _, session := range s.sessions {
		if !session.isAttached() || !session.connection.IsResponsive() || session.isMachineRefused() {
			continue
		}
		presence.Connected.Add(session.member)
		if session.isStorageFailed || session.senders.isExhausted() {
			presence.StorageFailed.Add(session.member)
		}
		if len(session.stalls) > 0 && len(presence.Stalls) < wire.MaxStalledMemberCount {
			presence.Stalls = append(presence.Stalls, wire.MemberStalls{Member: session.member, Stalls: session.stalls})
		}
		if session.uploads.Len() > 0 {
			presence.Transferring.Add(session.member)
		}
	}
	return presence
}

// Advance starts the bursts that are due and returns the time of the next one.
func (s *Server) Advance(now monotonic.Time) monotonic.Time {
	s.now = now
	s.markAgedSummaries(now)
	return min(s.scheduler.startDueBursts(now), s.deltaPacer.sendDueOffers(now))
}

func (s *Server) countAttached(members memberset.Set) (count int) {
	for _, session := range s.sessions {
		if members.Contains(session.member) && session.isAttached() {
			count++
		}
	}
	return count
}

func (s *Server) findAttached(member memberset.Index) *Session {
	if int(member) < len(s.attached) {
		return s.attached[member]
	}
	return nil
}

func (s *Server) setAttached(member memberset.Index, session *Session) {
	if missing := int(member) + 1 - len(s.attached); missing > 0 {
		s.attached = append(s.attached, make([]*Session, missing)...)
	}
	s.attached[member] = session
}
