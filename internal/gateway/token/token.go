// Package token issues and verifies the bearer tokens of the HTTP API. A token
// is its claims and the fleet authority's signature, so every gateway can check
// it without asking another one.
package token

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// MaxLength bounds the text of a token, in bytes.
const MaxLength = 8192

const (
	prefix           = "kw1."
	signatureContext = "kernwick token v1\x00"
)

// Action is a kind of request that a token may make.
type Action string

// The actions.
const (
	// Read covers statuses, events, clearance, members and sites.
	Read Action = "read"
	// Publish covers publishing, and reading and expiring the permitted senders' messages.
	Publish Action = "publish"
	// Position covers updating the positions of members.
	Position Action = "position"
	// Zone covers reading and closing zones, and releasing the closures that a token of the same name made.
	Zone Action = "zone"
	// Immobilize covers stating that a robot cannot move, and parking it.
	Immobilize Action = "immobilize"
	// Artifact covers the versions, assignments and rollouts of artifacts. Claims.Senders also limits their names.
	Artifact Action = "artifact"
	// Enroll covers joining a site as a device. A token with it is a join token, and has no other action.
	Enroll Action = "enroll"
	// Admin covers every request.
	Admin Action = "admin"
)

// ParseAction parses the name of an action.
func ParseAction(text string) (Action, error) {
	if action := Action(text); slices.Contains([]Action{Read, Publish, Position, Zone, Immobilize, Artifact, Enroll, Admin}, action) {
		return action, nil
	}
	return "", fmt.Errorf("action %q must be read, publish, position, zone, immobilize, artifact, enroll or admin", text)
}

// Claims is what a token states about its bearer.
type Claims struct {
	// ID is unique in the fleet. Revocation refers to it.
	ID string `json:"id"`
	// Name identifies the bearer in audit records.
	Name string `json:"name"`
	// NotAfter is the last valid second, in Unix time. Zero means no expiry.
	NotAfter int64    `json:"not_after,omitempty"`
	Actions  []Action `json:"actions"`
	// Sites limits the token to these sites: their senders, members and, for a
	// publish, targets. Empty means every site.
	Sites []string `json:"sites,omitempty"`
	// Senders limits access to messages to those of these senders. Empty means every sender.
	Senders []message.Sender `json:"senders,omitempty"`

	// A join token admits Uses devices of Class. They verify their credentials with Fleet, the first root, and gateways with the DER certificates in TLSAuthorities.
	Class          string `json:"class,omitempty"`
	Uses           int    `json:"uses,omitempty"`
	Fleet          []byte `json:"fleet,omitempty"`
	TLSAuthorities []byte `json:"tls_authorities,omitempty"`

	// A gateway sets Digest, and Generation to the root that has signed the token.
	Digest     roster.TokenDigest  `json:"-"`
	Generation identity.Generation `json:"-"`
}

// IsJoinToken reports whether the token has a random secret in place of a signature.
func (c *Claims) IsJoinToken() bool { return slices.Contains(c.Actions, Enroll) }

// ComputeDigest returns the digest under which a roster records the token with text.
func ComputeDigest(text string) roster.TokenDigest { return sha256.Sum256([]byte(text)) }

// AllowsAction reports whether the token covers action.
func (c *Claims) AllowsAction(action Action) bool {
	return slices.Contains(c.Actions, action) || slices.Contains(c.Actions, Admin)
}

// AllowsSite reports whether the token covers site.
func (c *Claims) AllowsSite(site string) bool {
	return len(c.Sites) == 0 || slices.Contains(c.Sites, site)
}

// AllowsSender reports whether the token covers sender and its site.
func (c *Claims) AllowsSender(sender message.Sender) bool {
	return c.AllowsSite(sender.Site()) && (len(c.Senders) == 0 || slices.Contains(c.Senders, sender))
}

// CheckExpiry returns an error if the token has expired at wallTime.
func (c *Claims) CheckExpiry(wallTime time.Time) error {
	if c.NotAfter != 0 && wallTime.Unix() > c.NotAfter {
		return fmt.Errorf("token %q expired at %s", c.Name, time.Unix(c.NotAfter, 0).UTC().Format(time.RFC3339))
	}
	return nil
}

// Issue signs claims. The result depends only on the arguments.
func Issue(authority ed25519.PrivateKey, claims Claims) string {
	signedText := encodeClaims(claims)
	signature := ed25519.Sign(authority, []byte(signatureContext+signedText))
	return signedText + "." + base64.RawURLEncoding.EncodeToString(signature)
}

// IssueJoinToken returns claims with a random secret. It is valid once a roster has its digest.
func IssueJoinToken(claims Claims) string {
	var secret [ed25519.SignatureSize]byte
	_, _ = rand.Read(secret[:]) // It never fails.
	return encodeClaims(claims) + "." + base64.RawURLEncoding.EncodeToString(secret[:])
}

func encodeClaims(claims Claims) string {
	encodedClaims, err := json.Marshal(claims)
	if err != nil {
		panic(fmt.Sprintf("encoding token claims: %v", err))
	}
	return prefix + base64.RawURLEncoding.EncodeToString(encodedClaims)
}

var errMalformed = errors.New(`token is malformed: expected "` + prefix + `CLAIMS.SIGNATURE", as printed by "kernwick tokens create"`)

// Verify checks the signature of text and returns its claims. It checks neither
// expiry nor revocation.
func Verify(authority ed25519.PublicKey, text string) (*Claims, error) {
	claimsText, signature, err := splitToken(text)
	if err != nil {
		return nil, err
	}
	if !ed25519.Verify(authority, []byte(signatureContext+prefix+claimsText), signature) {
		return nil, errors.New("token is not signed by this fleet's authority")
	}
	return decodeClaims(claimsText)
}

// ParseUnverified returns what text claims, for display. Anyone can forge that.
func ParseUnverified(text string) (*Claims, error) {
	claimsText, _, err := splitToken(text)
	if err != nil {
		return nil, err
	}
	return decodeClaims(claimsText)
}

func splitToken(text string) (claimsText string, signature []byte, err error) {
	body, hasPrefix := strings.CutPrefix(text, prefix)
	claimsText, signatureText, _ := strings.Cut(body, ".")
	signature, err = base64.RawURLEncoding.Strict().DecodeString(signatureText)
	if !hasPrefix || len(text) > MaxLength || err != nil || len(signature) != ed25519.SignatureSize {
		return "", nil, errMalformed
	}
	return claimsText, signature, nil
}

func decodeClaims(claimsText string) (*Claims, error) {
	encodedClaims, err := base64.RawURLEncoding.DecodeString(claimsText)
	var claims Claims
	if err != nil || json.Unmarshal(encodedClaims, &claims) != nil {
		return nil, errMalformed
	}
	return &claims, nil
}
