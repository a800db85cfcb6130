#include "codec.h"

#include <string.h>

Slice read_fixed(Reader *reader, uint64_t length) {
    if (reader->has_failed || length > reader->rest.length) {
        reader->has_failed = true;
        return (Slice){reader->rest.data, 0};
    }
    Slice field = {reader->rest.data, length};
    reader->rest.data += length;
    reader->rest.length -= length;
    return field;
}

void read_array(Reader *reader, uint8_t *array, size_t length) {
    Slice field = read_fixed(reader, length);
    memset(array, 0, length);
    memcpy(array, field.data, field.length);
}

uint8_t read_u8(Reader *reader) {
    uint8_t value;
    read_array(reader, &value, 1);
    return value;
}

uint32_t read_u32(Reader *reader) {
    uint32_t value = 0;
    for (int index = 0; index < 4; index++)
        value = value << 8 | read_u8(reader);
    return value;
}

uint64_t read_uint(Reader *reader) {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
        uint8_t byte = read_u8(reader);
        if (shift == 63 && byte > 1)
            break;
        value |= (uint64_t)(byte & 0x7f) << shift;
        if (byte < 0x80)
            return value;
    }
    reader->has_failed = true;
    return 0;
}

Slice read_bytes(Reader *reader) {
    return read_fixed(reader, read_uint(reader));
}

Slice read_rest(Reader *reader) {
    return read_fixed(reader, reader->rest.length);
}

void read_text(Reader *reader, char *text, size_t capacity) {
    Slice field = read_bytes(reader);
    if (field.length >= capacity) {
        reader->has_failed = true;
        field.length = 0;
    }
    memcpy(text, field.data, field.length);
    text[field.length] = '\0';
}

bool is_fully_read(const Reader *reader) {
    return !reader->has_failed && reader->rest.length == 0;
}

void write_fixed(Writer *writer, const void *data, size_t length) {
    if (length > writer->capacity - writer->length)
        exit_with_error("write of %zu bytes at offset %zu exceeds capacity %zu", length, writer->length,
                        writer->capacity);
    memcpy(writer->data + writer->length, data, length);
    writer->length += length;
}

void write_u8(Writer *writer, uint8_t value) {
    write_fixed(writer, &value, 1);
}

void write_u32(Writer *writer, uint32_t value) {
    for (int shift = 24; shift >= 0; shift -= 8)
        write_u8(writer, (uint8_t)(value >> shift));
}

void write_uint(Writer *writer, uint64_t value) {
    for (; value >= 0x80; value >>= 7)
        write_u8(writer, (uint8_t)(value | 0x80));
    write_u8(writer, (uint8_t)value);
}

void write_bytes(Writer *writer, Slice bytes) {
    write_uint(writer, bytes.length);
    write_fixed(writer, bytes.data, bytes.length);
}

void write_text(Writer *writer, const char *text) {
    write_bytes(writer, (Slice){(const uint8_t *)text, strlen(text)});
}

Slice get_written(const Writer *writer) {
    return (Slice){writer->data, writer->length};
}
