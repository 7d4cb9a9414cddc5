// The cipher from Intel's ipsec-mb. Like OpenSSL, that is loaded and not linked.
#include <dlfcn.h>

#include <cstring>
#include <optional>

#include "net/tls/cipher.h"

#define LINUX  // Or the header does not align its keys.
#include <intel-ipsec-mb.h>

namespace ferry {
namespace {

// The functions that suit this processor. They need nothing of the manager that has chosen them.
struct Library {
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t begin;
  aes_gcm_enc_dec_update_t encrypt, decrypt;
  aes_gcm_enc_dec_finalize_t end_encrypting, end_decrypting;
  std::string version;
};

std::optional<Library> load_library() {
  void* const file = dlopen(("libIPSec_MB.so." + std::to_string(IMB_VERSION_NUM >> 16)).c_str(), RTLD_NOW);
  if (file == nullptr) return std::nullopt;
#define FERRY_FIND(name) reinterpret_cast<decltype(&(name))>(dlsym(file, #name))
  // The manager's layout changes between releases that have the same file name.
  if (FERRY_FIND(imb_get_version)() >> 8 != IMB_VERSION_NUM >> 8) return std::nullopt;
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(FERRY_FIND(alloc_mb_mgr)(0), FERRY_FIND(free_mb_mgr));
  if (!manager) throw std::bad_alloc();
  FERRY_FIND(init_mb_mgr_auto)(manager.get(), nullptr);
  if (FERRY_FIND(imb_get_errno)(manager.get()) != 0) return std::nullopt;
  return Library{manager->gcm128_pre,
                 manager->gcm128_init,
                 manager->gcm128_enc_update,
                 manager->gcm128_dec_update,
                 manager->gcm128_enc_finalize,
                 manager->gcm128_dec_finalize,
                 FERRY_FIND(imb_get_version_str)()};
#undef FERRY_FIND
}

// It is never freed, since threads may use it while the process exits.
const std::optional<Library>& library() {
  static const auto* const loaded = new std::optional(load_library());
  return *loaded;
}

class IpsecMbCipher final : public Cipher {
 public:
  IpsecMbCipher(const Library& library, const Key& key, Use use)
      : library_(library), update_(use == Use::encrypt ? library.encrypt : library.decrypt) {
    library.expand_key(key.data(), &key_);
  }
  ~IpsecMbCipher() override { explicit_bzero(&key_, sizeof key_); }

  void begin(const Nonce& nonce, Bytes header) override {
    library_.begin(&key_, &record_, octets(nonce.data()), octets(header.data()), header.size());
  }

  void update(std::byte* to, Bytes from) override {
    update_(&key_, &record_, reinterpret_cast<std::uint8_t*>(to), octets(from.data()), from.size());
  }

  bool seal(std::byte* tag) override {
    library_.end_encrypting(&key_, &record_, reinterpret_cast<std::uint8_t*>(tag), kTagBytes);
    return true;
  }

  // In constant time.
  bool verify(const std::byte* tag) override {
    std::array<std::uint64_t, 2> right{};
    library_.end_decrypting(&key_, &record_, reinterpret_cast<std::uint8_t*>(right.data()), kTagBytes);
    const auto given = load<decltype(right)>(tag);
    return ((right[0] ^ given[0]) | (right[1] ^ given[1])) == 0;
  }

 private:
  static const std::uint8_t* octets(const std::byte* bytes) { return reinterpret_cast<const std::uint8_t*>(bytes); }

  const Library& library_;
  const aes_gcm_enc_dec_update_t update_;
  gcm_context_data record_{};
  gcm_key_data key_{};
};

}  // namespace

std::unique_ptr<Cipher> make_ipsec_mb_cipher(const Cipher::Key& key, Cipher::Use use) {
  return library() ? std::make_unique<IpsecMbCipher>(*library(), key, use) : nullptr;
}

std::string ipsec_mb_version() { return library() ? library()->version : ""; }

}  // namespace ferry
