package devicecli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/device/mqttbridge"
	"github.com/kernwick/kernwick/internal/node/config"
)

func newBridgeCommand() *cobra.Command {
	command := &cobra.Command{Use: "bridge", Short: "Forward this device's messages to another system"}
	command.AddCommand(newBridgeMQTTCommand())
	return command
}

func newBridgeMQTTCommand() *cobra.Command {
	var bridge mqttbridge.Config
	var configPath, passwordPath string
	command := &cobra.Command{
		Use:   "mqtt",
		Short: "Forward this device's messages to its MQTT 5 broker",
		Long: `Forward the messages of a running 'kernwick node' to the MQTT 5 broker on the same device,
one of each sender at a time, in order and at least once.

With --commit ack, the robot's application publishes each message's ID or cursor to PREFIX/ack, and the
message is then reported as applied. With --commit broker, the broker's acknowledgement frees
the message, and it is never reported as applied.

The closed zones go to PREFIX/zones, with the deadline until which the robot may move.
Gap notices go to PREFIX/gaps/SENDER, and ready and staleness to PREFIX/status.`,
		Example: "  kernwick bridge mqtt --config /etc/kernwick/node.yaml --broker 127.0.0.1:1883",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := bridge.Validate(); err != nil {
				return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
			}
			if passwordPath != "" {
				password, err := os.ReadFile(passwordPath)
				if err != nil {
					return fmt.Errorf("--password-file: %w", err)
				}
				bridge.Password = strings.TrimRight(strings.TrimPrefix(string(password), "\ufeff"), "\r\n")
			}
			if bridge.SocketPath == "" {
				configuration, err := config.LoadSettings(configPath)
				if err != nil {
					return fmt.Errorf("--config: %w", err)
				}
				bridge.SocketPath = configuration.Socket
			}
			logger, flushLog := startLogger(command.ErrOrStderr(), newTextHandler)
			defer flushLog()
			bridge.Logger = logger
			return mqttbridge.Run(command.Context(), bridge)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", config.FileName, "the node's node.yaml")
	flags.StringVar(&bridge.SocketPath, "socket", "", "Unix socket of the node, instead of --config")
	flags.StringVar(&bridge.BrokerAddress, "broker", "127.0.0.1:1883", "the broker, as HOST:PORT on loopback")
	flags.StringVar(&bridge.Username, "username", "", "user name for the broker")
	flags.StringVar(&passwordPath, "password-file", "", "file that holds the password for the broker")
	flags.StringVar(&bridge.TopicTemplate, "topic", mqttbridge.DefaultTopicTemplate, "topic of a message, with {node}, {site}, {sender}, {subject} and {id}")
	flags.StringVar(&bridge.PrefixTemplate, "prefix", mqttbridge.DefaultPrefixTemplate, "parent of the status, ack and gaps topics, with {node} and {site}")
	flags.StringVar((*string)(&bridge.CommitMode), "commit", string(mqttbridge.CommitOnAck), "what frees a message: ack or broker")
	flags.DurationVar(&bridge.RetryInterval, "retry-interval", mqttbridge.DefaultRetryInterval, "time between attempts to connect, and before the first repetition of an entry")
	command.MarkFlagsMutuallyExclusive("config", "socket")
	return command
}
