// GB/s of AES-128 in records of 16 KiB, by library and mode: cipher-trial THREADS
#define LINUX
#include <gcrypt.h>
#include <intel-ipsec-mb.h>
#include <openssl/evp.h>
#include <pthread.h>
#include <stdlib.h>
#include <time.h>
enum { N = 16384 };
static int which;
static double now(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec + 1e-9 * t.tv_nsec; }
static void* run(void* result) {
  unsigned char key[16] = {1}, iv[12] = {2}, tag[16], *a = calloc(2, N + 64), *b = a + N + 73;
  IMB_MGR* m = alloc_mb_mgr(0); init_mb_mgr_auto(m, 0);
  struct gcm_key_data k; struct gcm_context_data c; IMB_AES128_GCM_PRE(m, key, &k);
  gcry_cipher_hd_t g; gcry_cipher_open(&g, GCRY_CIPHER_AES128, which == 3 ? GCRY_CIPHER_MODE_OCB : GCRY_CIPHER_MODE_GCM, 0); gcry_cipher_setkey(g, key, 16);
  EVP_CIPHER_CTX* e = EVP_CIPHER_CTX_new(); EVP_EncryptInit_ex(e, which == 4 ? EVP_aes_128_ocb() : EVP_aes_128_gcm(), 0, key, 0);
  double start = now(); int n;
  for (int i = 0; i < 20000; i++)
    if (which == 0) { IMB_AES128_GCM_INIT(m, &k, &c, iv, iv, 5); IMB_AES128_GCM_ENC_UPDATE(m, &k, &c, b, a, N); IMB_AES128_GCM_ENC_FINALIZE(m, &k, &c, tag, 16); }
    else if (which == 1 || which == 4) { EVP_EncryptInit_ex(e, 0, 0, 0, iv); EVP_EncryptUpdate(e, 0, &n, iv, 5); EVP_EncryptUpdate(e, b, &n, a, N); EVP_EncryptFinal_ex(e, tag, &n); }
    else { gcry_cipher_setiv(g, iv, 12); gcry_cipher_authenticate(g, iv, 5); gcry_cipher_final(g); gcry_cipher_encrypt(g, b, N, a, N); gcry_cipher_gettag(g, tag, 16); }
  *(double*)result = 20000.0 * N / (now() - start) / 1e9;
  return 0;
}
int main(int argc, char** argv) {
  gcry_check_version(0);
  const char* names[] = {"ipsec", "ossl", "gcry", "gcry-ocb", "ossl-ocb"};
  for (which = 0; which < 5; which++) {
    pthread_t t[64]; double r[64], sum = 0; int n = atoi(argv[1]);
    for (int i = 0; i < n; i++) pthread_create(&t[i], 0, run, &r[i]);
    for (int i = 0; i < n; i++) pthread_join(t[i], 0), sum += r[i];
    printf("%s %.1f ", names[which], sum / n);
  }
  puts("");
}
