package results

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func buildResult(sender message.Sender, sequence uint64, detail string) *receipt.Result {
	return &receipt.Result{ID: message.ID{Sender: sender, Serial: message.Serial{Epoch: 1, Sequence: sequence}}, Code: "E1", Detail: detail}
}

func TestEqualResultsMergeAndTheFirstOfAMemberStays(t *testing.T) {
	var table Table
	first, second := buildResult("s/a", 1, "first"), buildResult("s/a", 1, "second")
	table.AddResult("s", first, memberset.Of(1))
	snapshot := table.ListRecords()
	table.AddResult("s", first, memberset.Of(2))
	if added := table.AddResult("s", second, memberset.Of(2, 3)); !added.Equal(memberset.Of(3)) {
		t.Errorf("the second result was added for %v, expected member 3", added)
	}
	record := table.Find(first.ID, "s")
	if len(record.Groups) != 2 || record.FindResult(2).Detail != "first" || record.FindResult(3).Detail != "second" || table.CountFailed(first.ID) != 3 {
		t.Errorf("the record is %+v", record)
	}
	if !snapshot[0].SelectFailed().Equal(memberset.Of(1)) {
		t.Errorf("a captured record has changed to %+v", snapshot[0])
	}
}

func TestFullSenderOmitsDetailsThenRefusesUntilAPurge(t *testing.T) {
	var table Table
	sequence, detailCount := uint64(0), 0
	for table.CheckCapacity("s/a") == nil {
		sequence++
		result := buildResult("s/a", sequence, fmt.Sprint(sequence, strings.Repeat("x", 1000)))
		table.AddResult("s", result, memberset.Of(1))
		if stored := table.Find(result.ID, "s").FindResult(1); stored.Detail == result.Detail {
			detailCount++
		} else if !stored.IsDetailOmitted || stored.Code != result.Code {
			t.Fatalf("result %d is stored as %+v", sequence, stored)
		}
	}
	if detailCount < 3000 || detailCount > 4200 || sequence < 20_000 || table.CountBytes() > MaxSenderBytes+1000 {
		t.Errorf("%d results with %d details take %d bytes", sequence, detailCount, table.CountBytes())
	}
	if err := table.CheckCapacity("s/b"); err != nil {
		t.Errorf("another sender is refused: %v", err)
	}
	for ; sequence > 0; sequence-- {
		table.Forget(buildResult("s/a", sequence, "").ID)
	}
	if table.CountBytes() != 0 || len(table.ListRecords()) != 0 || len(table.senderBytes) != 0 {
		t.Errorf("after the purge, %d bytes and %d senders remain", table.CountBytes(), len(table.senderBytes))
	}
}

func TestFullTableTakesTheResultsOfAFurtherSender(t *testing.T) {
	var table Table
	for _, sender := range []message.Sender{"s/a", "s/b"} {
		for sequence := uint64(1); table.CheckCapacity(sender) == nil; sequence++ {
			table.AddResult("s", buildResult(sender, sequence, ""), memberset.Of(1))
		}
	}
	if err := table.CheckCapacity("s/c"); err != nil || table.CountBytes() < MaxBytes {
		t.Errorf("with %d bytes in the table, a further sender has the error %v", table.CountBytes(), err)
	}
}
