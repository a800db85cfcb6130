package memberapi

import (
	"strings"
	"testing"
	"time"
)

func TestOnlyLongSelectorsWaitForAnotherParse(t *testing.T) {
	budget, parsed := &ListBudget{}, make(chan error, 1)
	budget.parseMutex.Lock()
	go func() {
		_, err := budget.ParseSelector("name in (" + strings.Repeat("r,", maxConcurrentSelectorBytes) + "r)")
		parsed <- err
	}()
	if _, err := budget.ParseSelector("name=r"); err != nil {
		t.Error(err)
	}
	select {
	case err := <-parsed:
		t.Fatalf("two long selectors were parsed at once, with the error %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	budget.parseMutex.Unlock()
	if err := <-parsed; err != nil {
		t.Error(err)
	}
}
