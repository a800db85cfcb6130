package migration

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestConcurrentSessionWritesToAllVotersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errFull := errors.New("the disk is full")
		session := &Session{IsConcurrent: true, SendStep: func(step *protocol.Transfer) (*protocol.TransferResult, error) {
			time.Sleep(time.Second)
			if step.Gateway == "c" {
				return nil, errFull
			}
			return &protocol.TransferResult{}, nil
		}}
		startedAt := time.Now()
		err := session.sendToAll([]string{"a", "b", "c"}, protocol.Transfer{Action: protocol.TransferWrite})
		if elapsed := time.Since(startedAt); !errors.Is(err, errFull) || elapsed != time.Second || len(session.gateways) != 2 {
			t.Errorf("error is %v after %s with the gateways %v, expected that of c after 1s with a and b", err, elapsed, session.gateways)
		}
	})
}
