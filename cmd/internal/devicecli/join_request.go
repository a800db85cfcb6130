package devicecli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
)

// The one request of the HTTP API that a device makes. It has its own types, because a device links neither the client nor the gateway.

const (
	maxJoinAnswerBytes = 1 << 20
)

// joinClaims is what a device needs of a token.Claims.
type joinClaims struct {
	Sites          []string `json:"sites"`
	Fleet          []byte   `json:"fleet"`
	TLSAuthorities []byte   `json:"tls_authorities"`
}

// joinAnswer is a client.JoinResult.
type joinAnswer struct {
	Config      string `json:"config"`
	Credentials string `json:"credentials"`
	IsParked    bool   `json:"parked"`
}

// joinRefusal is a client.Problem that a repetition would not change.
type joinRefusal struct {
	Detail    string `json:"detail"`
	Parameter string `json:"parameter"`
}

func (r *joinRefusal) Error() string { return r.Detail }

type joinCaller struct {
	urls   []*url.URL
	token  string
	claims joinClaims
	client *http.Client
}

func newJoinCaller(addresses, token, caPath string) (*joinCaller, error) {
	caller := &joinCaller{token: token}
	_, body, _ := strings.Cut(token, ".")
	claimsText, _, _ := strings.Cut(body, ".")
	encodedClaims, err := base64.RawURLEncoding.DecodeString(claimsText)
	if err != nil || json.Unmarshal(encodedClaims, &caller.claims) != nil || len(caller.claims.Sites) != 1 || len(caller.claims.Fleet) != ed25519.PublicKeySize {
		return nil, errors.New("--token is not a join token, as printed by `kernwick tokens create --action enroll`")
	}
	for address := range strings.SplitSeq(addresses, ",") {
		parsed, err := parseGatewayURL(strings.TrimSpace(address))
		if err != nil {
			return nil, err
		}
		caller.urls = append(caller.urls, parsed.JoinPath("v1", "sites", caller.claims.Sites[0], "join"))
	}
	pool, err := loadTLSAuthorities(caPath, caller.claims.TLSAuthorities)
	settings := &tls.Config{RootCAs: pool}
	if caPath == "" {
		settings.NextProtos = []string{"http/1.1", identity.CrossCertificateProtocol}
	}
	caller.client = &http.Client{
		Transport: &http.Transport{TLSClientConfig: settings}, Timeout: joinAttemptTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return caller, err
}

func parseGatewayURL(address string) (*url.URL, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || parsed.Scheme != "https" && parsed.Scheme != "http" {
		return nil, fmt.Errorf("URL %.200q must be that of a gateway, such as https://192.0.2.10:7400", address)
	}
	if host, _ := netip.ParseAddr(parsed.Hostname()); parsed.Scheme == "http" && !host.IsLoopback() && parsed.Hostname() != "localhost" {
		return nil, fmt.Errorf("URL %.200q would send the token in clear text; use https", address)
	}
	return parsed, nil
}

// loadTLSAuthorities returns the certificates of the PEM file at path or, without one, the DER certificates in pinned.
func loadTLSAuthorities(path string, pinned []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if path != "" {
		data, err := os.ReadFile(path)
		if err != nil || !pool.AppendCertsFromPEM(data) {
			return nil, fmt.Errorf("--ca %s: %w", path, cmp.Or(err, errors.New("it has no PEM certificate")))
		}
		return pool, nil
	}
	certificates, err := x509.ParseCertificates(pinned)
	if err != nil {
		return nil, fmt.Errorf("--token has an invalid TLS certificate: %w", err)
	}
	for _, certificate := range certificates {
		// A token cannot be updated after a rotation, so it follows the cross-certificates that gateways then present.
		if strings.HasPrefix(certificate.Subject.CommonName, identity.TLSAuthorityNamePrefix) {
			certificate.MaxPathLen, certificate.MaxPathLenZero = -1, false
		}
		pool.AddCert(certificate)
	}
	return pool, nil
}

// requestFiles tries the gateways in turn, until one answers or refuses, or timeout has passed.
func (c *joinCaller) requestFiles(ctx context.Context, timeout time.Duration, name string, publicKey identity.PublicKey) (*joinAnswer, error) {
	body, err := json.Marshal(map[string]any{"name": name, "public_key": publicKey[:]})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var cause error
	for attemptIndex := 0; ; attemptIndex++ {
		answer, err := c.sendRequest(ctx, c.urls[attemptIndex%len(c.urls)], body)
		if _, isRefusal := errors.AsType[*joinRefusal](err); err == nil || isRefusal {
			return answer, err
		} else if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted && attemptIndex >= len(c.urls)-1 {
			return nil, fmt.Errorf("%w\nThe URL is not that of a gateway of the token's fleet. If its certificate is from your own CA, pass --ca", err)
		} else if cause == nil || ctx.Err() == nil {
			cause = err
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no answer within %s, so repeat the command with the same directory, which counts as one use: %w", timeout, cause)
		case <-time.After(joinRetryDelay):
		}
	}
}

func (c *joinCaller) sendRequest(ctx context.Context, target *url.URL, body []byte) (*joinAnswer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxJoinAnswerBytes))
	if response.StatusCode == http.StatusOK {
		var answer joinAnswer
		return &answer, decoder.Decode(&answer)
	}
	var refusal joinRefusal
	_ = decoder.Decode(&refusal) // A proxy's answer has only its status.
	refusal.Detail = strings.TrimSpace(fmt.Sprintf("%.1000s (%s)", refusal.Detail, response.Status))
	isTransient := response.StatusCode == http.StatusTooManyRequests ||
		response.StatusCode >= http.StatusInternalServerError && response.StatusCode != http.StatusInsufficientStorage
	if isTransient {
		return nil, errors.New(refusal.Detail)
	}
	return nil, &refusal
}
