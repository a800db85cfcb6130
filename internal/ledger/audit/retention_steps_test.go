package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func TestFilesFromAClockThatIsCorrectedTwiceStayForTheRetention(t *testing.T) {
	v := startVoter(t)
	v.archive.config.Retention, v.wallTime = 8*time.Hour, startTime+6*hour
	var symptom error
	if actual, _, _ := mergeVoters(t, 6, Filter{}, v.appendSkewedRange(1, 2, 200*hour).appendSkewedRange(3, 4, 100*hour).appendRange(5, 6)); actual != "1-6" {
		symptom = fmt.Errorf("the log of the last 6 hours is %q", actual)
	}
	knownbug.ExpectFailure(t, "K16", symptom)
}
