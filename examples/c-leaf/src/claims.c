#include "claims.h"

#include "files.h"

#include <dirent.h>
#include <errno.h>
#include <inttypes.h>
#include <stdio.h>
#include <string.h>

#define SENDERS_DIRECTORY STATE_DIRECTORY "/senders"
// Each file has earlier claims of one sender, and is named after the sender and the end of the last claim.
#define ARCHIVE_DIRECTORY STATE_DIRECTORY "/archive"
// The first release kept up to 64 claims of all senders in this file.
#define COMBINED_PATH STATE_DIRECTORY "/claims"
enum { MAX_COMBINED_CLAIM_COUNT = 64 };

// A file holds claims in their wire encoding, followed by the SHA-256 of those bytes.
static uint8_t file_content[MAX_COMBINED_CLAIM_COUNT * MAX_ENCODED_CLAIM_BYTES + DIGEST_BYTES];
static DIR *senders_directory, *archive_directory;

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

static Claim read_claim(Reader *reader) {
    Claim claim = {0};
    read_text(reader, claim.sender, sizeof claim.sender);
    claim.last.epoch = read_uint(reader);
    claim.first = read_uint(reader);
    claim.last.sequence = read_uint(reader);
    claim.outcome = read_u8(reader);
    if (claim.outcome == OUTCOME_REFUSED)
        read_text(reader, claim.detail, sizeof claim.detail);
    return claim;
}

// `name` is a sender, or the name of its file.
static Path get_claims_path(const char *name) {
    Path path;
    snprintf(path.text, sizeof path.text, SENDERS_DIRECTORY "/%.*s", MAX_SENDER_BYTES, name);
    char *slash = strchr(path.text + sizeof SENDERS_DIRECTORY, '/');
    if (slash)
        *slash = '~';
    return path;
}

// Returns a reader of the claims in `path`. It is valid until the next load or save.
static Reader load_claims_file(const char *path) {
    size_t length = load_file(path, file_content, sizeof file_content);
    Reader reader = {.rest = {file_content, length - MIN(length, DIGEST_BYTES)}};
    uint8_t digest[DIGEST_BYTES];
    compute_digest(digest, reader.rest, (Slice){0});
    if (length > 0 && memcmp(digest, file_content + reader.rest.length, DIGEST_BYTES) != 0)
        exit_with_error("%s is corrupt; delete it to receive its retained messages again", path);
    return reader;
}

static void load_list(ClaimList *list, const char *path) {
    list->count = 0;
    list->applied = (Serial){0};
    for (Reader reader = load_claims_file(path); reader.rest.length > 0;) {
        Claim claim = read_claim(&reader);
        if (claim.outcome == OUTCOME_APPLIED)
            list->applied = claim.last;
        else if (list->count < MAX_CLAIM_COUNT)
            list->claims[list->count++] = claim;
    }
}

void load_claims(ClaimList *list, const char *sender) {
    load_list(list, get_claims_path(sender).text);
}

static void save_list(const ClaimList *list, const char *directory, const char *path) {
    Writer writer = MAKE_WRITER(file_content);
    for (size_t index = 0; index < list->count; index++)
        write_claim(&writer, &list->claims[index]);
    Claim applied = {.last = list->applied, .outcome = OUTCOME_APPLIED};
    write_claim(&writer, &applied);
    uint8_t digest[DIGEST_BYTES];
    compute_digest(digest, get_written(&writer), (Slice){0});
    write_fixed(&writer, digest, DIGEST_BYTES);
    replace_file(directory, path, get_written(&writer));
}

void save_claims(const ClaimList *list) {
    save_list(list, SENDERS_DIRECTORY, get_claims_path(list->claims[0].sender).text);
}

static Path get_archive_path(const ClaimList *list) {
    Path path;
    Serial last = get_resolved_serial(list);
    snprintf(path.text, sizeof path.text, ARCHIVE_DIRECTORY "/%s~%" PRIu64 "~%" PRIu64, list->claims[0].sender, last.epoch,
             last.sequence);
    *strchr(path.text + sizeof ARCHIVE_DIRECTORY, '/') = '~';
    return path;
}

// No claim is acknowledged, so a full list moves to the archive.
static void append_claim(ClaimList *list, const Claim *claim) {
    if (list->count == MAX_CLAIM_COUNT) {
        save_list(list, ARCHIVE_DIRECTORY, get_archive_path(list).text);
        list->count = 0;
    }
    list->claims[list->count++] = *claim;
}

// Moves the claims of COMBINED_PATH to their senders' files. It can be repeated after a crash.
static void split_combined_file(void) {
    for (size_t offset = 0;;) {
        Reader reader = load_claims_file(COMBINED_PATH);
        read_fixed(&reader, offset);
        if (reader.rest.length == 0)
            break;
        Claim claim = read_claim(&reader);
        offset = (size_t)(reader.rest.data - file_content);
        ClaimList list;
        load_claims(&list, claim.sender);
        if (is_after(claim.last, get_resolved_serial(&list))) {
            append_claim(&list, &claim);
            save_claims(&list);
        }
    }
    remove(COMBINED_PATH);
}

static DIR *open_state_directory(const char *path) {
    create_directory(path, STATE_DIRECTORY);
    DIR *directory = opendir(path);
    check_system_call(directory ? 0 : -1, "open", path);
    return directory;
}

void open_claims(void) {
    senders_directory = open_state_directory(SENDERS_DIRECTORY);
    archive_directory = open_state_directory(ARCHIVE_DIRECTORY);
    split_combined_file();
}

void rewind_senders(void) {
    rewinddir(senders_directory);
    rewind_archive();
}

void rewind_archive(void) {
    rewinddir(archive_directory);
}

// `directory` is open at `path`.
static bool load_next_list(ClaimList *list, DIR *directory, const char *path) {
    for (list->count = 0; list->count == 0;) {
        errno = 0;
        const struct dirent *file = readdir(directory);
        check_system_call(-errno, "read", path);
        if (!file)
            return false;
        Path file_path;
        if (strchr(file->d_name, '~') &&
            snprintf(file_path.text, sizeof file_path.text, "%s/%s", path, file->d_name) < (int)sizeof file_path.text)
            load_list(list, file_path.text);
    }
    return true;
}

bool load_next_claims(ClaimList *list) {
    return load_next_list(list, senders_directory, SENDERS_DIRECTORY);
}

bool load_next_archived_claims(ClaimList *list) {
    if (!load_next_list(list, archive_directory, ARCHIVE_DIRECTORY))
        return false;
    ClaimList latest;
    load_claims(&latest, list->claims[0].sender);
    list->applied = latest.applied;
    return true;
}

void delete_purged_claims(const char *sender, Serial previous, Serial last) {
    DIR *directory = opendir(ARCHIVE_DIRECTORY);
    check_system_call(directory ? 0 : -1, "open", ARCHIVE_DIRECTORY);
    for (ClaimList list; load_next_list(&list, directory, ARCHIVE_DIRECTORY);) {
        const Claim *first = &list.claims[0];
        if (strcmp(first->sender, sender) == 0 && is_after((Serial){first->last.epoch, first->first}, previous) &&
            !is_after(get_resolved_serial(&list), last))
            remove(get_archive_path(&list).text);
    }
    closedir(directory);
}

Serial get_resolved_serial(const ClaimList *list) {
    return list->count == 0 ? (Serial){0} : list->claims[list->count - 1].last;
}

void add_claim(ClaimList *list, Claim claim) {
    Serial resolved = get_resolved_serial(list);
    Claim *previous = list->count > 0 && resolved.epoch == claim.last.epoch ? &list->claims[list->count - 1] : NULL;
    uint64_t first_unresolved = previous ? resolved.sequence + 1 : 1;
    claim.first = claim.outcome == OUTCOME_DELIVERED ? first_unresolved : MAX(claim.first, first_unresolved);
    if (previous && previous->outcome == OUTCOME_DELIVERED && claim.outcome == OUTCOME_DELIVERED)
        previous->last = claim.last;
    else
        append_claim(list, &claim);
}
