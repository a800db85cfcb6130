package local

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/kernwick/kernwick"
)

// positionBody is the request of PUT /v1/position. kernwick.Position describes the fields.
type positionBody struct {
	AsOf      string   `json:"as_of"`
	Zones     []string `json:"zones"`
	TTL       string   `json:"ttl"`
	Lookahead string   `json:"lookahead"`
}

// positionAnswer has the next ticket, also after a refusal.
type positionAnswer struct {
	LedgerTime string `json:"ledger_time,omitempty"`
	Detail     string `json:"detail,omitempty"`
}

func (b *positionBody) parsePosition() (position kernwick.Position, err error) {
	position = kernwick.Position{AsOf: b.AsOf, Zones: b.Zones}
	if b.TTL != "" {
		// Zero stands for the default, which a computed ttl of zero does not mean.
		if position.TTL, err = time.ParseDuration(b.TTL); err != nil || position.TTL <= 0 {
			return position, fmt.Errorf("ttl %q must be a positive duration, such as 2s", b.TTL)
		}
	}
	if b.Lookahead != "" {
		if position.Lookahead, err = time.ParseDuration(b.Lookahead); err != nil {
			return position, fmt.Errorf("lookahead %q must be a duration, such as 3.1s", b.Lookahead)
		}
	}
	return position, nil
}

func (s *Server) handleOwnPosition(writer http.ResponseWriter, request *http.Request) {
	var body positionBody
	if !readJSON(writer, request, &body) {
		return
	}
	position, err := body.parsePosition()
	if err != nil {
		writeProblem(writer, http.StatusBadRequest, err)
		return
	}
	switch ticket, err := s.node.ReportPosition(request.Context(), position); {
	case err == nil:
		writeJSON(writer, http.StatusOK, positionAnswer{LedgerTime: ticket})
	case errors.Is(err, kernwick.ErrPositionRefused):
		writeJSON(writer, http.StatusConflict, positionAnswer{LedgerTime: ticket, Detail: err.Error()})
	case errors.Is(err, kernwick.ErrInvalidPosition):
		writeProblem(writer, http.StatusBadRequest, err)
	default:
		writeProblem(writer, http.StatusServiceUnavailable, err)
	}
}
