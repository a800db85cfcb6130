package main

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestPollUntilEndsAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for delay, expected := range map[time.Duration]bool{stepTimeout - time.Second: true, stepTimeout + time.Second: false} {
			start := time.Now()
			if actual := pollUntil(t.Context(), stepTimeout, func() bool { return time.Since(start) >= delay }); actual != expected {
				t.Errorf("pollUntil returns %t for a condition that takes %s, expected %t", actual, delay, expected)
			}
		}
	})
}

func TestInvalidOptionIsNamed(t *testing.T) {
	for name, value := range map[string]string{"-profile": "zones", "-site-faults": "pause,unknown", "-local-gateway-count": "0", "-addresses": "127.0.0.1"} {
		if _, err := parseOptions("load", []string{name, value}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s %s has the error %v, expected one that names the flag", name, value, err)
		}
	}
}
