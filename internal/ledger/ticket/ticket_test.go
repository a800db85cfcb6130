package ticket

import (
	"math"
	"net/url"
	"testing"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestTextRoundTrip(t *testing.T) {
	for _, issued := range []Ticket{
		{Epoch: 1},
		{Epoch: math.MaxUint64, Index: math.MaxUint64, MessageNumber: 7, Timeline: math.MaxUint64, Time: math.MinInt64},
	} {
		text := issued.Format("site-1.a")
		site, parsed, err := Parse(text)
		if err != nil || site != "site-1.a" || parsed != issued {
			t.Errorf("Parse(%q) = %q, %+v, %v; expected %+v", text, site, parsed, err, issued)
		}
		if url.QueryEscape(text) != text {
			t.Errorf("text %q needs an escape in a URL", text)
		}
	}
}

func TestDamagedTextIsRefused(t *testing.T) {
	text := Ticket{Epoch: 5, Index: 1000, MessageNumber: 7, Timeline: 9, Time: 1e12}.Format("s00")
	damaged := []string{"", "null", "s00~", "5J6hW5GI1_8AAAAA_Ob9uw", text + "A"}
	for i := range text {
		changed := []byte(text)
		changed[i] ^= 1
		damaged = append(damaged, text[:i], string(changed))
	}
	for _, candidate := range damaged {
		if _, parsed, err := Parse(candidate); err == nil {
			t.Errorf("Parse(%q) = %+v, expected an error", candidate, parsed)
		}
	}
}

func TestLogKnowsItsOwnStates(t *testing.T) {
	first, second := history.Number(1).BaseEpoch(), history.Number(2).BaseEpoch()
	var log Log
	for _, epoch := range []message.Epoch{first + 1, first + 1, second + 1, second + 1, second + 5, second + 5} {
		log.CountCommand(epoch)
	}
	for name, test := range map[string]struct {
		ticket                 Ticket
		isContained, isOrdered bool
	}{
		"none":                       {Ticket{}, false, false},
		"latest":                     {Ticket{Epoch: second + 5, Index: 6}, true, true},
		"ahead of the log":           {Ticket{Epoch: second + 5, Index: 7}, false, false},
		"before a cold start":        {Ticket{Epoch: second + 1, Index: 4}, true, true},
		"lost in a rollback":         {Ticket{Epoch: second + 1, Index: 5}, false, false},
		"epoch of a lost cold start": {Ticket{Epoch: second + 3, Index: 1}, false, false},
		"earlier history":            {Ticket{Epoch: first + 1, Index: 2}, true, false},
		"lost in a recovery":         {Ticket{Epoch: first + 1, Index: 3}, false, false},
	} {
		if actual := log.Contains(test.ticket); actual != test.isContained {
			t.Errorf("%s: Contains is %t", name, actual)
		}
		if actual := log.CanOrder(test.ticket); actual != test.isOrdered {
			t.Errorf("%s: CanOrder is %t", name, actual)
		}
	}
}

func TestLogForgetsTheOldestEpochs(t *testing.T) {
	var log Log
	for epoch := range message.Epoch(maxEndedEpochCount + 2) {
		log.CountCommand(epoch + 1)
	}
	if log.Contains(Ticket{Epoch: 1, Index: 1}) || !log.Contains(Ticket{Epoch: 2, Index: 2}) {
		t.Errorf("ended epochs are %+v, expected those from 2 on", log.Ended)
	}
}
