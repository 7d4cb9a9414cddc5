// What TLS 1.3 with a pre-shared key costs a connection, tuned as far as libssl allows. Both ends are in this thread.
//   c++ -O2 -std=c++20 tls_trial.cpp -lssl -lcrypto
#include <malloc.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <cstdio>
#include <cstring>
#include <ctime>
#include <vector>

static double cpu_us() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

static SSL_CTX* context(bool is_server, bool exchanges_keys) {
  SSL_CTX* c = SSL_CTX_new(TLS_method());
  SSL_CTX_set_min_proto_version(c, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(c, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(c, 0);
  SSL_CTX_set_session_cache_mode(c, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(c, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_clear_options(c, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set1_sigalgs_list(c, "ed25519");
  // Before 3.3, only the lack of a common group makes a server do without the exchange.
  SSL_CTX_set1_groups_list(c, is_server && !exchanges_keys ? "P-256" : "X25519");
  if (!exchanges_keys) SSL_CTX_set_options(c, SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_psk_client_callback(c, [](SSL*, const char*, char* id, unsigned, unsigned char* key, unsigned) {
    return strcpy(id, "job"), memset(key, 7, 32), 32u;
  });
  SSL_CTX_set_psk_server_callback(c, [](SSL*, const char*, unsigned char* key, unsigned) { return memset(key, 7, 32), 32u; });
  return c;
}

int main() {
  for (const bool exchanges_keys : {true, false}) {
    SSL_CTX* contexts[] = {context(false, exchanges_keys), context(true, exchanges_keys)};
    const int count = 400;
    double spent[2] = {};
    SSL* ends[2];
    const std::size_t before = mallinfo2().uordblks;
    for (int i = 0; i < count; ++i) {
      int fds[2];
      if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, fds) != 0) return 1;
      for (int turn = 0; turn < 4; ++turn) {
        const int e = turn % 2;
        const double began = cpu_us();
        if (turn < 2) SSL_set_fd(ends[e] = SSL_new(contexts[e]), fds[e]);
        const int result = e ? SSL_accept(ends[e]) : SSL_connect(ends[e]);
        spent[e] += cpu_us() - began;
        if (turn >= 2 && result != 1) return puts("no handshake"), 1;
      }
    }
    printf("%s: dialler %.0f us, acceptor %.0f us, %zu bytes an idle end\n", exchanges_keys ? "X25519" : "key alone",
           spent[0] / count, spent[1] / count, (mallinfo2().uordblks - before) / count / 2);
    BIO *one, *other;
    BIO_new_bio_pair(&one, 1 << 17, &other, 1 << 17);
    SSL_set_bio(ends[0], one, one), SSL_set_bio(ends[1], other, other);
    for (const int size : {128, 65536}) {
      std::vector<char> bytes(size);
      const double began = cpu_us();
      for (int i = 0; i < 5000; ++i) {
        SSL_write(ends[0], bytes.data(), size);
        for (int got = 0; got < size;) got += SSL_read(ends[1], bytes.data() + got, size - got);
      }
      printf("  %d bytes through both ends: %.2f us\n", size, (cpu_us() - began) / 5000);
    }
  }
}
