package client

import (
	"context"
	"net/http"
	"time"
)

// Authority describes the roots of the fleet, and what depends on a former one.
type Authority struct {
	// Fleet is the hexadecimal public key of the first root. It never changes.
	Fleet string          `json:"fleet"`
	Roots []Root          `json:"roots"`
	Sites []SiteAuthority `json:"sites"`
	// ConfirmedGatewayCount is the number of gateways that have stored the last retirement. A gateway of 0.4.0 asks none, and omits this.
	ConfirmedGatewayCount int `json:"confirmed_gateway_count,omitempty"`
}

// Root is one generation of the fleet authority.
type Root struct {
	Generation int    `json:"generation"`
	PublicKey  string `json:"public_key"`
	// State is current, former or retired.
	State string `json:"state" enum:"current,former,retired"`
}

// SiteAuthority describes the issuer and the certificates of one site.
type SiteAuthority struct {
	Site string `json:"site"`
	// Issuer is the hexadecimal public key of the site's issuer, if it has one.
	Issuer string `json:"issuer,omitempty"`
	// Generation is that of the root which has signed Issuer.
	Generation int `json:"generation"`
	// KeyHolders names the gateways that can sign with the issuer.
	KeyHolders  []string `json:"key_holders,omitempty"`
	MemberCount int      `json:"member_count"`
	// ManualRenewalCount counts the devices whose software takes no renewal from its links.
	ManualRenewalCount int `json:"manual_renewal_count"`
	// FirstExpiresAt is the earliest expiry among the certificates that members have presented since the delegation.
	FirstExpiresAt time.Time `json:"first_expires_at,omitzero"`
	// Dependents lists the members that a retirement of the former root would cut off.
	Dependents []Dependent `json:"dependents,omitempty"`
	// UnconfirmedGateways have not confirmed that they have stored the last retirement, so they may accept the retired root.
	UnconfirmedGateways []string `json:"unconfirmed_gateways,omitempty"`
	// Problem says why the site's ledger did not answer, which leaves Dependents unknown, or that the site needs a delegation.
	Problem string `json:"problem,omitempty"`
}

// Dependent is a member that has not presented a certificate of the current root.
type Dependent struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Cause is not_seen, cannot_renew or renewal_pending.
	Cause string `json:"cause" enum:"not_seen,cannot_renew,renewal_pending"`
}

// IssuerUpdate is what `kernwick authority` sends to a site. Only the holder of the root key can make one.
type IssuerUpdate struct {
	Issuer []byte `json:"issuer"`
}

// Token describes a recorded token, without its secret.
type Token struct {
	ID      string   `json:"id"`
	Name    string   `json:"name"`
	Actions []string `json:"actions"`
	// Sites is empty for a token of all sites.
	Sites     []string  `json:"sites,omitempty"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// State is valid, expired, revoked or used.
	State string `json:"state" enum:"valid,expired,revoked,used"`
	// Class, MaxUses and Members are set for a join token. Members names the devices that it has admitted.
	Class   string   `json:"class,omitempty"`
	MaxUses int      `json:"max_uses,omitempty"`
	Members []string `json:"members,omitempty"`
}

// TokenList is the answer of ListTokens.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}

// JoinTokenRequest describes a new join token.
type JoinTokenRequest struct {
	Name  string `json:"name"`
	Class string `json:"class"`
	// Uses is the number of devices that the token admits.
	Uses     int      `json:"uses"`
	Lifetime Duration `json:"lifetime"`
	// NotRobot confirms that clearance need not wait for a class that is new to the fleet.
	NotRobot bool `json:"not_robot,omitempty"`
}

// JoinToken is a new join token. Nothing can show its text again.
type JoinToken struct {
	Token
	Text string `json:"token"`
}

// JoinRequest is a device's request to become a member.
type JoinRequest struct {
	Name string `json:"name"`
	// PublicKey is the device's X25519 key. A repetition with the same name and key is no further use of the token.
	PublicKey []byte `json:"public_key"`
}

// JoinResult has the files of a device that has joined.
type JoinResult struct {
	// Config is the content of node.yaml, and Credentials that of credentials.pem without the private key.
	Config      string `json:"config"`
	Credentials string `json:"credentials"`
	// IsParked means that the device is a robot that gets no lease until it is approved and has a position.
	IsParked bool `json:"parked"`
}

// GetAuthority asks every site that the token covers which roots its members use.
func (c *Client) GetAuthority(ctx context.Context) (*Authority, error) {
	return callAPI[Authority](ctx, c, newRequest(http.MethodGet, nil, "authority"))
}

// SetIssuer replaces the issuer of site.
func (c *Client) SetIssuer(ctx context.Context, site string, update IssuerUpdate) error {
	_, err := sendChange[struct{}](ctx, c, newJSONRequest(http.MethodPut, update, "sites", site, "issuer"))
	return err
}

// ListTokens returns the recorded tokens whose sites the client's token covers.
func (c *Client) ListTokens(ctx context.Context) (*TokenList, error) {
	return callAPI[TokenList](ctx, c, newRequest(http.MethodGet, nil, "tokens"))
}

// RecordToken records the client's own token, which ListTokens then has, and which outlasts the retirement of its root.
func (c *Client) RecordToken(ctx context.Context) error {
	_, err := callAPI[struct{}](ctx, c, newRequest(http.MethodPost, nil, "tokens"))
	return err
}

// CreateJoinToken returns a token with which devices can join site. After an unknown outcome, ListTokens may show one whose text nobody has.
func (c *Client) CreateJoinToken(ctx context.Context, site string, request JoinTokenRequest) (*JoinToken, error) {
	return sendChange[JoinToken](ctx, c, newJSONRequest(http.MethodPost, request, "sites", site, "join-tokens"))
}

// Join enrolls a device in site. The client's token must be a join token.
func (c *Client) Join(ctx context.Context, site string, request JoinRequest) (*JoinResult, error) {
	return callAPI[JoinResult](ctx, c, newJSONRequest(http.MethodPost, request, "sites", site, "join"))
}

// ApproveMember permits leases for a robot that has joined with a token, and ends the parking of that join. It changes nothing for another member.
func (c *Client) ApproveMember(ctx context.Context, name string) (*Member, error) {
	return mutateInOrder[Member](ctx, c, newRequest(http.MethodPost, nil, "members", name, "approval"))
}
