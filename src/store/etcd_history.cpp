#include "store/etcd_history.h"

#include <algorithm>
#include <utility>

#include "core/view/moves_nothing.h"

namespace ferry {
namespace {

// One without events ends the job.
bool may_be_taken_out(const EtcdClient::Entry& batch) {
  const auto events = load_all<Event>(std::as_bytes(std::span(EtcdSeals::events_of(batch.value))));
  return !events.empty() && std::ranges::all_of(events, moves_nothing, &Event::kind);
}

}  // namespace

bool EtcdHistory::Tip::may_lead_to(const Entry& head) const {
  if (head == compared_head && head.revision > written) return true;
  return head.revision > known || (head.value == key && (key.empty() || head.revision == written));
}

EtcdHistory::Tip EtcdHistory::tip() const {
  if (batches_.empty()) return {"", 0, revision_, compared_head_};
  return {batches_.back().key, batches_.back().revision, revision_, compared_head_};
}

bool EtcdHistory::is_no_batch(const Entry& entry) const {
  return entry.key == run_.head() || !seals_.is_genuine(entry.key, entry.value);
}

// No machine writes a batch twice.
bool EtcdHistory::is_defaced(const Entry& entry) const {
  return (has(entry) || entry.key == own_key_) && (entry.is_rewritten || is_no_batch(entry));
}

// Whether each follows all that its writer had read. Only a stranger can make that untrue.
bool EtcdHistory::is_a_history(const std::vector<Entry>& batches) const {
  EtcdSeals seals = seals_;
  seals.keep_only(0);
  return std::ranges::all_of(batches, [&](const Entry& batch) { return seals.take(batch.value); });
}

std::vector<EtcdHistory::Entry> EtcdHistory::extend(const std::vector<Entry>& entries, std::int64_t up_to) {
  std::vector<Entry> fresh;
  for (const Entry& entry : entries) {
    has_seen_probe_ |= entry.key == probe_;
    is_spoilt_ |= is_defaced(entry);
    if (entry.revision <= revision_ || has(entry) || is_no_batch(entry)) continue;
    is_tampered_with_ = is_tampered_with_ || entry.is_rewritten || !seals_.take(entry.value);
    has_ended_ |= EtcdSeals::events_of(entry.value).empty();
    fresh.push_back(entry);
    keys_.insert(entry.key);
  }
  if (is_tampered_with_) {
    for (const Entry& entry : fresh) keys_.erase(entry.key);
    seals_.keep_only(batches_.size());
    return {};
  }
  batches_.insert(batches_.end(), fresh.begin(), fresh.end());
  revision_ = std::max({revision_, up_to, entries.empty() ? 0 : entries.back().revision});
  return fresh;
}

void EtcdHistory::on_delete(const std::set<std::string>& keys) {
  is_spoilt_ |= std::ranges::any_of(keys, [this](const std::string& key) { return keys_.contains(key); });
}

// Each new batch writes the head, so this deletes none that has yet to be read here.
bool EtcdHistory::delete_if_spoilt() { return is_spoilt_ && etcd_.erase_all(run_.log(), run_.head(), revision_); }

EtcdHistory::Finding EtcdHistory::compare(EtcdClient::Listing& news) {
  is_tampered_with_ = was_undisturbed_ = false;
  intruder_.clear();
  const auto list = [&](std::int64_t from) {
    news = etcd_.list(run_.log(), from);
    const auto head = std::ranges::find(news.entries, run_.head(), &Entry::key);
    const bool has_head = head != news.entries.end();
    compared_head_ = has_head ? *head : Entry{};
    is_spoilt_ |= std::ranges::any_of(news.entries, [&](const Entry& entry) { return is_defaced(entry); });
    std::erase_if(news.entries, [&](const Entry& entry) { return is_no_batch(entry); });
    return has_head;
  };
  if (!batches_.empty() && list(batches_.back().revision) && !news.entries.empty() &&
      news.entries.front() == batches_.back()) {
    revision_ = batches_.back().revision;
    was_undisturbed_ = compared_head_.revision == news.entries.back().revision;
    return Finding::intact;
  }
  is_spoilt_ = false;
  if (!list(0)) return without_head(news.revision);

  const auto [ours, theirs] = std::ranges::mismatch(batches_, news.entries, {}, &Entry::key, &Entry::key);
  is_disordered_ = ours != batches_.end() && (theirs != news.entries.end() || is_spoilt_);
  const bool has_others = !std::all_of(theirs, news.entries.end(), [this](const Entry& one) { return has(one); });
  if (is_disordered_ && has_others && !is_spoilt_ && is_a_history(news.entries)) {
    // Some of what was lost may have been put back behind them.
    const auto end = std::find_if(theirs, news.entries.end(), [this](const Entry& one) { return has(one); });
    if (end == theirs || !std::all_of(theirs, end, may_be_taken_out)) return Finding::forked;
    intruder_ = std::prev(end)->key;
  }
  batches_left_ = ours - batches_.begin();
  if (ours != batches_.end()) return Finding::lacking;
  if (!batches_.empty()) put_back_notes();
  // Whoever put them back has given them other revisions.
  for (std::size_t i = 0; i < batches_.size(); ++i) batches_[i].revision = news.entries[i].revision;
  revision_ = batches_.empty() ? 0 : batches_.back().revision;
  return Finding::intact;
}

// A job that has ended must stay so. The log is merely lacking only if the store shows that it never had it.
EtcdHistory::Finding EtcdHistory::without_head(std::int64_t store_revision) {
  batches_left_.reset();
  try {
    if (store_revision >= revision_ && etcd_.had_keys(run_.log(), revision_)) return Finding::ending;
  } catch (const EtcdError& error) {
    if (error.kind != EtcdError::Kind::compacted) throw;
    return Finding::removed;
  }
  return Finding::lacking;
}

void EtcdHistory::create_with_lease(const std::string& key) try {
  etcd_.create(key, "", run_.lease);
} catch (const EtcdError& error) {
  if (error.kind != EtcdError::Kind::no_lease) throw;
  etcd_.grant_lease(EtcdRun::kLeaseLife, run_.lease);
  etcd_.create(key, "", run_.lease);
}

void EtcdHistory::send_probe() {
  has_seen_probe_ = false;
  create_with_lease(probe_ = run_.log() + random_name());
}

void EtcdHistory::put_back_head() {
  has_seen_probe_ = false;
  etcd_.create(run_.head(), "", run_.lease, std::exchange(probe_, ""));
}

// Those outside the run may be a later run's. A full etcd must still be read.
void EtcdHistory::put_back_notes() try {
  for (const auto& [key, value] : run_.notes) {
    const std::vector<Entry> there = etcd_.get(key).entries;
    if (there.empty())
      etcd_.create(key, value, run_.lease);
    else if (there.front().value != value && key.starts_with(run_.prefix) && run_.speaks_for_machine())
      etcd_.put(key, value, run_.lease);
  }
} catch (const EtcdError& error) {
  if (error.kind != EtcdError::Kind::full) throw;
}

void EtcdHistory::put_back() {
  if (!batches_left_) return create_with_lease(run_.head());
  if (is_disordered_)
    return void(etcd_.erase_all(intruder_.empty() ? run_.log() : intruder_, run_.head(), compared_head_.revision));
  // An old disk may have those of an earlier run.
  for (const auto& [key, value] : run_.notes)
    if (!key.starts_with(run_.prefix)) etcd_.put(key, value, run_.lease);
  put_back_notes();
  for (std::size_t i = *batches_left_; i < batches_.size(); ++i) {
    const std::string after = i == 0 ? run_.head() : batches_[i - 1].key;
    const Entry head{run_.head(), i == *batches_left_ ? compared_head_.value : after};
    if (!etcd_.create(batches_[i].key, batches_[i].value, run_.lease, after, run_.head(), &head)) return;
  }
}

void end_run(EtcdClient& etcd, const EtcdRun& run) {
  const std::string key = run.log() + random_name();
  try {
    etcd.put(key, EtcdSeals(Secret(run.signing_key, run.prefix)).seal(key, ""), run.lease);
  } catch (const EtcdError& error) {
    if (error.kind != EtcdError::Kind::full) throw;  // Nobody can put anything back there.
  }
  etcd.revoke_lease(run.lease);
}

}  // namespace ferry
