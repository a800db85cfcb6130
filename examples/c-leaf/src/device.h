// The device's side of the wire format: Attach, Register, Want, Receipt and Poll.
#pragma once

#include "inbox.h"
#include "link.h"

typedef struct {
    Inbox inbox;
    bool is_attach_due, is_register_due;
    uint64_t nonce, expected_incarnation, last_transfer;
    uint64_t incarnation; // 0 until the registration is accepted
    Microseconds registered_at, polled_at;
    Microseconds current_at; // When the device last held every safety message, or 0
} Device;

// Loads the claims from the working directory.
void open_device(Device *device);

// Prepares for a new link, and returns its handler.
LinkHandler attach_device(Device *device);

// Resolves at most one entry, queues the messages that are due, and returns the time for the next call.
Microseconds advance_device(Device *device, Link *link, Microseconds now);

// Reports whether the device is ready, with a staleness of at most `max_staleness`.
bool is_fresh(const Device *device, Microseconds max_staleness, Microseconds now);
