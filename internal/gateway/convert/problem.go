package convert

import (
	"fmt"
	"net/http"

	"github.com/kernwick/kernwick/client"
)

// Problem returns a problem whose detail is err, which describes the value of parameter.
func Problem(status int, parameter, value string, err error) error {
	return &client.Problem{
		Status: status, Title: http.StatusText(status), Detail: fmt.Sprintf("%.1000s", err), Parameter: parameter, Value: fmt.Sprintf("%.200s", value),
	}
}
