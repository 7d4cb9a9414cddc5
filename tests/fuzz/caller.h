// The attacker's end of a connection. In these targets net/socket.h makes Unix sockets, which deliver at once and use
// up no ports.
#pragma once

#include "fuzz/victim.h"
#include "net/poller.h"
#include "net/secret.h"
#include "net/socket.h"

namespace ferry::fuzz {

inline const Secret& job_secret() {
  static const Secret secret("secret", "job");
  return secret;
}

struct Caller {
  template <class Record>
  void put(const Record& record) {
    append(bytes_of(record));
  }
  void append(Bytes bytes) { unsent.insert(unsent.end(), bytes.begin(), bytes.end()); }
  // Queues the record, perhaps with one byte changed, and returns whether it is intact.
  template <class Record>
  bool put_or_spoil(const Record& record, Input& input) {
    put(record);
    const std::byte change{input.below(4) == 3 ? input.below(255) : std::uint8_t{0}};
    unsent[unsent.size() - 1 - input.below(sizeof record)] ^= change;
    return change == std::byte{0};
  }
  void send(Input& input);                  // All that is queued, or any first part of it.
  void send_all() { send(unsent.size()); }  // As far as the socket takes it.
  void send(std::size_t count);
  // Returns how much came: less only if the connection has ended or, unless `wait`, there is no more yet.
  std::size_t receive(MutableBytes into, bool wait = false);
  template <class Record>
  std::optional<Record> take(bool wait = false) {
    Record record;
    const bool whole = receive({reinterpret_cast<std::byte*>(&record), sizeof record}, wait) == sizeof record;
    return whole ? std::optional(record) : std::nullopt;
  }

  Fd socket;
  std::vector<std::byte> unsent;
};

// Runs handlers until nothing is ready. No input may keep a poller busy for ever.
void settle(Poller& poller);

}  // namespace ferry::fuzz
