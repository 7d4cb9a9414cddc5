#pragma once

#include <string>
#include <vector>

namespace ferry {

// A private key and a certificate that it has signed, in PEM. Those who trust only this certificate talk only to those
// who have the key.
struct Certificate {
  std::string certificate, key;
};

// Good for any client, and for a server at any of these IPv4 addresses.
Certificate make_certificate(const std::vector<std::string>& addresses);

}  // namespace ferry
