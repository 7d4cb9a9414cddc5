#include "store/etcd_lives.h"

#include <algorithm>

namespace ferry {
namespace {

using Json = EtcdClient::Json;

constexpr Duration kAskEvery = 30s, kLeastRest = 100ms, kRetryAfter = 1s, kLongestRetry = 8s;

// The rest of the line that begins so, if there is one.
std::string rest_of_line(std::string_view metrics, std::string_view beginning) {
  const std::size_t at = metrics.find(std::string("\n").append(beginning));
  if (at == std::string_view::npos) return "";
  metrics.remove_prefix(at + 1 + beginning.size());
  return std::string(metrics.substr(0, metrics.find('\n')));
}

std::set<std::string> voters_in(std::string_view list) try {
  std::set<std::string> voters;
  for (const Json& member : Json::parse(list).value("members", Json::array()))
    if (!member.value("isLearner", false)) voters.insert(member.at("ID").get<std::string>());
  return voters;
} catch (const Json::exception&) {
  return {};
}

std::string cluster_in(std::string_view list) try {
  return Json::parse(list).at("header").at("cluster_id");
} catch (const Json::exception&) {
  return "";
}

}  // namespace

void EtcdLives::tend(Instant fresh_since) {
  for (std::size_t url = 0; url < lives_.size(); ++url) {
    Life& life = lives_[url];
    if (has_rival(life)) life.from = std::max(life.from, Clock::now());
    const Duration rest = life.has_answered && life.read_at >= fresh_since ? kAskEvery : life.retry_after;
    if (!life.is_being_asked && Clock::now() >= life.asked_at + rest) ask_for_head(url);
  }
}

// The URLs may also lead to a backup that runs as an etcd of its own. That has another cluster's id, or else the same
// ids of members too. Which of the two has the job's log cannot be told, so neither counts.
bool EtcdLives::has_rival(const Life& life) const {
  return std::ranges::any_of(lives_, [&](const Life& other) {
    return (other.id == life.id && other.start != life.start) ||
           (other.cluster != life.cluster && !other.cluster.empty() && !life.cluster.empty());
  });
}

// This comes first, so a process that is found unchanged is the one that has served it.
void EtcdLives::ask_for_head(std::size_t url) {
  Life& life = lives_[url];
  life.asked_at = Clock::now();
  life.is_being_asked = true;
  life.has_answered = false;
  etcd_.get_aside(url, head_, [this, url, &life](const std::optional<EtcdClient::Listing>& head) {
    if (head) {
      life.read_at = life.asked_at;
      life.head = head->entries.empty() ? "" : head->entries.front().value;
    }
    ask_for_process(url);
  });
}

void EtcdLives::ask_for_process(std::size_t url) {
  Life& life = lives_[url];
  etcd_.ask_aside(url, "/metrics", [this, url, &life](std::string_view metrics) {
    if (metrics.empty()) return end_asking(life, false);
    const std::string id = rest_of_line(metrics, "etcd_server_id{");
    const std::string start = rest_of_line(metrics, "process_start_time_seconds ");
    if (!id.empty() && !start.empty() && rest_of_line(metrics, "etcd_server_is_learner ") != "1") {
      if (id != life.id || start != life.start) life.from = Clock::now();
      life.id = id;
      life.start = start;
      life.until = life.asked_at;
    }
    ask_for_cluster(url);
  });
}

void EtcdLives::ask_for_cluster(std::size_t url) {
  etcd_.ask_aside(url, "cluster/member/list", [&life = lives_[url]](std::string_view list) {
    end_asking(life, !list.empty());
    life.voters = voters_in(list);
    if (!life.voters.empty()) life.cluster = cluster_in(list);
  });
}

void EtcdLives::end_asking(Life& life, bool has_answered) {
  const bool has_failed = !has_answered || life.read_at < life.asked_at;
  life.is_being_asked = false;
  life.has_answered = has_answered;
  life.tried_at = life.asked_at;
  life.retry_after = has_failed ? std::clamp(2 * life.retry_after, kRetryAfter, kLongestRetry) : kLeastRest;
}

bool EtcdLives::have_all_been_tried(Instant since) const {
  return std::ranges::all_of(lives_, [since](const Life& life) { return life.tried_at >= since; });
}

// Several URLs may lead to one member, and a member that was restored alone has other voters than the rest.
bool EtcdLives::have_most_run(Instant from, Instant until, const std::set<std::string>& known_heads) const {
  const auto has_run = [&](const Life& life) {
    return life.from <= from && life.read_at >= until && life.until >= life.read_at && known_heads.contains(life.head);
  };
  const Life& used = lives_[etcd_.member()];
  std::set<std::string> ids;
  for (const Life& life : lives_)
    if (has_run(life) && life.voters == used.voters) ids.insert(life.id);
  return has_run(used) && !used.voters.empty() && 2 * ids.size() > used.voters.size();
}

}  // namespace ferry
