// Replaces fsync in the tests' build. Files next to the leaf's output directory select a fault.
#include <errno.h>
#include <poll.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int __real_fsync(int descriptor);

int __wrap_fsync(int descriptor) {
    // After the file `block` appears, a call renames it to `blocked` and waits until that is deleted.
    rename("../block", "../blocked");
    while (access("../blocked", F_OK) == 0)
        poll(NULL, 0, 10);

    // The size of the file `fail` is the number of calls that still succeed.
    struct stat control;
    if (stat("../fail", &control) < 0 || (control.st_size > 0 && truncate("../fail", control.st_size - 1) == 0))
        return __real_fsync(descriptor);
    // The failed call loses the content of a regular file, and later calls succeed.
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    if (truncate(path, 0) < 0 && errno != EISDIR)
        perror(path);
    unlink("../fail");
    errno = EIO;
    return -1;
}
