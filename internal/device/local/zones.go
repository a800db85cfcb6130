package local

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/kernwick/kernwick"
)

const (
	zonesPath = "/v1/zones"
)

// Zones is the response of GET /v1/zones. kernwick.Zones describes the fields.
type Zones struct {
	Closed  []string `json:"closed"`
	Current bool     `json:"current"`
	// ValidForMilliseconds is rounded down. The client counts it from when it sent the request.
	ValidForMilliseconds int64       `json:"valid_for_ms"`
	ID                   kernwick.ID `json:"id,omitzero"`
	// Version changes with each field but ValidForMilliseconds and Problem.
	Version       string        `json:"version"`
	SafetyWaiting bool          `json:"safety_waiting"`
	Problem       string        `json:"problem,omitempty"`
	Payloads      []ZonePayload `json:"payloads,omitempty"`
}

// ZonePayload describes the payload of a standing closure.
type ZonePayload struct {
	Zone        string `json:"zone"`
	Holder      string `json:"holder"`
	SHA256      string `json:"sha256"`
	ContentType string `json:"content_type,omitempty"`
	Available   bool   `json:"available"`
}

// handledBody is the request of PUT /v1/zones/handled.
type handledBody struct {
	ID *kernwick.ID `json:"id"`
}

func describeZones(zones *kernwick.Zones) Zones {
	described := Zones{Closed: append([]string{}, zones.Closed...), Current: zones.Current, ID: zones.ID, SafetyWaiting: zones.SafetyWaiting}
	for _, payload := range zones.Payloads {
		described.Payloads = append(described.Payloads, ZonePayload{
			Zone: payload.Zone, Holder: payload.Holder, SHA256: hex.EncodeToString(payload.Digest[:]),
			ContentType: payload.ContentType, Available: payload.Data != nil,
		})
	}
	hash := fnv.New64a()
	_ = json.NewEncoder(hash).Encode(described) // A hash accepts every write.
	described.Version, described.ValidForMilliseconds, described.Problem = hex.EncodeToString(hash.Sum(nil)), zones.ValidFor.Milliseconds(), zones.Problem
	return described
}

func parseZonesQuery(rawQuery string) (after string, wait time.Duration, err error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return "", 0, fmt.Errorf("query %q: %w", rawQuery, err)
	}
	for name := range query {
		if name != "after" && name != "wait" {
			return "", 0, fmt.Errorf("parameter %q is unknown; expected after or wait", name)
		}
	}
	if wait, err = time.ParseDuration(cmp.Or(query.Get("wait"), "0")); err != nil || wait < 0 || wait > maxZoneWait {
		return "", 0, fmt.Errorf("wait %q must be a duration of at most %s, such as 250ms", query.Get("wait"), maxZoneWait)
	}
	return query.Get("after"), wait, nil
}

func (s *Server) handleZones(writer http.ResponseWriter, request *http.Request) {
	after, wait, err := parseZonesQuery(request.URL.RawQuery)
	if err != nil {
		writeProblem(writer, http.StatusBadRequest, err)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), wait)
	defer cancel()
	for {
		zones := s.node.Zones()
		if described := describeZones(&zones); described.Version != after || ctx.Err() != nil {
			writeJSON(writer, http.StatusOK, described)
			return
		}
		select {
		case <-zones.Changed:
		case <-ctx.Done():
		}
	}
}

func (s *Server) handleZonePayload(writer http.ResponseWriter, request *http.Request) {
	sha256 := request.PathValue("sha256")
	for _, payload := range s.node.Zones().Payloads {
		if payload.Data != nil && hex.EncodeToString(payload.Digest[:]) == sha256 {
			writer.Header().Set("Content-Type", cmp.Or(payload.ContentType, "application/octet-stream"))
			_, _ = writer.Write(payload.Data) // It fails only if the client has disconnected.
			return
		}
	}
	writeProblem(writer, http.StatusNotFound, fmt.Errorf("sha256 %q is not that of an available payload of a standing closure", sha256))
}

func (s *Server) handleZonesHandled(writer http.ResponseWriter, request *http.Request) {
	var body handledBody
	if !readJSON(writer, request, &body) {
		return
	}
	if body.ID == nil {
		writeProblem(writer, http.StatusBadRequest, errors.New("id is required"))
	} else if err := s.node.AcknowledgeZones(*body.ID); err != nil {
		writeProblem(writer, http.StatusConflict, err)
	} else {
		writer.WriteHeader(http.StatusNoContent)
	}
}

// GetZones returns the zone state once its version differs from after, or wait has passed.
func (c *Client) GetZones(ctx context.Context, after string, wait time.Duration) (zones Zones, err error) {
	err = getJSON(ctx, c, zonesPath+"?"+url.Values{"after": {after}, "wait": {wait.String()}}.Encode(), &zones)
	return zones, err
}

// GetZonePayload returns the payload of a standing closure.
func (c *Client) GetZonePayload(ctx context.Context, sha256 string) ([]byte, error) {
	body, err := c.sendRequest(ctx, http.MethodGet, zonesPath+"/payloads/"+url.PathEscape(sha256), nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// AcknowledgeZones is kernwick.Node.AcknowledgeZones.
func (c *Client) AcknowledgeZones(ctx context.Context, id kernwick.ID) error {
	return putJSON(ctx, c, zonesPath+"/handled", handledBody{ID: &id})
}
