#include "application.h"

#include <inttypes.h>
#include <poll.h>
#include <stdio.h>
#include <unistd.h>

enum { MAX_STALENESS = 2 * SECOND };

static int input_descriptor = STDIN_FILENO;

// The deadline comes last, so that a truncated line permits nothing.
static void print_zones(const ZoneState *state, Microseconds current_at) {
    printf("zones state=%s closed=", format_entry_name(state->sender, state->serial, "").text);
    Microseconds max_staleness;
    if (!parse_zone_state(ZONE_STATE_PATH, &max_staleness, stdout))
        exit_with_error(ZONE_STATE_PATH " is corrupt");
    printf(" valid_until_ms=%" PRId64 "\n", (current_at + max_staleness) / MILLISECOND);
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
    printf("fresh valid_until_ms=%" PRId64 "\n", (device->current_at + MAX_STALENESS) / MILLISECOND);
    if (state->serial.sequence != 0)
        print_zones(state, device->current_at);
}

int get_input_descriptor(void) {
    return input_descriptor;
}

// Returns NULL unless a line is complete. A line that is longer than any file name is truncated.
static const char *read_line(void) {
    static Path line;
    static size_t length;
    while (poll(&(struct pollfd){.fd = input_descriptor, .events = POLLIN}, 1, 0) > 0) {
        if (read(input_descriptor, &line.text[length], 1) != 1) {
            input_descriptor = -1;
        } else if (line.text[length] == '\n') {
            line.text[length] = '\0';
            length = 0;
            return line.text;
        } else if (length < sizeof line.text - 1) {
            length++;
        }
    }
    return NULL;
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
