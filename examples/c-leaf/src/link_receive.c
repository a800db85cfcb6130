#include "link.h"

#include <string.h>

static void handle_ack(Link *link, Reader *frames, Microseconds now) {
    size_t acknowledged_bytes = apply_ack(&link->credit, frames, now);
    link->send_offset += acknowledged_bytes;
    link->send_length -= acknowledged_bytes;
    memmove(link->send_buffer, link->send_buffer + acknowledged_bytes, link->send_length);
}

// The relay repeats a grant until it is confirmed, which also repairs a lost CONFIRM.
static void handle_grant(Link *link, Reader *frames, Microseconds now) {
    Grant grant = read_grant(frames);
    if (frames->has_failed)
        return;
    apply_grant(&link->credit, grant, now);
    link->is_confirm_due |= grant.generation == link->credit.grant.generation;
}

static void deliver_message(Link *link, Slice message, Microseconds now) {
    if (!link->handler.handle_message(link->handler.context, message, now))
        link->close_reason = "malformed message";
}

static bool handle_stream(Link *link, Stream *stream, Reader *frames, Microseconds now) {
    uint64_t offset = read_uint(frames);
    Slice data = read_rest(frames), message;
    if (frames->has_failed || !store_piece(stream, offset, data))
        return false;
    while (!link->close_reason && take_message(stream, &message))
        deliver_message(link, message, now);
    return true;
}

static bool handle_chunk(Link *link, Reader *frames) {
    uint64_t transfer = read_uint(frames);
    uint64_t offset = read_uint(frames);
    Slice data = read_rest(frames);
    return !frames->has_failed && link->handler.handle_chunk(link->handler.context, transfer, offset, data);
}

// Returns false if there is no space for the frame's data.
static bool handle_frame(Link *link, Reader *frames, Microseconds now) {
    uint8_t type = read_u8(frames);
    link->is_ack_due |= type != FRAME_ACK && type != FRAME_NOTE;
    switch (type) {
    case FRAME_PING:
    case FRAME_BLOCKED:
        return true;
    case FRAME_ACK:
        handle_ack(link, frames, now);
        return true;
    case FRAME_GRANT:
        handle_grant(link, frames, now);
        return true;
    case FRAME_CONFIRM: {
        uint64_t generation = read_uint(frames);
        link->confirmed_generation = MAX(link->confirmed_generation, generation);
        return true;
    }
    case FRAME_INTEREST:
        read_uint(frames);
        return true;
    case FRAME_CLOSE:
        link->close_reason = "closed by the relay";
        return true;
    case FRAME_NOTE:
    case FRAME_ELICITING_NOTE:
        deliver_message(link, read_bytes(frames), now);
        return true;
    case FRAME_CHUNK:
        return handle_chunk(link, frames);
    default:
        if (type >= FRAME_STREAM && type < FRAME_STREAM + CLASS_COUNT)
            return handle_stream(link, &link->streams[type - FRAME_STREAM], frames, now);
        frames->has_failed = true;
        return false;
    }
}

// A lost number is never sent again, so holes accumulate, and the lowest range must make room.
static void record_number(Link *link, uint64_t number, Microseconds now) {
    RangeSet *numbers = &link->received_numbers;
    add_range(numbers, number, number + 1);
    if (numbers->ranges[numbers->count - 1].end == number + 1)
        link->largest_received_at = now;
    if (numbers->count == MAX_RANGE_COUNT) {
        remove_lowest_range(numbers);
        link->lowest_accepted_number = numbers->ranges[0].start;
    }
}

void receive_packet(Link *link, uint8_t *datagram, size_t length, Microseconds now) {
    Reader header = {.rest = {datagram, length}};
    if (length < PACKET_HEADER_BYTES + TAG_BYTES || read_u8(&header) != DATAGRAM_PACKET ||
        read_u32(&header) != link->handshake.local_id)
        return;
    uint32_t number = read_u32(&header);
    if (number < link->lowest_accepted_number || contains_value(&link->received_numbers, number))
        return;
    Reader frames = {.rest = {datagram + PACKET_HEADER_BYTES, length - PACKET_HEADER_BYTES - TAG_BYTES}};
    if (!decrypt_in_place(link->handshake.receive_key, number, (Slice){datagram, PACKET_HEADER_BYTES},
                          datagram + PACKET_HEADER_BYTES, frames.rest.length))
        return;
    bool is_stored = true, has_ping = false, has_content = false;
    while (frames.rest.length > 0 && !frames.has_failed && !link->close_reason) {
        has_ping |= frames.rest.data[0] == FRAME_PING;
        has_content |= frames.rest.data[0] >= FRAME_NOTE;
        is_stored &= handle_frame(link, &frames, now);
    }
    link->is_poll_due |= has_ping && !has_content;
    if (frames.has_failed)
        link->close_reason = "malformed frame";
    else if (is_stored)
        record_number(link, number, now);
}
