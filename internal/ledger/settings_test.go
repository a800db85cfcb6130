package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestLedgerWithoutGenesisSettingsBeginsWithThoseOfItsFirstLeader(t *testing.T) {
	expected := roster.Settings{RobotClasses: []string{"robot", "tugger"}, History: time.Hour}
	c := startTestCluster(t, protocol.Limits{RobotClasses: expected.RobotClasses, History: expected.History}, roster.Settings{})
	c.limits = protocol.Limits{RobotClasses: []string{"other"}}
	c.restartAll(time.Second)
	ledgertest.ExpectEqual(t, "settings after a replay with another configuration", expected, c.getHealth().Settings)
}
