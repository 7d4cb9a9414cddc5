#include "store/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <stdexcept>

namespace ferry {
namespace {

constexpr long kDay = 24 * 60 * 60;

void require(bool succeeded) {
  if (!succeeded) throw std::runtime_error("OpenSSL cannot make a certificate for the job's etcd");
}

template <class Object, class Result>
auto own(Object* object, Result (*free)(Object*)) {
  require(object != nullptr);
  return std::unique_ptr<Object, decltype(free)>(object, free);
}

auto make_key() {
  const auto context = own(EVP_PKEY_CTX_new_id(EVP_PKEY_EC, nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* key = nullptr;
  require(EVP_PKEY_keygen_init(context.get()) > 0);
  require(EVP_PKEY_CTX_set_ec_paramgen_curve_nid(context.get(), NID_X9_62_prime256v1) > 0);
  require(EVP_PKEY_keygen(context.get(), &key) > 0);
  return own(key, EVP_PKEY_free);
}

void add_extension(X509* certificate, int kind, const std::string& value) {
  const auto extension = own(X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()), X509_EXTENSION_free);
  require(X509_add_ext(certificate, extension.get(), -1));
}

std::string text_of(auto write) {
  const auto text = own(BIO_new(BIO_s_mem()), BIO_free);
  require(write(text.get()));
  char* start = nullptr;
  const long size = BIO_get_mem_data(text.get(), &start);
  return std::string(start, size);
}

}  // namespace

Certificate make_certificate(const std::vector<std::string>& addresses) {
  const auto key = make_key();
  const auto owner = own(X509_new(), X509_free);
  X509* certificate = owner.get();
  X509_set_version(certificate, 2);  // Which stands for version 3.
  ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -30 * kDay);  // The machines' clocks may differ.
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3650 * kDay);

  X509_NAME* name = X509_get_subject_name(certificate);
  require(
      X509_NAME_add_entry_by_txt(name, "O", MBSTRING_ASC, reinterpret_cast<const unsigned char*>("ferry"), -1, -1, 0));
  require(X509_set_issuer_name(certificate, name));
  std::string names = "IP:127.0.0.1";  // etcd's gateway calls its own member.
  for (const std::string& address : addresses) names += ",IP:" + address;
  add_extension(certificate, NID_subject_alt_name, names);
  add_extension(certificate, NID_basic_constraints, "critical,CA:TRUE");
  require(X509_set_pubkey(certificate, key.get()));
  require(X509_sign(certificate, key.get(), EVP_sha256()) > 0);

  return {text_of([&](BIO* out) { return PEM_write_bio_X509(out, certificate); }), text_of([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace ferry
