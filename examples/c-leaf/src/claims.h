// The device's claims. They are its only durable state: a sender's last claim ends at its resolved serial.
#pragma once

#include "codec.h"

enum { MAX_SENDER_BYTES = 127, MAX_DETAIL_BYTES = 200, MAX_CLAIM_COUNT = 64, MAX_ENCODED_CLAIM_BYTES = 368 };

typedef struct {
    uint64_t epoch, sequence;
} Serial;

typedef enum { OUTCOME_DELIVERED = 0, OUTCOME_REFUSED = 2, OUTCOME_SKIPPED = 3 } Outcome;

typedef struct {
    char sender[MAX_SENDER_BYTES + 1];
    uint64_t first;
    Serial last;
    Outcome outcome;
    char detail[MAX_DETAIL_BYTES + 1];
    bool is_sent;
} Claim;

// The claims of one sender ascend.
typedef struct {
    Claim claims[MAX_CLAIM_COUNT];
    size_t count;
} ClaimTable;

bool is_after(Serial serial, Serial other);
Serial read_serial(Reader *reader);
void write_id(Writer *writer, const char *sender, Serial serial);
void write_claim(Writer *writer, const Claim *claim);

void load_claims(ClaimTable *table);
Serial get_resolved_serial(const ClaimTable *table, const char *sender);
bool is_last_claim(const ClaimTable *table, const Claim *claim);

// Adds the claim for a sender's next entry, and returns once the table is synced.
// It chooses `first` of a delivered claim, and keeps other claims from overlapping resolved sequences.
void store_claim(ClaimTable *table, Claim claim);
