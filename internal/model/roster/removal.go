package roster

// FormatRemovalPrefix returns the start of the reason with which a relay rejects a removed member, by which that member learns of its removal.
func FormatRemovalPrefix(name string) string { return name + " was removed from site " }
