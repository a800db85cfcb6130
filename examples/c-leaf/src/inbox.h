// Offers and gaps that are not yet resolved. Their payloads wait on disk, and become files in their sender's order.
#pragma once

#include "ranges.h"
#include "zones.h"

enum { MAX_ENTRY_COUNT = 32 };

typedef struct {
    bool is_used;
    Claim claim; // What the device claims once the entry is resolved
    Serial previous;
    Serial resolved; // Of the sender
    uint64_t size;
    uint8_t digest[DIGEST_BYTES];
    RangeSet received;
    uint64_t transfer; // 0 until a Want is sent
    bool precedes_dropped_entry;
} Entry;

typedef struct {
    ZoneState zone_state;
    Entry entries[MAX_ENTRY_COUNT];
    bool has_dropped_entry; // Only another Attach brings it back.
    bool has_stalled_sender; // A sender with a dropped entry has none that is next.
} Inbox;

// Returns SITE~NAME~EPOCH~SEQUENCE, followed by `extension`.
Path format_entry_name(const char *sender, Serial serial, const char *extension);

// Parses such a name, and ignores what follows the sequence.
bool parse_entry_name(const char *text, char sender[MAX_SENDER_BYTES + 1], Serial *serial);

// Repeats the lines of an earlier start, which its application may never have read.
void announce_unacknowledged_files(void);

// These read the fields after the type, and return false if they are malformed.
bool store_offer(Inbox *inbox, Reader *reader);
bool store_gap(Inbox *inbox, Reader *reader);

// Returns false if the transfer has too many holes to record the chunk.
bool store_chunk(Inbox *inbox, uint64_t transfer, uint64_t offset, Slice data);

// Reports whether the entry is next in its sender's order and lacks payload bytes.
bool needs_payload(const Entry *entry);

// Writes the file and the claim of one entry that is next and complete. Returns false if there is none.
// `list` gets the claims of its sender.
bool resolve_next_entry(Inbox *inbox, ClaimList *list);

// Reports whether an entry was dropped, and its sender can make no progress any more.
bool needs_attach(const Inbox *inbox);

// Forgets what the same relay offers again after an Attach. Transfers resume with a new Want.
void restart_entries(Inbox *inbox);
void clear_entries(Inbox *inbox);
