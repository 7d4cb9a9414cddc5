// Sockets. All are non-blocking and close on exec, and connections send without delay.
#pragma once

#include <string>

#include "base/data/bytes.h"
#include "base/job/endpoint.h"
#include "base/sys/fd.h"

namespace ferry {

inline constexpr std::uint32_t kLoopback = 0x7f000001;

Fd listen_tcp(Endpoint at);  // Port 0 lets the system choose. Throws std::system_error.
// Keeps a port from other users. Callers are turned away at once, but while listen_on_held_port is there for them.
Fd hold_port(Endpoint at);  // Both throw std::system_error.
Fd listen_on_held_port(Endpoint at);
Endpoint local_endpoint(int fd);
Endpoint peer_endpoint(int fd);  // Zeros if it is not connected.
// The connection is still in progress: the socket becomes writable, or fails, later. Empty if it has failed already.
Fd dial_tcp(Endpoint to);
bool is_established(int fd);
// Whether a connection that was dialled here leads to the very address that it comes from. The kernel gives a socket
// only an address of its own, and puts no packet for such an address on a network.
bool stays_in_machine(int dialled);
Fd accept_tcp(int listener);  // Empty, with errno set, if there is nobody to accept.

Fd bind_udp(Endpoint at);  // Empty if the port is taken.
void send_udp(int fd, Endpoint to, Bytes datagram);

std::string host_name();
std::string to_string(Endpoint endpoint);
inline std::string address_text(std::uint32_t address) {
  const std::string text = to_string(Endpoint{address});
  return text.substr(0, text.find(':'));
}

// The IPv4 address that FERRY_INTERFACE names: an interface, an address, or (if empty) the interface of the default
// route, else another that is up, else loopback. Addresses without a carrier and link-local ones come last.
// Throws std::runtime_error.
std::uint32_t interface_address(const std::string& name);

}  // namespace ferry
