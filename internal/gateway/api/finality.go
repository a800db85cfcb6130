package api

import (
	"net/http"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// markFinal sets problem.Final if every copy of the request gets the error of response.
// The codes also cover a leader of a version that does not set IsRecorded, except for retention, whose limit is the leader's own.
func markFinal(problem *client.Problem, response *protocol.Response) *client.Problem {
	problem.Final = response.IsRecorded || response.Err.Code == protocol.Invalid && response.Err.Parameter != "retention" || response.Err.Code == protocol.PreconditionFailed
	return problem
}

// markMalformed sets problem.Final for a request that no gateway accepts. One of a later version may know a name that this one does not.
// Only the size limit of a publish depends on the gateway's configuration.
func markMalformed(problem *client.Problem, route *route) *client.Problem {
	if problem.Status == http.StatusBadRequest && !strings.Contains(problem.Detail, "unknown") || problem.Status == http.StatusRequestEntityTooLarge && !route.isPublish() {
		problem.Final = true
	}
	return problem
}
