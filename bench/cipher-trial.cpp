// GB/s of a cipher in records of 16 KiB, after a comparison of its bytes with ipsec-mb's.
#include <chrono>
#include <cstdio>
#include <cstring>
#include <random>
#include <vector>
#include "net/tls/cipher.h"
using namespace ferry;
const auto make_wide_cipher = atoi(getenv("X_WIDE")) ? make_vaes_cipher : make_ipsec_mb_cipher;
int main() {
  std::mt19937 r; Cipher::Key key; Cipher::Nonce nonce; std::vector<std::byte> a(16400), b(16400), c(16400), d(16400); std::byte t[16], u[16];
  for (int i = 0; i < 3000; ++i) {
    for (auto s : {std::span<std::byte>(key), std::span<std::byte>(nonce), std::span(a)}) for (auto& x : s) x = std::byte(r());
    const size_t n = r() % 2000, cut = r() % (n + 1); const Bytes h(a.data(), r() % 40);
    auto w = make_wide_cipher(key, Cipher::Use::encrypt), o = make_ipsec_mb_cipher(key, Cipher::Use::encrypt), v = make_wide_cipher(key, Cipher::Use::decrypt);
    w->begin(nonce, h), w->update(b.data(), {a.data(), cut}), w->update(&b[cut], {&a[cut], n - cut}), (void)w->seal(t);
    o->begin(nonce, h), o->update(c.data(), {a.data(), n}), (void)o->seal(u);
    v->begin(nonce, h), v->update(d.data(), {c.data(), n});
    if (b != c || memcmp(t, u, 16) || !v->verify(u) || memcmp(a.data(), d.data(), n)) return printf("differs at %d\n", i);
  }
  for (auto use : {Cipher::Use::encrypt, Cipher::Use::decrypt}) {
    auto w = make_wide_cipher(key, use); auto t0 = std::chrono::steady_clock::now();
    for (int i = 0; i < 100000; ++i) w->begin(nonce, {}), w->update(b.data(), {a.data(), 16384}), (void)w->seal(t);
    printf("%.1f ", 1.6384 / std::chrono::duration<double>(std::chrono::steady_clock::now() - t0).count());
  }
}
