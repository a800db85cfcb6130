// The node's credentials.pem, and the check of a relay's certificate.
#pragma once

#include "crypto.h"

enum { MAX_NAME_BYTES = 63, MAX_CERTIFICATE_BYTES = 256 };

typedef struct {
    uint8_t certificate[MAX_CERTIFICATE_BYTES];
    size_t certificate_length;
    uint8_t authority_key[KEY_BYTES];
    uint8_t private_key[KEY_BYTES];
    char site[MAX_NAME_BYTES + 1];
    // A digest of the fleet authority and the device's name, site and index. A renewed certificate keeps it.
    uint8_t identity[DIGEST_BYTES];
} Credentials;

// Exits if the file lacks a block.
void load_credentials(Credentials *credentials, const char *path);

// Reads a certificate. Returns NULL if it is a valid one of a relay with `expected_name` and `static_key`, else the
// reason.
const char *verify_relay_certificate(Reader *reader, const Credentials *credentials, const char *expected_name,
                                     const uint8_t static_key[KEY_BYTES]);
