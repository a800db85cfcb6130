package router

import (
	"bufio"
	"cmp"
	"errors"
	"io"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// The steps of a protocol.Transfer with which a gateway supplies an export.

func (r *Router) startCapture(now monotonic.Time, session *transferSession) {
	task, replica := &session.exported, r.FindReplica(session.site)
	// The command repeats this step, and so waits for the audit events of a removal.
	if task.isStarted || replica != nil && replica.IsLeader() && replica.HasUnfinishedRemoval() {
		return
	}
	fail := func(cause error) {
		task.isDone, task.err = true, r.newTransferError(protocol.PreconditionFailed, cause)
	}
	if task.isStarted = true; replica == nil {
		fail(errors.New("it does not lead the ledger"))
		return
	}
	session.keepsReleasedPayloads = true
	replica.CaptureState(now, func(captured *ledger.Capture, err *protocol.Error) {
		switch {
		case err != nil:
			fail(err)
		case session.isClosed:
			captured.Close()
		default:
			r.runExport(session, func(output io.Writer) (string, error) { return "", captured.WriteExport(output) }, captured.Close)
		}
	})
}

// pinForCaptures precedes the release of a payload by the replica of site.
func (r *Router) pinForCaptures(site string, digest message.Digest) {
	for _, session := range r.transfers {
		if !session.keepsReleasedPayloads || session.site != site || session.isClosed {
			continue
		}
		if blob := r.config.Payloads.Store().Find(digest); blob != nil {
			r.pinForTransfer(session, export.PayloadReference{Digest: digest, Size: blob.Size()})
		}
	}
}

func (r *Router) startConversion(session *transferSession, settings protocol.TransferSettings) {
	if session.exported.isStarted {
		return
	}
	session.exported.isStarted = true
	r.runExport(session, func(output io.Writer) (warnings string, err error) {
		if err := r.checkConverter(); err != nil {
			return "", err
		}
		return r.converter.Convert(session.site, settings, output)
	}, func() {})
}

// runExport does not sync the file, which no later process uses.
func (r *Router) runExport(session *transferSession, write func(io.Writer) (warnings string, err error), release func()) {
	var result protocol.TransferResult
	r.runTransferJob(session, func() error {
		file, err := session.files.Create(session.getFileName(exportedSuffix))
		if err != nil {
			return err
		}
		output := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), protocol.MaxTransferBytes)
		result.Warnings, err = write(output)
		err = cmp.Or(err, output.Flush())
		size, sizeErr := file.Size()
		result.Size = uint64(size)
		return cmp.Or(err, sizeErr, file.Close())
	}, func(err *protocol.Error) {
		release()
		session.exported = transferTask{isStarted: true, isDone: true, result: result, err: err}
	})
}

func (r *Router) readExport(session *transferSession, offset uint64, respond func(*protocol.Response)) {
	size := session.exported.result.Size
	if !session.exported.hasSucceeded() || offset > size {
		respond(&protocol.Response{Err: r.newTransferError(protocol.Invalid, errors.New("the session has no export with that offset"))})
		return
	}
	data := make([]byte, min(size-offset, protocol.MaxTransferBytes))
	r.runTransferJob(session, func() error {
		file, err := session.files.Open(session.getFileName(exportedSuffix))
		if err != nil {
			return err
		}
		_, err = io.ReadFull(io.NewSectionReader(file, int64(offset), int64(len(data))), data)
		return cmp.Or(err, file.Close())
	}, func(err *protocol.Error) {
		respond(&protocol.Response{Err: err, Transfer: &protocol.TransferResult{Data: data}})
	})
}

func (r *Router) readAuditPage(now monotonic.Time, site string, after audit.Position, respond func(*protocol.Response)) {
	replica := r.FindReplica(site)
	if replica == nil {
		respond(&protocol.Response{Err: r.newTransferError(protocol.Conflict, errors.New("it is no voter of the site"))})
		return
	}
	query := &protocol.AuditQuery{Voter: r.config.Self.Name, Query: audit.Query{After: after}}
	replica.Submit(now, &protocol.Request{Operation: query}, func(response *protocol.Response) {
		respond(&protocol.Response{Err: response.Err, Transfer: &protocol.TransferResult{AuditPage: response.Audit}})
	})
}

// readPayloadParts ends before the first payload that is incomplete or unreadable here.
func (r *Router) readPayloadParts(payloads []export.PayloadReference, offset uint32) (parts []export.PayloadPart) {
	remainingBytes := uint32(protocol.MaxTransferBytes)
	for _, requested := range payloads {
		blob := r.config.Payloads.Store().Find(requested.Digest)
		if blob == nil || !blob.IsComplete() || blob.Size() != requested.Size || offset >= requested.Size || remainingBytes == 0 {
			break
		}
		data := make([]byte, min(requested.Size-offset, remainingBytes))
		if blob.CopyTo(data, offset) < len(data) {
			break
		}
		parts = append(parts, export.PayloadPart{Digest: requested.Digest, Size: requested.Size, Offset: offset, Data: data})
		offset, remainingBytes = 0, remainingBytes-uint32(len(data))
	}
	return parts
}
