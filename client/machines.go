package client

import (
	"context"
	"net/http"
)

// Original names the start that remains of a duplicate.
type Original struct {
	// Incarnation is optional. Without it, the key goes to the start that still runs.
	Incarnation uint32 `json:"incarnation,omitempty" doc:"The start that remains. Without it, the key goes to the one that still runs."`
}

// ConfirmOriginal states that only one machine still uses the key of a duplicate, which then stops blocking.
func (c *Client) ConfirmOriginal(ctx context.Context, name string, original Original) (*Member, error) {
	return mutateInOrder[Member](ctx, c, newJSONRequest(http.MethodPut, original, "members", name, "original"))
}

// Binding names the only machine that may use a member's key.
type Binding struct {
	// Machine is a serial number, or one of Member.RefusedMachineIDs. If it is empty, Member.ReportedMachineID is bound.
	Machine string `json:"machine,omitempty" doc:"A serial number, or one of the member's refused_machine_ids. Without it, reported_machine_id is bound."`
}

// BindMember binds a member's key to one machine, in place of any earlier one.
// Only `kernwick members bind --dir` also records that in the fleet directory.
func (c *Client) BindMember(ctx context.Context, name string, binding Binding) (*Member, error) {
	return mutateInOrder[Member](ctx, c, newJSONRequest(http.MethodPut, binding, "members", name, "machine"))
}

// UnbindMember lets any machine use a member's key again.
func (c *Client) UnbindMember(ctx context.Context, name string) (*Member, error) {
	return mutateInOrder[Member](ctx, c, newRequest(http.MethodDelete, nil, "members", name, "machine"))
}

// BindSite binds each unbound member of site to its Member.ReportedMachineID, unless it is a placeholder or the
// member does not hold its key yet. It returns all members of the site.
func (c *Client) BindSite(ctx context.Context, site string) (*MemberList, error) {
	return mutateInOrder[MemberList](ctx, c, newRequest(http.MethodPost, nil, "sites", site, "bindings"))
}
