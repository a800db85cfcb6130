package client

import (
	"context"
	"net/http"
	"time"
)

// ListMembers returns the members that match selector, or all if it is empty.
func (c *Client) ListMembers(ctx context.Context, selector string) (*MemberList, error) {
	return c.listMembers(ctx, selector, false)
}

// ListMembersWithRemoved is ListMembers with the removed members too.
func (c *Client) ListMembersWithRemoved(ctx context.Context, selector string) (*MemberList, error) {
	return c.listMembers(ctx, selector, true)
}

func (c *Client) listMembers(ctx context.Context, selector string, includeRemoved bool) (*MemberList, error) {
	request := newRequest(http.MethodGet, query{}.setText("selector", selector).setFlag("include_removed", includeRemoved), "members")
	return callFanOut(ctx, c, request, (*MemberList).isIsolated)
}

// GetMember returns one member, even if it is removed.
func (c *Client) GetMember(ctx context.Context, name string) (*Member, error) {
	return callAPI[Member](ctx, c, newRequest(http.MethodGet, nil, "members", name))
}

// PatchMember merges user labels.
func (c *Client) PatchMember(ctx context.Context, name string, patch MemberPatch) (*Member, error) {
	return mutateInOrder[Member](ctx, c, newJSONRequest(http.MethodPatch, patch, "members", name))
}

// RemoveMember removes a member permanently. Its pending messages become refused.
// Status 412 means that the name was enrolled during the call, so check the member before a new one.
func (c *Client) RemoveMember(ctx context.Context, name string) (*Member, error) {
	return c.endMembership(ctx, newRequest(http.MethodDelete, nil, "members", name))
}

// endMembership leaves the repetition after a 412 to the caller.
func (c *Client) endMembership(ctx context.Context, removal *request) (*Member, error) {
	removal.endsMembership = true
	return mutateInOrder[Member](ctx, c, removal)
}

// RemoveMemberOffSite removes a member, unless it is removed already, and declares that it has left its site. It then blocks no zone.
func (c *Client) RemoveMemberOffSite(ctx context.Context, name string) (*Member, error) {
	return c.endMembership(ctx, newRequest(http.MethodDelete, query{}.setFlag("off_site", true), "members", name))
}

// EnrollMember adds a member to site. Repeating it with the same name and key returns the same member.
func (c *Client) EnrollMember(ctx context.Context, site string, enrollment Enrollment) (*Member, error) {
	request := newJSONRequest(http.MethodPost, enrollment, "sites", site, "members")
	request.duration = fanOutDuration
	return mutateInOrder[Member](ctx, c, request)
}

// EnrollMembers adds all of enrollments to site, or none, and returns the members in the same order. It can be repeated like EnrollMember.
// If another site enrolls one of the names at the same time, only that member is withdrawn, and the error has status 409.
func (c *Client) EnrollMembers(ctx context.Context, site string, enrollments []Enrollment) (*MemberList, error) {
	request := newJSONRequest(http.MethodPost, EnrollmentList{Members: enrollments}, "sites", site, "members", "batch")
	request.duration = fanOutDuration
	return mutateInOrder[MemberList](ctx, c, request)
}

// TransferMember declares that a leaf has left its site, and enrolls it in another with the same key, class and labels.
// The device then needs a new certificate. If name has the form SITE/NAME, a repetition completes an interrupted transfer.
func (c *Client) TransferMember(ctx context.Context, name string, transfer Transfer) (*Member, error) {
	request := newJSONRequest(http.MethodPost, transfer, "members", name, "transfer")
	request.duration = fanOutDuration
	return c.endMembership(ctx, request)
}

// ImmobilizeMember states, or withdraws the statement, that a robot cannot move. The duration counts from
// the ticket that the call takes first. After status 412 or ErrStatementTooOld, check the robot again before a new call.
func (c *Client) ImmobilizeMember(ctx context.Context, name string, immobilization Immobilization) (*Member, error) {
	request := newJSONRequest(http.MethodPut, immobilization, "members", name, "immobilization")
	request.isStatement = immobilization.Duration != 0
	return mutateInOrder[Member](ctx, c, request)
}

// ParkMember states that a robot stands still until UnparkMember, and ends its leases. It stops blocking clearance
// once its last lease and its braking time have passed.
func (c *Client) ParkMember(ctx context.Context, name, reason string) (*Member, error) {
	return mutateInOrder[Member](ctx, c, newJSONRequest(http.MethodPut, ParkingRequest{Reason: reason}, "members", name, "parking"))
}

// UnparkMember ends ParkMember. The robot may move again once it has the current zone state.
func (c *Client) UnparkMember(ctx context.Context, name string) (*Member, error) {
	return mutateInOrder[Member](ctx, c, newRequest(http.MethodDelete, nil, "members", name, "parking"))
}

// ListSites returns the health of every site that the token covers.
func (c *Client) ListSites(ctx context.Context) (*SiteList, error) {
	return callFanOut(ctx, c, newRequest(http.MethodGet, nil, "sites"), (*SiteList).isIsolated)
}

// GetSite returns the health of one site.
func (c *Client) GetSite(ctx context.Context, site string) (*Site, error) {
	return callFanOut(ctx, c, newRequest(http.MethodGet, nil, "sites", site), (*Site).isIsolated)
}

// AddSite adds a site to the fleet.
func (c *Client) AddSite(ctx context.Context, site NewSite) error {
	_, err := sendChange[struct{}](ctx, c, newJSONRequest(http.MethodPost, site, "sites"))
	return err
}

// DeclareZones adds zones to site.
func (c *Client) DeclareZones(ctx context.Context, site string, zones []string) error {
	_, err := callAPI[struct{}](ctx, c, newJSONRequest(http.MethodPost, ZoneList{Zones: zones}, "sites", site, "zones"))
	return err
}

// SetVoters replaces the voters of the ledger of site.
func (c *Client) SetVoters(ctx context.Context, site string, voters []string) error {
	_, err := mutateInOrder[struct{}](ctx, c, newJSONRequest(http.MethodPut, VoterList{Voters: voters}, "sites", site, "voters"))
	return err
}

// RecoverSite continues the ledger of site with the voters that the gateway at the first configured
// address can reach, from the best of their logs. It is for a quorum that is lost permanently.
func (c *Client) RecoverSite(ctx context.Context, site string) error {
	_, err := c.RecoverSiteWithReport(ctx, site)
	return err
}

// GetRosters returns the content of the rosters file with which a new node starts.
func (c *Client) GetRosters(ctx context.Context) ([]byte, error) {
	body, _, err := c.fetchBody(ctx, newRequest(http.MethodGet, nil, "rosters"))
	return body, err
}

// RevokeToken revokes the token with id. If expiresAt is not zero, the fleet
// forgets the revocation after that time, so it must not precede the token's expiry.
// It returns an [UnconfirmedRevocationError] if a site may still accept the token.
func (c *Client) RevokeToken(ctx context.Context, id string, expiresAt time.Time) error {
	parameters := query{}
	if !expiresAt.IsZero() {
		parameters.setText("expires_at", expiresAt.UTC().Format(time.RFC3339))
	}
	result, err := callAPI[Revocation](ctx, c, newRequest(http.MethodDelete, parameters, "tokens", id))
	if err == nil && (len(result.UnconfirmedSites) > 0 || result.ConfirmedGatewayCount == 0) {
		return &UnconfirmedRevocationError{TokenID: id, Sites: result.UnconfirmedSites, Gateways: result.UnconfirmedGateways}
	}
	return err
}
