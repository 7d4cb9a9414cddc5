// In place of ipsec_mb.cpp, in a build without that library.
#include "net/tls/cipher.h"

namespace ferry {

std::unique_ptr<Cipher> make_ipsec_mb_cipher(const Cipher::Key& /*key*/, Cipher::Use /*use*/) { return nullptr; }
std::string ipsec_mb_version() { return ""; }

}  // namespace ferry
