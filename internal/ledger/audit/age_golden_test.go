package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// 0.4.0 writes these bytes. A release that misread them could delete events before the end of their retention.
func TestGoldenAgesKeepTheirBytesAndTheirMeaning(t *testing.T) {
	expected := ageCheckpoints{{Through: Position{Epoch: 7, Number: 2}, Age: 3 * time.Hour}, {Through: Position{Epoch: 8, Number: 5}, Age: time.Second}}
	content, disk := appendFrame(nil, &expected), store.NewMemFS()
	storetest.RequireGolden(t, "testdata/audit-ages", content)
	storetest.WriteFile(t, disk, "audit-ages", content)
	if actual := readAges(disk); !slices.Equal(actual, expected) {
		t.Errorf("the ages are %v, expected %v", actual, expected)
	}
}
