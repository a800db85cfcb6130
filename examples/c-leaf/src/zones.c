#include "zones.h"

#include "pipes.h"

// The message is canonical JSON without escapes: {"max_staleness_ms":2000,"closed":["z01","z07"], and further keys.
// A writable pipe takes 4,096 bytes in one atomic write. This leaves room for the rest of the line.
enum { MAX_PART_BYTES = 3800 };

bool parse_zone_state(const char *path, Microseconds *max_staleness, FILE *closed_output) {
    FILE *file = fopen(path, "r");
    check_system_call(file ? 0 : -1, "open", path);
    long milliseconds = 0;
    int prefix_length = 0, printed_count = 0, character = EOF;
    if (fscanf(file, "{\"max_staleness_ms\":%9ld,\"closed\":[%n", &milliseconds, &prefix_length) == 1 &&
        prefix_length > 0)
        while ((character = getc(file)) != ']' && character != EOF)
            if (closed_output && character != '"') {
                if (++printed_count % MAX_PART_BYTES == 0) {
                    fflush(closed_output);
                    wait_for_output();
                }
                putc(character, closed_output);
            }
    check_system_call(ferror(file) ? -1 : 0, "read", path);
    fclose(file);
    *max_staleness = (Microseconds)milliseconds * MILLISECOND;
    return character == ']';
}
