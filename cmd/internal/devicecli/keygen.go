package devicecli

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/config"
)

// NewKeygenCommand returns `members keygen`, the one command of that group that runs on a device.
func NewKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use: "keygen KEY_FILE", Short: "On a device: write a private key, and print its public key for enroll", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			privateKey := GeneratePrivateKey()
			if err := durable.CreateKeyFile(arguments[0], config.EncodePrivateKey(privateKey)); err != nil {
				return fmt.Errorf("create the key file: %w", err)
			}
			publicKey := config.ComputePublicKey(privateKey)
			_, err := fmt.Fprintln(command.OutOrStdout(), base64.StdEncoding.EncodeToString(publicKey[:]))
			return err
		},
	}
}

// GeneratePrivateKey returns a new key for a node.
func GeneratePrivateKey() (key identity.PrivateKey) {
	_, _ = rand.Read(key[:]) // It never fails.
	return key
}

// PendingKeyFileName holds a generated key in the node directory until the credentials have it.
const PendingKeyFileName = "pending.key"

// LoadOrCreateKey returns the private key at path, which an enrollment with an unknown outcome may have left, or else stores a new one there.
func LoadOrCreateKey(path string) (key identity.PrivateKey, isNew bool, err error) {
	data, err := os.ReadFile(path)
	if key, found := config.DecodePrivateKey(data); found {
		return key, false, nil
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return key, false, err
	}
	key = GeneratePrivateKey()
	// A file without a key was never synced, so no ledger has that key.
	return key, true, cmp.Or(os.RemoveAll(path), durable.CreateKeyFile(path, config.EncodePrivateKey(key)))
}
