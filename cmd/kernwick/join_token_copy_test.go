package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestCopiesOfARequestForAJoinTokenRecordOneToken(t *testing.T) {
	o := connectOperator(t, apitest.StartFleetFrom(t, singleSiteFleetFile))
	o.runCommand("authority delegate s00 --dir "+o.Directory, 0)
	var tokens [2]client.JoinToken
	for index := range tokens {
		apitest.WaitUntil(t, "a copy of the request is answered", func() bool {
			body := strings.NewReader(`{"name": "dock", "class": "robot", "uses": 1, "lifetime": "1h"}`)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, o.URLs[0]+"/v1/sites/s00/join-tokens", body)
			testcheck.RequireNoError(t, err)
			request.Header.Set("Authorization", "Bearer "+o.AdminToken)
			request.Header.Set(client.CallIDHeader, "first")
			response, err := http.DefaultClient.Do(request)
			testcheck.RequireNoError(t, err)
			defer response.Body.Close()
			return response.StatusCode < http.StatusMultipleChoices && json.NewDecoder(response.Body).Decode(&tokens[index]) == nil
		})
	}
	var symptom error
	if tokens[0].ID != tokens[1].ID {
		symptom = fmt.Errorf("two copies of one request have recorded the tokens %s and %s", tokens[0].ID, tokens[1].ID)
	}
	knownbug.ExpectFailure(t, "join-copy", symptom)
}
