package fleet

import (
	"errors"
	"fmt"
)

// maxListedErrorCount bounds the text of an ErrorList. One wrong column makes every row of a file invalid.
const maxListedErrorCount = 100

// ErrorList has the errors of several rows of a file.
type ErrorList []error

func (l ErrorList) Error() string {
	if len(l) <= maxListedErrorCount {
		return errors.Join(l...).Error()
	}
	return fmt.Sprintf("%v\nand %d more errors", l[:maxListedErrorCount], len(l)-maxListedErrorCount)
}

// ToError returns nil if l is empty.
func (l ErrorList) ToError() error {
	if len(l) == 0 {
		return nil
	}
	return l
}
