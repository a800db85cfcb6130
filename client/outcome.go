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
	// A 403 follows from the token's own claims, so a copy that a proxy has sent before has had it too.
	mayHaveProxyCopy := answer.header.Get(ProxiedHeader) != "" && status != http.StatusForbidden && r.ticket != FetchTicket
	switch {
	case isGatewayRejection(answer.err) && (status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge):
		// The request's content alone causes these, so that gateway cannot have executed an earlier copy either.
		r.unknownCopies = slices.DeleteFunc(r.unknownCopies, func(index int) bool { return index == answer.gatewayIndex })
	case !r.isChange() || answer.connectionCount == 0 || answer.connectionCount == 1 && isUnexecuted && !mayHaveProxyCopy:
	case !slices.Contains(r.unknownCopies, answer.gatewayIndex):
		r.unknownCopies = append(r.unknownCopies, answer.gatewayIndex)
	}
}

// forgetOwnCopies follows an answer which shows that no copy of r has taken effect, or will.
func (r *request) forgetOwnCopies() {
	r.unknownCopies = slices.DeleteFunc(r.unknownCopies, func(index int) bool { return index != earlierCallIndex })
}

// isCancelled reports that the call was cancelled before any copy of it took effect.
func isCancelled(err error) bool {
	problem, found := errors.AsType[*Problem](err)
	return found && problem.Final && problem.Status == http.StatusConflict && problem.Parameter == CallIDHeader
}

func isTransient(err error) bool { return isTransientStatus(GetStatusCode(err)) }

func isTransientStatus(statusCode int) bool {
	switch statusCode {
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

// isGatewayRejection reports a gateway's response that a further attempt at that gateway would get too.
func isGatewayRejection(err error) bool {
	_, found := errors.AsType[*responseError](err)
	return found && !isTransient(err)
}

// isRouteRejection reports that a further attempt on the same route would fail in the same way.
func isRouteRejection(err error) bool {
	foreign, found := errors.AsType[*ForeignAnswerError](err)
	return found && !foreign.mayPass() || !isTransient(err)
}

// isOverload includes the rate limit of a proxy.
func isOverload(err error) bool {
	response, found := errors.AsType[*responseError](err)
	return found && response.statusCode == http.StatusTooManyRequests
}

// isFinal reports whether every other copy of the request has the same result.
func isFinal(err error) bool {
	problem, found := errors.AsType[*Problem](err)
	return err == nil || found && problem.Final
}
