#include "inbox.h"

#include "pipes.h"

#include <dirent.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { ENCODING_MASK = 3, ENCODING_ABSENT = 0, ENCODING_PLAIN = 1, GAP_EXPIRED = 0, GAP_CONTENT_TYPE = 2 };

// Slots that only an entry that is next may take, so that one sender's backlog does not block the others.
enum { RESERVED_ENTRY_COUNT = MAX_ENTRY_COUNT / 4 };

static Path get_spool_path(const Inbox *inbox, const Entry *entry) {
    Path path;
    snprintf(path.text, sizeof path.text, STATE_DIRECTORY "/spool-%d", (int)(entry - inbox->entries));
    return path;
}

static void free_entry(const Inbox *inbox, Entry *entry) {
    entry->is_used = false;
    remove(get_spool_path(inbox, entry).text);
}

Path format_entry_name(const char *sender, Serial serial, const char *extension) {
    Path path;
    snprintf(path.text, sizeof path.text, "%s~%020" PRIu64 "~%020" PRIu64 "%s", sender, serial.epoch, serial.sequence,
             extension);
    *strchr(path.text, '/') = '~';
    return path;
}

bool parse_entry_name(const char *text, char sender[MAX_SENDER_BYTES + 1], Serial *serial) {
    char site[64], name[64];
    if (sscanf(text, "%63[^~/]~%63[^~/]~%20" SCNu64 "~%20" SCNu64, site, name, &serial->epoch, &serial->sequence) != 4)
        return false;
    snprintf(sender, MAX_SENDER_BYTES + 1, "%s/%s", site, name);
    return true;
}

// A file without a claim is written and announced again after its next offer.
static int is_unacknowledged(const struct dirent *file) {
    char sender[MAX_SENDER_BYTES + 1];
    Serial serial;
    if (!parse_entry_name(file->d_name, sender, &serial) ||
        (strcmp(file->d_name, format_entry_name(sender, serial, ".bin").text) != 0 &&
         strcmp(file->d_name, format_entry_name(sender, serial, ".gap").text) != 0))
        return false;
    ClaimList list;
    load_claims(&list, sender);
    return is_after(serial, list.applied) && !is_after(serial, get_resolved_serial(&list));
}

void announce_unacknowledged_files(void) {
    struct dirent **files;
    int count = scandir(".", &files, is_unacknowledged, alphasort);
    check_system_call(count, "read", "the output directory");
    for (int index = 0; index < count; index++) {
        wait_for_output();
        printf("file %s\n", files[index]->d_name);
        free(files[index]);
    }
    free(files);
}

// Sets the sender and its resolved serial. The sender becomes part of a file name, so it must be two names and one
// slash.
static void read_sender(Reader *reader, Entry *entry) {
    char *sender = entry->claim.sender;
    static const char alphabet[] = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
    read_text(reader, sender, MAX_SENDER_BYTES + 1);
    const char *slash = sender + strspn(sender, alphabet);
    if (*slash != '/' || slash[1 + strspn(slash + 1, alphabet)] != '\0') {
        reader->has_failed = true;
        return;
    }
    ClaimList list;
    load_claims(&list, sender);
    entry->resolved = get_resolved_serial(&list);
}

static bool is_resolved(const Entry *entry) {
    return !is_after(entry->claim.last, entry->resolved);
}

static bool is_next(const Entry *entry) {
    return entry->is_used && !is_after(entry->previous, entry->resolved);
}

static bool is_complete(const Entry *entry) {
    return get_first_missing(&entry->received) == entry->size;
}

static bool is_duplicate(const Entry *entry, const Entry *other) {
    return strcmp(entry->claim.sender, other->claim.sender) == 0 && entry->claim.outcome == other->claim.outcome &&
           memcmp(&entry->claim.last, &other->claim.last, sizeof(Serial)) == 0 &&
           memcmp(&entry->previous, &other->previous, sizeof(Serial)) == 0;
}

// Records that an entry of `sender` is missing from the table.
static void note_dropped_entry(Inbox *inbox, const char *sender) {
    bool has_next_entry = false;
    for (Entry *entry = inbox->entries; entry < inbox->entries + MAX_ENTRY_COUNT; entry++) {
        if (entry->is_used && strcmp(entry->claim.sender, sender) == 0) {
            entry->precedes_dropped_entry = true;
            has_next_entry |= is_next(entry);
        }
    }
    inbox->has_dropped_entry = true;
    inbox->has_stalled_sender |= !has_next_entry;
}

static void add_entry(Inbox *inbox, const Entry *entry, Slice content) {
    if (is_resolved(entry))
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
    if (free_count <= (is_next(entry) ? 0 : RESERVED_ENTRY_COUNT)) {
        note_dropped_entry(inbox, entry->claim.sender);
        return;
    }
    *free_slot = *entry;
    create_file(get_spool_path(inbox, free_slot).text, content);
}

bool store_offer(Inbox *inbox, Reader *reader) {
    Entry entry = {.is_used = true, .claim.outcome = OUTCOME_DELIVERED};
    uint8_t encoding = read_u8(reader) & ENCODING_MASK;
    entry.previous = read_serial(reader);
    read_sender(reader, &entry);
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
    read_sender(reader, &entry);
    claim->last.epoch = read_uint(reader);
    claim->first = read_uint(reader);
    claim->last.sequence = read_uint(reader);
    uint8_t reason = read_u8(reader);
    read_text(reader, claim->detail, sizeof claim->detail);
    if (!is_fully_read(reader) || reason > GAP_CONTENT_TYPE || claim->first > claim->last.sequence)
        return false;
    if (reason == GAP_EXPIRED && strcmp(claim->detail, "purged") == 0) {
        delete_purged_claims(claim->sender, entry.previous, claim->last);
        return true;
    }
    claim->outcome = reason == GAP_EXPIRED ? OUTCOME_SKIPPED : OUTCOME_REFUSED;
    if (entry.resolved.epoch == claim->last.epoch)
        claim->first = MAX(claim->first, entry.resolved.sequence + 1);
    // The gap ends the transfers that it covers, and so always finds a slot if one of them is next.
    for (Entry *other = inbox->entries; other < inbox->entries + MAX_ENTRY_COUNT; other++)
        if (needs_payload(other) && strcmp(other->claim.sender, claim->sender) == 0 && is_next(&entry) &&
            !is_after(other->claim.last, claim->last))
            free_entry(inbox, other);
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

bool needs_payload(const Entry *entry) {
    return is_next(entry) && !is_complete(entry);
}

static bool is_zone_entry(const Inbox *inbox, const Entry *entry) {
    return strcmp(entry->claim.sender, inbox->zone_state.sender) == 0;
}

// A gap or a state that does not parse permits no further motion. The last state stays, because a clearance can rest on it.
static void store_zone_state(ZoneState *state, Claim *claim, const char *spool_path) {
    Microseconds max_staleness;
    if (claim->outcome == OUTCOME_DELIVERED && !parse_zone_state(spool_path, &max_staleness, NULL)) {
        claim->outcome = OUTCOME_REFUSED;
        claim->first = claim->last.sequence;
        strcpy(claim->detail, "the zone state is malformed");
    }
    state->is_outdated = claim->outcome != OUTCOME_DELIVERED;
    if (state->is_outdated)
        return;
    rename_durably(spool_path, STATE_DIRECTORY, ZONE_STATE_PATH);
    state->serial = claim->last;
}

static bool resolve_entry(Inbox *inbox, Entry *entry, ClaimList *list) {
    Claim *claim = &entry->claim;
    Path spool_path = get_spool_path(inbox, entry);
    Path name = format_entry_name(claim->sender, claim->last, claim->outcome == OUTCOME_DELIVERED ? ".bin" : ".gap");
    if (claim->outcome == OUTCOME_DELIVERED && !has_digest(spool_path.text, entry->digest)) {
        fprintf(stderr, "the digest of %s does not match; fetching it again\n", name.text);
        free_entry(inbox, entry);
        note_dropped_entry(inbox, claim->sender);
        return false;
    }
    bool is_zone_state = is_zone_entry(inbox, entry);
    if (is_zone_state)
        store_zone_state(&inbox->zone_state, claim, spool_path.text);
    else
        rename_durably(spool_path.text, ".", name.text);
    // The line precedes the claim, so that a failure of the next sync does not delay it.
    if (!is_zone_state) {
        wait_for_output();
        printf("file %s\n", name.text);
    }
    load_claims(list, claim->sender);
    add_claim(list, *claim);
    save_claims(list);
    for (Entry *other = inbox->entries; other < inbox->entries + MAX_ENTRY_COUNT; other++) {
        if (other->is_used && strcmp(other->claim.sender, entry->claim.sender) == 0) {
            other->resolved = entry->claim.last;
            if (is_resolved(other))
                free_entry(inbox, other);
        }
    }
    if (entry->precedes_dropped_entry)
        note_dropped_entry(inbox, claim->sender);
    return true;
}

bool resolve_next_entry(Inbox *inbox, ClaimList *list) {
    // A gap may cover an offer that is complete. The lower serial goes first, so that the offer is not lost.
    Entry *chosen = NULL;
    for (Entry *entry = inbox->entries; entry < inbox->entries + MAX_ENTRY_COUNT; entry++) {
        if (!is_next(entry) || !is_complete(entry))
            continue;
        bool has_same_sender = chosen && strcmp(chosen->claim.sender, entry->claim.sender) == 0;
        if (has_same_sender ? is_after(chosen->claim.last, entry->claim.last) : !chosen || is_zone_entry(inbox, entry))
            chosen = entry;
    }
    return chosen && resolve_entry(inbox, chosen, list);
}

bool needs_attach(const Inbox *inbox) {
    size_t transfer_count = 0;
    for (const Entry *entry = inbox->entries; entry < inbox->entries + MAX_ENTRY_COUNT; entry++) {
        if (is_next(entry) && is_complete(entry))
            return false;
        transfer_count += is_next(entry);
    }
    return transfer_count == 0 ? inbox->has_dropped_entry : inbox->has_stalled_sender && transfer_count < MAX_ENTRY_COUNT;
}

void restart_entries(Inbox *inbox) {
    for (Entry *entry = inbox->entries; entry < inbox->entries + MAX_ENTRY_COUNT; entry++) {
        // This also deletes the partial payloads of an earlier start.
        if (!needs_payload(entry))
            free_entry(inbox, entry);
        entry->transfer = 0;
        entry->precedes_dropped_entry = false;
    }
    inbox->has_dropped_entry = inbox->has_stalled_sender = false;
}

void clear_entries(Inbox *inbox) {
    memset(inbox->entries, 0, sizeof inbox->entries);
    restart_entries(inbox);
}
