// The device's side of the wire format: Attach, Register, Want, Receipt and Poll.
#pragma once

#include "inbox.h"
#include "link.h"

typedef struct {
    Inbox inbox;
    const char *fallback_name;
    bool is_attach_due, is_register_due, is_repeating_claims, has_unsent_archived_claims;
    uint64_t nonce, expected_incarnation, last_transfer;
    uint64_t incarnation; // 0 until the registration is accepted
    Microseconds registered_at, polled_at;
    Microseconds current_at; // When the device last held every safety message, or 0
} Device;

// Opens the claims in the working directory. Each Attach names the relay `fallback_name`. If that is a gateway of
// another site, a recovered ledger learns that the fleet has such a site.
void open_device(Device *device, const char *site, const char *fallback_name);

// Prepares for a new link, and returns its handler.
LinkHandler attach_device(Device *device);

// Resolves at most one entry, queues the messages that are due, and returns the time for the next call.
Microseconds advance_device(Device *device, Link *link, Microseconds now);

// Reports whether the link can take the receipts of one more entry or acknowledgement.
bool can_send_receipts(const Device *device, const Link *link);

// Reports the messages of `sender` through `serial` as applied. It requires can_send_receipts.
void apply_entries(Device *device, Link *link, const char *sender, Serial serial);

// Reports whether the device has been current since it registered this start.
bool is_ready(const Device *device);
