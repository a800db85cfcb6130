package local

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick"
)

const (
	// maxBodyBytes allows the largest state in base64, and a cursor of the most senders that a node can have.
	maxBodyBytes = 64 << 20
)

// Server serves the device API of one node.
type Server struct {
	node         Node
	decoders     *Decoders
	handoffCount atomic.Uint64
	keywords     *readKeywords
	// commitMutex makes a commit or a subscription one step with the check of its client. One that a client has given up
	// thus takes effect before that client's next request, or never.
	commitMutex sync.Mutex
	// builders are those of the last two subscriptions. commitMutex guards them.
	builders [2]*positionBuilder
}

// NewServer returns a server of node. The options of decoders must have been passed to kernwick.Open.
func NewServer(node Node, decoders *Decoders) *Server {
	return &Server{node: node, decoders: decoders, keywords: newReadKeywords()}
}

// HandoffCount returns the number of entries that subscribers have been sent.
func (s *Server) HandoffCount() uint64 { return s.handoffCount.Load() }

// Serve serves listener until ctx ends, and closes it.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	if socket, hasPath := listener.(*socketListener); hasPath {
		s.keywords.loadFileToken(socket.path)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/health", s.handleHealth)
	mux.HandleFunc("GET "+zonesPath, s.handleZones)
	mux.HandleFunc("GET "+zonesPath+"/payloads/{sha256}", s.handleZonePayload)
	mux.HandleFunc("PUT "+zonesPath+"/handled", s.handleZonesHandled)
	mux.HandleFunc("PUT /v1/position", s.handleOwnPosition)
	mux.HandleFunc("POST /v1/subscribe", s.handleSubscribe)
	mux.HandleFunc("GET /v1/payloads/{id}", s.handlePayload)
	mux.HandleFunc("PUT /v1/stalls/{id}", s.handleStall)
	mux.HandleFunc("PUT /v1/results/{id}", s.handleResult)
	mux.HandleFunc("GET /v1/commit", s.handleGetCommit)
	mux.HandleFunc("GET /v1/commit/{site}/{name}", s.handleGetCommittedRanges)
	mux.HandleFunc("PUT /v1/commit", s.handlePutCommit)
	mux.HandleFunc("PUT /v1/release", s.handleRelease)
	mux.HandleFunc("POST /v1/decode", s.decoders.handleDecode)
	mux.HandleFunc("PUT /v1/verdicts/{id}", s.decoders.handleVerdict)
	server := &http.Server{
		Handler: rejectQuery(mux), ReadHeaderTimeout: readHeaderTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx }, ConnContext: attachConnection,
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the device API: %w", err)
	}
	return nil
}

// rejectQuery keeps a cursor in the URL from being ignored.
func rejectQuery(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery != "" && request.URL.Path != zonesPath {
			writeProblem(writer, http.StatusBadRequest, fmt.Errorf("query %q is not supported: send parameters as a JSON body", request.URL.RawQuery))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (s *Server) handleHealth(writer http.ResponseWriter, _ *http.Request) {
	health := s.node.Health()
	milliseconds := health.Staleness.Milliseconds()
	if health.Staleness%time.Millisecond != 0 {
		milliseconds++
	}
	writeJSON(writer, http.StatusOK, Health{
		Name: s.node.Name(), Site: s.node.Site(), Fleet: s.node.Fleet(), Ready: health.Ready, StalenessMilliseconds: milliseconds, Relay: health.Relay, Problem: health.Problem,
		UncommittedCount: s.node.CountUncommitted(), Membership: s.node.Membership(),
	})
}

func (s *Server) handleSubscribe(writer http.ResponseWriter, request *http.Request) {
	var body subscribeBody
	if !readJSON(writer, request, &body) {
		return
	}
	subscription, positions, err := s.startSubscription(request, &body)
	if err != nil {
		writeProblem(writer, http.StatusServiceUnavailable, err)
		return
	}
	writer.Header().Set("Content-Type", frameContentType)
	for http.NewResponseController(writer).Flush() == nil {
		entry, err := subscription.Next(request.Context())
		if errors.Is(err, kernwick.ErrReplaced) {
			return
		}
		if err != nil || writeFrame(writer, entry, positions.addEntry(entry)) != nil {
			// A body that ends properly means "replaced". This one must not.
			panic(http.ErrAbortHandler)
		}
		s.handoffCount.Add(1)
	}
}

// startSubscription sets the default of body.Cursor.
func (s *Server) startSubscription(request *http.Request, body *subscribeBody) (*kernwick.Subscription, *positionBuilder, error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if isAbandoned(request) {
		return nil, nil, errAbandoned
	}
	if body.Cursor == nil {
		committed, _ := s.node.Committed()
		body.Cursor = &cursorText{Cursor: committed}
	}
	cursor, resolveErr := resolveCursor(body.Cursor, s.keywords, s.builders[:])
	cursor, releaseErr := skipReleasedEntries(cursor, s.keywords.inherited.Exclusions)
	positions, err := newPositionBuilder(body, s.keywords, s.node.Membership(), s.node.Committed)
	if err := cmp.Or(resolveErr, releaseErr, err); err != nil {
		return nil, nil, err
	}
	s.builders = [...]*positionBuilder{positions, s.builders[0]}
	subscribe := s.node.SubscribeOnePerSender
	if !body.OnePerSender {
		subscribe = s.node.Subscribe
		s.keywords.createFileToken()
	}
	subscription, err := subscribe(cursor)
	return subscription, positions, err
}

func (s *Server) handleGetCommit(writer http.ResponseWriter, _ *http.Request) {
	cursor, state := s.getCommitted()
	writeJSON(writer, http.StatusOK, commitBody{Cursor: &cursorText{Cursor: cursor}, State: state})
}

func (s *Server) handleGetCommittedRanges(writer http.ResponseWriter, request *http.Request) {
	cursor, err := s.node.CommittedRanges(request.PathValue("site") + "/" + request.PathValue("name"))
	if err != nil {
		writeProblem(writer, http.StatusInternalServerError, err)
		return
	}
	writeJSON(writer, http.StatusOK, commitBody{Cursor: &cursorText{Cursor: cursor}})
}

func (s *Server) handlePutCommit(writer http.ResponseWriter, request *http.Request) {
	var body commitBody
	switch {
	case !readJSON(writer, request, &body):
		return
	case body.Cursor == nil:
		writeProblem(writer, http.StatusBadRequest, errors.New("cursor is required"))
		return
	case len(body.State) > kernwick.MaxStateBytes:
		writeProblem(writer, http.StatusRequestEntityTooLarge,
			fmt.Errorf("state of %d bytes exceeds the limit of %d", len(body.State), kernwick.MaxStateBytes))
		return
	}
	err := s.executeCommit(request, &body)
	if err == nil && body.Sync {
		err = s.node.Sync(request.Context())
	}
	switch {
	case err != nil:
		writeProblem(writer, http.StatusServiceUnavailable, err)
	case body.Summarize: // The frames of a position stay skipped here, because a program may store the result.
		writeJSON(writer, http.StatusOK, map[string]string{"cursor": body.Cursor.formatSummary()})
	default:
		writer.WriteHeader(http.StatusNoContent)
	}
}

func (s *Server) getCommitted() (kernwick.Cursor, []byte) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.node.Committed()
}

func (s *Server) executeCommit(request *http.Request, body *commitBody) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	exclusionCount := s.node.Daemon.CountExclusions()
	cursor, err := resolveCursor(body.Cursor, s.keywords, s.builders[:])
	switch {
	case err != nil:
	case isAbandoned(request):
		err = errAbandoned
	case body.State == nil:
		err = s.node.Commit(cursor)
	default:
		err = s.node.CommitState(cursor, body.State)
	}
	if err != nil || s.node.Daemon.CountExclusions() != exclusionCount {
		return errors.Join(err, s.keywords.storeExclusions(listExclusions(body.Cursor.Cursor, kernwick.Cursor{}, false))) // A commit that has failed may have had a skip.
	}
	if strings.Contains(body.Cursor.text, readPrefix) {
		s.keywords.createFileToken() // Only a program that uses positions pays for a new file once one is full.
	}
	return nil
}

func (s *Server) handlePayload(writer http.ResponseWriter, request *http.Request) {
	id, err := kernwick.ParseID(request.PathValue("id"))
	if err != nil {
		writeProblem(writer, http.StatusBadRequest, err)
		return
	}
	payload := bufio.NewReader(s.node.OpenPayload(id))
	if _, err := payload.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		writeEntryProblem(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	if _, err := io.Copy(writer, payload); err != nil {
		panic(http.ErrAbortHandler) // A body that ends properly is complete.
	}
}

func (s *Server) handleStall(writer http.ResponseWriter, request *http.Request) {
	var body stallBody
	if !readJSON(writer, request, &body) {
		return
	}
	if id, err := kernwick.ParseID(request.PathValue("id")); err != nil {
		writeProblem(writer, http.StatusBadRequest, err)
	} else if err := s.node.ReportStall(id, body.Detail); err != nil {
		writeEntryProblem(writer, err)
	} else {
		writer.WriteHeader(http.StatusNoContent)
	}
}

func writeEntryProblem(writer http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	if errors.Is(err, kernwick.ErrNotStored) {
		status = http.StatusNotFound
	}
	writeProblem(writer, status, err)
}

func (s *Server) handleRelease(writer http.ResponseWriter, request *http.Request) {
	var body releaseBody
	if !readJSON(writer, request, &body) {
		return
	}
	if body.Cursor == nil {
		writeProblem(writer, http.StatusBadRequest, errors.New("cursor is required"))
	} else if err := s.executeRelease(request, *body.Cursor); err != nil {
		writeProblem(writer, http.StatusServiceUnavailable, err)
	} else {
		writer.WriteHeader(http.StatusNoContent)
	}
}

func (s *Server) executeRelease(request *http.Request, cursor kernwick.Cursor) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if isAbandoned(request) {
		return errAbandoned
	}
	committed, _ := s.node.Committed()
	return cmp.Or(s.node.Release(cursor), s.keywords.storeExclusions(listExclusions(cursor, committed, true)))
}

// readJSON decodes the body, which may be empty. If it reports false, it has answered the request.
func readJSON[T any](writer http.ResponseWriter, request *http.Request, body *T) bool {
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(body)
	if err == nil {
		// Reading to the end also lets the server notice a client that disconnects.
		if _, err = decoder.Token(); err == nil {
			err = errors.New("data follows the JSON object")
		}
	}
	if errors.Is(err, io.EOF) {
		return true
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		writeProblem(writer, http.StatusRequestEntityTooLarge, fmt.Errorf("body exceeds the limit of %d bytes", maxBodyBytes))
	} else {
		writeProblem(writer, http.StatusBadRequest, fmt.Errorf("body: %w", err))
	}
	return false
}

func writeJSON[T any](writer http.ResponseWriter, status int, body T) {
	if writer.Header().Get("Content-Type") == "" {
		writer.Header().Set("Content-Type", "application/json")
	}
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has disconnected.
}

func writeProblem(writer http.ResponseWriter, status int, err error) {
	writer.Header().Set("Content-Type", "application/problem+json")
	writeJSON(writer, status, problemBody{Title: http.StatusText(status), Status: status, Detail: err.Error()})
}
