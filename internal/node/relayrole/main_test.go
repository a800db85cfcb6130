package relayrole_test

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/testlock"
)

func TestMain(m *testing.M) { testlock.RunShared(m) }
