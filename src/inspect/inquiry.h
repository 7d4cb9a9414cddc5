// How an observer sees a job on several machines: it asks each launcher for a snapshot of that one's nodes. This needs
// no store, so it works while the log is down. An order to drain a node goes with a question.
//
//   launcher: a nonce    observer: a question, with any order    launcher: a snapshot, and the end
//
// The last two are encrypted (Secret::encrypt), each with the one before it as its context, so neither fits another
// call. That is so whatever FERRY_ENCRYPT says, which an observer cannot know.
#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "agent/config.h"
#include "inspect/drain.h"
#include "net/secret.h"

namespace ferry::inspect {

// How to ask one launcher. Neither key gives away the job's secret.
struct Contact {
  std::uint32_t first_node = 0;
  Endpoint endpoint;
  std::string key;
  std::string order_key;  // Signs any question that is more than a look.

  Contact for_looking() const { return {first_node, endpoint, key}; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Contact, first_node, endpoint, key, order_key)
using Contacts = std::map<std::uint32_t, Contact>;  // By their first nodes.

std::string order_key_from(const Secret& secret);

// The launcher's side. It has a thread of its own, and so never delays the job's log.
class Respondent {
 public:
  Respondent(Endpoint listen, std::uint32_t first_node, std::uint32_t machines, const Secret& secret);
  const Contact& contact() const { return contact_; }
  // Tells observers on this machine of a launcher, through a file that only this user can reach.
  void introduce(std::uint32_t first_node, Endpoint endpoint);
  struct Listener {  // It is called from that thread.
    std::function<void(Bytes)> on_note = [](Bytes) {};
    std::function<void(const DrainOrder&)> on_order = [](const DrainOrder&) {};
  };
  void pass_on_to(Listener listener);

 private:
  void run(std::stop_token stop);

  const Fd listener_, file_;
  const Contact contact_;
  const std::size_t most_callers_;  // Who have proved nothing. Each launcher may be making two calls.
  std::mutex mutex_;
  Listener passes_on_to_;
  std::jthread thread_;
};

// Has a launcher keep an idle call until two later ones have come from the machine with that first node.
// Returns false until its greeting has come.
bool ask_to_stay(int socket, const Contact& contact, std::uint32_t from);
// Hands a launcher a note that fits in a small packet. Returns false until its greeting has come.
bool tell(int socket, const Contact& contact, Bytes note);

Contacts contacts_known_to(pid_t launcher);  // None if that process is no launcher of a job on several machines.

// Adds what the launchers answer to what has been `seen` already. Those that take over a few seconds are left out.
Snapshot inquire(const Contacts& contacts, Snapshot seen = {}, const std::optional<DrainOrder>& order = {});

}  // namespace ferry::inspect
