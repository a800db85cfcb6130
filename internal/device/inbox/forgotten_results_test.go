package inbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestEveryAcknowledgedResultIsRepeatedInANewHistory(t *testing.T) {
	findSymptom := func(resultCount uint64) error {
		f := openWithReadMessages(t, resultCount)
		f.inbox.SetResultReports(true)
		for sequence := uint64(1); sequence <= resultCount; sequence++ {
			storetest.Require(t, f.reportFailure(closures, sequence))
			f.sendMessage(wire.AppendResultAck(nil, f.results[len(f.results)-1]))
		}
		f.results = nil
		f.sendOffers(newOfferInEpoch(1<<20, resultCount, resultCount+1))
		repeated := map[message.ID]bool{}
		for len(f.results) > 0 {
			id := f.results[0]
			f.results, repeated[id] = f.results[1:], true
			f.sendMessage(wire.AppendResultAck(nil, id))
			f.RunFor(time.Second)
		}
		if len(repeated) < int(resultCount) {
			return fmt.Errorf("the device repeats %d of %d results", len(repeated), resultCount)
		}
		return nil
	}
	storetest.Require(t, findSymptom(20))
	knownbug.ExpectFailure(t, "J7", findSymptom(50))
}
