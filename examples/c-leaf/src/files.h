// File operations in the working directory. Any failure ends the process, so nothing unsynced is ever claimed.
#pragma once

#include "crypto.h"

// The subdirectory for the claims and for incomplete files.
#define STATE_DIRECTORY ".kernwick"

// Creates `path` if necessary, locks it against a second process, and makes it the working directory.
void enter_output_directory(const char *path);

// Creates or truncates the file.
void create_file(const char *path, Slice content);
void write_file_at(const char *path, uint64_t offset, Slice data);
bool has_digest(const char *path, const uint8_t expected[DIGEST_BYTES]);

// Syncs the file, renames it, and syncs `new_directory`, which contains `new_path`.
void rename_durably(const char *path, const char *new_directory, const char *new_path);

// Returns the length that was read, which is 0 if the file does not exist.
size_t load_file(const char *path, uint8_t *buffer, size_t capacity);
