// The device's claims: the latest in one file per sender, and earlier ones in an archive. Memory limits neither.
#pragma once

#include "codec.h"

enum { MAX_SENDER_BYTES = 127, MAX_DETAIL_BYTES = 200, MAX_CLAIM_COUNT = 16, MAX_ENCODED_CLAIM_BYTES = 368 };

typedef struct {
    uint64_t epoch, sequence;
} Serial;

typedef enum { OUTCOME_DELIVERED = 0, OUTCOME_APPLIED = 1, OUTCOME_REFUSED = 2, OUTCOME_SKIPPED = 3 } Outcome;

typedef struct {
    char sender[MAX_SENDER_BYTES + 1];
    uint64_t first;
    Serial last;
    Outcome outcome;
    char detail[MAX_DETAIL_BYTES + 1];
} Claim;

// The latest claims of one sender. They ascend, and the last one ends at the sender's resolved serial.
typedef struct {
    Claim claims[MAX_CLAIM_COUNT];
    size_t count;
    Serial applied; // The last entry that the application has handled
} ClaimList;

bool is_after(Serial serial, Serial other);
Serial read_serial(Reader *reader);
void write_id(Writer *writer, const char *sender, Serial serial);
void write_claim(Writer *writer, const Claim *claim);

// Prepares the claims in the working directory.
void open_claims(void);

// Loads the claims of `sender`. The list of an unknown sender is empty.
void load_claims(ClaimList *list, const char *sender);
Serial get_resolved_serial(const ClaimList *list);

// load_next_claims loads each sender's claims once after a rewind, and then returns false.
void rewind_senders(void);
bool load_next_claims(ClaimList *list);
// The same for each list in the archive, which rewind_senders also rewinds. It has the sender's present applied serial.
void rewind_archive(void);
bool load_next_archived_claims(ClaimList *list);

// Deletes the archived lists of `sender` that lie after `previous` and through `last`.
void delete_purged_claims(const char *sender, Serial previous, Serial last);

// Adds the claim for the sender's next entry. It chooses `first` of a delivered claim, and keeps other claims from
// overlapping resolved sequences.
void add_claim(ClaimList *list, Claim claim);

// Returns once `list`, which must not be empty, is synced.
void save_claims(const ClaimList *list);
