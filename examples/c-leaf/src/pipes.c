#include "pipes.h"

#include "files.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

// Like the pipe, this file need not outlast the process: each start repeats the unacknowledged names.
#define DEFERRED_INPUT_PATH STATE_DIRECTORY "/input"

// deferred_descriptor is -1 unless DEFERRED_INPUT_PATH has unread input.
static int input_descriptor = STDIN_FILENO, deferred_descriptor = -1;
static uint64_t deferred_length;

static void defer_input(void) {
    uint8_t buffer[1024];
    ssize_t length = read(input_descriptor, buffer, sizeof buffer);
    if (length <= 0) {
        input_descriptor = -1;
        return;
    }
    if (deferred_descriptor < 0) {
        create_file(DEFERRED_INPUT_PATH, (Slice){0});
        deferred_descriptor = open(DEFERRED_INPUT_PATH, O_RDONLY);
        check_system_call(deferred_descriptor, "open", DEFERRED_INPUT_PATH);
        deferred_length = 0;
    }
    write_file_at(DEFERRED_INPUT_PATH, deferred_length, (Slice){buffer, (size_t)length});
    deferred_length += (uint64_t)length;
}

void wait_for_output(void) {
    for (;;) {
        struct pollfd pipes[] = {{.fd = STDOUT_FILENO, .events = POLLOUT}, {.fd = input_descriptor, .events = POLLIN}};
        poll(pipes, 2, -1);
        if (pipes[0].revents != 0)
            return;
        if (pipes[1].revents != 0)
            defer_input();
    }
}

int get_input_descriptor(void) {
    return deferred_descriptor >= 0 ? deferred_descriptor : input_descriptor;
}

static bool read_character(char *character) {
    if (deferred_descriptor >= 0) {
        ssize_t length = read(deferred_descriptor, character, 1);
        check_system_call((int)length, "read", DEFERRED_INPUT_PATH);
        if (length == 1)
            return true;
        close(deferred_descriptor);
        deferred_descriptor = -1;
    }
    if (poll(&(struct pollfd){.fd = input_descriptor, .events = POLLIN}, 1, 0) <= 0)
        return false;
    if (read(input_descriptor, character, 1) != 1)
        input_descriptor = -1;
    return input_descriptor >= 0;
}

const char *read_line(void) {
    static Path line;
    static size_t length;
    while (read_character(&line.text[length])) {
        if (line.text[length] == '\n') {
            line.text[length] = '\0';
            length = 0;
            return line.text;
        }
        if (length < sizeof line.text - 1)
            length++;
    }
    return NULL;
}
