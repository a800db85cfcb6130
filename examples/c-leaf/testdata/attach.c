// Replaces main in a test's build. Usage: PROGRAM OUTPUT_DIRECTORY FALLBACK_NAME
// It writes the first bytes of the control stream of a new link to standard output.
#include "../src/application.h"

#include <stdio.h>

int __wrap_main(int argc, char **argv) {
    static Device device;
    static Link link;
    if (argc != 3)
        exit_with_error("expected OUTPUT_DIRECTORY and FALLBACK_NAME");
    enter_output_directory(argv[1], (uint8_t[DIGEST_BYTES]){0});
    open_device(&device, "s00", argv[2]);
    link.handler = attach_device(&device);
    advance_device(&device, &link, SECOND);
    return fwrite(link.send_buffer, 1, link.send_length, stdout) != link.send_length;
}
