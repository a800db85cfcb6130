package client

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
)

// A copy goes only to the targets of the original, so it would be complete without a member that the original has omitted.
func TestResendRefusesAMessageThatMayLackRequiredTargets(t *testing.T) {
	for fields, isRefused := range map[string]bool{
		`"outcome": "failed", "cause": "roster_outdated"`:                               true,
		`"outcome": "failed", "cause": "expired_unresolved", "unverified_sites": ["b"]`: true,
		`"outcome": "pending", "unverified_sites": ["b"]`:                               true,
		`"outcome": "pending", "unresolved_sites": ["b"]`:                               true,
		`"outcome": "complete", "unverified_sites": ["b"]`:                              false,
		`"outcome": "failed"`: false,
	} {
		status := fmt.Sprintf(`{"id": "m1", "sender": "a/maps", "sha256": "%x", "sites": {"a": {}}, %s}`, sha256.Sum256(nil), fields)
		synctest.Test(t, func(t *testing.T) {
			client := startGateways(t, respondWith(http.StatusOK, status))
			_, err := client.ResendMessage(t.Context(), Resend{ID: "m1"})
			if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "publish it again") {
				t.Errorf("the resend of a message with %s returned the error %v, expected a refusal: %t", fields, err, isRefused)
			}
		})
	}
}
