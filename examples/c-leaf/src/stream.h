// Reassembles the messages of one incoming stream in a fixed buffer.
#pragma once

#include "codec.h"
#include "ranges.h"

enum {
    // An Offer with the largest header and inline payload. Only a RelayList can be longer.
    MAX_MESSAGE_BYTES = 512 + BUFFER_BYTES / 8,
    // An incomplete message, its length, and the piece that completes it.
    STREAM_BUFFER_BYTES = MAX_MESSAGE_BYTES + 10 + DATAGRAM_BYTES,
};

typedef struct {
    uint8_t buffer[STREAM_BUFFER_BYTES];
    uint64_t buffer_offset; // The stream offset of buffer[0]
    uint64_t read_offset;   // The stream offset of the next message
    RangeSet received;
} Stream;

// Returns false if there is no space for the piece. Its packet must then not be acknowledged.
bool store_piece(Stream *stream, uint64_t offset, Slice data);

// Returns false if the next message is incomplete. `message` is valid until the next store_piece.
// Messages longer than MAX_MESSAGE_BYTES are skipped.
bool take_message(Stream *stream, Slice *message);
