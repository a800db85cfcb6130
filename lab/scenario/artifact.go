package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kernwick/kernwick/internal/model/artifact"
)

// ArtifactName is the artifact of a scenario. The first site is its origin.
const ArtifactName = artifact.Name("s00/map")

// ArtifactTraffic puts and assigns the versions 1 to VersionCount, one after the other. Any two differ in about 2% of their bytes.
// An odd version goes to every robot. An even one goes only to the canaries, so that its predecessor stays retained for the others.
type ArtifactTraffic struct {
	// VersionCount is 0 for a scenario without an artifact.
	VersionCount    int
	Size            uint64
	Start, Interval time.Duration
}

const (
	// maxVersionCount stays below the versions that an artifact can keep.
	maxVersionCount = 30
	// maxCanaryCount keeps the selector of the canaries within its limit.
	maxCanaryCount = 400
)

func (s *Scenario) decodeArtifact(node *yaml.Node) error {
	_, err := decodeMapping(node, fields{
		"versions": decodeScalar(&s.Artifact.VersionCount, parseInteger(1, maxVersionCount)),
		"size":     decodeScalar(&s.Artifact.Size, parseSize(1<<10, maxPayloadSize)),
		"start":    decodeScalar(&s.Artifact.Start, parseDuration(0)),
		"interval": decodeScalar(&s.Artifact.Interval, parseDuration(0)),
	}, "versions", "size", "interval")
	return err
}

// FormatVersion returns the name of a version.
func FormatVersion(version int) string { return fmt.Sprintf("v%d", version) }

// ParseVersion is the inverse of FormatVersion. It returns 0 for any other text.
func ParseVersion(name string) int {
	version, _ := strconv.Atoi(strings.TrimPrefix(name, "v"))
	return version
}

// BuildVersion generates the bytes of a version.
func (s *Scenario) BuildVersion(version int) []byte {
	payload := make([]byte, s.Artifact.Size)
	_, _ = s.newByteSource(0, 2).Read(payload) // Read never fails.
	editVersion(payload, s.newByteSource(uint64(version), 3))
	return payload
}

// IsVersionFor reports whether the assignment of version matches node.
func (s *Scenario) IsVersionFor(version int, node *Node) bool {
	return node.IsRobot() && (version%2 == 1 || node.Index%max(2, len(s.Nodes)/maxCanaryCount+1) == 0)
}

// GetAssignment returns the ID and the selector of the assignment of version.
func (s *Scenario) GetAssignment(version int) (id, selector string) {
	if version%2 == 1 {
		return "all", "class=" + RobotClass
	}
	names := []string{"none"} // A selector needs a value.
	for index := range s.Nodes {
		if s.IsVersionFor(version, &s.Nodes[index]) {
			names = append(names, s.Nodes[index].Name)
		}
	}
	return "canaries", "name in (" + strings.Join(names, ",") + ")"
}

// GetLastVersion returns the version that node must have in the end, or 0.
func (s *Scenario) GetLastVersion(node *Node) (version int) {
	for version = s.Artifact.VersionCount; version > 0 && !s.IsVersionFor(version, node); {
		version--
	}
	return version
}
