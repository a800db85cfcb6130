package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// ErrNoLog means that a directory has no state of the ledger.
var ErrNoLog = errors.New("the directory has no log of that ledger")

// Conversion replays the ledger of Site in a data directory, and exports the result.
type Conversion struct {
	Files store.FS
	Site  string
	// Limits has the settings for a ledger that has none. Without RobotClasses, the export of such a ledger has none either.
	Limits Limits
	// IsInPlace omits the payloads and audit events that Files holds outside the Raft log.
	IsInPlace bool
	Logger    *slog.Logger

	state *state
	// hasDefaultSettings means that the log had no settings.
	hasDefaultSettings bool
	// inlinePayloads and events come from the log's tail. A crash may have kept them from their own files.
	inlinePayloads map[message.Digest][]byte
	events         []audit.Event
}

// ignoreJob is the job.Submit of a store that is only read. What the replay adds to it stays in memory.
func ignoreJob(job.Job) {}

// WriteExport changes no file.
func (c *Conversion) WriteExport(output io.Writer) error {
	lacksLimits := len(c.Limits.RobotClasses) == 0
	c.Limits, c.inlinePayloads = c.Limits.WithDefaults(), map[message.Digest][]byte{}
	files := SelectFiles(c.Files, c.Site)
	replay, err := c.replayLog(files)
	if err != nil {
		return err
	}
	exported := &exporter{state: c.state, writer: export.NewWriter(output), omitsSettings: lacksLimits && c.hasDefaultSettings}
	exported.auditTruncationBytes = audit.ReadTruncationBytes(files)
	for i := range c.events {
		if exported.omitsSettings && c.events[i].Kind == audit.KindSettings {
			c.events[i].Detail = "robot_classes and history of the voters' node.yaml"
		}
	}
	if exported.writeState(replay); c.state.getReadError() != nil {
		return c.state.getReadError()
	}
	writeEvent := func(encoded []byte) { exported.writeRecord(&export.AuditEvent{Encoded: encoded}) }
	if err := audit.VisitEncodedEvents(files, c.Logger, c.IsInPlace, c.events, writeEvent); err != nil {
		return err
	}
	if err := c.writePayloads(exported); err != nil {
		return err
	}
	return exported.writer.Finish()
}

func (c *Conversion) replayLog(files store.FS) (*consensus.Replay, error) {
	pages, err := pagestore.Open(store.Config{FS: files, Name: pageLogName, Submit: ignoreJob, Logger: c.Logger})
	if err != nil {
		return nil, err
	}
	config := stateConfig{siteName: c.Site, observer: c, pages: pages, cacheBytes: int(c.Limits.MessageCacheBytes)}
	c.state = newState(config)
	replay := &consensus.Replay{
		Logger: c.Logger, Apply: c.applyEntry,
		Restore: func(snapshot io.Reader) error {
			restored, err := restoreState(snapshot, config, pages.NewView(false), &snapshotView{})
			if err == nil {
				c.state = restored.finishRestore()
			}
			return err
		},
		ApplyElection:   func() { machine{&Replica{state: c.state}}.ApplyElection() },
		ApplyResumption: func(resumption consensus.Resumption) { c.state.applyResumption(resumption) },
	}
	func() {
		defer paging.Recover()
		if err = replay.Run(files); err == nil && c.state.own == nil {
			err = ErrNoLog
		} else if err == nil {
			err = c.finishMigrations()
		}
	}()
	return replay, cmp.Or(err, c.state.getReadError())
}

// applyEntry skips an entry that it cannot decode, as every voter did.
func (c *Conversion) applyEntry(data []byte) {
	if applied, err := decodeCBOR[command](data); err == nil {
		c.state.applyCommand(applied)
	}
}

// finishMigrations does what the next leader of the last release would do first, so that one set of rules describes the result.
func (c *Conversion) finishMigrations() error {
	s := c.state
	c.hasDefaultSettings = !s.isUpgraded()
	s.applyRevision(rulesRevised)
	s.beginEpoch(s.Epoch+1, "")
	classes := slices.Compact(slices.Sorted(slices.Values(c.Limits.RobotClasses)))
	settings := roster.Settings{RobotClasses: classes, History: c.Limits.History, PositionsNeverLapse: s.PositionFeed.IsNoneStated}
	if err := s.applyUpgrade(settings); err != nil {
		return fmt.Errorf("store the settings: %w", err)
	}
	s.startRetention(s.LastNumber)
	if err := c.withdrawLongGuarantees(); err != nil {
		return fmt.Errorf("withdraw a stop guarantee: %w", err)
	}
	return nil
}

// maxStopTime bounds max_staleness plus braking_time in the releases that import the result.
const maxStopTime = time.Minute

// withdrawLongGuarantees makes clearance wait for the receipts of the robots whose guarantee exceeds maxStopTime.
func (c *Conversion) withdrawLongGuarantees() *Error {
	settings, isChanged := c.state.own.getRoster().Settings, false
	settings.Classes = maps.Clone(settings.Classes)
	for _, name := range slices.Sorted(maps.Keys(settings.Classes)) {
		if class := settings.Classes[name]; class.StopGuarantee != nil && class.StopGuarantee.MaxStaleness+class.StopGuarantee.BrakingTime > maxStopTime {
			c.Logger.Warn("the stop guarantee is withdrawn, because max_staleness plus braking_time exceeds the new limit", "class", name, "limit", maxStopTime)
			settings.Classes[name], isChanged = roster.ClassSettings{ZoneState: class.ZoneState}, true
		}
	}
	if !isChanged {
		return nil
	}
	return (&SetSettings{Settings: settings}).apply(c.state, &command{Request: &Request{Caller: "kernwick-convert"}}).err
}

// writePayloads omits those that this voter lacks. Other voters may have them.
func (c *Conversion) writePayloads(exported *exporter) (err error) {
	var stored *payload.Store
	if !c.IsInPlace {
		if stored, err = payload.OpenStore(0, payload.StoreConfig{FS: c.Files, Submit: ignoreJob, Logger: c.Logger}); err != nil {
			return err
		}
	}
	for _, lacked := range exported.summary.ListLackedPayloads() {
		if inline, found := c.inlinePayloads[lacked.Digest]; found {
			exported.writer.WritePayload(lacked, bytes.NewReader(inline))
		} else if c.IsInPlace {
			continue
		} else if blob := stored.Find(lacked.Digest); blob != nil && blob.IsComplete() {
			reader := blob.NewReader()
			exported.writer.WritePayload(lacked, reader)
			err = reader.Close()
		} else {
			c.Logger.Warn("this voter lacks the payload of a retained message", "sha256", message.Digest(lacked.Digest))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// The remaining methods implement observer.

func (c *Conversion) retainPayload(header *feed.Header, inline []byte) {
	if len(inline) == int(header.Size) {
		c.inlinePayloads[header.Digest] = inline
	}
}

func (c *Conversion) handleAuditEvent(event *audit.Event) { c.events = append(c.events, *event) }

func (c *Conversion) combineAnnouncements() *roster.Settings {
	return &roster.Settings{RobotClasses: c.Limits.RobotClasses, History: c.Limits.History}
}

func (*Conversion) shareRoster(decoded *roster.Roster) *roster.Roster { return decoded }
func (*Conversion) releasePayload(*feed.Header)                       {}
func (*Conversion) handleFeedChange(string)                           {}
func (*Conversion) handleMessageChange(*entry)                        {}
func (*Conversion) handleRosterChange()                               {}
func (*Conversion) hasWatches(message.Sender) bool                    { return false }
func (*Conversion) isWatched(message.ID, bool) bool                   { return false }
