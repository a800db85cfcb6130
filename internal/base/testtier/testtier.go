// Package testtier divides the tests into a fast tier, which is the default, and a long tier.
//
// The fast tier starts no fleet in real time, so a busy machine only slows it down. The long tier
// adds real fleets, builds of programs, and simulations that take more than a few seconds.
package testtier

import (
	"flag"
	"os"
	"os/exec"
	"testing"
)

// LongVariable names the environment variable that enables the long tier with the value 1.
const LongVariable = "KERNWICK_TEST_LONG"

// IsLong reports whether the long tier is enabled. The flag -run enables it too, so that a test which was asked for never passes by being skipped.
func IsLong() bool {
	return os.Getenv(LongVariable) == "1" || flag.Lookup("test.run").Value.String() != ""
}

// SkipUnlessLong skips a test of the long tier, unless that is enabled.
func SkipUnlessLong(test testing.TB) {
	test.Helper()
	if !IsLong() {
		test.Skipf("long test: set %s=1, or select it with -run", LongVariable)
	}
}

// SkipUnlessFull is SkipUnlessLong for a test that the flag -short skips too. The run under the race detector
// has that flag: the detector finds nothing in one goroutine or in another process, and costs ten times the time.
func SkipUnlessFull(test testing.TB) {
	test.Helper()
	SkipUnlessLong(test)
	if testing.Short() {
		test.Skip("this long test does not run with -short")
	}
}

// SkipOutsideCI skips a test that lacks a dependency. With CI=true the test fails instead.
func SkipOutsideCI(t *testing.T, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("%s, and CI=true requires this test", reason)
	}
	t.Skip(reason)
}

// RequireProgram returns the path of a program, or calls SkipOutsideCI.
func RequireProgram(t *testing.T, name string) string {
	t.Helper()
	for _, candidate := range []string{name, "/usr/sbin/" + name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	SkipOutsideCI(t, name+" is not installed")
	return ""
}
