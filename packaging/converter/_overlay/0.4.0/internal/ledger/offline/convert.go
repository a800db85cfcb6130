package offline

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"log/slog"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// ErrNoLog means that a directory has no entry of a numbered history with the rules of this release.
var ErrNoLog = errors.New("the directory has no log of that ledger")

// Conversion replays the ledger of Site in a data directory, and exports the result.
type Conversion struct {
	Files store.FS
	Site  string
	// IsInPlace omits the payloads and audit events that Files holds outside the Raft log.
	IsInPlace bool
	Logger    *slog.Logger

	state *fsm.State
	tail  tailObserver
}

// tailObserver collects what the entries after the snapshot cause. A crash may have kept that from its own files.
type tailObserver struct {
	fsm.SilentObserver
	inlinePayloads map[message.Digest][]byte
	events         []audit.Event
}

func (o *tailObserver) RetainPayload(header *feed.Header, inline []byte) {
	if len(inline) == int(header.Size) {
		o.inlinePayloads[header.Digest] = inline
	}
}

func (o *tailObserver) HandleAuditEvent(event *audit.Event) { o.events = append(o.events, *event) }

// ignoreJob is the job.Submit of a store that is only read. What the replay adds to it stays in memory.
func ignoreJob(job.Job) {}

// WriteExport changes no file.
func (c *Conversion) WriteExport(output io.Writer) error {
	files := voterrecord.SelectFiles(c.Files, c.Site)
	replay, err := c.replayLastLog(files)
	if err != nil {
		return err
	}
	writer, summary := export.NewWriter(output), &export.Summary{}
	exported := fsm.Exporter{State: c.state, WriteRecord: func(record export.Record) {
		c.addLaterKeys(record, replay)
		summary.AddRecord(record)
		writer.WriteRecord(record)
	}}
	if err := exported.WriteState(); err != nil {
		return err
	}
	if err := c.writeAuditEvents(files, writer); err != nil {
		return err
	}
	if err := c.writePayloads(writer, summary.ListLackedPayloads()); err != nil {
		return err
	}
	return writer.Finish()
}

// replayLastLog replays the log of the latest history among those that may be the live one.
func (c *Conversion) replayLastLog(files store.FS) (last *consensus.Replay, err error) {
	logNames, err := voterrecord.ListOwnLogs(files)
	if err != nil {
		return nil, err
	}
	for _, logName := range logNames {
		candidate := *c
		replay, err := candidate.replayLog(voterrecord.SelectLog(files, logName))
		if err != nil && !errors.Is(err, ErrNoLog) {
			return nil, err
		} else if err == nil && (last == nil || replay.Last.Compare(last.Last) > 0) {
			*c, last = candidate, replay
		}
	}
	if last == nil {
		return nil, ErrNoLog
	}
	return last, nil
}

func (c *Conversion) replayLog(files store.FS) (*consensus.Replay, error) {
	c.tail = tailObserver{inlinePayloads: map[message.Digest][]byte{}}
	pages, err := pagestore.Open(store.Config{FS: files, Name: voterrecord.PageLogName, Submit: ignoreJob, Logger: c.Logger})
	if err != nil {
		return nil, err
	}
	config := fsm.Config{SiteName: c.Site, Observer: &c.tail, Pages: pages, CacheBytes: int(protocol.Limits{}.WithDefaults().MessageCacheBytes)}
	c.state = fsm.NewState(config)
	replay := &consensus.Replay{
		Logger: c.Logger, Apply: c.applyEntry, ApplyResumption: c.applyResumption, ApplyElection: func() { c.state.ApplyElection() },
		Restore: func(snapshot io.Reader) error {
			restored, err := fsm.RestoreState(snapshot, config, pages.NewView(false), &messages.View{})
			if err == nil {
				c.state = restored.FinishRestore()
			}
			return err
		},
	}
	func() {
		defer paging.Recover()
		if err = replay.Run(files); err == nil && c.state.GetHistory().Number == 0 {
			// The log is empty, or is an import whose history never began.
			err = ErrNoLog
		} else if err == nil {
			c.finishFounding()
		}
	}()
	return replay, cmp.Or(err, c.state.GetReadError())
}

// applyEntry skips an entry that it cannot decode, as every voter did.
func (c *Conversion) applyEntry(data []byte) {
	if applied, err := protocol.DecodeCBOR[fsm.Command](data); err == nil {
		c.state.ApplyCommand(applied)
	}
}

func (c *Conversion) applyResumption(resumption consensus.Resumption) error {
	if c.state.ApplyResumption(); len(resumption.Founding) == 0 {
		return nil
	}
	founded, err := protocol.DecodeCBOR[charter.Charter](resumption.Founding)
	if err == nil {
		c.state.ApplyCharter(*founded, resumption.Base)
	}
	return err
}

// finishFounding begins the first epoch of a history that has none. Only that accounts for what its charter may have lost.
func (c *Conversion) finishFounding() {
	if s := c.state; s.Charters.Pending != nil {
		epoch, _ := s.GetHistory().Number.NextEpoch(s.GetMessageEpoch(), 0) // The first epoch of a history is always valid.
		s.ApplyCommand(&fsm.Command{Stamp: s.Stamp, Epoch: epoch})
	}
}

// addLaterKeys sets the keys that the exporter of this release does not know.
func (c *Conversion) addLaterKeys(record export.Record, replay *consensus.Replay) {
	switch record := record.(type) {
	case *export.Header:
		record.Log, record.Voters = export.LogPosition{Term: replay.Last.Term, Index: replay.Last.Index}, replay.Voters
		record.HasLostEntries, record.LeavingVoters = replay.HasLostEntries, c.state.LeavingVoters
		record.AuditTruncationBytes = audit.ReadTruncationBytes(voterrecord.SelectFiles(c.Files, c.Site))
		c.addPhase(record)
	case *export.Site:
		for i := range record.Artifacts {
			for j := range record.Artifacts[i].Contents {
				record.Artifacts[i].Contents[j].IsUnverified = c.state.Artifacts.Artifacts[i].Contents[j].IsUnverified
			}
		}
	case *export.Member:
		if use := c.state.Members.States[record.Index].Certificate; use != nil {
			record.Certificate = &export.CertificateUse{Generation: uint8(use.Validity.Generation), NotAfter: use.Validity.NotAfter, CanRenew: use.CanRenew}
		}
	}
}

func (c *Conversion) addPhase(header *export.Header) {
	s := c.state
	switch phase := &s.Phase; phase.Current {
	case protocol.PhaseHeld:
		header.Hold = &export.Hold{NeedsWait: phase.Hold.NeedsWait, LostMembers: phase.Hold.LostMembers}
	case protocol.PhaseHalted:
		witnessed := s.DescribePhaseAt(s.Stamp.Lower).WitnessedHistory
		header.Halt = &export.Halt{Witness: phase.Evidence.Witness, Detail: phase.Evidence.Detail, History: uint16(witnessed)}
	}
	if s.Charters.HasLostLog {
		header.LostLog = &export.LostLog{SiteWitnesses: s.History.SiteWitnesses}
	}
}

// writeAuditEvents writes the stored events, and then those of the tail that follow them.
func (c *Conversion) writeAuditEvents(files store.FS, writer *export.Writer) error {
	write := func(encoded []byte) { writer.WriteRecord(&export.AuditEvent{Encoded: encoded}) }
	if !c.IsInPlace {
		storedHead := c.state.AuditHead
		if len(c.tail.events) > 0 {
			storedHead = c.tail.events[0].Position
			storedHead.Number--
		}
		if err := audit.VisitEncodedEvents(audit.Config{FS: files, Logger: c.Logger}, storedHead, write); err != nil {
			return err
		}
	}
	for i := range c.tail.events {
		write(c.tail.events[i].Encode())
	}
	return nil
}

// writePayloads omits those that this voter lacks. Other voters may have them.
func (c *Conversion) writePayloads(writer *export.Writer, references []export.PayloadReference) (err error) {
	var stored *payload.Store
	if !c.IsInPlace {
		if stored, err = payload.OpenStore(0, payload.StoreConfig{FS: c.Files, Submit: ignoreJob, Logger: c.Logger}); err != nil {
			return err
		}
		stored.ListStored() // It finishes the loading.
	}
	for _, reference := range references {
		if inline, found := c.tail.inlinePayloads[reference.Digest]; found {
			writer.WritePayload(reference, bytes.NewReader(inline))
		} else if c.IsInPlace {
			continue
		} else if blob := stored.Find(reference.Digest); blob != nil && blob.IsComplete() {
			reader := blob.NewReader()
			writer.WritePayload(reference, reader)
			if err := reader.Close(); err != nil {
				return err
			}
		} else {
			c.Logger.Warn("this voter lacks the payload of a retained message", "sha256", message.Digest(reference.Digest))
		}
	}
	return nil
}
