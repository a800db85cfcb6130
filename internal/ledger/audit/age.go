package audit

import (
	"bytes"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// agesFileName has one frame with the ageCheckpoints. If it is missing or damaged, every age starts at zero.
	agesFileName = filePrefix + "ages"
)

// ageCheckpoint states that this voter has run for Age since it had the event Through.
type ageCheckpoint struct {
	_       struct{} `cbor:",toarray"`
	Through Position
	Age     time.Duration
}

// ageCheckpoints has one checkpoint for each file period, the oldest first.
type ageCheckpoints []ageCheckpoint

// ageMeter bounds the age of events from below on the monotonic clock, which no correction of a wall clock affects.
type ageMeter struct {
	checkpoints          ageCheckpoints
	isLoaded             bool
	measuredAt, storedAt monotonic.Time
}

// measureAges requires that every event in the files is from before now.
func (a *archive) measureAges(now monotonic.Time) {
	meter, period := &a.meter, time.Duration(a.getFilePeriod())*time.Millisecond
	if !meter.isLoaded {
		*meter = ageMeter{checkpoints: readAges(a.config.FS), isLoaded: true, measuredAt: now, storedAt: now}
	}
	for index := range meter.checkpoints {
		meter.checkpoints[index].Age += now.Sub(meter.measuredAt)
	}
	meter.measuredAt = now
	if last, count := a.getLastFile().Last, len(meter.checkpoints); last != (Position{}) &&
		(count == 0 || meter.checkpoints[count-1].Age >= period && last.After(meter.checkpoints[count-1].Through)) {
		meter.checkpoints = append(meter.checkpoints, ageCheckpoint{Through: last})
	}
	for len(meter.checkpoints) > 1 && meter.checkpoints[1].Age >= a.config.Retention {
		meter.checkpoints = meter.checkpoints[1:]
	}
	if now.Sub(meter.storedAt) >= min(period, maxAgesWriteInterval) {
		meter.storedAt = now
		if err := store.ReplaceFile(a.config.FS, agesFileName, appendFrame(nil, &meter.checkpoints)); err != nil {
			a.config.Logger.Warn("cannot store the ages of audit events, so a restart extends their retention", "error", err)
		}
	}
}

func readAges(files store.FS) ageCheckpoints {
	content, err := store.ReadFile(files, agesFileName)
	if err != nil {
		return nil
	}
	checkpoints, err := readFrame[ageCheckpoints](bytes.NewReader(content))
	if err != nil {
		return nil
	}
	return *checkpoints
}

// hasReachedRetention reports whether the measured age of the event at position is at least Config.Retention.
func (a *archive) hasReachedRetention(position Position) bool {
	checkpoints := a.meter.checkpoints
	return len(checkpoints) > 0 && checkpoints[0].Age >= a.config.Retention && !position.After(checkpoints[0].Through)
}
