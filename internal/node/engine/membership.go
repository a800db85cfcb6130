package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// ComputeMembership returns the identifier of the member in its fleet and site. Applications store it in their cursors, so it must never change.
func ComputeMembership(credentials *identity.Credentials) inbox.Membership {
	fields := codec.AppendBytes(slices.Clone([]byte(credentials.Authority)), credentials.Certificate.Site)
	digest := sha256.Sum256(codec.AppendUint(fields, credentials.Certificate.Index))
	return max(1, inbox.Membership(binary.BigEndian.Uint32(digest[:])))
}
