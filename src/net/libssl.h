// The functions of OpenSSL that tls.cpp calls, as pointers with the same names. They are loaded and not linked, so that
// libferry needs only libc and libstdc++, and a job on one machine pays nothing for them.
#pragma once

#include <dlfcn.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <stdexcept>
#include <string>

#ifdef OPENSSL_SHLIB_VERSION
#define FERRY_LIBSSL "libssl.so." OPENSSL_MSTR(OPENSSL_SHLIB_VERSION)
#else
#define FERRY_LIBSSL "libssl.so." SHLIB_VERSION_NUMBER  // OpenSSL 1.1.1
#endif

// clang-format off
#define FERRY_EACH_OF_LIBSSL(DO) \
  DO(BIO_clear_flags) DO(BIO_get_data) DO(BIO_meth_new) DO(BIO_meth_set_ctrl) DO(BIO_meth_set_read) \
  DO(BIO_meth_set_write) DO(BIO_new) DO(BIO_set_data) DO(BIO_set_flags) DO(CRYPTO_set_mem_functions) \
  DO(ERR_clear_error) DO(ERR_peek_error) DO(OPENSSL_init_ssl) DO(SSL_CTX_ctrl) DO(SSL_CTX_clear_options) \
  DO(SSL_CTX_free) DO(SSL_CTX_new) DO(SSL_CTX_set_ciphersuites) DO(SSL_CTX_set_num_tickets) \
  DO(SSL_CTX_set_psk_client_callback) DO(SSL_CTX_set_psk_server_callback) DO(SSL_do_handshake) \
  DO(SSL_free) DO(SSL_get_rbio) DO(SSL_key_update) DO(SSL_new) DO(SSL_pending) DO(SSL_read) \
  DO(SSL_set_accept_state) DO(SSL_set_bio) DO(SSL_set_connect_state) DO(SSL_set_verify) DO(SSL_want) \
  DO(SSL_write) DO(TLS_method)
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

}  // namespace ferry::libssl
