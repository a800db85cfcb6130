// The field encodings of the link protocol and the wire format.
#pragma once

#include "common.h"

typedef struct {
    const uint8_t *data;
    size_t length;
} Slice;

// A read past the end sets `has_failed` and returns zero, so a parser checks once, after its last field.
typedef struct {
    Slice rest;
    bool has_failed;
} Reader;

Slice read_fixed(Reader *reader, uint64_t length);
void read_array(Reader *reader, uint8_t *array, size_t length);
uint8_t read_u8(Reader *reader);
uint32_t read_u32(Reader *reader);
uint64_t read_uint(Reader *reader);
Slice read_bytes(Reader *reader);
Slice read_rest(Reader *reader);
// Reads a `text` field as a C string. It fails unless the text and a terminator fit `capacity`.
void read_text(Reader *reader, char *text, size_t capacity);
// Reports whether every read succeeded and no bytes remain.
bool is_fully_read(const Reader *reader);

// A write past `capacity` is a programming error, and ends the process.
typedef struct {
    uint8_t *data;
    size_t capacity;
    size_t length;
} Writer;

#define MAKE_WRITER(array) ((Writer){.data = (array), .capacity = sizeof(array)})

void write_fixed(Writer *writer, const void *data, size_t length);
void write_u8(Writer *writer, uint8_t value);
void write_u32(Writer *writer, uint32_t value);
void write_uint(Writer *writer, uint64_t value);
void write_bytes(Writer *writer, Slice bytes);
void write_text(Writer *writer, const char *text);
Slice get_written(const Writer *writer);
