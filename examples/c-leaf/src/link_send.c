#include "link.h"

#include <string.h>
#include <sys/socket.h>

enum {
    SENT_DATAGRAM_BYTES = 548, // Every node accepts this size.
    IP_OVERHEAD_BYTES = 28,
    MAX_STREAM_HEADER_BYTES = 11,
    MAX_PACKET_NUMBER = 1 << 28,
    KEEPALIVE_INTERVAL = 250 * MILLISECOND,
    BLOCKED_INTERVAL = 250 * MILLISECOND,
    MAX_ACK_DELAY = 25 * MILLISECOND,
    CREDIT_RETRY_INTERVAL = 5 * MILLISECOND,
    // The lease plus the maximum packet lifetime: after it, no earlier link or process has packets on the way.
    GRANT_OVERLAP = 3 * SECOND,
};

bool queue_message(Link *link, Slice message) {
    if (link->send_length + 10 + message.length > SEND_BUFFER_BYTES)
        return false;
    Writer writer = {link->send_buffer, SEND_BUFFER_BYTES, link->send_length};
    write_bytes(&writer, message);
    link->send_length = writer.length;
    return true;
}

void queue_note(Link *link, Slice note) {
    Writer writer = MAKE_WRITER(link->note);
    write_fixed(&writer, note.data, note.length);
    link->note_length = note.length;
}

// A new link gets a small share. It then gets all but the part for handshakes and for three later links.
static Grant get_own_grant(const Link *link, Microseconds now) {
    Grant small = {1, BUFFER_BYTES * 7 / 128, BYTES_PER_SECOND / 128};
    if (now - link->started_at < GRANT_OVERLAP)
        return small;
    return (Grant){2, BUFFER_BYTES - BUFFER_BYTES / 16 - 3 * small.window,
                   BYTES_PER_SECOND - BYTES_PER_SECOND / 100 - 3 * small.bytes_per_second};
}

static void write_packet_header(const Link *link, Writer *packet) {
    write_u8(packet, DATAGRAM_PACKET);
    write_u32(packet, link->handshake.remote_id);
    write_u32(packet, (uint32_t)link->credit.next_number);
}

static void write_ack(const Link *link, Writer *packet, Microseconds now) {
    const RangeSet *numbers = &link->received_numbers;
    if (numbers->count == 0)
        return;
    const Range *range = &numbers->ranges[numbers->count - 1];
    write_u8(packet, FRAME_ACK);
    write_uint(packet, (uint64_t)(now - link->largest_received_at));
    write_uint(packet, numbers->count - 1);
    write_uint(packet, range->end - 1);
    write_uint(packet, range->end - 1 - range->start);
    for (; range > numbers->ranges; range--) {
        write_uint(packet, range->start - range[-1].end - 1);
        write_uint(packet, range[-1].end - 1 - range[-1].start);
    }
}

static void write_unconfirmed_grant(const Link *link, Writer *packet, Microseconds now) {
    Grant grant = get_own_grant(link, now);
    if (grant.generation <= link->confirmed_generation)
        return;
    write_u8(packet, FRAME_GRANT);
    write_uint(packet, grant.generation);
    write_uint(packet, (uint64_t)grant.window);
    write_uint(packet, (uint64_t)grant.bytes_per_second);
}

static int64_t get_cost(const Writer *packet) {
    return (int64_t)packet->length + TAG_BYTES + IP_OVERHEAD_BYTES;
}

// Appends as much of the control stream as `allowance` permits, and returns the number of stream bytes.
static size_t write_stream(const Link *link, Writer *packet, int64_t allowance) {
    int64_t space =
        MIN(allowance, SENT_DATAGRAM_BYTES + IP_OVERHEAD_BYTES) - get_cost(packet) - MAX_STREAM_HEADER_BYTES;
    if (space <= 0)
        return 0;
    size_t length = MIN((size_t)space, link->send_length);
    write_u8(packet, FRAME_STREAM);
    write_uint(packet, link->send_offset);
    write_fixed(packet, link->send_buffer, length);
    return length;
}

// A failed send is a lost packet.
static void send_packet(Link *link, Writer *packet, size_t stream_bytes, Microseconds now) {
    encrypt_in_place(link->handshake.send_key, (uint32_t)link->credit.next_number,
                     (Slice){packet->data, PACKET_HEADER_BYTES}, packet->data + PACKET_HEADER_BYTES,
                     packet->length - PACKET_HEADER_BYTES);
    send(link->socket, packet->data, packet->length + TAG_BYTES, 0);
    record_sent_packet(&link->credit, get_cost(packet), stream_bytes, now);
}

// One packet with stream data is outstanding at a time, so the next one always starts at `send_offset`.
static bool has_data_to_send(const Link *link) {
    return link->send_length > 0 && !link->credit.has_outstanding_data;
}

// Packets with only an ACK use the window too, and only a PING is certain to free it.
static bool is_window_filling(const Credit *credit) {
    return credit->outstanding_bytes > credit->grant.window / 8 ||
           credit->outstanding_count > MAX_OUTSTANDING_PACKETS / 4;
}

static Microseconds get_probe_time(const Link *link) {
    const Credit *credit = &link->credit;
    bool is_waiting = credit->has_outstanding_data || is_window_filling(credit);
    return link->pinged_at +
           (is_waiting ? MIN(2 * credit->rtt + MAX_ACK_DELAY, KEEPALIVE_INTERVAL) : KEEPALIVE_INTERVAL);
}

// Sends everything that is due in one packet. Returns false if the credit does not allow it.
static bool send_due_frames(Link *link, bool is_probe, Microseconds now) {
    Credit *credit = &link->credit;
    uint8_t buffer[SENT_DATAGRAM_BYTES];
    Writer packet = {.data = buffer, .capacity = sizeof buffer - TAG_BYTES};
    write_packet_header(link, &packet);
    write_ack(link, &packet, now);
    write_unconfirmed_grant(link, &packet, now);
    bool has_ping = is_probe || has_data_to_send(link) || is_window_filling(credit);
    if (has_ping)
        write_u8(&packet, FRAME_PING);
    bool has_blocked = is_window_filling(credit) && now - link->blocked_at >= BLOCKED_INTERVAL;
    if (has_blocked)
        write_u8(&packet, FRAME_BLOCKED);
    if (link->note_length > 0) {
        write_u8(&packet, FRAME_NOTE);
        write_bytes(&packet, (Slice){link->note, link->note_length});
    }
    Writer confirmed_packet = packet;
    write_u8(&confirmed_packet, FRAME_CONFIRM);
    write_uint(&confirmed_packet, credit->grant.generation);
    bool has_confirm =
        link->is_confirm_due && get_charged_bytes(credit) + get_cost(&confirmed_packet) <= credit->grant.window;
    if (has_confirm)
        packet = confirmed_packet;
    size_t stream_bytes = has_data_to_send(link) ? write_stream(link, &packet, get_allowance(credit, false, now)) : 0;
    bool is_useful = is_probe || link->is_ack_due || link->note_length > 0 || stream_bytes > 0;
    if (!is_useful || get_cost(&packet) > get_allowance(credit, is_probe, now))
        return false;

    send_packet(link, &packet, stream_bytes, now);
    link->is_ack_due = false;
    link->note_length = 0;
    if (has_ping)
        link->pinged_at = now;
    if (has_blocked)
        link->blocked_at = now;
    if (has_confirm) {
        link->is_confirm_due = false;
        credit->earlier_window = 0;
    }
    return true;
}

Microseconds flush_link(Link *link, Microseconds now) {
    if (now > link->credit.lease_end || link->credit.next_number >= MAX_PACKET_NUMBER - 1) {
        link->close_reason = now > link->credit.lease_end ? "the lease lapsed" : "packet numbers are exhausted";
        return now;
    }
    bool is_probe = now >= get_probe_time(link);
    bool is_due = is_probe || link->is_ack_due || link->note_length > 0 || has_data_to_send(link);
    if (is_due && (!send_due_frames(link, is_probe, now) || has_data_to_send(link)))
        return now + CREDIT_RETRY_INTERVAL;
    return get_probe_time(link);
}

void send_close(Link *link, Microseconds now) {
    uint8_t buffer[SENT_DATAGRAM_BYTES];
    Writer packet = {.data = buffer, .capacity = sizeof buffer - TAG_BYTES};
    write_packet_header(link, &packet);
    write_u8(&packet, FRAME_CLOSE);
    write_fixed(&packet, link->close_reason, strlen(link->close_reason));
    if (now <= link->credit.lease_end && get_cost(&packet) <= get_allowance(&link->credit, true, now))
        send_packet(link, &packet, 0, now);
}
