package inbox

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// The application handled sequence 1 of epoch 2. The ledger lost that epoch, and resumed with another sequence 1 in epoch 1.
func TestCursorOfALostHistoryDoesNotApplyTheRecoveredTail(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.inbox.Commit(f.Now, Cursor{closures: message.Serial{Epoch: 2, Sequence: 1}}, nil, nil)
	f.sendOffers(newChain(closures, 1, 1)...)
	f.RunFor(2*commitDelay + appliedDelay)
	var symptom error
	if slices.ContainsFunc(f.claims, func(claim receipt.Claim) bool { return claim.Outcome == receipt.Applied }) {
		symptom = fmt.Errorf("a message that the application never got has the claims %v", f.claims)
	}
	knownbug.ExpectFailure(t, "K5", symptom)
}
