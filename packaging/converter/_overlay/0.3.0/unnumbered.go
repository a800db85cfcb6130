// Package unnumbered exports a ledger of the releases without histories. It is the root of the code of 0.3.0, which opens the files of all of them.
package unnumbered

import (
	"io"
	"log/slog"
	"time"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// ErrNoLog means that a directory has no state of the ledger.
var ErrNoLog = ledger.ErrNoLog

// Conversion is ledger.Conversion for a caller that cannot import that package.
type Conversion struct {
	Directory, Site string
	IsInPlace       bool
	// RobotClasses and History are the settings for a ledger that has none.
	RobotClasses []string
	History      time.Duration
	Logger       *slog.Logger
}

// WriteExport changes no file.
func (c *Conversion) WriteExport(output io.Writer) error {
	conversion := ledger.Conversion{
		Files: store.ReadOnlyDirectory(c.Directory), Site: c.Site, IsInPlace: c.IsInPlace, Logger: c.Logger,
		Limits: ledger.Limits{RobotClasses: c.RobotClasses, History: c.History},
	}
	return conversion.WriteExport(output)
}
