package local

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/kernwick/kernwick"
)

// failedStatus is the only status of a result. Success is stated by a commit.
const failedStatus = "failed"

// Result is the body of PUT /v1/results/{id}.
type Result struct {
	Status string `json:"status"`
	Code   string `json:"code"`
	Detail string `json:"detail,omitempty"`
}

func (s *Server) handleResult(writer http.ResponseWriter, request *http.Request) {
	var body Result
	if !readJSON(writer, request, &body) {
		return
	}
	id, err := kernwick.ParseID(request.PathValue("id"))
	if err == nil && body.Status != failedStatus {
		err = fmt.Errorf("status %q must be %q; a commit states that a message is handled", body.Status, failedStatus)
	}
	if err != nil {
		writeProblem(writer, http.StatusBadRequest, err)
		return
	}
	switch err := s.node.ReportFailure(request.Context(), id, body.Code, body.Detail); {
	case err == nil:
		writer.WriteHeader(http.StatusNoContent)
	case errors.Is(err, kernwick.ErrInvalidResult):
		writeProblem(writer, http.StatusBadRequest, err)
	case errors.Is(err, kernwick.ErrTooManyResults):
		writeProblem(writer, http.StatusInsufficientStorage, err)
	default:
		writeEntryProblem(writer, err)
	}
}

// ReportResult is kernwick.Node.ReportFailure.
func (c *Client) ReportResult(ctx context.Context, id kernwick.ID, result Result) error {
	return putJSON(ctx, c, "/v1/results/"+id.String(), result)
}
