package directory

import "github.com/kernwick/kernwick/internal/storage/namedlog"

// Files is namedlog.Log.
type Files = namedlog.Log
