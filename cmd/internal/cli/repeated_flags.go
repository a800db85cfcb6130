package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// singleValue refuses a second value, which would silently replace the first.
type singleValue struct {
	pflag.Value
	first *string
}

func (v *singleValue) Set(text string) error {
	if v.first != nil && *v.first != text {
		return fmt.Errorf("the flag takes one value, and already has %q", *v.first)
	}
	v.first = &text
	return v.Value.Set(text)
}

// rejectRepeatedFlags applies singleValue to each flag of root and its descendants that is no list.
func rejectRepeatedFlags(root *cobra.Command) {
	visitFlags(root, func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList {
			flag.Value = &singleValue{Value: unwrapValue(flag.Value)}
		}
	})
	printHelp := root.HelpFunc()
	root.SetHelpFunc(func(command *cobra.Command, arguments []string) {
		// The help omits a default by the type of the value.
		visitFlags(root, func(flag *pflag.Flag) { flag.Value = unwrapValue(flag.Value) })
		printHelp(command, arguments)
	})
}

func unwrapValue(value pflag.Value) pflag.Value {
	if single, isSingle := value.(*singleValue); isSingle {
		return single.Value
	}
	return value
}

func visitFlags(command *cobra.Command, visit func(*pflag.Flag)) {
	command.Flags().VisitAll(visit)
	command.PersistentFlags().VisitAll(visit)
	for _, child := range command.Commands() {
		visitFlags(child, visit)
	}
}
