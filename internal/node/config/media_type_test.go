package config

import (
	"mime"
	"strings"
	"testing"
)

func TestMediaTypePatternAgreesWithPackageMime(t *testing.T) {
	for character := range rune(256) {
		for _, template := range []string{"X", "X/b", "a/X", "aXb", "Xa/b", "a/bX", "X/", "/X"} {
			text := strings.Replace(template, "X", string(character), 1)
			mediaType, _, err := mime.ParseMediaType(text)
			if expected := err == nil && strings.EqualFold(mediaType, text) && strings.Contains(text, "/"); mediaTypePattern.MatchString(text) != expected {
				t.Errorf("the match of %q is %t, expected %t", text, !expected, expected)
			}
		}
	}
}
