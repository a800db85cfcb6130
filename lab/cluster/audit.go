package cluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/application"
)

// Audit is what a node's disk holds. A message that the node confirmed is either covered by Committed or in Records.
type Audit struct {
	// Committed is the application's cursor as the disk has it.
	Committed inbox.Cursor
	// Records is what the inbox would hand over after Committed, with digests computed from the stored bytes.
	Records []application.Record
}

// AuditDisk reads a copy of the disk of a node that a fault has killed.
func (c *Cluster) AuditDisk(index int) (*Audit, error) {
	node := &c.Nodes[index]
	audit, err := c.auditCopy(node, c.controls[index])
	if err != nil {
		return nil, fmt.Errorf("audit the disk of %s: %w", node.Name, err)
	}
	return audit, nil
}

func (c *Cluster) auditCopy(node *Node, control *nodeControl) (*Audit, error) {
	if control == nil {
		return nil, fmt.Errorf("it is on machine %d", node.Machine)
	}
	control.mutex.Lock()
	defer control.mutex.Unlock()
	if !control.isKilled() {
		return nil, errors.New("no fault has killed it")
	}
	// Recovery may repair files, and the node must find them as the fault left them.
	path := c.Directory.getNodePath(node.Name, "audit")
	if err := copyDirectory(node.DataDirectory, path); err != nil {
		return nil, err
	}
	files, err := store.NewOSFS(path)
	if err != nil {
		return nil, err
	}
	audit, err := AuditFiles(files)
	return audit, errors.Join(err, files.Close(), os.RemoveAll(path))
}

// AuditFiles recovers the inbox in files, which it may modify, without any network.
func AuditFiles(files store.FS) (*Audit, error) {
	const now = monotonic.Time(time.Hour)
	var jobs []job.Job
	recovered, err := inbox.Open(now, inbox.Config{
		FS: files, Submit: func(next job.Job) { jobs = append(jobs, next) }, Random: rand.NewChaCha8([32]byte{}),
	})
	if err != nil {
		return nil, err
	}
	for recovered.Advance(now); len(jobs) > 0; recovered.Advance(now) {
		next := jobs[0]
		jobs = jobs[1:]
		next.Run()
		next.Finish(now)
	}
	audit := &Audit{}
	audit.Committed, _ = recovered.GetCommitted()
	recovered.Subscribe(audit.Committed)
	var recorder application.Recorder
	for entry, found := recovered.Next(); found; entry, found = recovered.Next() {
		// A damaged payload is not held, so it gets no record.
		if record, err := recorder.Describe(exportEntry(recovered, entry)); err == nil {
			audit.Records = append(audit.Records, record)
		}
	}
	return audit, recovered.Close()
}

// exportEntry fills the fields that an application.Record needs.
func exportEntry(source *inbox.Inbox, entry inbox.Entry) kernwick.Entry {
	id := entry.ID()
	exported := kernwick.Entry{ID: kernwick.ID{Sender: string(id.Sender), Epoch: uint64(id.Serial.Epoch), Sequence: id.Serial.Sequence}}
	if gap := entry.Gap; gap != nil {
		exported.Gap = &kernwick.Gap{
			Sender: exported.ID.Sender, Epoch: exported.ID.Epoch,
			FirstSequence: gap.First, LastSequence: gap.Last, Reason: kernwick.GapReason(gap.Reason),
		}
	} else {
		exported.Message = &kernwick.Message{Payload: io.NewSectionReader(storedPayload{source, id}, 0, int64(entry.Header.Size))}
	}
	return exported
}

type storedPayload struct {
	source *inbox.Inbox
	id     message.ID
}

func (p storedPayload) ReadAt(buffer []byte, offset int64) (int, error) {
	return p.source.ReadPayload(p.id, offset, buffer)
}
