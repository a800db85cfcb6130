package client

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
)

// HistoryHeader has SITE=NUMBER: the history of the ledger that has answered. A recovery or an upgrade begins a history
// with a higher number. Gateways that it has excluded may still run the earlier one, whose answers are then void.
const HistoryHeader = "Kernwick-History"

// SupersededHistoryError describes an answer from an earlier history of Site than this Client has already seen.
// The Client discards such an answer, and tries the other gateways.
type SupersededHistoryError struct {
	Site            string
	History, Latest int
}

func (e *SupersededHistoryError) Error() string {
	return fmt.Sprintf("the gateway follows history %d of site %s, which history %d has replaced; switch that gateway off",
		e.History, e.Site, e.Latest)
}

// historyFence has the highest history that each site has shown. It keeps a door from opening on the clearance of a
// replaced history, and a position feed from renewing positions there. The zero value is ready to use.
type historyFence struct {
	mutex  sync.Mutex
	bySite map[string]int
}

// admitHistory records a value of HistoryHeader, unless it is superseded. It ignores an empty one.
func (f *historyFence) admitHistory(value string) error {
	site, text, _ := strings.Cut(value, "=")
	number, _ := strconv.Atoi(text)
	if number == 0 {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if latest := f.bySite[site]; number < latest {
		return &SupersededHistoryError{Site: site, History: number, Latest: latest}
	}
	if f.bySite == nil {
		f.bySite = map[string]int{}
	}
	f.bySite[site] = number
	return nil
}

// admitAnswer treats the gateway of a superseded history as unavailable.
func (f *historyFence) admitAnswer(address string, header http.Header) error {
	if err := f.admitHistory(header.Get(HistoryHeader)); err != nil {
		return &responseError{cause: fmt.Errorf("%s: %w", address, err), statusCode: http.StatusServiceUnavailable}
	}
	return nil
}
