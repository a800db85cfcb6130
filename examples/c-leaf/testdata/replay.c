// Replaces main in a test's build. Usage: PROGRAM OUTPUT_DIRECTORY MESSAGE_FILE...
// It passes each encoded Offer or Gap to the inbox of a ready device, and prints the status if that resolves an entry.
#include "../src/application.h"

#include <stdio.h>

int __wrap_main(int argc, char **argv) {
    static Device device = {.incarnation = 1};
    static ClaimList list;
    enter_output_directory(argv[1], (uint8_t[DIGEST_BYTES]){0});
    open_device(&device, "s00", "gateway");
    LinkHandler handler = attach_device(&device);
    for (int index = 2; index < argc; index++) {
        uint8_t buffer[4096];
        Slice message = {buffer, load_file(argv[index], buffer, sizeof buffer)};
        if (!handler.handle_message(handler.context, message, 0))
            exit_with_error("a message is malformed");
        if (!resolve_next_entry(&device.inbox, &list))
            continue;
        device.current_at += SECOND;
        report_status(&device);
    }
    return 0;
}
