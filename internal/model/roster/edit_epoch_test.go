package roster

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
)

func TestEditEpochIsEncodedAndIsNoRevocation(t *testing.T) {
	expected := &Roster{Site: "s00", Version: 2, Settings: Settings{RobotClasses: []string{"robot"}}, EditEpoch: 1 << 47}
	reader := codec.NewReader(expected.Append(nil))
	actual := Read(&reader)
	if actual.EditEpoch != expected.EditEpoch || len(actual.RevokedTokens) != 0 {
		t.Errorf("the decoded roster is %+v, expected %+v", actual, expected)
	}
}
