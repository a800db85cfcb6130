#include "device.h"

enum {
    MESSAGE_ATTACH = 1,
    MESSAGE_OFFER = 3,
    MESSAGE_GAP = 4,
    MESSAGE_WANT = 5,
    MESSAGE_RECEIPT = 6,
    MESSAGE_REGISTER = 7,
    MESSAGE_REGISTERED = 8,
    MESSAGE_POLL = 9,
    MESSAGE_STATUS = 10,
    MESSAGE_RELAY_LIST = 11,
};

enum { POLL_INTERVAL = 300 * MILLISECOND, MAX_ENCODED_ID_BYTES = MAX_SENDER_BYTES + 21 };

enum {
    MAX_RECEIPT_BYTES = 12 + MAX_ENCODED_CLAIM_BYTES,
    // Receipts are added only below this length of the send buffer, so that a new one never waits behind many others.
    MAX_RECEIPT_BACKLOG_BYTES = 1024,
    // An Attach omits further senders. The relay learns their serials from the repeated claims.
    MAX_ATTACH_SENDER_COUNT = 64,
};

_Static_assert(MAX_RECEIPT_BACKLOG_BYTES + (MAX_CLAIM_COUNT + 1) * (10 + MAX_RECEIPT_BYTES) <= SEND_BUFFER_BYTES,
               "the receipts of one sender exceed SEND_BUFFER_BYTES");

#define UNKNOWN_AGE UINT32_MAX

void open_device(Device *device, const char *site, const char *fallback_name) {
    device->fallback_name = fallback_name;
    snprintf(device->inbox.zone_state.sender, MAX_SENDER_BYTES + 1, "%s/kernwick.zones", site);
    open_claims();
    announce_unacknowledged_files();
    fill_random(&device->nonce, sizeof device->nonce);
}

static void repeat_claims(Device *device) {
    rewind_senders();
    device->is_repeating_claims = true;
}

static bool handle_registered(Device *device, Reader *reader, Microseconds now) {
    uint8_t is_accepted = read_u8(reader);
    uint64_t incarnation = read_uint(reader);
    if (!is_fully_read(reader) || is_accepted > 1)
        return false;
    if (device->incarnation != 0)
        return true;
    if (is_accepted) {
        device->incarnation = incarnation;
        device->registered_at = now;
        repeat_claims(device);
    } else {
        device->expected_incarnation = incarnation;
        device->is_register_due = true;
    }
    return true;
}

// The token of a Poll is the time at which it was queued.
static bool handle_status(Device *device, Reader *reader) {
    uint64_t token = read_uint(reader);
    read_uint(reader); // relay age
    uint64_t peer_age = read_uint(reader);
    if (!is_fully_read(reader))
        return false;
    if (peer_age < UNKNOWN_AGE && token <= (uint64_t)device->polled_at)
        device->current_at = MAX(device->current_at, (Microseconds)token - (Microseconds)peer_age * MILLISECOND);
    return true;
}

static bool handle_message(void *context, Slice message, Microseconds now) {
    Device *device = context;
    Reader reader = {.rest = message};
    switch (read_u8(&reader)) {
    case MESSAGE_OFFER:
        return store_offer(&device->inbox, &reader);
    case MESSAGE_GAP:
        return store_gap(&device->inbox, &reader);
    case MESSAGE_REGISTERED:
        return handle_registered(device, &reader, now);
    case MESSAGE_STATUS:
        return handle_status(device, &reader);
    case MESSAGE_RELAY_LIST:
        return true;
    default:
        return false;
    }
}

static bool handle_chunk(void *context, uint64_t transfer, uint64_t offset, Slice data) {
    Device *device = context;
    return store_chunk(&device->inbox, transfer, offset, data);
}

LinkHandler attach_device(Device *device) {
    clear_entries(&device->inbox);
    device->is_attach_due = true;
    return (LinkHandler){device, handle_message, handle_chunk};
}

static void send_attach(Device *device, Link *link) {
    uint8_t buffer[2 + (MAX_ATTACH_SENDER_COUNT + 1) * MAX_ENCODED_ID_BYTES] = {MESSAGE_ATTACH};
    uint8_t *sender_count = &buffer[1];
    Writer message = {.data = buffer, .capacity = sizeof buffer, .length = 2};
    char fallback_sender[MAX_SENDER_BYTES + 1];
    snprintf(fallback_sender, sizeof fallback_sender, "%.63s/kernwick.fallback", device->fallback_name);
    write_id(&message, fallback_sender, (Serial){0});
    ++*sender_count;
    rewind_senders();
    for (ClaimList list; *sender_count < MAX_ATTACH_SENDER_COUNT && load_next_claims(&list); ++*sender_count)
        write_id(&message, list.claims[0].sender, get_resolved_serial(&list));
    write_id(&message, "", (Serial){0}); // The zero ID states that the list may be partial.
    ++*sender_count;
    if (!queue_message(link, get_written(&message)))
        return;
    device->is_attach_due = false;
    device->is_register_due = device->incarnation == 0;
    restart_entries(&device->inbox);
    repeat_claims(device);
}

static void send_register(Device *device, Link *link) {
    uint8_t buffer[21];
    Writer message = MAKE_WRITER(buffer);
    write_u8(&message, MESSAGE_REGISTER);
    write_uint(&message, device->nonce);
    write_uint(&message, device->expected_incarnation);
    device->is_register_due = !queue_message(link, get_written(&message));
}

bool can_send_receipts(const Device *device, const Link *link) {
    return !device->is_attach_due && link->send_length < MAX_RECEIPT_BACKLOG_BYTES;
}

static void send_receipt(const Device *device, Link *link, const Claim *claim) {
    verify_output_directory();
    uint8_t buffer[MAX_RECEIPT_BYTES];
    Writer message = MAKE_WRITER(buffer);
    write_u8(&message, MESSAGE_RECEIPT);
    write_uint(&message, device->incarnation);
    write_uint(&message, 1);
    write_claim(&message, claim);
    queue_message(link, get_written(&message));
}

// Claims the delivered messages that follow `after`, through the applied serial, as applied.
static void send_applied_claims(const Device *device, Link *link, const ClaimList *list, Serial after) {
    for (size_t index = 0; index < list->count; index++) {
        Claim claim = list->claims[index];
        if (claim.outcome != OUTCOME_DELIVERED || !is_after(claim.last, after) ||
            is_after((Serial){claim.last.epoch, claim.first}, list->applied))
            continue;
        claim.outcome = OUTCOME_APPLIED;
        claim.last = is_after(claim.last, list->applied) ? list->applied : claim.last;
        send_receipt(device, link, &claim);
    }
}

void apply_entries(Device *device, Link *link, const char *sender, Serial serial) {
    ClaimList list;
    load_claims(&list, sender);
    Serial previous = list.applied;
    if (!is_after(serial, previous) || is_after(serial, get_resolved_serial(&list)))
        return;
    list.applied = serial;
    save_claims(&list);
    send_applied_claims(device, link, &list, previous);
    // The archive may have entries between `previous` and the list.
    const Claim *first = &list.claims[0];
    if (is_after((Serial){first->last.epoch, first->first - 1}, previous))
        device->has_unsent_archived_claims = true;
}

static void repeat_next_claims(Device *device, Link *link) {
    ClaimList list;
    device->is_repeating_claims = load_next_claims(&list) || load_next_archived_claims(&list);
    for (size_t index = 0; index < list.count; index++)
        send_receipt(device, link, &list.claims[index]);
    send_applied_claims(device, link, &list, (Serial){0});
}

static void send_want(Device *device, Link *link, Entry *entry) {
    uint8_t buffer[32 + MAX_ENCODED_ID_BYTES];
    Writer message = MAKE_WRITER(buffer);
    write_u8(&message, MESSAGE_WANT);
    write_uint(&message, device->last_transfer + 1);
    write_id(&message, entry->claim.sender, entry->claim.last);
    write_uint(&message, 1); // One range: the rest of the payload
    write_uint(&message, get_first_missing(&entry->received));
    write_uint(&message, entry->size);
    if (queue_message(link, get_written(&message)))
        entry->transfer = ++device->last_transfer;
}

static void send_poll(Device *device, Link *link, Microseconds now) {
    uint8_t buffer[MAX_NOTE_BYTES];
    Writer note = MAKE_WRITER(buffer);
    write_u8(&note, MESSAGE_POLL);
    write_uint(&note, (uint64_t)now);
    write_u8(&note, false); // A storage failure ends the process.
    queue_note(link, get_written(&note));
    device->polled_at = now;
    link->is_poll_due = false;
}

static void send_due_messages(Device *device, Link *link) {
    Inbox *inbox = &device->inbox;
    if (device->is_register_due)
        send_register(device, link);
    if (device->has_unsent_archived_claims && !device->is_repeating_claims) {
        rewind_archive();
        device->is_repeating_claims = true;
        device->has_unsent_archived_claims = false;
    }
    while (device->is_repeating_claims && can_send_receipts(device, link))
        repeat_next_claims(device, link);
    for (Entry *entry = inbox->entries; entry < inbox->entries + MAX_ENTRY_COUNT; entry++)
        if (entry->transfer == 0 && needs_payload(entry))
            send_want(device, link, entry);
}

Microseconds advance_device(Device *device, Link *link, Microseconds now) {
    ClaimList list;
    bool has_resolved = can_send_receipts(device, link) && resolve_next_entry(&device->inbox, &list);
    if (has_resolved)
        send_receipt(device, link, &list.claims[list.count - 1]);
    device->is_attach_due |= needs_attach(&device->inbox);
    if (device->is_attach_due)
        send_attach(device, link);
    if (!device->is_attach_due)
        send_due_messages(device, link);
    // A clear answer may be waiting for this robot's clock.
    if (link->is_poll_due || now - device->polled_at >= POLL_INTERVAL)
        send_poll(device, link, now);
    return has_resolved ? now : device->polled_at + POLL_INTERVAL;
}

bool is_ready(const Device *device) {
    return device->incarnation != 0 && device->current_at > device->registered_at;
}
