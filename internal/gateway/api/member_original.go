package api

import (
	"net/http"
	"strconv"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func (x *exchange) confirmOriginal() error {
	original, err := readJSON[client.Original](x)
	if err != nil {
		return err
	}
	operation := &ledger.ConfirmOriginal{Name: x.getMemberName(), Incarnation: receipt.Incarnation(original.Incarnation)}
	switch original.MachineID {
	case "":
	case ledger.FormatMachineID(identity.NoMachineID):
		operation.MachineID = identity.NoMachineID
	default:
		operation.MachineID, err = strconv.ParseUint(original.MachineID, 16, 64)
		if err != nil || operation.MachineID <= identity.NoMachineID {
			return newProblem(http.StatusUnprocessableEntity, ledger.MachineIDParameter, original.MachineID, "must be one of the member's refused_machine_ids")
		}
	}
	return x.changeMember(&ledger.Request{Operation: operation})
}
