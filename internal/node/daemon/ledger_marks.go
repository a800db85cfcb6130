package daemon

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// markInterval is the least time between two writes of the marks, and so the age from which a restored data directory is detected.
const markInterval = time.Second

// ledgerMarks is the state of a file outside the data directory, in which a gateway records how far its ledgers have come.
type ledgerMarks struct {
	// path is empty if the node keeps no such file.
	path                 string
	saved                []byte
	timer                monotonic.PeriodicTimer
	isWriting, hasWarned bool
}

// computeMarksDigest returns the start of the file. It covers the key, so that the file of another node or fleet is ignored.
func (d *Daemon) computeMarksDigest(marks []byte) []byte {
	digest := message.ComputeDigest(slices.Concat(d.Certificate().PublicKey[:], marks))
	return digest[:]
}

func (d *Daemon) loadLedgerMarks() []byte {
	if d.Certificate().Role != identity.Gateway || d.config.RenewalPath == "" {
		return nil
	}
	state := &d.ledgerMarks
	state.path = filepath.Join(filepath.Dir(d.config.RenewalPath), config.LedgerMarksFileName)
	var content []byte
	err := d.readGuard.RunRead(func() (err error) {
		content, err = os.ReadFile(state.path)
		return err
	})
	marks := content[min(len(message.Digest{}), len(content)):]
	if err == nil && !bytes.HasPrefix(content, d.computeMarksDigest(marks)) {
		err = errors.New("the file is damaged, or belongs to another node")
	}
	if err == nil {
		state.saved = marks
	} else if !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("ignoring the saved marks of the ledgers", "path", state.path, "error", err)
	}
	return state.saved
}

func (d *Daemon) saveLedgerMarks(now monotonic.Time) {
	state := &d.ledgerMarks
	if state.path == "" || state.isWriting || !state.timer.IsDue(now, markInterval) {
		return
	}
	marks := d.engine.GetRelayRole().EncodeLedgerMarks(now)
	if bytes.Equal(marks, state.saved) {
		return
	}
	state.isWriting = true
	var err error
	d.startJob(job.Job{
		Run: func() { err = store.ReplaceOSFile(state.path, append(d.computeMarksDigest(marks), marks...), 0o644) },
		Finish: func(monotonic.Time) {
			if err == nil {
				state.saved = marks
			} else if !state.hasWarned {
				d.logger.Warn("cannot save the marks of the ledgers, so a restored data directory may go unnoticed", "error", err)
			}
			state.isWriting, state.hasWarned = false, err != nil
		},
	})
}

// LoadRelayFiles adds the files outside the data directory of a relay or gateway to engineConfig, and makes d keep them current.
func LoadRelayFiles(d *Daemon, engineConfig *engine.Config) {
	engineConfig.Rosters, engineConfig.LedgerMarks = d.loadKnownRosters(), d.loadLedgerMarks()
	d.saveRelayFiles = func(now monotonic.Time) {
		d.saveKnownRosters()
		d.saveLedgerMarks(now)
	}
}
