// etcd's v3 interface through its JSON gateway: one request at a time and one watch, both on the same member.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/time/clock.h"

namespace ferry {

bool can_use_etcd();  // False if ferry was built without the libraries for it.

struct EtcdAccess {
  std::vector<std::string> urls;
  std::string ca_file, cert_file, key_file;
  std::string user, password;
  std::size_t spares = 0;  // So many at the end of `urls` may become members later. Each round tries one of them.
};

struct EtcdError : std::runtime_error {
  enum class Kind {
    unavailable,  // The request may or may not have taken effect. Another member, or a later try, may do better.
    refused,      // Credentials or certificates are wrong.
    no_lease,     // The request names a lease that has ended.
    compacted,    // It names a revision that has been forgotten.
    full,         // It would take room, and etcd has reached its quota.
  };
  EtcdError(Kind kind, const std::string& message) : runtime_error(message), kind(kind) {}
  Kind kind;
};

// For one thread, except where it says otherwise.
class EtcdClient {
 public:
  using Json = nlohmann::json;
  struct Entry {
    std::string key, value;
    std::int64_t revision;      // Of its last change.
    bool is_rewritten = false;  // That was not its creation.
    bool operator==(const Entry&) const = default;
  };
  struct Listing {
    std::vector<Entry> entries;  // In the order of their revisions.
    std::int64_t revision;       // Of the whole store.
  };
  struct Member {
    std::string id, peer_url;
    bool is_learner;
  };
  struct Watcher {
    std::function<void(const std::vector<Entry>&, bool with_deletions)> on_puts;  // Whole revisions, in order.
    std::function<void(const std::set<std::string>& keys)> on_delete;             // After the puts that came with it.
    std::function<void()> on_compacted;  // The watch could not start that far back.
  };

  // Starts with member `preferred` (modulo their number), so that many clients spread out.
  EtcdClient(EtcdAccess access, std::size_t preferred);
  ~EtcdClient();

  // Each tries once. If the member does not answer in time, it moves on to the next, ends the watch, and throws
  // EtcdError. Reads are linearizable.
  // A get also moves on if it has waited for `patience`, and another member then answers a cheap read first.
  Listing get(const std::string& key, std::optional<Duration> patience = {});
  void read_in_large_packets();  // Of nothing. The request and the reply each fill a packet of Ethernet.
  bool had_keys(const std::string& prefix, std::int64_t as_of_revision);
  Listing list(const std::string& prefix, std::int64_t from_revision = 0);
  std::int64_t put(const std::string& key, const std::string& value, std::int64_t lease);  // Returns the revision.
  // Does nothing if `key` exists, so a try that arrives late is harmless. With `after`, that key must exist, and
  // any `marker` is set to `key` in the same revision. Any `guard` must have its value. Returns whether `key` exists
  // now.
  bool create(const std::string& key, const std::string& value, std::int64_t lease, const std::string& after = "",
              const std::string& marker = "", const Entry* guard = nullptr);
  void erase(const std::string& key);
  // Only if `marker` exists, and has not changed since that revision. Returns whether that was so.
  bool erase_all(const std::string& prefix, const std::string& marker, std::int64_t revision);
  std::int64_t grant_lease(std::chrono::seconds life, std::int64_t id = 0);
  void revoke_lease(std::int64_t lease);
  std::vector<Member> members();  // As far as the one that answers knows.
  void add_learner(const std::string& peer_url);
  void promote_member(const std::string& id);
  void remove_member(const std::string& id);
  // Takes the member that answers out of its cluster. If it leads, it first gives way to the one with the id `heir`.
  void retire_member(const std::string& heir);

  // The watcher is called from within wait() and the requests above, until the watch ends.
  void watch(const std::string& prefix, std::int64_t from_revision, Watcher watcher);
  bool is_watching() const;
  void end_watch();
  void change_member();
  std::size_t member() const { return member_; }  // The index of the URL in use.
  // An empty request on a connection of its own. `on_reply` is called as a watcher is, with nothing after a failure.
  void ask_aside(std::size_t member, const std::string& path, std::function<void(std::string_view)> on_reply);
  // A get() of that kind.
  void get_aside(std::size_t member, const std::string& key, std::function<void(std::optional<Listing>)> on_reply);
  // From now on, a request that follows a failure is given up as soon as any member answers a cheap one on the side.
  // The next goes to that member, and has its full time. So the end of an outage is noticed within a second.
  void use_scouts() { uses_scouts_ = true; }
  // From now on, a request fails if its connection turns out to be dead. libcurl would send it again without a word,
  // perhaps to a member that has been started again since.
  void send_only_once() { sends_only_once_ = true; }
  // From now on, a request may take three times as long as the last few have, since a change of member makes work.
  // In the added time it still moves on if another member answers a read first.
  void follow_pace() { follows_pace_ = true; }
  Duration usual_limit() const;

  void wait(Duration longest);  // Returns early on any activity.
  void wake();                  // From any thread.
  void cancel();                // From any thread. Requests fail at once from now on.

  // When a request was last answered over a new connection, and so perhaps by a member that has been started again.
  Instant connected_at() const { return connected_at_; }
  std::string local_address() const { return local_address_; }  // Ours, on the last connection that answered.

 private:
  struct Transfer;
  Json call(const std::string& path, const Json& request, std::optional<Duration> patience = {});
  Json exchange(const std::string& path, const Json& request, std::optional<Duration> patience = {});
  // Every reply is read through this. One that is not shaped like etcd's counts as none.
  template <class Read>
  std::invoke_result_t<Read, const Json&> decode(const Json& reply, Read read);
  enum class WithToken { no, yes };
  std::unique_ptr<Transfer> start(std::size_t member, const std::string& path, const Json& request, Duration limit,
                                  WithToken with_token = WithToken::yes);
  std::unique_ptr<Transfer> start_scout(std::size_t member, Duration limit, WithToken with_token);
  void finish_login(const Transfer& transfer, Duration limit);
  void set_aside(std::unique_ptr<Transfer> transfer, std::function<void(std::string_view)> on_reply);
  void finish(const Transfer& transfer, Duration limit, std::optional<Duration> patience);
  [[noreturn]] void fail(EtcdError::Kind kind, const std::string& why);
  std::size_t known_members() const { return access_.urls.size() - access_.spares; }
  void log_in();
  void advance();
  void read_watch();

  EtcdAccess access_;  // A spare that answers moves up to the members.
  const std::unique_ptr<void, void (*)(void*)> multi_;
  std::size_t member_, failures_in_a_row_ = 0, spares_tried_ = 0;
  bool uses_scouts_ = false, has_found_member_ = false;  // The second: by a scout, and no request has failed since.
  bool sends_only_once_ = false, follows_pace_ = false;
  Duration limit_of_login_;
  Duration pace_{};  // The slowest of the last few answers.
  Instant connected_at_;
  std::string token_;  // Every member takes it, so it is kept until one does not.
  std::string local_address_;
  std::unique_ptr<Transfer> watch_;
  Watcher watcher_;
  std::list<std::pair<std::unique_ptr<Transfer>, std::function<void(std::string_view)>>> asides_;
  std::atomic<bool> cancelled_ = false;
};

}  // namespace ferry
