package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/kernwick/kernwick/client"
)

// maxEchoedValueLength bounds the part of a rejected value that a problem repeats.
const maxEchoedValueLength = 200

func newGeneralProblem(status int, format string, arguments ...any) *client.Problem {
	return &client.Problem{Status: status, Title: http.StatusText(status), Detail: fmt.Sprintf(format, arguments...)}
}

// newProblem returns a problem whose detail starts with the parameter and its value.
func newProblem(status int, parameter, value, format string, arguments ...any) *client.Problem {
	value = truncateValue(value)
	problem := newGeneralProblem(status, "%s %q %s", parameter, value, fmt.Sprintf(format, arguments...))
	problem.Parameter, problem.Value = parameter, value
	return problem
}

// wrapProblem converts an error whose text already describes the value.
func wrapProblem(status int, parameter, value string, err error) *client.Problem {
	detail := err.Error()
	if !strings.Contains(detail, parameter+" ") {
		detail = parameter + ": " + detail
	}
	problem := newGeneralProblem(status, "%.1000s", detail)
	problem.Parameter, problem.Value = parameter, truncateValue(value)
	return problem
}

func truncateValue(value string) string {
	if len(value) <= maxEchoedValueLength {
		return value
	}
	return strings.ToValidUTF8(value[:maxEchoedValueLength], "") + "..."
}

func writeProblem(writer http.ResponseWriter, problem *client.Problem) {
	switch problem.Status {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "1")
	}
	body, _ := json.Marshal(problem)
	writeBody(writer, problem.Status, client.ProblemContentType, append(body, '\n'))
}
