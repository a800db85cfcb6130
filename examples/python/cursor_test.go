package python

import (
	"errors"
	"os/exec"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/testtier"
)

func TestCursorStatesOnlyTheEntriesThatItIsGiven(t *testing.T) {
	const script = `
from kernwick_device import advance_cursor, skip_entry
def build_entry(sequence, epoch="z"): return {"sender": "s/a", "id": f"s~a~{epoch}~{sequence}"}
cursor = "s~a~z~2:handled,s~b~z~1"
for sequence in 3, 4, 7: cursor = advance_cursor(cursor, build_entry(sequence))
cursor = skip_entry(cursor, build_entry(8))
cursor = advance_cursor(cursor, build_entry("011") | {"gap": True, "first_sequence": 9, "reason": "expired"})
cursor = advance_cursor(cursor, build_entry(12))
for sequence, previous in (15, 12), (20, 17): cursor = advance_cursor(cursor, build_entry(sequence) | {"previous_sequence": previous})
print(advance_cursor(cursor, build_entry(13, "10")))
`
	const expected = "s~a~z~7:handled=1-4+7,s~a~z~8:skipped,s~a~z~011:9,s~a~z~20:handled=12-15+20,s~a~10~13,s~b~z~1"
	output, err := exec.CommandContext(t.Context(), testtier.RequireProgram(t, "python3"), "-B", "-c", script).CombinedOutput()
	var cursor kernwick.Cursor
	if err := errors.Join(err, cursor.UnmarshalText(output)); err != nil || cursor.String() != expected {
		t.Errorf("cursor %s = %s with error %v, expected %s", output, cursor, err, expected)
	}
}
