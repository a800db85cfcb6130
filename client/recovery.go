package client

import (
	"context"
	"net/http"
)

// Recovery is the result of a forced recovery.
type Recovery struct {
	// Voters are the gateways with which the ledger continues.
	Voters []string `json:"voters"`
	// Excluded are the former voters that did not answer or have a failing disk. What only they had is lost.
	Excluded []string `json:"excluded"`
}

// RecoverSiteWithReport is RecoverSite, and also returns which voters took part.
func (c *Client) RecoverSiteWithReport(ctx context.Context, site string) (*Recovery, error) {
	return callGateway[Recovery](ctx, c, 0, newRequest(http.MethodPost, query{}.setText("confirm", site), "sites", site, "recover"))
}
