package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/history"
)

// runTransferStep needs a token for the whole fleet, because an export has the roster of every site, and a gateway's
// payloads are those of all its ledgers.
func (x *exchange) runTransferStep() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	if err := x.authorizeFleet(); err != nil {
		return err
	}
	body, err := readJSON[client.TransferStep](x)
	if err != nil {
		return err
	}
	request, err := protocol.DecodeRequest(body.Data)
	if err == nil {
		if step, isTransfer := request.Operation.(*protocol.Transfer); isTransfer {
			return x.forwardTransferStep(site.Site, step)
		}
	}
	return newProblem(http.StatusBadRequest, "data", "", "is not a step of this release; use the kernwick command of the gateway's release")
}

func (x *exchange) forwardTransferStep(site string, step *protocol.Transfer) error {
	response, err := x.callLedger(site, &protocol.Request{Operation: step}, router.TransferStepTimeout+time.Second)
	if err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, client.TransferStep{Data: protocol.EncodeResponse(response)})
}

// parseImport turns a recovery into a restore or an upgrade, if the parameters import and upgrade say so.
func (x *exchange) parseImport(request *charter.Request) {
	id := parseParameter(&x.query, "import", 0, func(text string) (uint64, error) { return strconv.ParseUint(text, 16, 64) })
	if id != 0 {
		request.Kind = charter.Restore
		request.Import = &charter.Import{ID: id, End: history.Position{Term: consensus.ImportedTerm, Index: consensus.ImportedIndex}}
	}
	if x.query.getFlag("upgrade") {
		x.query.requireParameters("import")
		request.Kind = charter.Upgrade
	}
}
