#include "common.h"

#include <errno.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

Microseconds read_clock(void) {
    struct timespec now;
    check_system_call(clock_gettime(CLOCK_BOOTTIME, &now), "read", "CLOCK_BOOTTIME");
    return (Microseconds)now.tv_sec * SECOND + now.tv_nsec / 1000;
}

void exit_with_error(const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    fputs("kernwick-leaf: ", stderr);
    vfprintf(stderr, format, arguments);
    fputc('\n', stderr);
    va_end(arguments);
    exit(1);
}

void check_system_call(long result, const char *operation, const char *object) {
    if (result < 0)
        exit_with_error("%s %s: %s", operation, object, strerror(errno));
}
