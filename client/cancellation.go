package client

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

const cancelParameter = "cancel"

// buildCancellation returns the request after whose success no copy of r can take effect any more.
func (r *request) buildCancellation() *request {
	cancellation := *r
	cancellation.unknownCopies, cancellation.yieldToOverload, cancellation.ticket = slices.Clone(r.unknownCopies), nil, ""
	path, parameters, _ := strings.Cut(r.target, "?")
	cancellation.target = path + "?" + cancelParameter + "=true"
	if isPublish := r.idempotencyKey != ""; isPublish {
		// The selectors may exceed a proxy's limit for the URL.
		cancellation.body = fmt.Appendf(nil, "%s&payload_size=%d&payload_sha256=%x", parameters, len(r.body), sha256.Sum256(r.body))
		cancellation.duration = 0
	} else if parameters != "" {
		cancellation.target += "&" + parameters
	}
	return &cancellation
}
