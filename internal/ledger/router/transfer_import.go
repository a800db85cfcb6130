package router

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/offline"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// The steps of a protocol.Transfer with which a gateway prepares a log for a charter.

func (r *Router) writeExport(session *transferSession, step *protocol.Transfer, respond func(*protocol.Response)) {
	if session.imported.isStarted {
		// A delayed repetition must not change the file under the import.
		respond(&protocol.Response{Transfer: &protocol.TransferResult{}})
		return
	}
	r.runTransferJob(session, func() error {
		file, err := session.openUpload()
		if err != nil {
			return err
		}
		_, err = file.WriteAt(step.Data, int64(step.Offset))
		return cmp.Or(err, file.Close())
	}, func(err *protocol.Error) { respond(&protocol.Response{Err: err, Transfer: &protocol.TransferResult{}}) })
}

// openUpload creates the file exactly once, although the jobs of repeated steps can overlap.
func (s *transferSession) openUpload() (store.File, error) {
	name := s.getFileName(importedSuffix)
	s.createUpload.Do(func() {
		var file store.File
		if file, s.uploadErr = s.files.Create(name); s.uploadErr == nil {
			s.uploadErr = file.Close()
		}
	})
	if s.uploadErr != nil {
		return nil, s.uploadErr
	}
	return s.files.Open(name)
}

func (r *Router) startImport(session *transferSession, settings protocol.TransferSettings) {
	if session.imported.isStarted {
		return
	}
	session.imported.isStarted = true
	config := offline.ImportConfig{
		Site: session.site, Files: session.files, Log: ledger.SelectImportedLog(session.files, session.id),
		Limits: r.config.Limits, Logger: r.config.Logger,
	}
	config.Limits.MessageCacheBytes = settings.MessageCacheBytes
	known := r.config.Directory.Get(session.site)
	var needed []export.PayloadReference
	r.runTransferJob(session, func() error {
		file, err := session.openUpload()
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }() // Nothing was written.
		size, err := file.Size()
		if err != nil {
			return err
		}
		summary, err := offline.WriteImportedLog(config, bufio.NewReaderSize(io.NewSectionReader(file, 0, size), protocol.MaxTransferBytes))
		if err != nil {
			return err
		}
		// Every roster of a site has its first member's key, even after a removal.
		if members := summary.Roster.Members; len(members) == 0 || members[0].PublicKey != known.Members[0].PublicKey {
			return errors.New("the export belongs to another fleet that has a site with this name")
		}
		needed = summary.ListLackedPayloads()
		return checkOwnEnrollment(r.config.Self, &summary.Roster)
	}, func(err *protocol.Error) {
		session.imported.isDone, session.imported.err, session.needed = true, err, needed
	})
}

// checkOwnEnrollment refuses an imported roster in which this gateway could not keep the index of its certificate.
func checkOwnEnrollment(self *identity.Certificate, imported *export.Roster) error {
	if self.Site != imported.Site || int(self.Index) >= len(imported.Members) {
		return nil
	}
	occupant := &imported.Members[self.Index]
	hasLaterNamesake := slices.ContainsFunc(imported.Members[self.Index:], func(member export.Enrollment) bool { return member.Name == self.Name })
	if occupant.PublicKey == self.PublicKey || occupant.Name == "" && !hasLaterNamesake {
		return nil
	}
	return fmt.Errorf("the export assigns its index %d or its name to another member, so it could not vote; "+
		"stop it, and repeat the command with the gateways that the export has", self.Index)
}

func (r *Router) pinForTransfer(session *transferSession, reference export.PayloadReference) *payload.Blob {
	session.pins = append(session.pins, reference.Digest)
	return r.config.Payloads.Store().Retain(reference.Digest, reference.Size)
}

// writePayloadParts answers only after a sync while the disk is behind, which paces the command.
func (r *Router) writePayloadParts(session *transferSession, parts []export.PayloadPart, respond func(*protocol.Response)) {
	payloads := r.config.Payloads
	if err := payloads.Store().Err(); err != nil {
		respond(&protocol.Response{Err: r.newTransferError(protocol.Conflict, err)})
		return
	}
	for _, part := range parts {
		blob := r.pinForTransfer(session, export.PayloadReference{Digest: part.Digest, Size: part.Size})
		if blob.Write(part.Offset, part.Data) > 0 {
			payloads.NotifyWrite(blob)
		}
	}
	if payloads.Store().IsCongested() {
		r.answerAfterSync(&protocol.TransferResult{}, respond)
	} else {
		respond(&protocol.Response{Transfer: &protocol.TransferResult{}})
	}
}

func (r *Router) listLackedPayloads(session *transferSession, start int, respond func(*protocol.Response)) {
	if !session.imported.hasSucceeded() || start > session.pinnedCount {
		respond(&protocol.Response{Err: r.newTransferError(protocol.Invalid, errors.New("the session has no import, or a step was skipped"))})
		return
	}
	end, result := min(start+maxPinBatchLength, len(session.needed)), &protocol.TransferResult{}
	for ; session.pinnedCount < end; session.pinnedCount++ {
		r.pinForTransfer(session, session.needed[session.pinnedCount])
	}
	for _, needed := range session.needed[start:end] {
		if !r.config.Payloads.Store().Find(needed.Digest).IsComplete() {
			result.Lacked = append(result.Lacked, needed)
		}
	}
	if end < len(session.needed) {
		result.NextOffset = uint64(end)
	}
	r.answerAfterSync(result, func(response *protocol.Response) {
		session.isReady = session.isReady || response.Err == nil && result.NextOffset == 0
		respond(response)
	})
}

func (r *Router) answerAfterSync(result *protocol.TransferResult, respond func(*protocol.Response)) {
	r.config.Payloads.Store().Sync(func(_ monotonic.Time, err error) {
		if err != nil {
			respond(&protocol.Response{Err: r.newTransferError(protocol.Conflict, err)})
		} else {
			respond(&protocol.Response{Transfer: result})
		}
	})
}

// checkImport refuses a charter whose base this process has not prepared.
func (r *Router) checkImport(site string, importID uint64) *protocol.Error {
	if replica := r.FindReplica(site); importID == 0 || replica != nil && replica.UsesImport(importID) {
		return nil
	}
	if session := r.findTransfer(site, importID); session == nil || session.isClosed || !session.isReady {
		return r.newTransferError(protocol.Conflict, errors.New("it lacks the import, because it has restarted or was unreachable"))
	}
	return nil
}
