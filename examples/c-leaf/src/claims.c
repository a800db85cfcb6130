#include "claims.h"

#include "files.h"

#include <string.h>

#define CLAIMS_PATH STATE_DIRECTORY "/claims"

// The file holds the claims in their wire encoding, followed by the SHA-256 of those bytes.
static uint8_t file_content[MAX_CLAIM_COUNT * MAX_ENCODED_CLAIM_BYTES + DIGEST_BYTES];

bool is_after(Serial serial, Serial other) {
    return serial.epoch != other.epoch ? serial.epoch > other.epoch : serial.sequence > other.sequence;
}

Serial read_serial(Reader *reader) {
    uint64_t epoch = read_uint(reader);
    return (Serial){epoch, read_uint(reader)};
}

void write_id(Writer *writer, const char *sender, Serial serial) {
    write_text(writer, sender);
    write_uint(writer, serial.epoch);
    write_uint(writer, serial.sequence);
}

void write_claim(Writer *writer, const Claim *claim) {
    write_id(writer, claim->sender, (Serial){claim->last.epoch, claim->first});
    write_uint(writer, claim->last.sequence);
    write_u8(writer, (uint8_t)claim->outcome);
    if (claim->outcome == OUTCOME_REFUSED)
        write_text(writer, claim->detail);
}

static void read_claim(Reader *reader, Claim *claim) {
    read_text(reader, claim->sender, sizeof claim->sender);
    claim->last.epoch = read_uint(reader);
    claim->first = read_uint(reader);
    claim->last.sequence = read_uint(reader);
    claim->outcome = read_u8(reader);
    if (claim->outcome == OUTCOME_REFUSED)
        read_text(reader, claim->detail, sizeof claim->detail);
}

void load_claims(ClaimTable *table) {
    size_t length = load_file(CLAIMS_PATH, file_content, sizeof file_content);
    if (length == 0)
        return;
    Reader reader = {.rest = {file_content, length - MIN(length, DIGEST_BYTES)}};
    uint8_t digest[DIGEST_BYTES];
    compute_digest(digest, reader.rest, (Slice){0});
    if (memcmp(digest, file_content + reader.rest.length, DIGEST_BYTES) != 0)
        exit_with_error(CLAIMS_PATH " is corrupt; delete it to receive every retained message again");
    while (reader.rest.length > 0 && table->count < MAX_CLAIM_COUNT)
        read_claim(&reader, &table->claims[table->count++]);
}

static void save_claims(const ClaimTable *table) {
    Writer writer = MAKE_WRITER(file_content);
    for (size_t index = 0; index < table->count; index++)
        write_claim(&writer, &table->claims[index]);
    uint8_t digest[DIGEST_BYTES];
    compute_digest(digest, get_written(&writer), (Slice){0});
    write_fixed(&writer, digest, DIGEST_BYTES);
    create_file(CLAIMS_PATH ".new", get_written(&writer));
    rename_durably(CLAIMS_PATH ".new", STATE_DIRECTORY, CLAIMS_PATH);
}

// Returns the index of the sender's last claim, or -1.
static int find_last_claim(const ClaimTable *table, const char *sender) {
    int index = (int)table->count - 1;
    while (index >= 0 && strcmp(table->claims[index].sender, sender) != 0)
        index--;
    return index;
}

Serial get_resolved_serial(const ClaimTable *table, const char *sender) {
    int index = find_last_claim(table, sender);
    return index < 0 ? (Serial){0} : table->claims[index].last;
}

bool is_last_claim(const ClaimTable *table, const Claim *claim) {
    return claim - table->claims == find_last_claim(table, claim->sender);
}

// Forgetting a claim is safe: at worst, its messages stay pending until they expire.
static void evict_oldest_claim(ClaimTable *table, const char *new_sender) {
    for (Claim *claim = table->claims; claim < table->claims + table->count; claim++) {
        if (!is_last_claim(table, claim) || strcmp(claim->sender, new_sender) == 0) {
            memmove(claim, claim + 1, (size_t)(table->claims + --table->count - claim) * sizeof(Claim));
            return;
        }
    }
    exit_with_error("sender %s exceeds MAX_CLAIM_COUNT of %d senders", new_sender, MAX_CLAIM_COUNT);
}

void store_claim(ClaimTable *table, Claim claim) {
    int index = find_last_claim(table, claim.sender);
    Claim *previous = index >= 0 && table->claims[index].last.epoch == claim.last.epoch ? &table->claims[index] : NULL;
    uint64_t first_unresolved = previous ? previous->last.sequence + 1 : 1;
    claim.first = claim.outcome == OUTCOME_DELIVERED ? first_unresolved : MAX(claim.first, first_unresolved);
    if (previous && previous->outcome == OUTCOME_DELIVERED && claim.outcome == OUTCOME_DELIVERED) {
        claim.first = previous->first;
        *previous = claim;
    } else {
        if (table->count == MAX_CLAIM_COUNT)
            evict_oldest_claim(table, claim.sender);
        table->claims[table->count++] = claim;
    }
    save_claims(table);
}
