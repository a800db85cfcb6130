package client

import (
	"errors"
	"net/http"
	"slices"
)

func (r *request) isChange() bool { return r.method != http.MethodGet }

// recordCopy updates unknownCopies for an attempt that has failed or was abandoned.
func (r *request) recordCopy(answer *reply) {
	status := GetStatusCode(answer.err)
	isUnexecuted := status != 0 && (status < http.StatusInternalServerError || status == http.StatusInsufficientStorage)
	switch {
	case isGatewayRejection(answer.err) && !isCancellationUnsupported(answer.err) && (status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge):
		// The request's content alone causes these, so that gateway cannot have executed an earlier copy either.
		r.unknownCopies = slices.DeleteFunc(r.unknownCopies, func(index int) bool { return index == answer.gatewayIndex })
	case !r.isChange() || answer.connectionCount == 0 || answer.connectionCount == 1 && isUnexecuted:
	case !slices.Contains(r.unknownCopies, answer.gatewayIndex):
		r.unknownCopies = append(r.unknownCopies, answer.gatewayIndex)
	}
}

func isTransient(err error) bool {
	switch GetStatusCode(err) {
	case 0, http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return false
}

// isSiteOverloaded reports a refusal that every other gateway would give too.
func isSiteOverloaded(err error) bool {
	problem, found := errors.AsType[*Problem](err)
	return found && problem.Status == http.StatusTooManyRequests && problem.Parameter == "priority"
}

// isGatewayRejection excludes the answers of a proxy, and those of an HTTP server to a request that it could not read.
func isGatewayRejection(err error) bool {
	response, found := errors.AsType[*responseError](err)
	return found && response.isProblemDocument && !isTransient(err)
}

// isFinal reports whether every other copy of the request has the same result.
func isFinal(err error) bool {
	problem, found := errors.AsType[*Problem](err)
	return err == nil || found && problem.Final
}
