package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kernwick/kernwick/client"
)

// timestamp is the wall-clock time since the Unix epoch.
type timestamp = time.Duration

const maxTimestamp timestamp = 1 << 62

func getTime() timestamp { return timestamp(time.Now().UnixNano()).Truncate(time.Microsecond) }

// interval spans a call, from before its request until after its response.
type interval struct{ Start, End timestamp }

func endInterval(start timestamp) interval { return interval{start, getTime()} }

func (i interval) overlaps(other interval) bool { return i.Start <= other.End && other.Start <= i.End }

func (i interval) contains(other interval) bool { return i.Start <= other.Start && other.End <= i.End }

func (i interval) addMargin(margin time.Duration) interval {
	return interval{i.Start - margin, i.End + margin}
}

// event is one line of the record. Exactly one field is set.
type event struct {
	Publish     *publish     `json:",omitempty"`
	Replay      *replay      `json:",omitempty"`
	Observation *observation `json:",omitempty"`
	Handoff     *handoff     `json:",omitempty"`
	DiskProbe   *diskProbe   `json:",omitempty"`
	Closure     *closure     `json:",omitempty"`
	Clearance   *clearance   `json:",omitempty"`
	ZoneAnswer  *zoneAnswer  `json:",omitempty"`
	Positions   *positions   `json:",omitempty"`
	Transfer    *transfer    `json:",omitempty"`
	Fault       *fault       `json:",omitempty"`
}

// publish is a message and the result of publishing it. With neither ID nor RejectionCode, the result is unknown.
type publish struct {
	interval
	Sender, Key, Priority string
	Size                  int
	Checksum              uint32
	Retention             time.Duration
	// IssueIndex counts from 1 in a sender whose calls are ordered.
	IssueIndex int `json:",omitempty"`
	// The targets are Targets, or the robots of all sites in Zone, or those that refused the message ResendOf.
	Targets          []string `json:",omitempty"`
	Zone, ResendOf   string   `json:",omitempty"`
	ThresholdPercent int
	MinFormat        int    `json:",omitempty"`
	ID               string `json:",omitempty"`
	Sequence         uint64 `json:",omitempty"`
	RejectionCode    int    `json:",omitempty"`
	// IsFinal marks a publish after the end of all load and faults.
	IsFinal bool `json:",omitempty"`
}

// replay repeats the key of an accepted message.
type replay struct {
	interval
	Key, ID         string
	HasOtherContent bool
	RejectionCode   int
}

// observation is an answer about one message: a status, the states of some or all peers, or 404 or 410.
type observation struct {
	interval
	ID              string
	Status          *statusCounts               `json:",omitempty"`
	Peers           map[string]client.PeerState `json:",omitempty"`
	HasAllPeers     bool                        `json:",omitempty"`
	UnverifiedSites []string                    `json:",omitempty"`
	UnresolvedSites []string                    `json:",omitempty"`
	ErrorCode       int                         `json:",omitempty"`
	IsFinal         bool                        `json:",omitempty"`
}

type statusCounts struct {
	client.Counts
	Outcome        client.Outcome
	ThresholdCount int
}

// handoff is an entry that a device's application got. Generation counts the losses of the application's cursor.
type handoff struct {
	Time           timestamp
	Device, Sender string
	Generation     int `json:",omitempty"`
	Sequence       uint64
	// GapStart is the first sequence of a gap notice, and 0 in a message.
	GapStart   uint64 `json:",omitempty"`
	Key, Epoch string
	Checksum   uint32
	// IsSkipped reports that the application's cursor has the message as skipped.
	IsSkipped bool `json:",omitempty"`
}

// diskProbe is what a device has on its disk after a crash, read without a network. It ends before the node reconnects.
type diskProbe struct {
	interval
	Device    string
	Committed map[string]uint64
	Stored    map[string][]uint64
}

// closure has the calls that began and ended one holder's closure.
type closure struct {
	Site, Zone     string
	Close, Release interval
	// StaleReleaseCode answers a release with the holder's previous closure ID. It is 0 without a definite answer.
	StaleReleaseCode int
}

type clearance struct {
	interval
	Site   string
	Level  client.Level
	Answer *client.Clearance
}

// zoneAnswer is a robot's GET /v1/zones.
type zoneAnswer struct {
	interval
	Device         string
	ID             string   `json:"id"`
	Closed         []string `json:"closed"`
	ValidForMillis int64    `json:"valid_for_ms"`
}

func (a *zoneAnswer) getExpiry() timestamp {
	return a.Start + time.Duration(a.ValidForMillis)*time.Millisecond
}

// positions is an acknowledged report of the zone of each robot of Site.
type positions struct {
	interval
	Site  string
	Zones map[string][]string
}

// transfer has the sites in which an imported and then transferred member is active at the end of the run.
type transfer struct {
	Name, Destination string
	ActiveSites       []string
}

// fault affects Node or, if that is empty, all nodes of Machines.
type fault struct {
	interval
	Action   faultAction
	Node     string `json:",omitempty"`
	Machines []int  `json:",omitempty"`
}

type faultAction string

const (
	actionKill    faultAction = "kill"
	actionPause   faultAction = "pause"
	actionWipe    faultAction = "wipe"
	actionRestore faultAction = "restore"
	// actionReset is a wipe in which the application loses its cursor too.
	actionReset     faultAction = "reset"
	actionSetVoters faultAction = "set_voters"
	actionPowerLoss faultAction = "power"
)

func (a faultAction) losesDisk() bool {
	return a == actionWipe || a == actionRestore || a == actionReset
}

// recorder appends each event with one write, so a killed process loses no completed one.
type recorder struct{ file *os.File }

// openRecorder drops an incomplete last line.
func openRecorder(directory, name string) recorder {
	exitOnError(os.MkdirAll(directory, 0o700))
	file, err := os.OpenFile(filepath.Join(directory, name+".jsonl"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	exitOnError(err)
	content, err := os.ReadFile(file.Name())
	exitOnError(err)
	exitOnError(file.Truncate(int64(bytes.LastIndexByte(content, '\n') + 1)))
	return recorder{file}
}

func (r recorder) writeEvent(e event) { exitOnError(json.NewEncoder(r.file).Encode(e)) }

// readRecord reads each .jsonl file at or below root.
func readRecord(root string) ([]event, error) {
	var events []event
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".jsonl" {
			return err
		}
		content, err := os.ReadFile(path)
		for line := range bytes.Lines(content) {
			var e event
			if err := json.Unmarshal(line, &e); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			events = append(events, e)
		}
		return err
	})
	return events, err
}
