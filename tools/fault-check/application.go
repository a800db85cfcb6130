package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// commitPeriod is long, so that a disk probe finds recent messages uncommitted.
const commitPeriod = 4 * time.Second

// skipRatio is how many messages an application gets for each one that it skips.
const skipRatio = 32

// application uses a node's socket. Each handoff in the record is both its effect and its cursor.
type application struct {
	*supervisor
	socket     *http.Client
	cursor     cursor
	generation int
}

func newApplication(s *supervisor) *application {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(s.directory, "kernwick.sock"))
	}
	a := &application{supervisor: s, socket: &http.Client{Transport: &http.Transport{DialContext: dial}}, cursor: cursor{}}
	events, err := readRecord(s.file.Name())
	exitOnError(err)
	for _, e := range events {
		if e.Handoff != nil {
			a.cursor.addEntry(e.Handoff)
		} else if e.Fault != nil && e.Fault.Action == actionReset {
			a.resetCursor()
		}
	}
	if a.generation > 0 && len(a.cursor) == 0 {
		removeDirectory(filepath.Join(s.directory, "data")) // A power loss may have undone the wipe.
	}
	return a
}

func (a *application) resetCursor() {
	a.generation++
	clear(a.cursor)
}

func (a *application) openRequest(ctx context.Context, method, path, body string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://localhost"+path, strings.NewReader(body))
	exitOnError(err)
	response, err := a.socket.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusBadRequest {
		defer response.Body.Close()
		problem, _ := io.ReadAll(response.Body)
		err = fmt.Errorf("%s: %s %s: %s", a.node.name, method, path, problem)
		log.Print(err)
		return nil, err
	}
	return response.Body, nil
}

// sendRequest returns the response body, or nil after a failure.
func (a *application) sendRequest(ctx context.Context, method, path, body string) []byte {
	response, err := a.openRequest(ctx, method, path, body)
	if err != nil {
		return nil
	}
	defer response.Close()
	content, _ := io.ReadAll(response)
	return content
}

// frame is the header of an entry on the socket, and the content of a .gap file.
type frame struct {
	ID            string `json:"id"`
	Size          int    `json:"size"`
	FirstSequence uint64 `json:"first_sequence"`
}

func parseID(id string) (sender string, sequence uint64) {
	parts := strings.Split(id, "~")
	sequence, err := strconv.ParseUint(parts[len(parts)-1], 10, 64)
	exitOnError(err)
	return parts[0] + "/" + parts[1], sequence
}

func newHandoff(device string, header frame, payload []byte) *handoff {
	sender, sequence := parseID(header.ID)
	key, _, _ := bytes.Cut(payload[:min(len(payload), 64)], []byte("\n"))
	return &handoff{Time: getTime(), Device: device, Sender: sender, Sequence: sequence, GapStart: header.FirstSequence,
		Key: string(key), Epoch: strings.Split(header.ID, "~")[2], Checksum: crc32.ChecksumIEEE(payload)}
}

// readEntries subscribes, and calls handle until it returns false or the stream breaks.
func (a *application) readEntries(ctx context.Context, body string, handle func(*handoff) bool) {
	stream, err := a.openRequest(ctx, http.MethodPost, "/v1/subscribe", body)
	if err != nil {
		return
	}
	defer stream.Close()
	for reader := bufio.NewReader(stream); ; {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return
		}
		var header frame
		exitOnError(json.Unmarshal(line, &header))
		payload := make([]byte, header.Size)
		_, err = io.ReadFull(reader, payload)
		if err != nil || !handle(newHandoff(a.node.name, header, payload)) {
			return
		}
	}
}

func (a *application) handleEntries(ctx context.Context) {
	for sleepFor(ctx, 20*time.Millisecond) {
		earlierCursor, commitTime := a.cursor.encodeRequest(), getTime()
		if a.sendRequest(ctx, http.MethodPut, "/v1/commit", earlierCursor) == nil {
			continue
		}
		a.readEntries(ctx, earlierCursor, func(h *handoff) bool {
			h.Generation, h.IsSkipped = a.generation, h.GapStart == 0 && h.Checksum%skipRatio == 0
			a.writeEvent(event{Handoff: h})
			a.cursor.addEntry(h)
			if h.Time-commitTime > commitPeriod {
				a.sendRequest(ctx, http.MethodPut, "/v1/commit", earlierCursor)
				earlierCursor, commitTime = a.cursor.encodeRequest(), h.Time
			}
			return true
		})
	}
}

func (a *application) pollZones(ctx context.Context) {
	for handledID := ""; sleepFor(ctx, 80*time.Millisecond); {
		start, answer := getTime(), zoneAnswer{Device: a.node.name}
		if json.Unmarshal(a.sendRequest(ctx, http.MethodGet, "/v1/zones", ""), &answer) != nil {
			continue
		}
		answer.interval = endInterval(start)
		a.writeEvent(event{ZoneAnswer: &answer})
		if answer.ID != "" && answer.ID != handledID && a.sendRequest(ctx, http.MethodPut, "/v1/zones/handled", fmt.Sprintf(`{"id":%q}`, answer.ID)) != nil {
			handledID = answer.ID
		}
	}
}

// probeDisk starts the node in an empty network namespace, where it cannot fetch what it has lost.
func (a *application) probeDisk(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	start, command := getTime(), a.startProcess(ctx, false, "node", "--config", filepath.Join(a.directory, "node.yaml"))
	defer func() { cancel(); _ = command.Wait() }()
	var state struct {
		Cursor           string `json:"cursor"`
		UncommittedCount int    `json:"uncommitted_count"`
	}
	for _, path := range []string{"/v1/commit", "/v1/health"} {
		for ctx.Err() == nil && json.Unmarshal(a.sendRequest(ctx, http.MethodGet, path, ""), &state) != nil {
			sleepFor(ctx, 20*time.Millisecond)
		}
	}
	probe := diskProbe{Device: a.node.name, Committed: map[string]uint64{}, Stored: map[string][]uint64{}}
	for part := range strings.SplitSeq(state.Cursor, ",") {
		if id, _, _ := strings.Cut(part, ":"); id != "" {
			sender, sequence := parseID(id)
			probe.Committed[sender] = max(probe.Committed[sender], sequence)
		}
	}
	if state.UncommittedCount > 0 {
		a.readEntries(ctx, "{}", func(h *handoff) bool {
			if h.GapStart == 0 {
				probe.Stored[h.Sender] = append(probe.Stored[h.Sender], h.Sequence)
			}
			state.UncommittedCount--
			return state.UncommittedCount > 0
		})
	}
	if ctx.Err() != nil {
		log.Printf("%s: the disk probe ended with %d entries unread", a.node.name, state.UncommittedCount)
		return
	}
	probe.interval = endInterval(start)
	a.writeEvent(event{DiskProbe: &probe})
}
