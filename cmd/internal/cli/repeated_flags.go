package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// selectionFlags name what a command applies to. A user may expect their values to accumulate, and an answer about the
// last one alone would pass for one about all. The last value of any other flag wins, so that scripts can override it.
var selectionFlags = []string{"to", "require", "selector", "site", "zone", "class", "member", "peer"}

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

// rejectRepeatedFlags applies singleValue to each of the selectionFlags of root and its descendants that is no list.
func rejectRepeatedFlags(root *cobra.Command) {
	visitFlags(root, func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList && slices.Contains(selectionFlags, flag.Name) {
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
