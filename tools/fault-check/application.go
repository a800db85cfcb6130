package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"hash/crc32"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const (
	// commitPeriod is long, so that a disk probe finds recent messages uncommitted. It applies to the robots of ProfileLoad.
	commitPeriod = 4 * time.Second
	// skipRatio is how many messages a robot gets for each one that it skips. In FailingSite it omits as many.
	skipRatio = 32
)

// application uses a node's socket. Each handoff in the record is both its effect and its cursor.
type application struct {
	*node
	socket     *http.Client
	cursor     cursor
	generation int
	// mayBeParked is set while an operator may keep the node from becoming ready.
	mayBeParked atomic.Bool
}

// connectToNode returns an application without a cursor.
func connectToNode(n *node) *application {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", n.getPath("kernwick.sock"))
	}
	return &application{node: n, socket: &http.Client{Transport: &http.Transport{DialContext: dial}}, cursor: cursor{}}
}

// newApplication restores the cursor from the record, which outlasts a power loss.
func newApplication(n *node) *application {
	a := connectToNode(n)
	events, err := readRecord(n.file.Name())
	exitOnError(err)
	for _, e := range events {
		if e.Handoff != nil {
			a.cursor.addEntry(e.Handoff)
		} else if e.Fault != nil && e.Fault.Action == record.ActionReset {
			a.resetCursor()
		}
	}
	if a.generation > 0 && len(a.cursor) == 0 {
		removeDirectory(n.getPath("data")) // A power loss may have undone the wipe.
	}
	return a
}

func (a *application) resetCursor() {
	a.generation++
	clear(a.cursor)
}

func (a *application) openRequest(ctx context.Context, method, path string, body any) (*http.Response, error) {
	return a.socket.Do(newRequest(ctx, "http://localhost", call{method: method, path: path, body: body}))
}

func (a *application) sendRequest(ctx context.Context, method, path string, body any) response {
	start := record.GetTime()
	answer, err := a.openRequest(ctx, method, path, body)
	return readResponse(start, answer, err)
}

// commitCursor reports whether the node has taken the commit.
func (a *application) commitCursor(ctx context.Context, request cursorRequest) bool {
	answer := a.sendRequest(ctx, http.MethodPut, "/v1/commit", request)
	if answer.code == http.StatusBadRequest || answer.code == http.StatusUnprocessableEntity {
		a.recordComparison("status_code", a.Name+" commits: "+string(answer.body), answer.code, http.StatusNoContent)
	}
	return answer.code == http.StatusNoContent
}

// frame is the header of an entry on the socket, and the content of a .gap file.
type frame struct {
	ID            string `json:"id"`
	Size          int    `json:"size"`
	Position      string `json:"position"`
	FirstSequence uint64 `json:"first_sequence"`
	Reason        string `json:"reason"`
}

// listCursorIDs returns the ID of each element of a cursor.
func listCursorIDs(text string) (ids []string) {
	for element := range strings.SplitSeq(text, ",") {
		if id, _, _ := strings.Cut(element, ":"); id != "" {
			ids = append(ids, id)
		}
	}
	return ids
}

func newHandoff(device string, header frame, payload []byte) *record.Handoff {
	key, _, _ := bytes.Cut(payload[:min(len(payload), 64)], []byte("\n"))
	h := &record.Handoff{Time: record.GetTime(), Device: device, GapStart: header.FirstSequence, GapReason: header.Reason,
		Key: string(key), Checksum: crc32.ChecksumIEEE(payload), Statement: record.StatementHandled}
	h.Sender, h.Epoch, h.Sequence = record.ParseID(header.ID)
	if h.GapStart != 0 {
		h.Statement = record.StatementGap
	}
	return h
}

// readEntries subscribes, and calls handle until it returns false or the stream breaks.
func (a *application) readEntries(ctx context.Context, request any, handle func(header frame, payload []byte) bool) {
	stream, err := a.openRequest(ctx, http.MethodPost, "/v1/subscribe", request)
	if err != nil {
		return
	}
	defer stream.Body.Close()
	for reader := bufio.NewReader(stream.Body); stream.StatusCode == http.StatusOK; {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return
		}
		var header frame
		exitOnError(json.Unmarshal(line, &header))
		payload := make([]byte, header.Size)
		if _, err = io.ReadFull(reader, payload); err != nil || !handle(header, payload) {
			return
		}
	}
	log.Printf("%s: a subscription has the status %s", a.Name, stream.Status)
}

func (a *application) drawStatement(h *record.Handoff) record.Statement {
	switch {
	case h.Statement == record.StatementGap || a.Class != record.ClassRobot:
		return h.Statement
	case h.Checksum%skipRatio == 0 || isFaultyVersion(h):
		return record.StatementSkipped
	case a.Site == record.FailingSite && h.Sender != record.ArtifactSender && rand.IntN(skipRatio) == 0: // An omitted version would need a resend.
		return record.StatementOmitted
	}
	return record.StatementHandled
}

// handleEntries is an application that stores its own cursor, which survives the node's disk.
func (a *application) handleEntries(ctx context.Context) {
	for sleepFor(ctx, 20*time.Millisecond) {
		earlierCursor, commitTime := a.cursor.buildRequest(true), record.GetTime()
		// A commit that omits a message is final, so an application with omissions first presents its whole cursor.
		if a.Site != record.FailingSite && !a.commitCursor(ctx, earlierCursor) {
			continue
		}
		a.readEntries(ctx, a.cursor.buildRequest(false), func(header frame, payload []byte) bool {
			h := newHandoff(a.Name, header, payload)
			h.Generation, h.Statement = a.generation, a.drawStatement(h)
			a.writeEvent(record.Event{Handoff: h})
			a.cursor.addEntry(h)
			if isFaultyVersion(h) {
				a.sendRequest(ctx, http.MethodPut, "/v1/results/"+header.ID, map[string]string{"status": "failed", "code": "E1"})
			}
			if a.profile != record.ProfileLoad {
				a.commitCursor(ctx, a.cursor.buildRequest(true))
			} else if h.Time-commitTime > commitPeriod {
				a.commitCursor(ctx, earlierCursor)
				earlierCursor, commitTime = a.cursor.buildRequest(true), h.Time
			}
			return true
		})
	}
}

// readZones returns nil if the node does not answer.
func (a *application) readZones(ctx context.Context) *record.ZoneAnswer {
	startedAt, result := a.getStartTime(), a.sendRequest(ctx, http.MethodGet, "/v1/zones", nil)
	if result.code != http.StatusOK {
		return nil
	}
	answer := decodeBody[record.ZoneAnswer](result)
	answer.Interval, answer.Device, answer.StartedAt = result.Interval, a.Name, startedAt
	return answer
}

func (a *application) acknowledgeZones(ctx context.Context, id string) bool {
	return a.sendRequest(ctx, http.MethodPut, "/v1/zones/handled", map[string]string{"id": id}).code == http.StatusNoContent
}

func (a *application) pollZones(ctx context.Context) {
	for handledID := ""; sleepFor(ctx, 80*time.Millisecond); {
		if answer := a.readZones(ctx); answer != nil {
			a.writeEvent(record.Event{ZoneAnswer: answer})
			if answer.ID != "" && answer.ID != handledID && a.acknowledgeZones(ctx, answer.ID) {
				handledID = answer.ID
			}
		}
	}
}

// readHealth returns nil if the node does not answer.
func (a *application) readHealth(ctx context.Context) *record.Health {
	startedAt, result := a.getStartTime(), a.sendRequest(ctx, http.MethodGet, "/v1/health", nil)
	if result.code != http.StatusOK {
		return nil
	}
	answer := decodeBody[record.Health](result)
	answer.Interval, answer.Device, answer.StartedAt = result.Interval, a.Name, startedAt
	return answer
}

func (a *application) isReady(ctx context.Context) bool {
	answer := a.readHealth(ctx)
	return answer != nil && answer.IsReady
}

// pollHealth has no timeout, so a request waits in the socket of a paused node, which answers it before it can catch up.
func (a *application) pollHealth(ctx context.Context, pollInterval time.Duration) {
	for sleepFor(ctx, pollInterval) {
		if answer := a.readHealth(ctx); answer != nil {
			answer.Generation = a.generation
			a.writeEvent(record.Event{Health: answer})
		}
	}
}

// probeDisk starts the node in an empty network namespace, where it cannot fetch what it has lost.
func (a *application) probeDisk(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	start, command := record.GetTime(), a.startProcess(ctx, false, a.formatNodeCommand()...)
	defer func() { cancel(); _ = command.Wait() }()
	var state struct {
		Cursor           string `json:"cursor"`
		UncommittedCount int    `json:"uncommitted_count"`
	}
	for _, path := range []string{"/v1/commit", "/v1/health"} {
		pollUntil(ctx, stepTimeout, func() bool {
			answer := a.sendRequest(ctx, http.MethodGet, path, nil)
			return answer.code == http.StatusOK && json.Unmarshal(answer.body, &state) == nil
		})
	}
	probe := record.DiskProbe{Device: a.Name, Committed: map[string]uint64{}, Stored: map[string][]uint64{}}
	for _, id := range listCursorIDs(state.Cursor) {
		sender, _, sequence := record.ParseID(id)
		probe.Committed[sender] = max(probe.Committed[sender], sequence)
	}
	if state.UncommittedCount > 0 {
		a.readEntries(ctx, struct{}{}, func(header frame, _ []byte) bool {
			if sender, _, sequence := record.ParseID(header.ID); header.FirstSequence == 0 {
				probe.Stored[sender] = append(probe.Stored[sender], sequence)
			}
			state.UncommittedCount--
			return state.UncommittedCount > 0
		})
	}
	if state.UncommittedCount > 0 || ctx.Err() != nil {
		log.Printf("%s: the disk probe ended with %d entries unread", a.Name, state.UncommittedCount)
		return
	}
	probe.Interval = record.EndInterval(start)
	a.writeEvent(record.Event{DiskProbe: &probe})
}
