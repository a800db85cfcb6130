// What this leaf may send: the relay's grant, the outstanding packets, and the lease.
#pragma once

#include "codec.h"

enum { MAX_OUTSTANDING_PACKETS = 128, MAX_ACK_RANGES = 32 };

typedef struct {
    uint64_t generation;
    int64_t window, bytes_per_second;
} Grant;

typedef struct {
    uint64_t number;
    Microseconds sent_at;
    int64_t cost; // 0 once the packet is acknowledged or overtaken
    size_t stream_bytes;
} SentPacket;

// Packets that were overtaken. They count against the window until a packet sent at `expires_at` is acknowledged.
typedef struct {
    int64_t cost;
    Microseconds expires_at;
} OvertakenPackets;

typedef struct {
    Grant grant;
    int64_t earlier_window; // Probes may use it until the grant is confirmed.
    double tokens;
    Microseconds refilled_at, lease_end, rtt;
    uint64_t next_number;
    int64_t outstanding_bytes;
    size_t outstanding_count;
    bool has_outstanding_data;
    OvertakenPackets older, newer; // Only `newer` grows, so that `older` expires under continuous loss.
    SentPacket sent[MAX_OUTSTANDING_PACKETS]; // By number, modulo the length
} Credit;

// Reads the fields of a GRANT. Invalid values fail the reader.
Grant read_grant(Reader *reader);

void start_credit(Credit *credit, Grant grant, Microseconds requested_at, Microseconds now);
void apply_grant(Credit *credit, Grant grant, Microseconds now);

// Returns the bytes that count against the window.
int64_t get_charged_bytes(const Credit *credit);
// Returns the highest cost that a packet may have now. A probe may also use the reserved part of the window.
int64_t get_allowance(Credit *credit, bool is_probe, Microseconds now);
// Charges the packet with `next_number`.
void record_sent_packet(Credit *credit, int64_t cost, size_t stream_bytes, Microseconds now);

// Reads the fields of an ACK, and returns how many stream bytes it acknowledges. Invalid values fail the reader.
size_t apply_ack(Credit *credit, Reader *reader, Microseconds now);
