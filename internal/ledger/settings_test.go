package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestLedgerWithoutGenesisSettingsBeginsWithThoseOfItsFirstLeader(t *testing.T) {
	expected := roster.Settings{RobotClasses: []string{"robot", "tugger"}, History: time.Hour}
	c := startTestCluster(t, Limits{RobotClasses: expected.RobotClasses, History: expected.History}, roster.Settings{})
	c.limits = Limits{RobotClasses: []string{"other"}}
	c.restartAll(time.Second)
	expectEqual(t, "settings after a replay with another configuration", expected, c.getHealth().Settings)
}
