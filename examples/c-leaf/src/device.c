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

#define UNKNOWN_AGE UINT32_MAX

void open_device(Device *device) {
    load_claims(&device->inbox.claims);
    fill_random(&device->nonce, sizeof device->nonce);
}

static void repeat_claims(ClaimTable *table) {
    for (size_t index = 0; index < table->count; index++)
        table->claims[index].is_sent = false;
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
        repeat_claims(&device->inbox.claims);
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
    device->is_attach_due = true;
    return (LinkHandler){device, handle_message, handle_chunk};
}

static void send_attach(Device *device, Link *link) {
    ClaimTable *table = &device->inbox.claims;
    size_t sender_count = 0;
    for (size_t index = 0; index < table->count; index++)
        sender_count += is_last_claim(table, &table->claims[index]);
    uint8_t buffer[2 + MAX_CLAIM_COUNT * MAX_ENCODED_ID_BYTES];
    Writer message = MAKE_WRITER(buffer);
    write_u8(&message, MESSAGE_ATTACH);
    write_uint(&message, sender_count);
    for (const Claim *claim = table->claims; claim < table->claims + table->count; claim++)
        if (is_last_claim(table, claim))
            write_id(&message, claim->sender, claim->last);
    if (!queue_message(link, get_written(&message)))
        return;
    device->is_attach_due = false;
    device->is_register_due = device->incarnation == 0;
    clear_entries(&device->inbox);
    repeat_claims(table);
}

static void send_register(Device *device, Link *link) {
    uint8_t buffer[21];
    Writer message = MAKE_WRITER(buffer);
    write_u8(&message, MESSAGE_REGISTER);
    write_uint(&message, device->nonce);
    write_uint(&message, device->expected_incarnation);
    device->is_register_due = !queue_message(link, get_written(&message));
}

static void send_receipt(const Device *device, Link *link, Claim *claim) {
    uint8_t buffer[12 + MAX_ENCODED_CLAIM_BYTES];
    Writer message = MAKE_WRITER(buffer);
    write_u8(&message, MESSAGE_RECEIPT);
    write_uint(&message, device->incarnation);
    write_uint(&message, 1);
    write_claim(&message, claim);
    claim->is_sent = queue_message(link, get_written(&message));
}

static void send_want(Device *device, Link *link, Entry *entry) {
    uint8_t buffer[23 + MAX_ENCODED_ID_BYTES];
    Writer message = MAKE_WRITER(buffer);
    write_u8(&message, MESSAGE_WANT);
    write_uint(&message, device->last_transfer + 1);
    write_id(&message, entry->claim.sender, entry->claim.last);
    write_uint(&message, 1); // One range: the whole payload
    write_uint(&message, 0);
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
}

static void send_due_messages(Device *device, Link *link) {
    Inbox *inbox = &device->inbox;
    if (device->is_register_due)
        send_register(device, link);
    for (Claim *claim = inbox->claims.claims; claim < inbox->claims.claims + inbox->claims.count; claim++)
        if (!claim->is_sent)
            send_receipt(device, link, claim);
    for (Entry *entry = inbox->entries; entry < inbox->entries + MAX_ENTRY_COUNT; entry++)
        if (entry->transfer == 0 && needs_payload(inbox, entry))
            send_want(device, link, entry);
}

Microseconds advance_device(Device *device, Link *link, Microseconds now) {
    bool has_resolved = resolve_next_entry(&device->inbox);
    device->is_attach_due |= needs_attach(&device->inbox);
    if (device->is_attach_due)
        send_attach(device, link);
    if (!device->is_attach_due)
        send_due_messages(device, link);
    if (now - device->polled_at >= POLL_INTERVAL)
        send_poll(device, link, now);
    return has_resolved ? now : device->polled_at + POLL_INTERVAL;
}

bool is_fresh(const Device *device, Microseconds max_staleness, Microseconds now) {
    return device->incarnation != 0 && device->current_at > device->registered_at &&
           now - device->current_at <= max_staleness;
}
