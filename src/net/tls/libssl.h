// The functions of OpenSSL that this folder calls, as pointers with the same names. They are loaded and not linked, so
// that libferry needs only libc and libstdc++, and a job on one machine pays nothing for them.
#pragma once

#include <dlfcn.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>
#if OPENSSL_VERSION_MAJOR >= 3
#include <openssl/provider.h>
#endif

#include <cstddef>
#include <stdexcept>
#include <string>

#ifdef OPENSSL_SHLIB_VERSION
#define FERRY_LIBSSL "libssl.so." OPENSSL_MSTR(OPENSSL_SHLIB_VERSION)
#else
#define FERRY_LIBSSL "libssl.so." SHLIB_VERSION_NUMBER  // OpenSSL 1.1.1
#endif

// clang-format off
#if OPENSSL_VERSION_MAJOR >= 3
#define FERRY_EACH_OF_THIS_VERSION(DO) \
  DO(EVP_CIPHER_fetch) DO(EVP_CIPHER_free) DO(EVP_CIPHER_get0_provider) DO(OSSL_PROVIDER_get0_name)
#else
#define FERRY_EACH_OF_THIS_VERSION(DO) DO(FIPS_mode)
#endif

#define FERRY_EACH_OF_LIBSSL(DO) FERRY_EACH_OF_THIS_VERSION(DO) \
  DO(BIO_clear_flags) DO(BIO_get_data) DO(BIO_meth_new) DO(BIO_meth_set_ctrl) DO(BIO_meth_set_read) \
  DO(BIO_meth_set_write) DO(BIO_new) DO(BIO_set_data) DO(BIO_set_flags) DO(CRYPTO_set_mem_functions) \
  DO(ERR_clear_error) DO(ERR_peek_last_error) DO(ERR_reason_error_string) DO(EVP_aes_128_gcm) \
  DO(EVP_CIPHER_CTX_ctrl) DO(EVP_CIPHER_CTX_free) DO(EVP_CIPHER_CTX_new) DO(EVP_CipherFinal_ex) \
  DO(EVP_CipherInit_ex) DO(EVP_CipherUpdate) DO(EVP_sha256) DO(HMAC) DO(OPENSSL_init_ssl) DO(OpenSSL_version) \
  DO(OpenSSL_version_num) DO(SSL_CTX_ctrl) DO(SSL_CTX_clear_options) DO(SSL_CTX_free) DO(SSL_CTX_new) \
  DO(SSL_CTX_set_ciphersuites) DO(SSL_CTX_set_keylog_callback) DO(SSL_CTX_set_num_tickets) \
  DO(SSL_CTX_set_psk_client_callback) DO(SSL_CTX_set_psk_server_callback) DO(SSL_do_handshake) DO(SSL_free) \
  DO(SSL_get_rbio) DO(SSL_new) DO(SSL_set_accept_state) DO(SSL_set_bio) DO(SSL_set_connect_state) \
  DO(SSL_set_verify) DO(SSL_want) DO(TLS_method)
// clang-format on

namespace ferry::libssl {

// NOLINTBEGIN(bugprone-macro-parentheses): the argument is a name.
#define FERRY_DECLARE(name) inline decltype(&::name) name;
FERRY_EACH_OF_LIBSSL(FERRY_DECLARE)
#undef FERRY_DECLARE

// Not from two threads at once. Throws std::runtime_error.
inline void load() {
  const auto found = [](void* address) {
    if (address != nullptr) return address;
    throw std::runtime_error(std::string("encryption needs OpenSSL: ") + dlerror() +
                             ". Install it, or set FERRY_ENCRYPT=off if you trust the network");
  };
  void* const library = found(dlopen(FERRY_LIBSSL, RTLD_NOW));
#define FERRY_FIND(name) name = reinterpret_cast<decltype(name)>(found(dlsym(library, #name)));
  FERRY_EACH_OF_LIBSSL(FERRY_FIND)
#undef FERRY_FIND
}
// NOLINTEND(bugprone-macro-parentheses)

inline unsigned char* octets(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
inline const unsigned char* octets(const std::byte* bytes) { return reinterpret_cast<const unsigned char*>(bytes); }

// Why the last call has failed, or nothing if OpenSSL does not say. A rank's program may use OpenSSL too, so its
// thread's queue of errors must keep none of ours.
inline std::string take_error() {
  const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "";
}

}  // namespace ferry::libssl
