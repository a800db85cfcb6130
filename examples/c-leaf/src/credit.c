#include "credit.h"

#include "ranges.h"

enum { LEASE = 2 * SECOND, MIN_REORDER_WINDOW = 2 * MILLISECOND, MAX_ACK_DELAY = 60 * SECOND, MIN_WINDOW = 512 };
enum { PACKET_LIFETIME = SECOND };

typedef struct {
    Microseconds delay;
    Range ranges[MAX_ACK_RANGES]; // Descending
    size_t range_count;
} Ack;

Grant read_grant(Reader *reader) {
    uint64_t generation = read_uint(reader);
    uint64_t window = read_uint(reader);
    uint64_t bytes_per_second = read_uint(reader);
    if (generation == 0 || window < MIN_WINDOW || bytes_per_second == 0)
        reader->has_failed = true;
    return (Grant){generation, (int64_t)MIN(window, INT32_MAX), (int64_t)MIN(bytes_per_second, INT32_MAX)};
}

static double get_burst(Grant grant) {
    return (double)MAX(MIN(grant.window / 2, 4096), grant.window / 4);
}

static void refill_tokens(Credit *credit, Microseconds now) {
    double earned = (double)credit->grant.bytes_per_second * (double)(now - credit->refilled_at) / SECOND;
    credit->tokens = MIN(credit->tokens + earned, get_burst(credit->grant));
    credit->refilled_at = now;
}

void start_credit(Credit *credit, Grant grant, Microseconds requested_at, Microseconds now) {
    *credit = (Credit){.grant = grant,
                       .tokens = get_burst(grant),
                       .refilled_at = now,
                       .lease_end = requested_at + LEASE,
                       .rtt = now - requested_at};
}

void apply_grant(Credit *credit, Grant grant, Microseconds now) {
    if (grant.generation <= credit->grant.generation)
        return;
    refill_tokens(credit, now);
    credit->earlier_window = MAX(credit->earlier_window, credit->grant.window);
    credit->grant = grant;
}

int64_t get_charged_bytes(const Credit *credit) {
    return credit->outstanding_bytes + credit->older.cost + credit->newer.cost;
}

int64_t get_allowance(Credit *credit, bool is_probe, Microseconds now) {
    // Probes also have reserved slots in `sent`.
    size_t slot_count = is_probe ? 1 : MAX_OUTSTANDING_PACKETS / 4;
    for (size_t index = 0; index < slot_count; index++)
        if (credit->sent[(credit->next_number + index) % MAX_OUTSTANDING_PACKETS].cost != 0)
            return 0;
    refill_tokens(credit, now);
    int64_t window = credit->grant.window;
    window = is_probe ? MAX(window, credit->earlier_window) : window - MIN(window / 2, 1024);
    return MIN(window - get_charged_bytes(credit), (int64_t)credit->tokens);
}

void record_sent_packet(Credit *credit, int64_t cost, size_t stream_bytes, Microseconds now) {
    uint64_t number = credit->next_number++;
    credit->sent[number % MAX_OUTSTANDING_PACKETS] = (SentPacket){number, now, cost, stream_bytes};
    credit->tokens -= (double)cost;
    credit->outstanding_bytes += cost;
    credit->outstanding_count++;
    credit->has_outstanding_data |= stream_bytes > 0;
}

static bool read_ack(Reader *reader, uint64_t next_number, Ack *ack) {
    uint64_t delay = read_uint(reader);
    uint64_t extra_count = read_uint(reader);
    uint64_t last = read_uint(reader);
    if (delay > MAX_ACK_DELAY || extra_count >= MAX_ACK_RANGES || last >= next_number)
        return false;
    *ack = (Ack){.delay = (Microseconds)delay};
    for (;;) {
        uint64_t length = read_uint(reader);
        if (length > last)
            return false;
        uint64_t start = last - length;
        ack->ranges[ack->range_count++] = (Range){start, last + 1};
        if (ack->range_count > extra_count)
            return !reader->has_failed;
        uint64_t gap = read_uint(reader);
        if (start < 2 || gap > start - 2)
            return false;
        last = start - gap - 2;
    }
}

static bool is_acknowledged(const Ack *ack, uint64_t number) {
    for (size_t index = 0; index < ack->range_count; index++)
        if (ack->ranges[index].start <= number && number < ack->ranges[index].end)
            return true;
    return false;
}

size_t apply_ack(Credit *credit, Reader *reader, Microseconds now) {
    Ack ack;
    if (!read_ack(reader, credit->next_number, &ack)) {
        reader->has_failed = true;
        return 0;
    }
    uint64_t largest_number = ack.ranges[0].end - 1;
    SentPacket largest = credit->sent[largest_number % MAX_OUTSTANDING_PACKETS];
    if (largest.number != largest_number)
        return 0; // The ACK is older than every outstanding packet.
    credit->lease_end = MAX(credit->lease_end, largest.sent_at + LEASE);
    if (largest.cost != 0)
        credit->rtt += (MAX(now - largest.sent_at - ack.delay, 0) - credit->rtt) / 8;

    // This is never shorter than the specified reorder window, and needs no further statistics.
    Microseconds reorder_window = MAX(credit->rtt, MIN_REORDER_WINDOW);
    size_t acknowledged_stream_bytes = 0;
    for (SentPacket *packet = credit->sent; packet < credit->sent + MAX_OUTSTANDING_PACKETS; packet++) {
        if (packet->cost == 0 || packet->number > largest_number)
            continue;
        if (is_acknowledged(&ack, packet->number)) {
            acknowledged_stream_bytes += packet->stream_bytes;
        } else if (largest.sent_at + ack.delay - packet->sent_at >= reorder_window) {
            credit->newer.cost += packet->cost;
            credit->newer.expires_at = MAX(credit->newer.expires_at, packet->sent_at + PACKET_LIFETIME);
        } else {
            continue;
        }
        credit->outstanding_bytes -= packet->cost;
        credit->outstanding_count--;
        credit->has_outstanding_data &= packet->stream_bytes == 0;
        packet->cost = 0;
    }
    if (largest.sent_at >= credit->older.expires_at) {
        credit->older = largest.sent_at >= credit->newer.expires_at ? (OvertakenPackets){0} : credit->newer;
        credit->newer = (OvertakenPackets){0};
    }
    return acknowledged_stream_bytes;
}
