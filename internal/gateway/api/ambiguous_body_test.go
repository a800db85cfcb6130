package api

import (
	"net/http"
	"testing"

	"github.com/kernwick/kernwick/client"
)

func TestBodyThatTheDecoderWouldAlterIsRejected(t *testing.T) {
	for body, expected := range map[string]int{
		`{"classes": {"robot": {"zone_state": true}}, "Classes": {}}`:       http.StatusBadRequest,
		`{"classes": {"robot": {"zone_state": true, "ZONE_STATE": false}}}`: http.StatusBadRequest,
		"{\"robot_classes\": [\"\xff\"]}":                                   http.StatusBadRequest,
		`{"Classes": {"robot": {}, "Robot": {}}}`:                           0,
	} {
		if _, err := decodeJSON[client.Settings]([]byte(body)); client.GetStatusCode(err) != expected {
			t.Errorf("error of %q is %v, expected status %d", body, err, expected)
		}
	}
}
