#include "stream.h"

#include <string.h>

static void discard_read_bytes(Stream *stream) {
    size_t count = MIN(stream->read_offset - stream->buffer_offset, STREAM_BUFFER_BYTES);
    memmove(stream->buffer, stream->buffer + count, STREAM_BUFFER_BYTES - count);
    stream->buffer_offset = stream->read_offset;
}

bool store_piece(Stream *stream, uint64_t offset, Slice data) {
    discard_read_bytes(stream);
    uint64_t limit = stream->buffer_offset + STREAM_BUFFER_BYTES, end = offset + data.length;
    if (offset > limit || end > limit || !add_range(&stream->received, offset, end))
        return false;
    uint64_t start = MAX(offset, stream->buffer_offset);
    if (start < end)
        memcpy(stream->buffer + (start - stream->buffer_offset), data.data + (start - offset), end - start);
    return true;
}

bool take_message(Stream *stream, Slice *message) {
    for (;;) {
        uint64_t end = get_first_missing(&stream->received);
        if (end <= stream->read_offset)
            return false;
        Reader reader = {
            .rest = {stream->buffer + (stream->read_offset - stream->buffer_offset), end - stream->read_offset}};
        uint64_t length = read_uint(&reader);
        uint64_t message_end = end - reader.rest.length + length;
        if (length > MAX_MESSAGE_BYTES && length <= UINT32_MAX) {
            stream->read_offset = message_end;
            continue;
        }
        *message = read_fixed(&reader, length);
        if (reader.has_failed)
            return false;
        stream->read_offset = message_end;
        return true;
    }
}
