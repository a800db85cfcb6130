package roster

import (
	"iter"
	"slices"
	"strings"
)

// The built-in label keys.
const (
	NameKey  = "name"
	SiteKey  = "site"
	ClassKey = "class"
	ZoneKey  = "zone"
)

// MaxSelectorLength bounds the text of a selector, in bytes.
const MaxSelectorLength = 64 << 10

// FoldLabel returns the form in which the key or the value of a user label is compared. Sites accept labels independently,
// so no check could keep a fleet from having two spellings, of which an exact comparison would select only one.
func FoldLabel(text string) string { return strings.ToLower(text) }

// FoldLabelKeys returns the results of FoldLabel for keys, in order.
func FoldLabelKeys(keys iter.Seq[string]) (folded []string) {
	for key := range keys {
		folded = append(folded, FoldLabel(key))
	}
	slices.Sort(folded)
	return folded
}
