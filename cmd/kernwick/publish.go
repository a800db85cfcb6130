package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/model/message"
)

func newPublishCommand() *cobra.Command {
	var publication client.Publication
	var options waitOptions
	var attributes []string
	command := &cobra.Command{
		Use:   "publish FILE --sender SITE/NAME --to SELECTOR",
		Short: "Publish a message and wait for its receipts",
		Long: "Publish the content of FILE, or standard input if FILE is -, wait for the receipts,\nand name each device that is missing.\n\n" +
			outcomeExitCodesHelp,
		Example: "  kernwick publish closure.json --sender s00/closures --priority safety --subject z01 \\\n" +
			"    --to site=s00,class=robot --require zone=z01",
		Args:    cobra.ExactArgs(1),
		PreRunE: rejectEmptyFlags,
	}
	addPublicationFlags(command.Flags(), &publication)
	command.Flags().StringArrayVar(&attributes, "attribute", nil, "attribute as `KEY=VALUE`, repeatable; needs wire format 2")
	options.addFlags(command, defaultPublishWait)
	markRequired(command, "sender", "to")
	return addAPIAction(command, func(api *connection, arguments []string) (err error) {
		if publication.Attributes, err = parseAssignments("--attribute", attributes); err != nil {
			return err
		}
		if command.Flags().Changed("retention") && publication.Retention <= 0 {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("--retention %s must be positive", publication.Retention)}
		}
		if publication.Payload, err = readPayload(command.InOrStdin(), arguments[0]); err != nil {
			return err
		}
		status, err := api.Publish(command.Context(), publication)
		if err != nil {
			return err
		}
		return api.reportAcceptance(status, options)
	})
}

func addPublicationFlags(flags *pflag.FlagSet, publication *client.Publication) {
	flags.StringVar(&publication.Sender, "sender", "", "ordered stream of the message, as `SITE/NAME`")
	flags.StringVar(&publication.To, "to", "", "`selector` of the targets")
	flags.StringVar(&publication.Require, "require", "", "`selector` of the targets whose receipts count (default all)")
	flags.BoolVar(&publication.AllowEmptyRequire, "allow-empty-require", false, "accept a --require that matches no target")
	flags.StringVar(&publication.Threshold, "threshold", "all", "required receipts: all, a percentage or a count")
	flags.StringVar(&publication.Priority, "priority", "normal", "safety, normal or bulk")
	flags.DurationVar(&publication.Retention, "retention", 0, "how long delivery is attempted (default 1h)")
	flags.IntVar(&publication.MinFormat, "min-format", 0, "lowest wire format that may receive the message")
	flags.StringVar(&publication.Subject, "subject", "", "subject; for a closure, its zone")
	flags.StringVar(&publication.After, "after", "", "publish only after the sender's message with this idempotency `key`, which is awaited for 1 s")
	flags.StringVar(&publication.ResendOf, "resend-of", "", "limit the targets to those that missed the message with this `ID`")
	flags.StringVar((*string)(&publication.ResendTo), "resend-to", "", resendScopeHelp+" (default refused)")
	flags.BoolVar(&publication.KeepRequired, "keep-required", false, "require only the targets that --resend-of required, unless that leaves none")
	flags.StringVar(&publication.IfLatest, "if-latest", "", "publish only if the subject's latest message has this `ID`, or none")
	flags.StringVar(&publication.ContentType, "content-type", "application/octet-stream", "media type of the payload")
	flags.StringVar(&publication.IdempotencyKey, "idempotency-key", "", "`key` that makes a repeated command return the same message (default random)")
	flags.StringVar(&publication.CallID, "call-id", "", "`ID` of an earlier command with an unknown outcome, for which a rejection then holds too (default random)")
}

// rejectEmptyFlags keeps an unset shell variable from silently dropping a precondition or a selector.
func rejectEmptyFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" {
			err = fmt.Errorf("--%s is empty: give a value or omit the flag", flag.Name)
		}
	})
	return err
}

func (c *connection) reportAcceptance(status *client.Status, options waitOptions) error {
	if !c.isJSON {
		verb := "accepted"
		if status.Replayed {
			verb = "already accepted"
		}
		fmt.Fprintf(c.getOutput(), "%s: %s\n", verb, status.ID)
	}
	// The outcome of a publish is at the level delivered.
	if options.level == client.LevelApplied && status.Outcome != client.OutcomePending {
		atLevel, err := c.GetStatus(c.command.Context(), status.ID, options.level)
		if err != nil {
			return fmt.Errorf("message %s is accepted, but its status is unknown: %w", status.ID, err)
		}
		atLevel.Replayed, status = status.Replayed, atLevel
	}
	return c.reportOutcome(status, options, false)
}

func readPayload(standardInput io.Reader, path string) ([]byte, error) {
	var buffer bytes.Buffer
	input := standardInput
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("read the payload: %w", err)
		}
		defer file.Close()
		if info, err := file.Stat(); err == nil && info.Size() > message.MaxPayloadSize {
			return nil, fmt.Errorf("payload %s of %d bytes exceeds the limit of %d", path, info.Size(), message.MaxPayloadSize)
		} else if err == nil {
			// One allocation: growing the buffer would take several times as long as the read.
			buffer.Grow(int(info.Size()) + bytes.MinRead)
		}
		input = file
	}
	if _, err := buffer.ReadFrom(io.LimitReader(input, message.MaxPayloadSize+1)); err != nil {
		return nil, fmt.Errorf("read the payload: %w", err)
	} else if buffer.Len() > message.MaxPayloadSize {
		return nil, fmt.Errorf("payload %s exceeds the limit of %d bytes", path, message.MaxPayloadSize)
	}
	return buffer.Bytes(), nil
}

// parseAssignments parses KEY=VALUE texts. An error is a usage error that names parameter.
func parseAssignments(parameter string, texts []string) (map[string]string, error) {
	assignments := map[string]string{}
	for _, text := range texts {
		key, value, found := strings.Cut(text, "=")
		if _, isRepeated := assignments[key]; !found || key == "" || isRepeated {
			return nil, cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("%s %q must have the form KEY=VALUE, with each key once", parameter, text)}
		}
		assignments[key] = value
	}
	return assignments, nil
}
