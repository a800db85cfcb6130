package api

import (
	"maps"
	"reflect"

	"github.com/kernwick/kernwick/client"
)

func init() {
	maps.Copy(operations, map[string]operation{
		"GET /v1/authority":                 {"getAuthority", "Read the fleet's roots, each site's issuer, and the members that depend on a former root.", nil, reflect.TypeFor[client.Authority](), ""},
		"PUT /v1/sites/{site}/issuer":       {"setIssuer", "Replace the site's issuer with one that the root has signed.", reflect.TypeFor[client.IssuerUpdate](), emptyType, ""},
		"GET /v1/tokens":                    {"listTokens", "List the recorded tokens.", nil, reflect.TypeFor[client.TokenList](), ""},
		"POST /v1/tokens":                   {"recordToken", "Record the token of this request. 404 if it names an unknown site.", nil, emptyType, ""},
		"POST /v1/sites/{site}/join-tokens": {"createJoinToken", "Create a token with which devices join the site.", reflect.TypeFor[client.JoinTokenRequest](), reflect.TypeFor[client.JoinToken](), ""},
		"POST /v1/sites/{site}/join":        {"joinSite", "Enroll a device with a join token. A repetition with the same name and key is no further use.", reflect.TypeFor[client.JoinRequest](), reflect.TypeFor[client.JoinResult](), ""},
		"POST /v1/members/{name}/approval":  {"approveMember", "End the parking with which a robot has joined.", nil, memberType, ""},
	})
}
