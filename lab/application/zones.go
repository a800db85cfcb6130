package application

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/lab/emulator"
)

// zonePollInterval is how long a robot that logs its zones waits for a change before it asks again.
const zonePollInterval = 250 * time.Millisecond

// ZoneRecord is one line of a zone log: an answer of Node.Zones that permitted motion. Its times are readings of emulator.ReadClock.
type ZoneRecord struct {
	// StartedAt precedes the start of the node.
	StartedAt  monotonic.Time `json:"started_at"`
	AskedAt    monotonic.Time `json:"asked_at"`
	AnsweredAt monotonic.Time `json:"answered_at"`
	ValidFor   time.Duration  `json:"valid_for"`
	Closed     []string       `json:"closed"`
}

// AcknowledgeZones acknowledges each state of the zones, at most once per zonePollInterval, until ctx ends.
func AcknowledgeZones(ctx context.Context, node *kernwick.Node) error {
	var handledID kernwick.ID
	for {
		zones := node.Zones()
		if zones.ID != handledID && zones.ID != (kernwick.ID{}) {
			if err := node.AcknowledgeZones(zones.ID); err != nil {
				return err
			}
			handledID = zones.ID
		}
		select {
		case <-zones.Changed:
			time.Sleep(zonePollInterval)
		case <-ctx.Done():
			return nil
		}
	}
}

// LogZones appends each current state of the zones to the log at path, until ctx ends.
func LogZones(ctx context.Context, node *kernwick.Node, path string, startedAt monotonic.Time) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(file)
	for err == nil && ctx.Err() == nil {
		askedAt := emulator.ReadClock()
		zones := node.Zones()
		if zones.Current {
			err = encoder.Encode(ZoneRecord{startedAt, askedAt, emulator.ReadClock(), zones.ValidFor, zones.Closed})
		}
		select {
		case <-zones.Changed:
		case <-time.After(zonePollInterval):
		case <-ctx.Done():
		}
	}
	return errors.Join(err, file.Close())
}

// ReadZoneLog returns the lines of the log at path.
func ReadZoneLog(path string) (records []ZoneRecord, err error) {
	data, err := os.ReadFile(path)
	for line := range bytes.Lines(data) {
		// A kill can tear a line, which the next start then continues.
		if !bytes.HasSuffix(line, []byte("\n")) {
			break
		}
		var record ZoneRecord
		if err := json.Unmarshal(line[max(0, bytes.LastIndexByte(line, '{')):], &record); err != nil {
			return records, fmt.Errorf("zone log %s: %w", path, err)
		}
		records = append(records, record)
	}
	return records, err
}
