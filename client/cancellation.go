package client

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const cancelParameter = "cancel"

// buildCancellation returns the request after whose success no copy of r can take effect any more.
func (r *request) buildCancellation() *request {
	cancellation := *r
	cancellation.unknownCopies, cancellation.yieldToOverload = slices.Clone(r.unknownCopies), nil
	separator := "?"
	if strings.Contains(r.target, "?") {
		separator = "&"
	}
	cancellation.target += separator + cancelParameter + "=true"
	if isPublish := r.idempotencyKey != ""; isPublish {
		cancellation.target += fmt.Sprintf("&payload_size=%d&payload_sha256=%x", len(r.body), sha256.Sum256(r.body))
		cancellation.body, cancellation.duration = nil, 0
	}
	return &cancellation
}

// isCancellationUnsupported reports the answer of a gateway or a ledger that is not upgraded yet.
func isCancellationUnsupported(err error) bool {
	problem, found := errors.AsType[*Problem](err)
	return found && problem.Parameter == cancelParameter
}
