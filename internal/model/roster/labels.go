package roster

// The built-in label keys.
const (
	NameKey  = "name"
	SiteKey  = "site"
	ClassKey = "class"
	ZoneKey  = "zone"
)

// MaxSelectorLength bounds the text of a selector, in bytes.
const MaxSelectorLength = 64 << 10
