// The batches that one client has read from a run's log. An etcd may come back with an old disk or an empty one, and
// then these are what is left of the log.
//
// Invariant: a batch is only ever written where all those that its writer has read are there before it. So clients can
// put back what they have side by side, and the order comes out the same. None is put back behind a new one.
//
// One batch cannot be put back in its place. So a log that a stranger has spoilt is deleted whole, by a client that has
// all that is in it, and is then put back as after any deletion.
//
// Batches that a restored store took in the place of lost ones are deleted, from the last on, if they move nothing.
#pragma once

#include <optional>
#include <set>

#include "store/etcd_log.h"
#include "store/etcd_seal.h"

namespace ferry {

class EtcdHistory {
 public:
  using Entry = EtcdClient::Entry;
  enum class Finding {
    intact,   // The store has all of this history, and perhaps more.
    lacking,  // It has lost some, or a stranger has spoilt them.
    ending,   // The run's keys have been deleted, and a watch can still show its last events.
    removed,  // They are missing, and the store has forgotten why.
    forked,   // The store had lost some, and has gone on without them.
  };
  struct Tip {
    std::string key;              // Of the last batch, if any.
    std::int64_t written, known;  // The revisions of that batch, and of the whole history.
    Entry compared_head;          // It names no batch if it alone has been put back, or a stranger has written it.
    // Whether a store that shows this head later on can have all that came before.
    bool may_lead_to(const Entry& head) const;
  };

  EtcdHistory(EtcdClient& etcd, const EtcdRun& run)
      : etcd_(etcd), run_(run), seals_(Secret(run.signing_key, run.prefix)), revision_(run.revision) {}

  // This has every batch up to that revision, and no other.
  std::int64_t revision() const { return revision_; }
  std::string last_key() const { return batches_.empty() ? run_.head() : batches_.back().key; }
  const std::set<std::string>& keys() const { return keys_; }
  Tip tip() const;
  std::string seal(const std::string& key, const std::string& events) { return seals_.seal(own_key_ = key, events); }
  bool is_tampered_with() const { return is_tampered_with_; }  // Then it grows no more until it is compared.

  bool has_ended() const { return has_ended_; }  // It has the batch of end_run().
  void on_delete(const std::set<std::string>& keys);
  bool is_spoilt() const { return is_spoilt_; }  // One of these batches has been deleted or written again.
  bool delete_if_spoilt();                       // Returns whether it did.

  // Takes the entries, in the order of their revisions, and returns the batches among them that are new. What no
  // machine of the job has written is passed over.
  std::vector<Entry> extend(const std::vector<Entry>& entries, std::int64_t up_to = 0);
  // Compares it with the store. If that is intact, `news` is for extend(). Throws EtcdError.
  Finding compare(EtcdClient::Listing& news);
  // Whether that has found this history where it was, and no sign that a later batch has been deleted.
  bool was_undisturbed() const { return was_undisturbed_ && !is_spoilt_; }
  void put_back();  // Some of what compare() has just found lacking. The store must then be compared again.
  // For keys that were deleted though the run had not ended. A probe is a key that is no batch. Once a watch has shown
  // it, this has all that came before, and the head may be put back. That fails if the probe has gone again.
  void send_probe();
  bool has_seen_probe() const { return has_seen_probe_; }
  void put_back_head();

 private:
  void create_with_lease(const std::string& key);
  bool has(const Entry& entry) const { return keys_.contains(entry.key); }
  bool is_no_batch(const Entry& entry) const;
  bool is_defaced(const Entry& entry) const;
  bool is_a_history(const std::vector<Entry>& batches) const;
  Finding without_head(std::int64_t store_revision);
  void put_back_notes();

  EtcdClient& etcd_;
  const EtcdRun& run_;
  EtcdSeals seals_;
  std::vector<Entry> batches_;
  std::set<std::string> keys_;  // Of those.
  std::int64_t revision_;
  Entry compared_head_{};
  bool is_tampered_with_ = false, has_ended_ = false;
  bool is_spoilt_ = false, was_undisturbed_ = false;
  bool is_disordered_ = false;  // As of the last comparison, something is in the way of what the store lacks.
  std::optional<std::size_t> batches_left_;  // In a store that lacks the rest. None if it lacks the head too.
  std::string intruder_;                     // The last batch that it has taken in their place.
  std::string probe_, own_key_;              // The second is that of the last batch that was sealed here.
  bool has_seen_probe_ = false;
};

// Removes the run's keys, after a batch without events. No stranger can write that, so it tells the end of the job
// from any other deletion. Throws EtcdError.
void end_run(EtcdClient& etcd, const EtcdRun& run);

}  // namespace ferry
