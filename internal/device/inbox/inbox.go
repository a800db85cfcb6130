// Package inbox is the receiving side of a node. It puts each sender's offers in
// order, makes them durable, reports receipts, and hands messages to the
// application exactly once. docs/internals/storage.md describes its records and recovery.
package inbox

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	logName         = "inbox"
	minSegmentBytes = 1 << 20
	maxSegmentBytes = 16 << 20
	blockBytes      = 32 << 10
	// spareSegmentCount empty files share one directory sync, which would otherwise delay a closure at each new segment.
	spareSegmentCount = 15
	// partialPayloadLifetime is how long an interrupted transfer can be resumed without an offer.
	partialPayloadLifetime = 10 * time.Minute
	// reofferTimeout is how long after an Attach the relay may take to offer an interrupted transfer again, on an idle link.
	reofferTimeout = 10 * time.Second

	// moreOffersDelay is how long a sync waits for the offer that Offer.More announced.
	moreOffersDelay = 50 * time.Millisecond
	// commitDelay is how long a commit waits for a sync that it can share.
	commitDelay = 500 * time.Millisecond
	// appliedDelay is how long an Applied claim waits for a receipt that it can share.
	appliedDelay = 600 * time.Millisecond
)

// Config describes an Inbox.
type Config struct {
	FS           store.FS
	Submit       job.Submit
	Capabilities identity.Capabilities
	Random       *rand.ChaCha8
	// Site is the node's site. If it is empty, zone states are handed to the subscriber like other messages.
	Site string
	// Membership is that of the node. IsTransferred means that its name had a former one, so a cursor which names none may be of that.
	Membership    Membership
	IsTransferred bool
	// Logger may be nil.
	Logger *slog.Logger
	// FindDecoder returns the function that must accept a payload before it is
	// delivered, or nil. It may be nil itself. Decoders run in jobs, several at once.
	FindDecoder func(contentType string) func(*message.Header, io.Reader) error
	// MaxBacklog bounds the uncommitted messages, at about 150 bytes of memory each.
	// A large message counts once more for each 32 KiB, and safety messages may use
	// a quarter more. The default grows with the advertised rate, from 16,384 to 524,288.
	MaxBacklog int
	// SegmentBytes is the size of the log's files. The default grows with the advertised rate, from 1 to 16 MiB, plus a random part of up to a half.
	SegmentBytes int64
	// KeepsDeltaBases keeps the last version of each series on the disk, so that the next can arrive as a delta.
	KeepsDeltaBases bool
}

// scaleWithRate returns the advertised bytes per second divided by divisor, within the limits.
func (c *Config) scaleWithRate(divisor, lowest, highest uint64) int {
	return int(min(max(c.Capabilities.BytesPerSecond/divisor, lowest), highest))
}

// Counters are totals since Open.
type Counters struct {
	// PayloadBytes were received, and DistinctPayloadBytes of them were not duplicates.
	PayloadBytes, DistinctPayloadBytes uint64
	// CorruptionCount is the number of damaged regions found on the disk.
	CorruptionCount uint64
	// RebuildCount payloads were rebuilt from a delta. FailedRebuildCount were not, and were fetched whole.
	RebuildCount, FailedRebuildCount uint64
}

// Inbox is not safe for concurrent use. Call Advance after any other method.
type Inbox struct {
	config   Config
	log      *store.Log
	payloads *payload.Table

	// No part refers back to the Inbox.
	streams    streamTable
	offers     offerReader
	admission  admission
	transfers  transferTable
	bases      baseTable
	uplink     uplink
	subscriber subscriber
	commits    commits
	adoption   adoptionMarker
	zones      zoneTracker
	syncs      syncSchedule
	resolver   resolver
	writer     entryWriter
	reader     entryReader
	refetches  refetchTable
	stalls     stallTable
	results    resultTable

	// lostEpochCheckAt is when advanceLostEpochs is due.
	lostEpochCheckAt monotonic.Time

	// onSync is finishSync, bound once to save an allocation per sync.
	onSync func(monotonic.Time, error)

	counters Counters
}

// Open recovers the inbox that config.FS holds, or starts an empty one.
func Open(now monotonic.Time, config Config) (*Inbox, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.MaxBacklog = cmp.Or(config.MaxBacklog, config.scaleWithRate(256, minDefaultBacklog, maxDefaultBacklog))
	if config.SegmentBytes == 0 {
		// Devices that get the same messages must not all start a segment, and so all be slow, at the same instant.
		size := uint64(config.scaleWithRate(8, minSegmentBytes, maxSegmentBytes))
		config.SegmentBytes = int64(size + config.Random.Uint64()%(size/2))
	}
	log, records, err := store.Open(store.Config{
		FS: config.FS, Name: logName, SegmentBytes: config.SegmentBytes, SpareSegmentCount: spareSegmentCount, Submit: config.Submit, Logger: config.Logger,
		DropsUnreadableSegments: true, // A lost message is fetched again or gets a gap notice, which is final.
	})
	if err != nil {
		return nil, err
	}
	in := &Inbox{
		config: config,
		log:    log,
		payloads: payload.LoadTable(now, payload.TableConfig{
			Log: log, BlockBytes: blockBytes, GracePeriod: partialPayloadLifetime, Logger: config.Logger,
		}, records),
		commits: commits{dueAt: monotonic.Never},
		zones:   newZoneTracker(config.Site),
		results: resultTable{log: log},
		syncs:   syncSchedule{dueAt: monotonic.Never},
	}
	in.streams = streamTable{site: config.Site, bySender: map[message.Sender]*stream{}}
	in.offers = offerReader{config: &in.config, zones: &in.zones}
	in.stalls = stallTable{config: &in.config, streams: &in.streams}
	in.admission = admission{config: &in.config, log: log, commits: &in.commits}
	in.uplink = uplink{config: &in.config, streams: &in.streams, results: &in.results, nonce: config.Random.Uint64(), appliedAt: monotonic.Never}
	in.bases = baseTable{log: log, payloads: in.payloads, isEnabled: config.KeepsDeltaBases}
	in.transfers = transferTable{config: &in.config, streams: &in.streams, uplink: &in.uplink, payloads: in.payloads, bases: &in.bases, byID: map[uint64]*entry{}}
	in.resolver = resolver{
		log: log, payloads: in.payloads, admission: &in.admission, transfers: &in.transfers, uplink: &in.uplink, subscriber: &in.subscriber,
	}
	in.writer = entryWriter{
		config: &in.config, log: log, payloads: in.payloads, syncs: &in.syncs, transfers: &in.transfers, subscriber: &in.subscriber,
		zones: &in.zones, bases: &in.bases, resolver: &in.resolver, onDecoded: in.advanceStream, stalls: &in.stalls, decoderRetryAt: monotonic.Never,
	}
	in.reader = entryReader{log: log, subscriber: &in.subscriber, resolver: &in.resolver}
	in.refetches = refetchTable{
		log: log, syncs: &in.syncs, commits: &in.commits, transfers: &in.transfers, uplink: &in.uplink, resolver: &in.resolver, writer: &in.writer,
		subscriber: &in.subscriber,
	}
	in.onSync = in.finishSync
	(&recovery{Inbox: in}).recoverRecords(now, records)
	for _, s := range in.streams.list {
		s.recoveredThrough = s.getResolved()
	}
	if s := in.streams.bySender[in.zones.stateSender]; s != nil {
		in.zones.zones, in.zones.earlierSerial = Zones{}, s.getConfirmed()
	}
	return in, nil
}

// Advance starts the syncs and sends the messages that are due, and returns when to call it again.
func (in *Inbox) Advance(now monotonic.Time) monotonic.Time {
	if in.writer.isClosed {
		return monotonic.Never
	}
	if now >= in.writer.decoderRetryAt {
		in.retryDecoders(now)
	}
	spaceAt := in.advanceSpace(now)
	rereadAt := in.advanceRereads(now)
	in.resumeIfRecovered(now)
	in.advanceRebuilds(now)
	if now >= in.lostEpochCheckAt {
		in.advanceLostEpochs(now)
	}
	refetchRetryAt := in.refetches.retryRefetches(now)
	if now >= min(in.syncs.dueAt, in.commits.dueAt) {
		in.syncs.dueAt = monotonic.Never
		in.writeCheckpoint(now)
		in.syncs.runningCount++
		in.log.Sync(in.onSync)
		if in.log.PostponedBytes() > 0 {
			in.log.SyncClass(store.ClassUrgent, func(now monotonic.Time, _ error) { in.confirmDurableRecords(now) })
		}
	}
	deadline := min(in.payloads.Advance(now), in.log.Advance(now))
	in.uplink.advanceReplay(now)
	in.stalls.sendChanges(&in.uplink)
	in.results.sendResults(&in.uplink)
	if now >= in.uplink.appliedAt {
		in.uplink.sendClaims(false)
	}
	return min(deadline, in.lostEpochCheckAt, spaceAt, rereadAt, in.syncs.dueAt, in.commits.dueAt, in.uplink.appliedAt, in.writer.decoderRetryAt, refetchRetryAt, in.uplink.replay.getDeadline())
}

// IsWaitingForSync reports whether a sync is running and no transfer is open.
func (in *Inbox) IsWaitingForSync() bool {
	return in.syncs.runningCount > 0 && len(in.transfers.byID) == 0
}

// IsSyncDue reports whether the next Advance starts a sync, because no further offer is announced.
func (in *Inbox) IsSyncDue(now monotonic.Time) bool { return in.syncs.dueAt <= now }

func (in *Inbox) finishSync(now monotonic.Time, err error) {
	in.syncs.runningCount--
	if err != nil {
		in.syncs.requestSync(now) // The log paces the retries.
	}
	// A full disk fails the sync of the postponed records, and still stores the others.
	if in.transfers.space.hasSyncFailed = err != nil; err == nil || in.log.Err() == nil {
		in.confirmDurableRecords(now)
	}
}

// confirmDurableRecords is the only path to a Delivered claim, besides recovery.
func (in *Inbox) confirmDurableRecords(now monotonic.Time) {
	isUrgent := in.confirmDurableEntries(now)
	in.refetches.confirmRefetches(now)
	in.results.finishSync()
	if len(in.uplink.claims) > 0 {
		in.uplink.sendClaims(isUrgent)
	}
	for _, r := range in.refetches.list {
		in.refetches.advanceRefetch(now, r)
	}
}

// Counters returns the totals since Open.
func (in *Inbox) Counters() Counters {
	counters := in.counters
	counters.CorruptionCount = uint64(in.log.CorruptionCount())
	return counters
}

// Close writes the last commit, unless a write is running or failing, and closes the files. It returns
// an error if that commit is not durable. It does not call the callbacks of unfinished commits.
func (in *Inbox) Close() error {
	if in.writer.isClosed {
		return nil
	}
	in.writer.isClosed, in.uplink.send = true, nil
	for _, rebuilt := range in.transfers.rebuilds {
		rebuilt.arrival.delta.filler.Close()
	}
	if (in.commits.isDirty || in.commits.isUnpadded) && in.log.Err() == nil {
		in.appendCheckpoint(true)
	}
	err := in.log.Close()
	if c := &in.commits; c.hasUnwrittenCommit || c.lastCommit != nil && !in.log.IsDurable(c.lastCommit) {
		return errors.Join(ErrCommitLost, cmp.Or(err, in.log.Err()))
	}
	return err
}
