#include "files.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define LOCK_PATH STATE_DIRECTORY "/lock"
#define IDENTITY_PATH STATE_DIRECTORY "/identity"
#define TEMPORARY_PATH STATE_DIRECTORY "/temporary"

// output_directory may be relative to start_directory.
static const char *output_directory;
static int start_directory, lock_descriptor;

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

void create_directory(const char *path, const char *parent_directory) {
    if (mkdir(path, 0750) < 0 && errno != EEXIST)
        check_system_call(-1, "mkdir", path);
    // The previous process may have ended between a rename and its sync.
    sync_path(path);
    sync_path(parent_directory);
}

void enter_output_directory(const char *path, const uint8_t identity[DIGEST_BYTES]) {
    output_directory = path;
    start_directory = path[0] == '/' ? AT_FDCWD : open_file(".", O_RDONLY);
    create_directory(path, path);
    check_system_call(chdir(path), "chdir", path);
    sync_path("..");
    create_directory(STATE_DIRECTORY, ".");
    lock_descriptor = open_file(LOCK_PATH, O_WRONLY | O_CREAT);
    check_system_call(fcntl(lock_descriptor, F_SETLK, &(struct flock){.l_type = F_WRLCK}), "lock", path);

    uint8_t owner[DIGEST_BYTES] = {0};
    if (load_file(IDENTITY_PATH, owner, sizeof owner) == 0)
        replace_file(STATE_DIRECTORY, IDENTITY_PATH, (Slice){identity, DIGEST_BYTES});
    else if (memcmp(owner, identity, DIGEST_BYTES) != 0)
        exit_with_error("%s belongs to another device or fleet; use an empty directory", path);
}

static bool is_same_file(const struct stat *file, const struct stat *other) {
    return file->st_dev == other->st_dev && file->st_ino == other->st_ino;
}

void verify_output_directory(void) {
    struct stat named, opened;
    if (fstatat(start_directory, output_directory, &named, 0) < 0 || stat(".", &opened) < 0 ||
        !is_same_file(&named, &opened) || stat(LOCK_PATH, &named) < 0 || fstat(lock_descriptor, &opened) < 0 ||
        !is_same_file(&named, &opened))
        exit_with_error("%s was deleted, moved or replaced", output_directory);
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

void replace_file(const char *directory, const char *path, Slice content) {
    create_file(TEMPORARY_PATH, content);
    rename_durably(TEMPORARY_PATH, directory, path);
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
