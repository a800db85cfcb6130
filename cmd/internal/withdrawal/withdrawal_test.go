package withdrawal

import (
	"errors"
	"testing"
)

func TestConfirmationIsRepeatedWhileMoreGatewaysConfirm(t *testing.T) {
	for _, test := range []struct {
		unconfirmedCounts []int
		isConfirmed       bool
	}{{[]int{0}, true}, {[]int{8, 3, 0}, true}, {[]int{1, 1}, false}, {[]int{8, 1, 2}, false}} {
		remaining := test.unconfirmedCounts
		err := repeatConfirmation(func() (count int, err error) {
			if count, remaining = remaining[0], remaining[1:]; count > 0 {
				err = errors.New("unconfirmed")
			}
			return count, err
		})
		if len(remaining) > 0 || (err == nil) != test.isConfirmed {
			t.Errorf("the counts %v end with the error %v before %v, expected isConfirmed=%t", test.unconfirmedCounts, err, remaining, test.isConfirmed)
		}
	}
}
