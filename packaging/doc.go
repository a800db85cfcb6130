// Package packaging holds the release script, the files that it packs, and their test.
package packaging
