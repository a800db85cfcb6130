#include "credentials.h"

#include <openssl/pem.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

enum { ROLE_LEAF = 0 };

// Copies the last PEM block of `type` to `output`, and returns its length. A transfer appends a certificate.
static size_t load_block(const char *path, const char *type, uint8_t *output, size_t min_length, size_t max_length) {
    FILE *file = fopen(path, "r");
    check_system_call(file ? 0 : -1, "open", path);
    char *block_type, *headers;
    uint8_t *data;
    long length;
    size_t found_length = 0;
    while (PEM_read(file, &block_type, &headers, &data, &length)) {
        if (strcmp(block_type, type) == 0 && (size_t)length >= min_length && (size_t)length <= max_length) {
            found_length = (size_t)length;
            memcpy(output, data, found_length);
        }
        OPENSSL_free(block_type);
        OPENSSL_free(headers);
        OPENSSL_clear_free(data, (size_t)length);
    }
    fclose(file);
    if (found_length == 0)
        exit_with_error("%s has no %s block of %zu to %zu bytes", path, type, min_length, max_length);
    return found_length;
}

void load_credentials(Credentials *credentials, const char *path) {
    credentials->certificate_length = load_block(path, "KERNWICK CERTIFICATE", credentials->certificate,
                                                 KEY_BYTES + SIGNATURE_BYTES, MAX_CERTIFICATE_BYTES);
    load_block(path, "KERNWICK AUTHORITY PUBLIC KEY", credentials->authority_key, KEY_BYTES, KEY_BYTES);
    load_block(path, "KERNWICK PRIVATE KEY", credentials->private_key, KEY_BYTES, KEY_BYTES);

    Reader reader = {.rest = {credentials->certificate, credentials->certificate_length}};
    read_bytes(&reader); // name
    read_text(&reader, credentials->site, sizeof credentials->site);
    read_uint(&reader); // index
    compute_digest(credentials->identity, (Slice){credentials->authority_key, KEY_BYTES},
                   (Slice){credentials->certificate, credentials->certificate_length - reader.rest.length});
}

const char *verify_relay_certificate(Reader *reader, const Credentials *credentials, const char *expected_name,
                                     const uint8_t static_key[KEY_BYTES]) {
    static const char context[] = "kernwick certificate v1"; // The terminator is signed too.
    Slice signed_fields = reader->rest;
    char name[MAX_NAME_BYTES + 1], site[MAX_NAME_BYTES + 1];
    read_text(reader, name, sizeof name);
    read_text(reader, site, sizeof site);
    read_uint(reader); // index
    uint8_t role = read_u8(reader);
    Slice public_key = read_fixed(reader, KEY_BYTES);
    uint64_t not_after = read_uint(reader);
    signed_fields.length -= reader->rest.length;
    Slice signature = read_fixed(reader, SIGNATURE_BYTES);
    if (reader->has_failed)
        return "malformed certificate";

    uint8_t buffer[sizeof context + MAX_CERTIFICATE_BYTES];
    Writer signed_data = MAKE_WRITER(buffer);
    write_fixed(&signed_data, context, sizeof context);
    write_fixed(&signed_data, signed_fields.data, signed_fields.length);
    if (!verify_signature(credentials->authority_key, signature.data, get_written(&signed_data)))
        return "the certificate is not signed by the fleet authority";
    if (memcmp(public_key.data, static_key, KEY_BYTES) != 0)
        return "the certificate's public_key is not the static key";
    if (strcmp(name, expected_name) != 0)
        return "the certificate has another name";
    if (role == ROLE_LEAF)
        return "the certificate has the role leaf";
    if (not_after < (uint64_t)time(NULL))
        return "the certificate has expired";
    return NULL;
}
