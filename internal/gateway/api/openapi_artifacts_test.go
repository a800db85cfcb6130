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
	rolloutPath  = "/v1/rollouts/{id}"
	anyMediaType = "*/*"
)

func init() {
	artifactType, rolloutType := reflect.TypeFor[client.Artifact](), reflect.TypeFor[client.Rollout]()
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

		"POST /v1/sites/{site}/rollouts":    {"startRollout", "Assign a version of one of the site's artifacts wave by wave.", reflect.TypeFor[client.RolloutRequest](), rolloutType, ""},
		"GET /v1/sites/{site}/rollouts":     {"listRollouts", "List the last rollouts of the site's artifacts.", nil, reflect.TypeFor[client.RolloutList](), ""},
		"GET " + rolloutPath:                {"getRollout", "Read a rollout. With wait, 200 if it completes and otherwise 409.", nil, rolloutType, ""},
		"POST " + rolloutPath + "/pause":    {"pauseRollout", "Keep further devices from getting the version.", nil, rolloutType, ""},
		"POST " + rolloutPath + "/resume":   {"resumeRollout", "Continue a paused or failed rollout.", reflect.TypeFor[client.RolloutResumption](), rolloutType, ""},
		"POST " + rolloutPath + "/cancel":   {"cancelRollout", "End a rollout. Devices keep the version that they were sent.", nil, rolloutType, ""},
		"POST " + rolloutPath + "/retry":    {"retryRollout", "Send the failed devices the version again, and continue.", nil, rolloutType, ""},
		"POST " + rolloutPath + "/rollback": {"rollBackRollout", "Return every device to its earlier assignment.", nil, rolloutType, ""},
	})
}

// findArtifactParameter returns nil unless the parameter has a meaning of its own on the route with path.
func findArtifactParameter(path, name string) *huma.Schema {
	if strings.HasPrefix(path, rolloutPath) && name == "id" {
		return describeText("ID of a rollout.")
	}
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
