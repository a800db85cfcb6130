// The initiator of Noise_IX_25519_AESGCM_SHA256.
#pragma once

#include "credentials.h"
#include "credit.h"

// Noise's SymmetricState.
typedef struct {
    uint8_t chaining_key[KEY_BYTES], hash[DIGEST_BYTES], key[KEY_BYTES];
} NoiseState;

typedef struct {
    const Credentials *credentials;
    const char *relay_name;
    NoiseState noise;
    uint8_t ephemeral_key[KEY_BYTES];
    uint32_t local_id;
} Handshake;

// What a link needs from its handshake.
typedef struct {
    uint8_t send_key[KEY_BYTES], receive_key[KEY_BYTES];
    uint32_t local_id, remote_id;
    Grant grant;
} HandshakeResult;

// Starts a handshake with a new ephemeral key and connection ID, and writes its request.
void start_handshake(Handshake *handshake, const Credentials *credentials, const char *relay_name, Writer *request);

// Reports whether `datagram`, which it overwrites, is the reply of the expected relay and accepts the link.
bool finish_handshake(const Handshake *handshake, uint8_t *datagram, size_t length, HandshakeResult *result);
