package api

import (
	"maps"
	"reflect"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kernwick/kernwick/client"
)

const (
	artifactPath = "/v1/sites/{site}/artifacts/{name}"
	anyMediaType = "*/*"
)

func init() {
	artifactType := reflect.TypeFor[client.Artifact]()
	maps.Copy(operations, map[string]operation{
		"GET /v1/sites/{site}/artifacts":                 {"listArtifacts", "List the site's own artifacts, and those that are assigned in it.", nil, reflect.TypeFor[client.ArtifactList](), ""},
		"GET " + artifactPath:                            {"getArtifact", "Read the versions and assignments of an artifact.", nil, artifactType, ""},
		"PUT " + artifactPath + "/versions/{version}":    {"putVersion", "Store the body as a version. 409 if that version has other bytes.", nil, reflect.TypeFor[client.ArtifactVersion](), ""},
		"GET " + artifactPath + "/versions/{version}":    {"getVersion", "Download a version. The ETag is its SHA-256.", nil, nil, anyMediaType},
		"DELETE " + artifactPath + "/versions/{version}": {"deleteVersion", "Delete a version. 409 if it is assigned or the previous one.", nil, artifactType, ""},
		"PUT " + artifactPath + "/assignments/{id}":      {"putAssignment", "Give a version to the devices that match a selector, now and later.", reflect.TypeFor[client.AssignmentRequest](), artifactType, ""},
		"DELETE " + artifactPath + "/assignments/{id}":   {"deleteAssignment", "Remove an assignment.", nil, artifactType, ""},
		"POST " + artifactPath + "/resend":               {"resendArtifact", "Send devices their assigned version again.", reflect.TypeFor[client.ArtifactResend](), artifactType, ""},
		"GET " + artifactPath + "/peers":                 {"getArtifactStatus", "Ask every site which devices have their version. With wait, 200 if all do and otherwise 409.", nil, reflect.TypeFor[client.ArtifactStatus](), ""},
	})
}

// findArtifactParameter returns nil unless the parameter has a meaning of its own on the route with path.
func findArtifactParameter(path, name string) *huma.Schema {
	if !strings.HasPrefix(path, artifactPath) {
		return nil
	}
	return map[string]*huma.Schema{
		"name":    describeText("Name of an artifact, without its site."),
		"version": describeText("Name of a version. In an assignment, an alternative to the field in the body."),
		"id":      describeText("ID of an assignment, which the caller chooses."),
		"to":      describeText("Alternative to the field in the body."),
		"state":   describeText("The devices to list. Default: all. The counts include all.", "current", "pending", "refused", "failed", "missing", "none"),
	}[name]
}
