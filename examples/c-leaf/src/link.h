// An established link to a relay. link_receive.c handles its packets, and link_send.c builds ours.
#pragma once

#include "handshake.h"
#include "stream.h"

enum {
    DATAGRAM_PACKET = 3,
    PACKET_HEADER_BYTES = 9,
    CLASS_COUNT = 5,
    SEND_BUFFER_BYTES = 12 * 1024,
    MAX_NOTE_BYTES = 16
};

enum {
    FRAME_PING = 0x01,
    FRAME_ACK = 0x02,
    FRAME_GRANT = 0x03,
    FRAME_CONFIRM = 0x04,
    FRAME_BLOCKED = 0x05,
    FRAME_INTEREST = 0x06,
    FRAME_CLOSE = 0x07,
    FRAME_NOTE = 0x08,
    FRAME_ELICITING_NOTE = 0x09,
    FRAME_CHUNK = 0x0a,
    FRAME_STREAM = 0x10, // Plus the class
};

typedef struct {
    void *context;
    // Gets each message and note. Returns false if it is malformed.
    bool (*handle_message)(void *context, Slice message, Microseconds now);
    // Returns false if there is no space for the chunk, which the relay then sends again.
    bool (*handle_chunk)(void *context, uint64_t transfer, uint64_t offset, Slice data);
} LinkHandler;

typedef struct {
    int socket;
    HandshakeResult handshake;
    LinkHandler handler;
    Microseconds started_at;
    const char *close_reason; // NULL while the link is open

    Stream streams[CLASS_COUNT];
    RangeSet received_numbers;
    uint64_t lowest_accepted_number;
    Microseconds largest_received_at;
    bool is_ack_due;
    bool is_poll_due; // A packet had a PING, and neither data nor a note.
    uint64_t confirmed_generation; // Of our grants

    Credit credit;
    bool is_confirm_due;
    Microseconds pinged_at, blocked_at;
    uint8_t send_buffer[SEND_BUFFER_BYTES]; // The unacknowledged bytes of the control stream
    size_t send_length;
    uint64_t send_offset;
    uint8_t note[MAX_NOTE_BYTES];
    size_t note_length;
} Link;

_Static_assert(BUFFER_BYTES + DATAGRAM_BYTES + CLASS_COUNT * sizeof(Stream) <= 64 * 1024,
               "the advertised buffer, one datagram and the reassembly buffers exceed 64 KiB");

// Handles one datagram, which it overwrites.
void receive_packet(Link *link, uint8_t *datagram, size_t length, Microseconds now);

// Appends a message to the control stream. Returns false if there is no space yet.
bool queue_message(Link *link, Slice message);
// Replaces the unsent note.
void queue_note(Link *link, Slice note);

// Sends at most one packet, and returns the time for the next call. It closes the link when the lease lapses.
Microseconds flush_link(Link *link, Microseconds now);
// Sends one CLOSE with `close_reason`, if the credit allows it.
void send_close(Link *link, Microseconds now);
