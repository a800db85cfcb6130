// File operations in the working directory. Any failure ends the process, so nothing unsynced is ever claimed.
#pragma once

#include "crypto.h"

// The subdirectory for the claims and for incomplete files.
#define STATE_DIRECTORY ".kernwick"

typedef struct {
    char text[192];
} Path;

// Creates `path` if necessary, locks it against a second process, and makes it the working directory.
// Exits if a device with another `identity` has used it.
void enter_output_directory(const char *path, const uint8_t identity[DIGEST_BYTES]);

// Exits if the output directory was deleted, moved or replaced, because the application could not read its files.
void verify_output_directory(void);

// Creates `path` in `parent_directory` if necessary, and syncs both.
void create_directory(const char *path, const char *parent_directory);

// Creates or truncates the file.
void create_file(const char *path, Slice content);
void write_file_at(const char *path, uint64_t offset, Slice data);
bool has_digest(const char *path, const uint8_t expected[DIGEST_BYTES]);

// Syncs the file, renames it, and syncs `new_directory`, which contains `new_path`.
void rename_durably(const char *path, const char *new_directory, const char *new_path);

// Atomically and durably gives `path`, which is in `directory`, the content.
void replace_file(const char *directory, const char *path, Slice content);

// Returns the length that was read, which is 0 if the file does not exist.
size_t load_file(const char *path, uint8_t *buffer, size_t capacity);
