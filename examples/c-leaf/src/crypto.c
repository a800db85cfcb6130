#include "crypto.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <unistd.h>

// For calls that no input can make fail.
#define REQUIRE(call) ((call) ? (void)0 : exit_with_error("libcrypto failed: %s", #call))

void fill_random(void *data, size_t length) {
    REQUIRE(RAND_bytes(data, (int)length) == 1);
}

static EVP_MD_CTX *start_digest(void) {
    EVP_MD_CTX *context = EVP_MD_CTX_new();
    REQUIRE(context && EVP_DigestInit(context, EVP_sha256()));
    return context;
}

static void finish_digest(EVP_MD_CTX *context, uint8_t digest[DIGEST_BYTES]) {
    REQUIRE(EVP_DigestFinal(context, digest, NULL));
    EVP_MD_CTX_free(context);
}

void compute_digest(uint8_t digest[DIGEST_BYTES], Slice first, Slice second) {
    EVP_MD_CTX *context = start_digest();
    REQUIRE(EVP_DigestUpdate(context, first.data, first.length));
    REQUIRE(EVP_DigestUpdate(context, second.data, second.length));
    finish_digest(context, digest);
}

void compute_file_digest(uint8_t digest[DIGEST_BYTES], int descriptor) {
    EVP_MD_CTX *context = start_digest();
    uint8_t block[512];
    ssize_t length;
    while ((length = read(descriptor, block, sizeof block)) > 0)
        REQUIRE(EVP_DigestUpdate(context, block, (size_t)length));
    check_system_call(length, "read", "payload");
    finish_digest(context, digest);
}

void compute_hmac(uint8_t output[DIGEST_BYTES], const uint8_t key[KEY_BYTES], Slice data) {
    REQUIRE(HMAC(EVP_sha256(), key, KEY_BYTES, data.data, data.length, output, NULL));
}

void derive_public_key(uint8_t public_key[KEY_BYTES], const uint8_t private_key[KEY_BYTES]) {
    EVP_PKEY *key = EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, NULL, private_key, KEY_BYTES);
    size_t length = KEY_BYTES;
    REQUIRE(key && EVP_PKEY_get_raw_public_key(key, public_key, &length));
    EVP_PKEY_free(key);
}

bool compute_shared_secret(uint8_t secret[KEY_BYTES], const uint8_t private_key[KEY_BYTES],
                           const uint8_t public_key[KEY_BYTES]) {
    EVP_PKEY *local = EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, NULL, private_key, KEY_BYTES);
    EVP_PKEY *remote = EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, NULL, public_key, KEY_BYTES);
    EVP_PKEY_CTX *context = EVP_PKEY_CTX_new(local, NULL);
    REQUIRE(remote && context && EVP_PKEY_derive_init(context) == 1);
    size_t length = KEY_BYTES;
    bool is_valid = EVP_PKEY_derive_set_peer(context, remote) == 1 && EVP_PKEY_derive(context, secret, &length) == 1;
    EVP_PKEY_CTX_free(context);
    EVP_PKEY_free(remote);
    EVP_PKEY_free(local);
    return is_valid;
}

bool verify_signature(const uint8_t public_key[KEY_BYTES], const uint8_t signature[SIGNATURE_BYTES], Slice data) {
    EVP_PKEY *key = EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, NULL, public_key, KEY_BYTES);
    EVP_MD_CTX *context = EVP_MD_CTX_new();
    REQUIRE(key && context && EVP_DigestVerifyInit(context, NULL, NULL, NULL, key) == 1);
    bool is_valid = EVP_DigestVerify(context, signature, SIGNATURE_BYTES, data.data, data.length) == 1;
    EVP_MD_CTX_free(context);
    EVP_PKEY_free(key);
    return is_valid;
}

// Runs the cipher over `associated` and `data`. The caller handles the tag and frees the context.
static EVP_CIPHER_CTX *run_cipher(bool is_encrypting, const uint8_t key[KEY_BYTES], uint32_t number, Slice associated,
                                  uint8_t *data, size_t length) {
    uint8_t nonce[12] = {0};
    write_u32(&(Writer){.data = nonce + 8, .capacity = 4}, number);
    EVP_CIPHER_CTX *context = EVP_CIPHER_CTX_new();
    int output_length;
    REQUIRE(context && EVP_CipherInit(context, EVP_aes_256_gcm(), key, nonce, is_encrypting));
    REQUIRE(EVP_CipherUpdate(context, NULL, &output_length, associated.data, (int)associated.length));
    REQUIRE(EVP_CipherUpdate(context, data, &output_length, data, (int)length));
    return context;
}

void encrypt_in_place(const uint8_t key[KEY_BYTES], uint32_t number, Slice associated, uint8_t *data, size_t length) {
    EVP_CIPHER_CTX *context = run_cipher(true, key, number, associated, data, length);
    int output_length;
    REQUIRE(EVP_CipherFinal(context, data + length, &output_length));
    REQUIRE(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, TAG_BYTES, data + length));
    EVP_CIPHER_CTX_free(context);
}

bool decrypt_in_place(const uint8_t key[KEY_BYTES], uint32_t number, Slice associated, uint8_t *data, size_t length) {
    EVP_CIPHER_CTX *context = run_cipher(false, key, number, associated, data, length);
    int output_length;
    REQUIRE(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, TAG_BYTES, data + length));
    bool is_authentic = EVP_CipherFinal(context, data + length, &output_length) == 1;
    EVP_CIPHER_CTX_free(context);
    return is_authentic;
}
