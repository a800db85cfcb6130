package client

import (
	"context"
	"net/http"
)

// Original names the real device among the machines that have used a member's credentials. Exactly one field is set.
type Original struct {
	// Incarnation is Member.Incarnation, if the latest start is that of the real device.
	Incarnation uint32 `json:"incarnation,omitempty" doc:"The member's incarnation, if its latest start is that of the real device."`
	// MachineID is one of Member.RefusedMachineIDs.
	MachineID string `json:"machine_id,omitempty" doc:"One of the member's refused_machine_ids."`
}

// ConfirmOriginal states which machine is the real device.
func (c *Client) ConfirmOriginal(ctx context.Context, name string, original Original) (*Member, error) {
	return mutateInOrder[Member](ctx, c, newJSONRequest(http.MethodPut, original, "members", name, "original"))
}
