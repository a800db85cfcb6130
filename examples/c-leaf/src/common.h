// Limits, the clock and fatal errors.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))

// The capabilities that the handshake advertises.
enum {
    BUFFER_BYTES = 32 * 1024,
    BYTES_PER_SECOND = 10 * 1000 * 1000 / 8,
    DATAGRAM_BYTES = 1200,
};

typedef int64_t Microseconds;
enum { MILLISECOND = 1000, SECOND = 1000 * MILLISECOND };

// Returns the monotonic time. A port must also use a clock that includes suspend.
Microseconds read_clock(void);

// Prints a line to standard error, and exits with status 1.
_Noreturn void exit_with_error(const char *format, ...);

// Exits with the text of errno if `result` of a system call on `object` is negative.
void check_system_call(long result, const char *operation, const char *object);
