package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestNewSiteBorrowsConnectedGatewaysFirst(t *testing.T) {
	connected := client.Member{Connection: client.Connected, Incarnation: 1}
	failing, stopped, unstarted := connected, connected, client.Member{Connection: client.Unreachable}
	failing.StorageFailed, stopped.Connection = true, client.Unreachable
	for name, test := range map[string]struct {
		gateways        []client.Member
		expectedIndexes []int
		// expectedText is part of the note or the error.
		expectedText string
	}{
		"all connected":    {[]client.Member{connected, connected, connected}, []int{0, 1}, ""},
		"enough connected": {[]client.Member{failing, stopped, unstarted, connected, connected}, []int{3, 4}, ""},
		"too few started":  {[]client.Member{stopped, failing, unstarted, connected}, []int{2, 3}, "is not known to have started"},
		"too few working":  {[]client.Member{stopped, failing, connected}, nil, "too few gateways"},
	} {
		t.Run(name, func(t *testing.T) {
			lender := &roster.Roster{Site: "s00"}
			for index := range test.gateways {
				test.gateways[index].Name = fmt.Sprint("s00-gateway-", index)
				lender.Members = append(lender.Members, roster.Member{Name: test.gateways[index].Name, Role: identity.Gateway})
			}
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set(client.AnswerToHeader, request.Header.Get(client.RequestIDHeader))
				_ = json.NewEncoder(writer).Encode(client.MemberList{Members: test.gateways})
			}))
			defer server.Close()
			api, output := &connection{command: &cobra.Command{}, addresses: server.URL, token: "token", timeout: time.Minute}, &strings.Builder{}
			api.command.SetContext(t.Context())
			api.command.SetErr(output)
			if err := api.openClient(); err != nil {
				t.Fatal(err)
			}
			defer api.Close()

			genesis := &roster.Roster{Site: "s01", Members: []roster.Member{{Name: "s01-gateway-0", Role: identity.Gateway}}}
			voters, err := api.selectConnectedVoters(genesis, []*roster.Roster{lender})
			if err != nil {
				output.WriteString(err.Error())
			}
			var indexes []int
			for _, voter := range voters {
				if voter.Site == lender.Site {
					indexes = append(indexes, int(voter.Index))
				}
			}
			if !slices.Equal(indexes, test.expectedIndexes) {
				t.Errorf("the borrowed gateways are %v, expected %v", indexes, test.expectedIndexes)
			}
			if text := output.String(); !strings.Contains(text, test.expectedText) || test.expectedText == "" && text != "" {
				t.Errorf("the output is %q, expected %q", text, test.expectedText)
			}
		})
	}
}
