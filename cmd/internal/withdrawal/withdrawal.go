// Package withdrawal checks that the gateways have stored the revocation of a token or the retirement of a root.
// It reports success only on their confirmation, and never from the absence of an objection.
package withdrawal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// RevokeToken returns a client.UnconfirmedRevocationError if the revocation is saved, but not confirmed by every gateway.
func RevokeToken(ctx context.Context, api *client.Client, id string, expiresAt time.Time) error {
	var pendingErr error
	return repeatConfirmation(func() (unconfirmedCount int, err error) {
		err = api.RevokeToken(ctx, id, expiresAt)
		if unconfirmed, isUnconfirmed := errors.AsType[*client.UnconfirmedRevocationError](err); isUnconfirmed {
			pendingErr = err
			return len(unconfirmed.Sites) + len(unconfirmed.Gateways), pendingErr
		} else if err != nil {
			// A repetition can fail because the caller has revoked its own token. The revocation stands nevertheless.
			return 0, cmp.Or(pendingErr, err)
		}
		return 0, nil
	})
}

// ConfirmRetirement fails unless every gateway has stored that only the root latest is accepted.
func ConfirmRetirement(ctx context.Context, api *client.Client, latest identity.Generation) error {
	return repeatConfirmation(func() (unconfirmedCount int, err error) {
		status, err := api.GetAuthority(ctx)
		if err != nil {
			return 0, err
		} else if !isRootRetired(status, latest-1) {
			return 0, errors.New("the gateway that answers does not know it")
		} else if unconfirmed := ListUnconfirmedGateways(status); len(unconfirmed) > 0 {
			return len(unconfirmed), fmt.Errorf("these gateways have not stored it, so connect, upgrade or remove them, or let them write their directories: %s",
				strings.Join(unconfirmed, ", "))
		} else if status.ConfirmedGatewayCount == 0 {
			return 0, errors.New("the gateway that answers runs 0.4.0 and asks no other gateway, so pass an upgraded one as --api")
		}
		return 0, nil
	})
}

// repeatConfirmation calls confirm again after its first unconfirmed result, and then for as long as unconfirmedCount falls.
// One call waits only protocol.WithdrawalTimeout, in which a large fleet may not have opened its links and stored the change.
func repeatConfirmation(confirm func() (unconfirmedCount int, err error)) error {
	for previousCount := math.MaxInt; ; {
		count, err := confirm()
		if count == 0 || count >= previousCount {
			return err
		}
		previousCount = count
	}
}

// CheckGatewayRoots refuses a recovery through a gateway that accepts a root which the authority or the rosters in directory have retired.
func CheckGatewayRoots(ctx context.Context, api *client.Client, directory string) error {
	if directory == "" {
		return nil
	}
	authority, _ := fleet.LoadAuthority(filepath.Join(directory, fleet.AuthorityFileName)) // The key may be offline.
	rosters, err := fleet.ReadRosters(directory)
	firstAccepted := max(authority.Trust.FirstAccepted, roster.FindFirstAccepted(rosters))
	if err != nil || firstAccepted == 0 {
		return err
	}
	status, err := api.GetAuthority(ctx)
	if retired := firstAccepted - 1; err == nil && !isRootRetired(status, retired) {
		return fmt.Errorf("the gateway accepts root %d, which --dir %s has retired: run `kernwick members renew GATEWAY... --dir %[2]s` for the site's gateways, "+
			"copy each %s and send SIGHUP; then repeat the command with a token from `kernwick tokens create`", retired, directory, config.RenewalFileName)
	}
	return err
}

// ListUnconfirmedGateways returns the gateways that have not stored the last retirement.
func ListUnconfirmedGateways(status *client.Authority) (names []string) {
	for _, site := range status.Sites {
		names = append(names, site.UnconfirmedGateways...)
	}
	return names
}

func isRootRetired(status *client.Authority, generation identity.Generation) bool {
	return int(generation) < len(status.Roots) && status.Roots[generation].State == "retired"
}
