package router

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/ledgerfiles"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/dial"
)

const (
	// maxTransferCount bounds the sessions of a gateway. A further one ends the one that has been idle longest.
	maxTransferCount = 8
	// maxPinBatchLength bounds the references to payloads that one turn of the core takes or drops.
	maxPinBatchLength = 4096
	// A session's files are transferPrefix, its ID, and one of the two suffixes.
	transferPrefix                 = "transfer"
	exportedSuffix, importedSuffix = "~out", "~in"
)

// Converter runs the program that exports the log of an earlier release. Its methods block.
type Converter interface {
	// Check returns an error that says how to get the program, if it is missing.
	Check() error
	// Convert writes nothing if the data directory has no entry of that log.
	Convert(site string, settings protocol.TransferSettings, output io.Writer) (warnings string, err error)
}

// transferTable is the router's state for backups, restores and upgrades.
type transferTable struct {
	// converter may be nil.
	converter Converter
	transfers []*transferSession
	// upgradePins has a reference to every payload that was stored at the start, while a ledger awaits its upgrade.
	// Only the converter can tell which of them that ledger needs.
	upgradePins []message.Digest
	// endedPins has the references that are still to be dropped.
	endedPins []message.Digest
	// transferPeers keeps the links to the gateways in forwardedNames between steps, until forwardedAt is old.
	transferPeers  dial.Set
	forwardedNames []string
	forwardedAt    monotonic.Time
}

// transferSession is what a gateway keeps between the steps of a protocol.Transfer.
type transferSession struct {
	id     uint64
	site   string
	usedAt monotonic.Time
	// files are those of the site's replica.
	files    store.FS
	jobCount int
	isClosed bool
	// pins has a reference to each payload that the session must keep.
	pins []message.Digest

	exported, imported transferTask
	// createUpload and uploadErr belong to jobs.
	createUpload sync.Once
	uploadErr    error
	// keepsReleasedPayloads means that the export is of the running replica, whose messages may expire meanwhile.
	keepsReleasedPayloads bool
	// needed has the payloads of the import, of which the first pinnedCount are in pins.
	needed      []export.PayloadReference
	pinnedCount int
	// isReady means that a charter may name the import.
	isReady bool
}

// transferTask is a job that outlasts a step.
type transferTask struct {
	isStarted, isDone bool
	result            protocol.TransferResult
	err               *protocol.Error
}

func (t *transferTask) describe() *protocol.Response {
	if t.err != nil {
		return &protocol.Response{Err: t.err}
	}
	result := t.result
	result.IsRunning = !t.isDone
	return &protocol.Response{Transfer: &result}
}

func (t *transferTask) hasSucceeded() bool { return t.isDone && t.err == nil }

func (s *transferSession) getFileName(suffix string) string {
	return fmt.Sprintf("%s%016x%s", transferPrefix, s.id, suffix)
}

// SetConverter must precede the first call.
func (r *Router) SetConverter(converter Converter) { r.converter = converter }

// forwardTransfer passes a step to its gateway, which may be this one. A description without a gateway is of this one.
func (r *Router) forwardTransfer(now monotonic.Time, site string, step *protocol.Transfer, respond func(*protocol.Response)) (cancel func()) {
	if step.Gateway == "" && step.Action == protocol.TransferDescribe {
		step = &protocol.Transfer{Gateway: r.config.Self.Name, Action: step.Action}
	}
	if len(r.config.Directory.ListGateways([]string{step.Gateway})) == 0 && step.Gateway != r.config.Self.Name {
		return rejectRequest(respond, protocol.NotFound, "gateway", fmt.Sprintf("%q is not an enrolled gateway", step.Gateway))
	}
	if r.forwardedAt = now; !slices.Contains(r.forwardedNames, step.Gateway) {
		r.forwardedNames = append(r.forwardedNames, step.Gateway)
		r.config.Pool.Update(now, &r.transferPeers, r.config.Directory.ListGateways(r.forwardedNames))
	}
	return r.startPoll(now, site, []string{step.Gateway}, step, TransferStepTimeout, func(_ monotonic.Time, targets []pollTarget) {
		if response := targets[0].response; response != nil {
			respond(response)
		} else {
			// The poll has repeated the step on each new link, so a client need not.
			rejectRequest(respond, protocol.Conflict, "gateway", fmt.Sprintf("gateway %s does not answer within %s", step.Gateway, TransferStepTimeout))
		}
	}).cancel
}

// serveTransfer carries out a step for this gateway.
func (r *Router) serveTransfer(now monotonic.Time, site string, step *protocol.Transfer, respond func(*protocol.Response)) {
	if step.Action == protocol.TransferDescribe {
		r.describeVoter(now, site, respond)
		return
	}
	if step.Action == protocol.TransferReadAudit {
		r.readAuditPage(now, site, step.AuditAfter, respond)
		return
	}
	session, err := r.findOrOpenTransfer(now, site, step)
	if err != nil {
		respond(&protocol.Response{Err: err})
		return
	}
	session.usedAt = now
	switch step.Action {
	case protocol.TransferCapture:
		r.startCapture(now, session)
		respond(session.exported.describe())
	case protocol.TransferConvert:
		r.startConversion(session, step.Settings)
		respond(session.exported.describe())
	case protocol.TransferRead:
		r.readExport(session, step.Offset, respond)
	case protocol.TransferReadPayloads:
		respond(&protocol.Response{Transfer: &protocol.TransferResult{Parts: r.readPayloadParts(step.Payloads, uint32(step.Offset))}})
	case protocol.TransferWrite:
		r.writeExport(session, step, respond)
	case protocol.TransferImport:
		r.startImport(session, step.Settings)
		respond(session.imported.describe())
	case protocol.TransferWritePayloads:
		r.writePayloadParts(session, step.Parts, respond)
	case protocol.TransferListLacked:
		r.listLackedPayloads(session, int(min(step.Offset, uint64(len(session.needed)))), respond)
	case protocol.TransferKeepAlive, protocol.TransferClose:
		session.isClosed = step.Action == protocol.TransferClose
		respond(&protocol.Response{Transfer: &protocol.TransferResult{}})
	default:
		rejectRequest(respond, protocol.Invalid, "action", fmt.Sprintf("action %d is unknown", step.Action))
	}
}

func (r *Router) describeVoter(now monotonic.Time, site string, respond func(*protocol.Response)) {
	limits := r.config.Limits.WithDefaults()
	voter := &protocol.TransferVoter{
		Settings: protocol.TransferSettings{RobotClasses: limits.RobotClasses, History: limits.History, MessageCacheBytes: limits.MessageCacheBytes},
	}
	if known := r.config.Directory.Get(site); known != nil {
		voter.RosterVersion = known.Version
	}
	if replica := r.FindReplica(site); replica != nil {
		voter.Report = replica.BuildReport(now)
	}
	voter.Report.RuleVersion = charter.CurrentRuleVersion
	r.config.Submit(job.Job{
		Run: func() {
			if err := r.checkConverter(); err != nil && voter.Report.HasReleasedLog {
				voter.ConverterProblem = err.Error()
			}
		},
		Finish: func(monotonic.Time) { respond(&protocol.Response{Transfer: &protocol.TransferResult{Voter: voter}}) },
	})
}

func (r *Router) checkConverter() error {
	if r.converter == nil {
		return errors.New("the node has no converter")
	}
	return r.converter.Check()
}

func (r *Router) findTransfer(site string, id uint64) *transferSession {
	index := slices.IndexFunc(r.transfers, func(session *transferSession) bool { return session.site == site && session.id == id })
	if index < 0 {
		return nil
	}
	return r.transfers[index]
}

// findOrOpenTransfer opens a session only for a step that depends on no earlier one.
func (r *Router) findOrOpenTransfer(now monotonic.Time, site string, step *protocol.Transfer) (*transferSession, *protocol.Error) {
	session := r.findTransfer(site, step.ID)
	if session != nil && !session.isClosed {
		return session, nil
	}
	isFirst := slices.Contains([]protocol.TransferAction{
		protocol.TransferCapture, protocol.TransferConvert, protocol.TransferReadPayloads, protocol.TransferClose,
	}, step.Action) || step.Action == protocol.TransferWrite && step.Offset == 0
	switch {
	case step.ID == 0 || r.config.Directory.Get(site) == nil:
		return nil, r.newTransferError(protocol.Invalid, fmt.Errorf("site %q is unknown, or the session has no ID", site))
	case session != nil || !isFirst:
		return nil, r.newTransferError(protocol.Conflict, errors.New("it has restarted, or has ended the session; repeat the command"))
	}
	if open := slices.DeleteFunc(slices.Clone(r.transfers), func(other *transferSession) bool { return other.isClosed }); len(open) >= maxTransferCount {
		slices.MinFunc(open, func(a, b *transferSession) int { return int(a.usedAt.Sub(b.usedAt)) }).isClosed = true
	}
	return r.addTransfer(now, site, step.ID), nil
}

func (r *Router) addTransfer(now monotonic.Time, site string, id uint64) *transferSession {
	session := &transferSession{id: id, site: site, usedAt: now, files: store.WithoutReserve(voterrecord.SelectFiles(r.config.FS, site))}
	r.transfers = append(r.transfers, session)
	return session
}

func (r *Router) newTransferError(code protocol.Code, cause error) *protocol.Error {
	return &protocol.Error{Code: code, Parameter: "gateway", Detail: fmt.Sprintf("gateway %s: %v", r.config.Self.Name, cause)}
}

// runTransferJob passes the error of run to finish, with a code that no client retries.
func (r *Router) runTransferJob(session *transferSession, run func() error, finish func(*protocol.Error)) {
	var err error
	session.jobCount++
	r.config.Submit(job.Job{IsLong: true, Run: func() { err = run() }, Finish: func(now monotonic.Time) {
		session.jobCount, session.usedAt = session.jobCount-1, now
		if err != nil {
			finish(r.newTransferError(protocol.Conflict, err))
		} else {
			finish(nil)
		}
	}})
}

// openTransfers follows the opening of the ledgers. names and storedPayloads are what the data directory had before.
func (r *Router) openTransfers(now monotonic.Time, names []string, storedPayloads []*payload.Blob) {
	for _, site := range ledgerfiles.ListSites(names) {
		for _, name := range names {
			text, isTransfer := strings.CutPrefix(name, ledgerfiles.FormatPrefix(site)+transferPrefix)
			text, _, _ = strings.Cut(text, "~")
			// A session of an earlier process only has its files deleted.
			if id, err := strconv.ParseUint(text, 16, 64); isTransfer && err == nil && r.findTransfer(site, id) == nil {
				r.addTransfer(now, site, id).isClosed = true
			}
		}
	}
	if r.awaitsUpgrade() {
		for _, blob := range slices.Concat(storedPayloads, r.config.Payloads.Store().ListStored()) {
			r.upgradePins = append(r.upgradePins, r.config.Payloads.Store().Retain(blob.Digest(), blob.Size()).Digest())
		}
	}
}

func (r *Router) awaitsUpgrade() bool {
	return slices.ContainsFunc(r.hosted, func(hosted *hostedLedger) bool { return hosted.replica.AwaitsUpgrade() })
}

// tickTransfers ends the sessions that are closed or idle, and gradually drops their references to payloads.
func (r *Router) tickTransfers(now monotonic.Time) {
	for _, session := range r.transfers {
		session.isClosed = session.isClosed || session.jobCount == 0 && now.Sub(session.usedAt) > TransferIdleTimeout
	}
	r.transfers = slices.DeleteFunc(r.transfers, func(session *transferSession) bool {
		return session.isClosed && session.jobCount == 0 && r.tryEndTransfer(session)
	})
	if len(r.upgradePins) > 0 && !r.awaitsUpgrade() {
		r.endedPins, r.upgradePins = append(r.endedPins, r.upgradePins...), nil
	}
	if len(r.forwardedNames) > 0 && now.Sub(r.forwardedAt) > TransferIdleTimeout {
		r.forwardedNames = nil
		r.config.Pool.Update(now, &r.transferPeers, nil)
	}
	count := min(len(r.endedPins), maxPinBatchLength)
	for _, digest := range r.endedPins[:count] {
		r.config.Payloads.Release(now, digest)
	}
	if r.endedPins = r.endedPins[count:]; len(r.endedPins) == 0 {
		r.endedPins = nil
	}
}

// tryEndTransfer waits while the replica has been given the import, and has yet to retain its payloads.
func (r *Router) tryEndTransfer(session *transferSession) (isEnded bool) {
	replica := r.FindReplica(session.site)
	isUsed := replica != nil && replica.UsesImport(session.id)
	if isUsed && len(session.pins) > 0 && !replica.HasState() {
		return false
	}
	r.endedPins = append(r.endedPins, session.pins...)
	r.runTransferJob(session, func() error {
		// The session's own files go last, because they are what a later process finds.
		if !isUsed {
			if err := ledger.RemoveFiles(ledger.SelectImportedLog(session.files, session.id), ""); err != nil {
				return err
			}
		}
		return ledger.RemoveFiles(session.files, session.getFileName(""))
	}, func(err *protocol.Error) {
		if err != nil {
			r.config.Logger.Warn("cannot delete the files of a backup, restore or upgrade; the next start tries again", "error", err)
		}
	})
	return true
}
