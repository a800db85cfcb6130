// The cryptographic primitives. A port to another library replaces only crypto.c.
#pragma once

#include "codec.h"

enum { KEY_BYTES = 32, DIGEST_BYTES = 32, TAG_BYTES = 16, SIGNATURE_BYTES = 64 };

void fill_random(void *data, size_t length);

// SHA-256 of `first` followed by `second`. `digest` may overlap them.
void compute_digest(uint8_t digest[DIGEST_BYTES], Slice first, Slice second);
// SHA-256 from the file's offset to its end.
void compute_file_digest(uint8_t digest[DIGEST_BYTES], int descriptor);
// HMAC-SHA-256.
void compute_hmac(uint8_t output[DIGEST_BYTES], const uint8_t key[KEY_BYTES], Slice data);

// X25519. compute_shared_secret returns false for a `public_key` of low order.
void derive_public_key(uint8_t public_key[KEY_BYTES], const uint8_t private_key[KEY_BYTES]);
bool compute_shared_secret(uint8_t secret[KEY_BYTES], const uint8_t private_key[KEY_BYTES],
                           const uint8_t public_key[KEY_BYTES]);

// Ed25519.
bool verify_signature(const uint8_t public_key[KEY_BYTES], const uint8_t signature[SIGNATURE_BYTES], Slice data);

// AES-256-GCM in place, with `number` as the end of the nonce. The tag follows the `length` bytes of `data`.
void encrypt_in_place(const uint8_t key[KEY_BYTES], uint32_t number, Slice associated, uint8_t *data, size_t length);
bool decrypt_in_place(const uint8_t key[KEY_BYTES], uint32_t number, Slice associated, uint8_t *data, size_t length);
