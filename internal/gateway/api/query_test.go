package api

import (
	"net/http"
	"testing"

	"github.com/kernwick/kernwick/client"
)

func TestEmptyFlagIsRejected(t *testing.T) {
	for _, rawQuery := range []string{"off_site=", "off_site"} {
		query, err := parseQuery(rawQuery, []string{"off_site"})
		if value := query.getFlag("off_site"); err != nil || value || client.GetStatusCode(query.err) != http.StatusBadRequest {
			t.Errorf("query %q gives %t with the errors %v and %v, expected false and status 400", rawQuery, value, err, query.err)
		}
	}
}
