package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
)

func TestMessagesBetweenVotersKeepTheirRecordedBytes(t *testing.T) {
	var querier Clock
	query := querier.makeQuery(300)
	reader := codec.NewReader(query[1:])
	leader := Clock{boundedID: 7, upperOffset: int64(time.Microsecond)}
	actual := fmt.Sprintf("%x %x %x", []byte{protocol.ConsensusMessage, protocol.AuditMessage}, query, leader.answerQuery(24, &reader))
	if expected := "2023 21ac02 22ac02078008"; actual != expected {
		t.Errorf("the other kinds, the clock query and its answer are %s, expected %s", actual, expected)
	}
}
