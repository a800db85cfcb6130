#include "files.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int open_file(const char *path, int flags) {
    int descriptor = open(path, flags, 0640);
    check_system_call(descriptor, "open", path);
    return descriptor;
}

static void sync_path(const char *path) {
    int descriptor = open_file(path, O_RDONLY);
    check_system_call(fsync(descriptor), "fsync", path);
    close(descriptor);
}

static void create_directory(const char *path) {
    if (mkdir(path, 0750) < 0 && errno != EEXIST)
        check_system_call(-1, "mkdir", path);
}

void enter_output_directory(const char *path) {
    create_directory(path);
    check_system_call(chdir(path), "chdir", path);
    create_directory(STATE_DIRECTORY);
    struct flock lock = {.l_type = F_WRLCK};
    check_system_call(fcntl(open_file(STATE_DIRECTORY "/lock", O_WRONLY | O_CREAT), F_SETLK, &lock), "lock", path);
    // The previous process may have ended between a rename and its sync.
    sync_path(STATE_DIRECTORY);
    sync_path(".");
    sync_path("..");
}

static void write_and_close(const char *path, int flags, uint64_t offset, Slice data) {
    int descriptor = open_file(path, O_WRONLY | flags);
    for (size_t written = 0; written < data.length;) {
        ssize_t length = pwrite(descriptor, data.data + written, data.length - written, (off_t)(offset + written));
        check_system_call(length, "write", path);
        written += (size_t)length;
    }
    check_system_call(close(descriptor), "close", path);
}

void create_file(const char *path, Slice content) {
    // A new inode: after a power loss, the old one may also have its final name.
    unlink(path);
    write_and_close(path, O_CREAT | O_EXCL, 0, content);
}

void write_file_at(const char *path, uint64_t offset, Slice data) {
    write_and_close(path, 0, offset, data);
}

bool has_digest(const char *path, const uint8_t expected[DIGEST_BYTES]) {
    uint8_t actual[DIGEST_BYTES];
    int descriptor = open_file(path, O_RDONLY);
    compute_file_digest(actual, descriptor);
    close(descriptor);
    return memcmp(actual, expected, DIGEST_BYTES) == 0;
}

void rename_durably(const char *path, const char *new_directory, const char *new_path) {
    sync_path(path);
    check_system_call(rename(path, new_path), "rename", path);
    sync_path(new_directory);
}

size_t load_file(const char *path, uint8_t *buffer, size_t capacity) {
    if (access(path, F_OK) < 0 && errno == ENOENT)
        return 0;
    int descriptor = open_file(path, O_RDONLY);
    ssize_t length = read(descriptor, buffer, capacity);
    check_system_call(length, "read", path);
    close(descriptor);
    return (size_t)length;
}
