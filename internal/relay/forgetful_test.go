package relay

import (
	"errors"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// A released robot repeats only its last 64 runs to a relay that has restarted.
func TestReceiptThatAReleasedRobotHasForgottenIsRecovered(t *testing.T) {
	const messageCount, keptRunCount = 65, 64
	f := newFixture(t)
	for range messageCount {
		f.publish(message.Header{Priority: message.Safety}, testMember)
	}
	f.attach(messageCount)
	for sequence := uint64(messageCount - keptRunCount + 1); sequence <= messageCount; sequence++ {
		f.confirm(sequence, sequence)
	}
	f.server.ReplayClaims(f.now, "")
	var symptom error
	if len(f.takeSent()) == 0 && !slices.ContainsFunc(f.reportedClaims, func(claim receipt.Claim) bool { return claim.First == 1 }) {
		symptom = errors.New("the first message is neither reported nor offered again")
	}
	knownbug.ExpectFailure(t, "LEDGER-2", symptom)
}
