package ledger

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
)

func TestConfirmationOfAStartThatEndedBeforeTheDuplicateFails(t *testing.T) {
	c, query := newLockCluster(t)
	original := c.registerStart()
	c.runStarts(query, ledgertest.LockTimeout, original)
	c.runStarts(query, protocol.SilenceTimeout, original, c.registerStart())
	c.expectClearance(query, "robot-0:duplicate")
	confirmation := &protocol.ConfirmOriginal{Name: ledgertest.Robot0Name, Incarnation: ledgertest.FirstStart}
	ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Operation: confirmation}).getLast().Err, protocol.Conflict, "incarnation")
	c.confirmOriginal(original)
}

func TestBindingToAMistypedMachineFails(t *testing.T) {
	c, _ := newBoundCluster(t)
	var symptom error
	if c.bindRobot0(identity.FormatMachineID(ledgertest.OwnMachine+1)).Err == nil {
		symptom = errors.New("the running robot is bound to a machine that has never connected")
	}
	knownbug.ExpectFailure(t, "J46", symptom)
}

func TestIncarnationsStayBelowThoseOfTheNextHistory(t *testing.T) {
	c, _ := newLockCluster(t)
	number := history.OfIncarnation(ledgertest.FirstStart)
	for _, node := range c.nodes {
		node.replica.state.Members.States[ledgertest.Robot0].Lock.Latest = (number + 1).BaseIncarnation() - 1
	}
	var symptom error
	if incarnation := c.registerStart(); history.OfIncarnation(incarnation) != number {
		symptom = fmt.Errorf("history %d assigns the incarnation %d, which belongs to the next one", number, incarnation)
	}
	knownbug.ExpectFailure(t, "J49", symptom)
}
