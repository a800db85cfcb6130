package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
)

// artifactPollInterval is the period at which a wait reads a status.
const artifactPollInterval = 250 * time.Millisecond

// buildArtifactPath returns the path of the artifact SITE/NAME, followed by segments.
func buildArtifactPath(artifact string, segments ...string) []string {
	site, name, _ := strings.Cut(artifact, "/")
	return append([]string{"sites", site, "artifacts", name}, segments...)
}

// ListArtifacts returns the artifacts of which site is the origin, and those that are assigned in it.
func (c *Client) ListArtifacts(ctx context.Context, site string) (*ArtifactList, error) {
	return callAPI[ArtifactList](ctx, c, newRequest(http.MethodGet, nil, "sites", site, "artifacts"))
}

// GetArtifact returns the versions and the assignments of the artifact SITE/NAME.
func (c *Client) GetArtifact(ctx context.Context, artifact string) (*Artifact, error) {
	return callAPI[Artifact](ctx, c, newRequest(http.MethodGet, nil, buildArtifactPath(artifact)...))
}

// PutVersion returns once a majority of the origin's voters has stored content. A repetition changes nothing, and
// other content under the same version fails with status 409. contentType may be empty.
func (c *Client) PutVersion(ctx context.Context, artifact, version, contentType string, content []byte) (*ArtifactVersion, error) {
	request := newRequest(http.MethodPut, nil, buildArtifactPath(artifact, "versions", version)...)
	request.body, request.contentType, request.isBackground = content, contentType, true
	request.duration = hedge.ComputeUploadTime(len(content))
	request.ticketSite, _, _ = strings.Cut(artifact, "/")
	request.maxRenewalAge, request.isIdempotent = maxUnpurgedCallAge, true
	// With FetchTicket, content would be uploaded twice.
	if err := c.attachCachedTicket(ctx, request); err != nil {
		return nil, err
	}
	return sendChange[ArtifactVersion](ctx, c, request)
}

// GetVersion returns the content of a version, after it has checked the digest.
func (c *Client) GetVersion(ctx context.Context, artifact, version string) ([]byte, error) {
	described, err := c.GetArtifact(ctx, artifact)
	if err != nil {
		return nil, err
	}
	request := newRequest(http.MethodGet, nil, buildArtifactPath(artifact, "versions", version)...)
	var expected ArtifactVersion
	if index := slices.IndexFunc(described.Versions, func(v ArtifactVersion) bool { return v.Version == version }); index >= 0 {
		expected = described.Versions[index]
	}
	request.duration, request.isBackground = hedge.ComputeUploadTime(expected.Size), true
	content, _, err := c.fetchBody(ctx, request)
	if digest := sha256.Sum256(content); err == nil && hex.EncodeToString(digest[:]) != expected.SHA256 {
		return nil, fmt.Errorf("version %s of %s has the sha256 %x, expected %q", version, artifact, digest, expected.SHA256)
	}
	return content, err
}

// DeleteVersion frees the storage of a version. It fails with status 409 for an assigned or the previous one.
func (c *Client) DeleteVersion(ctx context.Context, artifact, version string) (*Artifact, error) {
	return mutateInOrder[Artifact](ctx, c, newRequest(http.MethodDelete, nil, buildArtifactPath(artifact, "versions", version)...))
}

// ComputeAssignmentID returns the ID that the command line gives to an assignment with the selector to.
func ComputeAssignmentID(to string) string {
	digest := sha256.Sum256([]byte(strings.Join(strings.Fields(to), "")))
	return hex.EncodeToString(digest[:6])
}

// Assign creates or replaces the assignment with id, and returns once the origin has committed it.
func (c *Client) Assign(ctx context.Context, artifact, id string, assignment AssignmentRequest) (*Artifact, error) {
	return mutateInOrder[Artifact](ctx, c, newJSONRequest(http.MethodPut, assignment, buildArtifactPath(artifact, "assignments", id)...))
}

// Unassign removes an assignment. Its devices get the version of the next one that matches them, if there is one.
func (c *Client) Unassign(ctx context.Context, artifact, id string) (*Artifact, error) {
	return mutateInOrder[Artifact](ctx, c, newRequest(http.MethodDelete, nil, buildArtifactPath(artifact, "assignments", id)...))
}

// ResendArtifact sends devices their assigned version again, as a new message.
func (c *Client) ResendArtifact(ctx context.Context, artifact string, resend ArtifactResend) (*Artifact, error) {
	return mutateInOrder[Artifact](ctx, c, newJSONRequest(http.MethodPost, resend, buildArtifactPath(artifact, "resend")...))
}

// GetArtifactStatus asks every site which devices have their version.
func (c *Client) GetArtifactStatus(ctx context.Context, artifact string, selection ArtifactQuery) (*ArtifactStatus, error) {
	parameters := buildLevelQuery(selection.Level).setText("selector", selection.Selector).setText("state", string(selection.State)).
		setInteger("limit", selection.Limit).setText("after", selection.After)
	request := newRequest(http.MethodGet, parameters, buildArtifactPath(artifact, "peers")...)
	request.duration = time.Second // The gateway waits that long for a silent site.
	return callAPI[ArtifactStatus](ctx, c, request)
}

// WaitForArtifact returns the status once it is complete or, as it then is, after timeout. observe, unless nil, gets the counts meanwhile.
func (c *Client) WaitForArtifact(
	ctx context.Context, artifact string, selection ArtifactQuery, timeout time.Duration, observe func(*ArtifactStatus),
) (*ArtifactStatus, error) {
	counting := ArtifactQuery{Selector: selection.Selector, Level: selection.Level, State: ArtifactNone}
	for deadline := time.Now().Add(timeout); ; {
		if !time.Now().Before(deadline) {
			return c.GetArtifactStatus(ctx, artifact, selection)
		}
		status, err := c.GetArtifactStatus(ctx, artifact, counting)
		if err == nil && status.Complete {
			status, err = c.GetArtifactStatus(ctx, artifact, selection)
		}
		if err != nil || status.Complete {
			return status, err
		}
		if observe != nil {
			observe(status)
		}
		if err := waitForNextPoll(ctx, deadline); err != nil {
			return nil, err
		}
	}
}

func waitForNextPoll(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(min(artifactPollInterval, time.Until(deadline))):
		return nil
	}
}
