package api_test

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/testlock"
)

// The parallel tests start one fleet for each processor, and their requests have deadlines.
func TestMain(m *testing.M) { testlock.RunExclusive(m) }
