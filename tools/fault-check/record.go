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
	Expiry      *expiry      `json:",omitempty"`
	Observation *observation `json:",omitempty"`
	Transfer    *transfer    `json:",omitempty"`
	NewSender   *newSender   `json:",omitempty"`
	Comparison  *comparison  `json:",omitempty"`

	Handoff      *handoff      `json:",omitempty"`
	Subscription *subscription `json:",omitempty"`
	DiskProbe    *diskProbe    `json:",omitempty"`
	Health       *health       `json:",omitempty"`
	Incarnation  *incarnation  `json:",omitempty"`
	GatedRead    *gatedRead    `json:",omitempty"`
	SocketQueue  *socketQueue  `json:",omitempty"`

	Closure        *closure        `json:",omitempty"`
	Clearance      *clearance      `json:",omitempty"`
	ZoneAnswer     *zoneAnswer     `json:",omitempty"`
	Positions      *positions      `json:",omitempty"`
	Immobilization *immobilization `json:",omitempty"`
	Report         *report         `json:",omitempty"`
	ListedPosition *listedPosition `json:",omitempty"`
	Motion         *motion         `json:",omitempty"`
	Location       *location       `json:",omitempty"`
	SiteAnswer     *siteAnswer     `json:",omitempty"`

	Fault  *fault  `json:",omitempty"`
	Period *period `json:",omitempty"`
}

// comparison is an answer whose correct values the client knows, such as a status code.
type comparison struct {
	Rule     rule
	Name     string
	Actual   string
	Expected []string
}

func (r recorder) recordComparison(name rule, description string, actual any, expected ...any) {
	c := &comparison{Rule: name, Name: fmt.Sprintf("%.300s", description), Actual: fmt.Sprint(actual)}
	for _, value := range expected {
		c.Expected = append(c.Expected, fmt.Sprint(value))
	}
	r.writeEvent(event{Comparison: c})
}

// publish is a message and the result of publishing it. With neither ID nor RejectionCode, the result is unknown.
type publish struct {
	interval
	Sender, Key, Priority string
	Size                  int
	Checksum              uint32
	Digest                string
	Retention             time.Duration
	// IssueIndex counts from 1 in a sender whose calls are ordered.
	IssueIndex int `json:",omitempty"`
	// The targets are Targets, or the robots of all sites in Zone, or those that refused the message ResendOf.
	Targets        []string `json:",omitempty"`
	Zone, ResendOf string   `json:",omitempty"`
	// SelectorPrefix narrows the selector without changing the targets.
	SelectorPrefix string `json:",omitempty"`
	// Subject is a zone whose robots alone are required.
	Subject, IfLatest string `json:",omitempty"`
	// IdempotencyKey is Key unless it is set.
	IdempotencyKey   string `json:",omitempty"`
	HasScopedToken   bool   `json:",omitempty"`
	IsCompressible   bool   `json:",omitempty"`
	ThresholdPercent int
	MinFormat        int    `json:",omitempty"`
	ID               string `json:",omitempty"`
	Sequence         uint64 `json:",omitempty"`
	RejectionCode    int    `json:",omitempty"`
	// IsExpiredEarly marks a message whose retention the client ends by a request.
	IsExpiredEarly bool `json:",omitempty"`
	// IsFinal marks a publish after the end of all load and faults.
	IsFinal bool `json:",omitempty"`
	// mayStayPending spares the final reads the wait for a message that a recovery may have lost.
	mayStayPending bool
}

// replay repeats the key of an accepted message.
type replay struct {
	interval
	Key, ID         string
	HasOtherContent bool
	IsReplayed      bool
	RejectionCode   int
}

// expiry is a successful request to end the retention of a message.
type expiry struct {
	interval
	ID string
}

// newSender is the first publish of a sender in a site that is being filled.
type newSender struct {
	interval
	Priority   string
	StatusCode int
}

// observation is an answer about one message: a status, the states of some or all peers, or a definite error.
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

// statusCounts describes the required targets.
type statusCounts struct {
	client.Counts
	Outcome        client.Outcome
	ThresholdCount int
	Digest         string
	Level          client.Level `json:",omitempty"`
	// WaitCode is the status code of a request with the parameter wait.
	WaitCode int `json:",omitempty"`
}

// transfer has the sites in which an imported and then transferred member is active at the end of the run.
type transfer struct {
	Name, Destination string
	ActiveSites       []string
}

// period is a time throughout which something held.
type period struct {
	interval
	Kind periodKind
	Node string `json:",omitempty"`
}

type periodKind string

const (
	// periodUnreachable means that Node could receive nothing.
	periodUnreachable periodKind = "unreachable"
	// periodLateReport means that a copy of a failed report could widen the positions of the site Node.
	periodLateReport periodKind = "late_report"
	// periodNoGateway means that no gateway of failingSite ran.
	periodNoGateway periodKind = "no_gateway"
	// periodLoss spans the entries that a recovery may have lost. It ends when the gateways that had them are dead.
	periodLoss periodKind = "loss"
	// periodRecovery and periodResume span the attempts of `sites recover` and `sites resume`.
	periodRecovery periodKind = "recovery"
	periodResume   periodKind = "resume"
	// periodColdStart lasts from the return of all nodes until a zone is clear.
	periodColdStart periodKind = "cold_start"
	// periodClone lasts from when Node and its copy are both connected until `members confirm`.
	periodClone periodKind = "clone"
)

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
	actionReset       faultAction = "reset"
	actionForeignDisk faultAction = "foreign_disk"
	actionSetVoters   faultAction = "set_voters"
	actionPowerLoss   faultAction = "power"
)

func (a faultAction) losesDisk() bool {
	return a == actionWipe || a == actionRestore || a == actionReset || a == actionForeignDisk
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
