package api

import (
	"net/http"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func (x *exchange) resumeSite() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	resumption, err := readJSON[client.Resumption](x)
	if err != nil {
		return err
	}
	request := &protocol.Request{Operation: &protocol.Resume{Absent: resumption.Absent}}
	if _, err := x.callLedger(site.Site, request, ledgerTimeout); err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, struct{}{})
}
