#include "inbox.h"

#include "files.h"

#include <inttypes.h>
#include <stdio.h>
#include <string.h>

enum { ENCODING_MASK = 3, ENCODING_ABSENT = 0, ENCODING_PLAIN = 1, GAP_EXPIRED = 0, GAP_CONTENT_TYPE = 2 };

// Slots that only an entry that is next may take, so that one sender's backlog does not block the others.
enum { RESERVED_ENTRY_COUNT = MAX_ENTRY_COUNT / 4 };

typedef struct {
    char text[MAX_SENDER_BYTES + 64];
} Path;

static Path get_spool_path(const Inbox *inbox, const Entry *entry) {
    Path path;
    snprintf(path.text, sizeof path.text, STATE_DIRECTORY "/spool-%d", (int)(entry - inbox->entries));
    return path;
}

static Path get_output_path(const Claim *claim) {
    Path path;
    snprintf(path.text, sizeof path.text, "%s~%020" PRIu64 "~%020" PRIu64 ".%s", claim->sender, claim->last.epoch,
             claim->last.sequence, claim->outcome == OUTCOME_DELIVERED ? "bin" : "gap");
    *strchr(path.text, '/') = '~';
    return path;
}

// The sender becomes part of a file name, so it must be two names and one slash.
static void read_sender(Reader *reader, char sender[MAX_SENDER_BYTES + 1]) {
    static const char alphabet[] = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
    read_text(reader, sender, MAX_SENDER_BYTES + 1);
    const char *slash = sender + strspn(sender, alphabet);
    if (*slash != '/' || slash[1 + strspn(slash + 1, alphabet)] != '\0')
        reader->has_failed = true;
}

static bool is_resolved(const Inbox *inbox, const Entry *entry) {
    return !is_after(entry->claim.last, get_resolved_serial(&inbox->claims, entry->claim.sender));
}

static bool is_next(const Inbox *inbox, const Entry *entry) {
    return entry->is_used && !is_after(entry->previous, get_resolved_serial(&inbox->claims, entry->claim.sender));
}

static bool is_complete(const Entry *entry) {
    return get_first_missing(&entry->received) == entry->size;
}

static bool is_duplicate(const Entry *entry, const Entry *other) {
    return strcmp(entry->claim.sender, other->claim.sender) == 0 && entry->claim.outcome == other->claim.outcome &&
           memcmp(&entry->claim.last, &other->claim.last, sizeof(Serial)) == 0 &&
           memcmp(&entry->previous, &other->previous, sizeof(Serial)) == 0;
}

static void add_entry(Inbox *inbox, const Entry *entry, Slice content) {
    if (is_resolved(inbox, entry))
        return;
    Entry *free_slot = NULL;
    size_t free_count = 0;
    for (Entry *slot = inbox->entries; slot < inbox->entries + MAX_ENTRY_COUNT; slot++) {
        if (!slot->is_used) {
            free_slot = slot;
            free_count++;
        } else if (is_duplicate(slot, entry)) {
            return;
        }
    }
    if (free_count <= (is_next(inbox, entry) ? 0 : RESERVED_ENTRY_COUNT)) {
        inbox->has_dropped_entry = true;
        return;
    }
    *free_slot = *entry;
    create_file(get_spool_path(inbox, free_slot).text, content);
}

bool store_offer(Inbox *inbox, Reader *reader) {
    Entry entry = {.is_used = true, .claim.outcome = OUTCOME_DELIVERED};
    uint8_t encoding = read_u8(reader) & ENCODING_MASK;
    entry.previous = read_serial(reader);
    read_sender(reader, entry.claim.sender);
    entry.claim.last = read_serial(reader);
    read_u8(reader); // priority
    uint8_t min_format = read_u8(reader);
    entry.size = read_uint(reader);
    read_array(reader, entry.digest, DIGEST_BYTES);
    read_bytes(reader); // content type
    read_bytes(reader); // subject
    Slice payload = read_rest(reader);
    if (reader->has_failed || min_format > 1 || encoding > ENCODING_PLAIN ||
        payload.length != (encoding == ENCODING_ABSENT ? 0 : entry.size))
        return false;
    add_range(&entry.received, 0, payload.length);
    add_entry(inbox, &entry, payload);
    return true;
}

bool store_gap(Inbox *inbox, Reader *reader) {
    Entry entry = {.is_used = true};
    Claim *claim = &entry.claim;
    entry.previous = read_serial(reader);
    read_sender(reader, claim->sender);
    claim->last.epoch = read_uint(reader);
    claim->first = read_uint(reader);
    claim->last.sequence = read_uint(reader);
    uint8_t reason = read_u8(reader);
    read_text(reader, claim->detail, sizeof claim->detail);
    if (!is_fully_read(reader) || reason > GAP_CONTENT_TYPE || claim->first > claim->last.sequence)
        return false;
    claim->outcome = reason == GAP_EXPIRED ? OUTCOME_SKIPPED : OUTCOME_REFUSED;
    // The gap ends the transfers that it covers, and so always finds a slot if one of them is next.
    for (Entry *other = inbox->entries; other < inbox->entries + MAX_ENTRY_COUNT; other++)
        if (needs_payload(inbox, other) && strcmp(other->claim.sender, claim->sender) == 0 && is_next(inbox, &entry) &&
            !is_after(other->claim.last, claim->last))
            other->is_used = false;
    char notice[MAX_DETAIL_BYTES + 96];
    int length = snprintf(notice, sizeof notice, "%" PRIu64 " %" PRIu64 " %s\n%s\n", claim->first, claim->last.sequence,
                          reason == GAP_EXPIRED ? "expired" : "version", claim->detail);
    add_entry(inbox, &entry, (Slice){(const uint8_t *)notice, (size_t)length});
    return true;
}

bool store_chunk(Inbox *inbox, uint64_t transfer, uint64_t offset, Slice data) {
    for (Entry *entry = inbox->entries; entry < inbox->entries + MAX_ENTRY_COUNT; entry++) {
        if (!entry->is_used || transfer == 0 || entry->transfer != transfer || offset > entry->size ||
            data.length > entry->size - offset)
            continue;
        if (!add_range(&entry->received, offset, offset + data.length))
            return false;
        write_file_at(get_spool_path(inbox, entry).text, offset, data);
    }
    return true;
}

bool needs_payload(const Inbox *inbox, const Entry *entry) {
    return is_next(inbox, entry) && !is_complete(entry);
}

static void resolve_entry(Inbox *inbox, Entry *entry) {
    Path spool_path = get_spool_path(inbox, entry), output_path = get_output_path(&entry->claim);
    if (entry->claim.outcome == OUTCOME_DELIVERED && !has_digest(spool_path.text, entry->digest)) {
        fprintf(stderr, "the digest of %s does not match; fetching it again\n", output_path.text);
        entry->is_used = false;
        inbox->has_dropped_entry = true;
        return;
    }
    rename_durably(spool_path.text, ".", output_path.text);
    store_claim(&inbox->claims, entry->claim);
    printf("file %s\n", output_path.text);
    for (Entry *other = inbox->entries; other < inbox->entries + MAX_ENTRY_COUNT; other++)
        other->is_used = other->is_used && !is_resolved(inbox, other);
}

bool resolve_next_entry(Inbox *inbox) {
    // A gap may cover an offer that is complete. The lower serial goes first, so that the offer is not lost.
    Entry *chosen = NULL;
    for (Entry *entry = inbox->entries; entry < inbox->entries + MAX_ENTRY_COUNT; entry++) {
        if (!is_next(inbox, entry) || !is_complete(entry))
            continue;
        if (!chosen ||
            (strcmp(chosen->claim.sender, entry->claim.sender) == 0 && is_after(chosen->claim.last, entry->claim.last)))
            chosen = entry;
    }
    if (chosen)
        resolve_entry(inbox, chosen);
    return chosen != NULL;
}

bool needs_attach(const Inbox *inbox) {
    for (const Entry *entry = inbox->entries; entry < inbox->entries + MAX_ENTRY_COUNT; entry++)
        if (is_next(inbox, entry))
            return false;
    return inbox->has_dropped_entry;
}

void clear_entries(Inbox *inbox) {
    memset(inbox->entries, 0, sizeof inbox->entries);
    inbox->has_dropped_entry = false;
}
