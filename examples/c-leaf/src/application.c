#include "application.h"

#include "pipes.h"

#include <inttypes.h>
#include <stdio.h>

enum { MAX_STALENESS = 2 * SECOND };

// The deadline comes last, so that a truncated line permits nothing.
static void print_zones(const ZoneState *state, Microseconds current_at) {
    wait_for_output();
    printf("zones state=%s closed=", format_entry_name(state->sender, state->serial, "").text);
    Microseconds max_staleness;
    if (!parse_zone_state(ZONE_STATE_PATH, &max_staleness, stdout))
        exit_with_error(ZONE_STATE_PATH " is corrupt");
    Microseconds valid_until = state->is_outdated ? 0 : current_at + max_staleness;
    printf(" valid_until_ms=%" PRId64 "\n", valid_until / MILLISECOND);
}

// Each line states a deadline, so it lapses by itself if the leaf blocks or exits, or if the application reads it late.
void report_status(const Device *device) {
    static Microseconds reported_current_at;
    static Serial reported_serial;
    const ZoneState *state = &device->inbox.zone_state;
    if (!is_ready(device) || (device->current_at == reported_current_at && !is_after(state->serial, reported_serial)))
        return;
    verify_output_directory();
    reported_current_at = device->current_at;
    reported_serial = state->serial;
    wait_for_output();
    printf("fresh valid_until_ms=%" PRId64 "\n", (device->current_at + MAX_STALENESS) / MILLISECOND);
    if (state->serial.sequence != 0)
        print_zones(state, device->current_at);
}

bool read_acknowledgement(char sender[MAX_SENDER_BYTES + 1], Serial *serial) {
    const char *line = read_line();
    if (!line)
        return false;
    bool is_valid = parse_entry_name(line, sender, serial);
    if (!is_valid)
        fprintf(stderr, "input line \"%s\" is not the name of a file or zone state\n", line);
    return is_valid;
}
