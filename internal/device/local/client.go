package local

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/kernwick/kernwick"
)

// maxDescriptionBytes exceeds the JSON of the largest header, with every character escaped.
const maxDescriptionBytes = 64 << 10

// Client uses the inbox of a node that runs in another process.
type Client struct {
	path string
	http *http.Client
}

// NewClient returns a client of the socket at path. It does not connect yet.
func NewClient(path string) *Client {
	dial := func(context.Context, string, string) (net.Conn, error) { return dialSocket(path) }
	return &Client{path: path, http: &http.Client{Transport: &http.Transport{DialContext: dial}}}
}

// Close releases idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func sendJSON[T any](ctx context.Context, c *Client, method, path string, body T) (io.ReadCloser, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	return c.sendRequest(ctx, method, path, bytes.NewReader(encoded))
}

func putJSON[T any](ctx context.Context, c *Client, path string, body T) error {
	response, err := sendJSON(ctx, c, http.MethodPut, path, body)
	if err != nil {
		return err
	}
	return response.Close()
}

func getJSON[T any](ctx context.Context, c *Client, path string, result *T) error {
	response, err := c.sendRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer response.Close()
	return json.NewDecoder(response).Decode(result)
}

// sendRequest returns the body of a successful response.
func (c *Client) sendRequest(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://localhost"+path, body)
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, fmt.Errorf("no node answers on socket %s; is `kernwick node` running? %w", c.path, errors.Unwrap(err))
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		var problem problemBody
		_ = json.NewDecoder(response.Body).Decode(&problem) // The status is reported in any case.
		return nil, fmt.Errorf("%s %s: %s: %s", method, path, response.Status, problem.Detail)
	}
	return response.Body, nil
}

// GetHealth returns the node's current state.
func (c *Client) GetHealth(ctx context.Context) (health Health, err error) {
	err = getJSON(ctx, c, "/v1/health", &health)
	return health, err
}

// GetCommitted returns the cursor and the state of the node's latest commit.
func (c *Client) GetCommitted(ctx context.Context) (kernwick.Cursor, []byte, error) {
	var cursor cursorText
	commit := commitBody{Cursor: &cursor}
	err := getJSON(ctx, c, "/v1/commit", &commit)
	return cursor.Cursor, commit.State, err
}

// GetCommittedRanges is Node.CommittedRanges.
func (c *Client) GetCommittedRanges(ctx context.Context, sender string) (kernwick.Cursor, error) {
	var cursor cursorText
	err := getJSON(ctx, c, "/v1/commit/"+sender, &commitBody{Cursor: &cursor})
	return cursor.Cursor, err
}

// Commit is kernwick.Node.Commit. It returns the shortened cursor.
func (c *Client) Commit(ctx context.Context, cursor kernwick.Cursor) (kernwick.Cursor, error) {
	body, err := sendJSON(ctx, c, http.MethodPut, "/v1/commit", commitBody{Cursor: &cursorText{Cursor: cursor}, Summarize: true})
	if err != nil {
		return cursor, err
	}
	defer body.Close()
	var summary cursorText
	if err := json.NewDecoder(body).Decode(&commitBody{Cursor: &summary}); err != nil {
		return cursor, fmt.Errorf("read the answer to a commit: %w", err)
	}
	return summary.Cursor, nil
}

// GetPayload returns the payload of an uncommitted message.
func (c *Client) GetPayload(ctx context.Context, id kernwick.ID) ([]byte, error) {
	body, err := c.sendRequest(ctx, http.MethodGet, "/v1/payloads/"+id.String(), nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// ReportStall is kernwick.Node.ReportStall.
func (c *Client) ReportStall(ctx context.Context, id kernwick.ID, detail string) error {
	return putJSON(ctx, c, "/v1/stalls/"+id.String(), stallBody{Detail: detail})
}

// Stream is a subscription through the socket.
type Stream struct {
	body    io.Closer
	reader  *bufio.Reader
	payload io.LimitedReader
}

// Subscribe starts delivery after cursor. The stream lasts until ctx ends or it is closed.
func (c *Client) Subscribe(ctx context.Context, cursor kernwick.Cursor) (*Stream, error) {
	return c.startStream(ctx, subscribeBody{Cursor: &cursorText{Cursor: cursor}})
}

// SubscribeOnePerSender is Subscribe with kernwick.Node.SubscribeOnePerSender.
func (c *Client) SubscribeOnePerSender(ctx context.Context, cursor kernwick.Cursor) (*Stream, error) {
	return c.startStream(ctx, subscribeBody{Cursor: &cursorText{Cursor: cursor}, OnePerSender: true})
}

func (c *Client) startStream(ctx context.Context, request subscribeBody) (*Stream, error) {
	body, err := sendJSON(ctx, c, http.MethodPost, "/v1/subscribe", request)
	if err != nil {
		return nil, err
	}
	return newStream(body), nil
}

func newStream(body io.ReadCloser) *Stream {
	reader := bufio.NewReaderSize(body, maxDescriptionBytes)
	return &Stream{body: body, reader: reader, payload: io.LimitedReader{R: reader}}
}

// Next blocks until there is an entry. Its payload is valid until the following call.
func (s *Stream) Next() (kernwick.Entry, error) {
	var line []byte
	_, err := io.CopyN(io.Discard, &s.payload, s.payload.N)
	if err == nil {
		if line, err = s.reader.ReadSlice('\n'); errors.Is(err, io.EOF) && len(line) == 0 {
			return kernwick.Entry{}, kernwick.ErrReplaced
		}
	}
	var description Description
	if err == nil {
		err = json.Unmarshal(line, &description)
	}
	if err != nil {
		return kernwick.Entry{}, fmt.Errorf("the node ended the subscription: %w", err)
	}
	s.payload.N = max(description.Size, 0)
	return description.buildEntry(&s.payload)
}

// Close ends the subscription.
func (s *Stream) Close() error { return s.body.Close() }
