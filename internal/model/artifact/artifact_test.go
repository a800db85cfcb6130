package artifact

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
)

func TestSenderIdentifiesItsArtifact(t *testing.T) {
	for _, text := range []string{"hq/map", "eu.west/map-2", "hq/" + strings.Repeat("m", MaxNameLength-len("hq/"))} {
		name, err := ParseName(text)
		if err != nil {
			t.Fatal(err)
		}
		sender := name.GetSender("s07")
		if _, err := message.ParseSender(string(sender)); err != nil || !IsSender(sender) || FindBySender(sender) != name {
			t.Errorf("sender %q of %q: error %v, artifact %q", sender, name, err, FindBySender(sender))
		}
		if subject := name.FormatSubject(strings.Repeat("v", MaxVersionLength)); len(subject) > message.MaxSubjectLength {
			t.Errorf("subject %q exceeds %d bytes", subject, message.MaxSubjectLength)
		}
	}
	if IsSender("s07/maps") || FindBySender("s07/eu.maps") != "" {
		t.Error("an ordinary sender belongs to an artifact")
	}
}

func TestInvalidNamesAreRefused(t *testing.T) {
	for _, text := range []string{"map", "hq/", "/map", "hq/a.b", "hq/a/b", "hq/a@b", "hq/" + strings.Repeat("m", MaxNameLength)} {
		if _, err := ParseName(text); err == nil {
			t.Errorf("artifact %q is accepted", text)
		}
	}
	for _, version := range []string{"", ".", "a@b", "a/b", "a b", strings.Repeat("v", MaxVersionLength+1)} {
		if ValidateVersion(version) == nil {
			t.Errorf("version %q is accepted", version)
		}
	}
}
