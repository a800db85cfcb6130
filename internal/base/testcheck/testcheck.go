// Package testcheck has the assertion that the tests of every layer share.
package testcheck

import (
	"errors"
	"testing"
)

// RequireNoError ends the test unless each of errs is nil.
func RequireNoError(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}
