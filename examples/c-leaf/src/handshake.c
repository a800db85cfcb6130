#include "handshake.h"

#include <stdio.h>
#include <string.h>

enum { DATAGRAM_REQUEST = 1, DATAGRAM_REPLY = 2, WIRE_FORMAT = 1 };

// Offsets in a reply.
enum {
    EPHEMERAL_OFFSET = 5,
    STATIC_OFFSET = EPHEMERAL_OFFSET + KEY_BYTES,
    PAYLOAD_OFFSET = STATIC_OFFSET + KEY_BYTES + TAG_BYTES
};

static void mix_hash(NoiseState *noise, const void *data, size_t length) {
    compute_digest(noise->hash, (Slice){noise->hash, DIGEST_BYTES}, (Slice){data, length});
}

// Noise's HKDF with two outputs. `first` may be `chaining_key`.
static void derive_keys(const uint8_t *chaining_key, Slice input, uint8_t *first, uint8_t *second) {
    uint8_t temporary_key[KEY_BYTES], block[KEY_BYTES + 1] = {1};
    compute_hmac(temporary_key, chaining_key, input);
    compute_hmac(first, temporary_key, (Slice){block, 1});
    memcpy(block, first, KEY_BYTES);
    block[KEY_BYTES] = 2;
    compute_hmac(second, temporary_key, (Slice){block, sizeof block});
}

static bool mix_shared_secret(NoiseState *noise, const uint8_t *private_key, const uint8_t *public_key) {
    uint8_t secret[KEY_BYTES];
    if (!compute_shared_secret(secret, private_key, public_key))
        return false;
    derive_keys(noise->chaining_key, (Slice){secret, KEY_BYTES}, noise->chaining_key, noise->key);
    return true;
}

// In this pattern each key decrypts once, so the nonce is always 0. `length` excludes the tag.
static bool decrypt_and_hash(NoiseState *noise, uint8_t *data, size_t length) {
    NoiseState previous = *noise;
    mix_hash(noise, data, length + TAG_BYTES);
    return decrypt_in_place(noise->key, 0, (Slice){previous.hash, DIGEST_BYTES}, data, length);
}

static void write_public_key(NoiseState *noise, Writer *request, const uint8_t *private_key) {
    uint8_t public_key[KEY_BYTES];
    derive_public_key(public_key, private_key);
    write_fixed(request, public_key, KEY_BYTES);
    mix_hash(noise, public_key, KEY_BYTES);
}

void start_handshake(Handshake *handshake, const Credentials *credentials, const char *relay_name, Writer *request) {
    static const char protocol[DIGEST_BYTES] = "Noise_IX_25519_AESGCM_SHA256", prologue[] = "kernwick link v1";
    static const char software_version[] = "c-leaf";
    *handshake = (Handshake){.credentials = credentials, .relay_name = relay_name};
    fill_random(handshake->ephemeral_key, KEY_BYTES);
    fill_random(&handshake->local_id, sizeof handshake->local_id);
    NoiseState *noise = &handshake->noise;
    memcpy(noise->hash, protocol, DIGEST_BYTES);
    memcpy(noise->chaining_key, protocol, DIGEST_BYTES);
    mix_hash(noise, prologue, strlen(prologue));

    write_u8(request, DATAGRAM_REQUEST);
    write_u32(request, 0);
    write_public_key(noise, request, handshake->ephemeral_key);
    write_public_key(noise, request, credentials->private_key);
    size_t payload_offset = request->length;
    write_u32(request, handshake->local_id);
    write_fixed(request, credentials->certificate, credentials->certificate_length);
    write_uint(request, WIRE_FORMAT);
    write_uint(request, BUFFER_BYTES);
    write_uint(request, BYTES_PER_SECOND);
    write_uint(request, DATAGRAM_BYTES);
    write_uint(request, 0); // An empty list of content types accepts every type.
    write_text(request, software_version);
    mix_hash(noise, request->data + payload_offset, request->length - payload_offset);
}

// This leaf's packets fit every node's datagram_bytes, and the grant states the other limits.
static void skip_capabilities(Reader *payload) {
    for (int index = 0; index < 4; index++)
        read_uint(payload);
    for (uint64_t count = read_uint(payload); count > 0 && !payload->has_failed; count--)
        read_bytes(payload);
}

static bool read_reply_payload(const Handshake *handshake, Reader *payload, const uint8_t *static_key,
                               HandshakeResult *result) {
    result->local_id = handshake->local_id;
    result->remote_id = read_u32(payload);
    const char *problem = verify_relay_certificate(payload, handshake->credentials, handshake->relay_name, static_key);
    if (problem) {
        fprintf(stderr, "relay %s: %s\n", handshake->relay_name, problem);
        return false;
    }
    skip_capabilities(payload);
    if (read_u8(payload) != 1) {
        Slice reason = read_bytes(payload);
        fprintf(stderr, "relay %s rejected the link: %.*s\n", handshake->relay_name, (int)reason.length, reason.data);
        return false;
    }
    result->grant = read_grant(payload);
    return !payload->has_failed;
}

bool finish_handshake(const Handshake *handshake, uint8_t *datagram, size_t length, HandshakeResult *result) {
    Reader header = {.rest = {datagram, length}};
    if (length < PAYLOAD_OFFSET + TAG_BYTES || read_u8(&header) != DATAGRAM_REPLY ||
        read_u32(&header) != handshake->local_id)
        return false;
    uint8_t *ephemeral_key = datagram + EPHEMERAL_OFFSET, *static_key = datagram + STATIC_OFFSET;
    Reader payload = {.rest = {datagram + PAYLOAD_OFFSET, length - PAYLOAD_OFFSET - TAG_BYTES}};

    NoiseState noise = handshake->noise; // A copy, so that a damaged reply does not end the handshake.
    mix_hash(&noise, ephemeral_key, KEY_BYTES);
    bool is_authentic = mix_shared_secret(&noise, handshake->ephemeral_key, ephemeral_key) &&            // ee
                        mix_shared_secret(&noise, handshake->credentials->private_key, ephemeral_key) && // se
                        decrypt_and_hash(&noise, static_key, KEY_BYTES) &&                               // s
                        mix_shared_secret(&noise, handshake->ephemeral_key, static_key) &&               // es
                        decrypt_and_hash(&noise, datagram + PAYLOAD_OFFSET, payload.rest.length);
    if (!is_authentic)
        return false;
    derive_keys(noise.chaining_key, (Slice){datagram, 0}, result->send_key, result->receive_key);
    return read_reply_payload(handshake, &payload, static_key, result);
}
