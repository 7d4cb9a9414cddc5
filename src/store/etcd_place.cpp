#include "store/etcd_place.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/sys/background.h"
#include "net/socket.h"
#include "store/etcd_history.h"

namespace ferry {
namespace {

using Call = MeetingPlace::Call;

const std::string kRoot = "/ferry/";
const std::string kStarted = "/started";  // After a job's name: the decided call of its last run that has started.
constexpr Duration kRetryEvery = 100ms, kTidyLimit = 5s;

Call decode(const EtcdClient::Entry& entry) try {
  return nlohmann::json::parse(entry.value).get<Call>();
} catch (const nlohmann::json::exception&) {
  throw std::runtime_error(fmt::format("the etcd key {} was not written by this version of ferry", entry.key));
}

EtcdRun run_named(const std::string& job, const std::string& name, std::int64_t revision = 0) {
  return {kRoot + job + '/' + name + '/', std::strtoll(name.c_str(), nullptr, 16), revision};
}

struct RunHasGone : std::runtime_error {
  RunHasGone() : runtime_error("the job has ended before it could start") {}
};

enum class Reception { served, refused, unanswered };

// To delete a key that never exists takes the right to write, and changes nothing.
Reception write_as_stranger(const std::string& url, const EtcdAccess& access, const std::string& job) try {
  const bool lacks_scheme = url.find("://") == url.npos && !access.cert_file.empty();
  EtcdClient({.urls = {lacks_scheme ? "https://" + url : url}, .ca_file = access.ca_file}, 0)
      .erase(kRoot + job + "/nothing");
  return Reception::served;
} catch (const EtcdError& error) {
  return error.kind == EtcdError::Kind::refused ? Reception::refused : Reception::unanswered;
}

class EtcdPlace final : public MeetingPlace {
 public:
  EtcdPlace(const EtcdAccess& access, const MeetingTerms& terms)
      : access_(access), job_(terms.job), signing_key_(terms.signing_key), wait_(terms), etcd_(access, terms.machine) {}

  std::string open_run() override {
    return fmt::format("{:016x}", insist([&] { return etcd_.grant_lease(EtcdRun::kLeaseLife); }));
  }

  void write_call(const Call& call) override {
    const EtcdRun run = run_named(job_, call.run);
    const std::string text = nlohmann::json(call).dump();
    if (!call.decision.is_null()) put(kRoot + job_ + kStarted, text, run);
    put(call.tickets.empty() ? kRoot + job_ + "/run" : run.prefix + "decision", text, run);
  }

  std::optional<Call> read_call() override {
    const auto opened = get(kRoot + job_ + "/run");
    if (!opened) return {};
    return decode(get(run_named(job_, decode(*opened).run).prefix + "decision").value_or(*opened));
  }

  std::optional<Call> read_decided_call() override {
    const auto started = get(kRoot + job_ + kStarted);
    return started ? std::optional(decode(*started)) : std::nullopt;
  }

  std::optional<Call> read_decision(const std::string& run) override {
    const auto entry = get(run_named(job_, run).prefix + "decision");
    const Call call = entry ? decode(*entry) : Call{};
    return call.run == run && !call.decision.is_null() ? std::optional(call) : std::nullopt;
  }

  void write_answer(const std::string& run, const std::string& ticket, const std::string& text) override try {
    put(answers_of(run) + ticket, text, run_named(job_, run));
  } catch (const RunHasGone&) {  // Machine 0 has just left, and another may come.
  }

  std::optional<std::string> read_answer(const std::string& run, const std::string& ticket) override {
    return value_of(answers_of(run) + ticket);
  }

  std::vector<std::string> tickets(const std::string& run) override {
    std::vector<std::string> tickets;
    for (const auto& entry : insist([&] { return etcd_.list(answers_of(run)); }).entries)
      tickets.push_back(entry.key.substr(answers_of(run).size()));
    return tickets;
  }

  bool add_badge(const std::string& name, const std::string& text) override {
    insist([&] { return etcd_.create(badge_prefix() + name, text, 0); });
    return read_badge(name) == text;
  }

  std::optional<std::string> read_badge(const std::string& name) override { return value_of(badge_prefix() + name); }
  std::string command_to_remove_badges() const override { return "etcdctl del --prefix " + badge_prefix(); }

  std::map<std::string, std::string> badges() override {
    std::map<std::string, std::string> texts;
    for (const auto& entry : insist([&] { return etcd_.list(badge_prefix()); }).entries)
      texts[entry.key.substr(badge_prefix().size())] = entry.value;
    return texts;
  }

  void remove_badge(const std::string& name) override { try_to_erase(badge_prefix() + name); }
  // If that fails and the job had not started, the others miss this machine's nodes, and say so.
  void remove_answer(const std::string& run, const std::string& ticket) override {
    try_to_erase(answers_of(run) + ticket);
  }

  void remove_run(const std::string& name) override {
    EtcdRun run = run_named(job_, name);
    run.signing_key = signing_key_;
    ferry::remove_run(access_, run, kTidyLimit);
  }

  // Each member has its own rule for certificates. One that wants them may just hang up, which looks like an election.
  // So that counts as a refusal once it has happened three times, each just after etcd has served this machine.
  void require_protection() {
    constexpr int kHangUps = 3;
    for (int tries = 1;; ++tries) {
      get(kRoot + job_ + "/run");
      std::vector<std::future<Reception>> calls;
      for (const std::string& url : access_.urls)
        calls.push_back(in_background([this, &url] { return write_as_stranger(url, access_, job_); }));
      std::vector<Reception> receptions;
      for (auto& call : calls) receptions.push_back(call.get());
      if (const auto open = std::ranges::find(receptions, Reception::served); open != receptions.end())
        throw std::runtime_error(fmt::format(
            "etcd at {} takes writes without a password or a certificate, so anybody who reaches it could stall or end "
            "this job. Protect it with `etcdctl auth enable` and give --etcd-user, or with --client-cert-auth and give "
            "--etcd-cert. If only people whom you trust can reach it, set FERRY_OPEN_ETCD=on",
            access_.urls[open - receptions.begin()]));
      if (receptions[etcd_.member()] == Reception::refused || (tries >= kHangUps && !access_.cert_file.empty())) return;
      const std::string silence = "etcd does not say whether it takes writes without a password or a certificate";
      if (wait_.is_late()) throw std::runtime_error(silence);
      wait_.pause([&] { return silence; });
    }
  }

  // Returns the revision.
  std::int64_t put(const std::string& key, const std::string& value, const EtcdRun& run) {
    return insist([&] { return etcd_.put(key, value, run.lease); });
  }
  // Returns the revision of the key, as whoever came first has made it.
  std::int64_t create(const std::string& key, const EtcdRun& run) {
    insist([&] {
      try {
        return etcd_.create(key, "", run.lease);
      } catch (const EtcdError& error) {
        if (error.kind != EtcdError::Kind::no_lease) throw;
      }
      etcd_.grant_lease(EtcdRun::kLeaseLife, run.lease);
      return etcd_.create(key, "", run.lease);
    });
    const auto entry = get(key);
    if (!entry) throw RunHasGone();
    return entry->revision;
  }
  EtcdRun describe(const std::string& name, std::int64_t revision) {
    EtcdRun run = run_named(job_, name, revision);
    run.signing_key = signing_key_;
    for (const std::string& key : {kRoot + job_ + "/run", kRoot + job_ + kStarted, run.prefix + "decision"})
      if (const auto entry = get(key); entry && decode(*entry).run == name) run.notes[key] = entry->value;
    return run;
  }
  std::string local_address() const override { return etcd_.local_address(); }

 private:
  std::string answers_of(const std::string& run) const { return run_named(job_, run).prefix + "machines/"; }

  std::string badge_prefix() const { return kRoot + job_ + "/badges/"; }

  void try_to_erase(const std::string& key) try { etcd_.erase(key); } catch (const EtcdError& error) {
    spdlog::debug("{}", error.what());
  }

  std::optional<EtcdClient::Entry> get(const std::string& key) {
    const auto entries = insist([&] { return etcd_.get(key); }).entries;
    return entries.empty() ? std::nullopt : std::optional(entries.front());
  }

  std::optional<std::string> value_of(const std::string& key) {
    const auto entry = get(key);
    return entry ? std::optional(entry->value) : std::nullopt;
  }

  // Tries until the limit, and every member at least once. Members may be set up differently, so all must refuse.
  template <class Request>
  std::invoke_result_t<Request> insist(Request request) {
    const std::size_t least = access_.urls.size() + (access_.user.empty() ? 0 : 1);  // A token may have expired.
    for (std::size_t tries = 1;; ++tries) {
      try {
        return request();
      } catch (const EtcdError& error) {
        if (error.kind == EtcdError::Kind::no_lease) throw RunHasGone();
        if (tries >= least && (wait_.is_late() || error.kind == EtcdError::Kind::refused)) throw;
        wait_.pause([&] { return error.what(); });
      }
    }
  }

  const EtcdAccess access_;
  const std::string job_, signing_key_;
  StartWait wait_;
  EtcdClient etcd_;
};

}  // namespace

std::unique_ptr<MeetingPlace> make_etcd_place(const EtcdAccess& access, const MeetingTerms& terms) {
  return std::make_unique<EtcdPlace>(access, terms);
}

void require_protection(const EtcdAccess& access, const MeetingTerms& terms) {
  EtcdPlace(access, terms).require_protection();
}

// The decision is the revision at which the run's log begins.
Admission meet(const EtcdAccess& access, const MeetingTerms& terms) {
  EtcdPlace place(access, terms);
  Meeting meeting(place, terms);
  const std::int64_t revision = meeting.meet(nullptr, [&](const auto&) {
    const EtcdRun run = run_named(terms.job, meeting.run());
    return place.put(run.head(), "", run);
  });
  return {place.describe(meeting.run(), revision), place.local_address()};
}

Admission find_running_job(const EtcdAccess& access, const MeetingTerms& terms) {
  EtcdPlace place(access, terms);
  Meeting meeting(place, terms);
  const std::int64_t revision = meeting.rejoin();
  return {place.describe(meeting.run(), revision), place.local_address()};
}

Admission open_only_run(const EtcdAccess& access, const MeetingTerms& terms) {
  EtcdPlace place(access, terms);
  EtcdRun run = run_named(terms.job, "1");
  run.signing_key = terms.signing_key;
  place.create(run.head(), run);
  run.revision = place.create(run.prefix + "begun", run);
  return {run, place.local_address()};
}

std::uint32_t address_for_agents(const std::string& towards_etcd) {
  const bool is_usable = !towards_etcd.starts_with("127.") && towards_etcd.find(':') == towards_etcd.npos;
  return interface_address(is_usable ? towards_etcd : "");
}

std::string contact_key(const EtcdRun& run, std::uint32_t machine) {
  return fmt::format("{}contacts/{}", run.prefix, machine);
}

void publish_contact(const EtcdAccess& access, const MeetingTerms& terms, const EtcdRun& run) {
  const std::string key = contact_key(run, terms.machine);
  EtcdPlace(access, terms).put(key, run.notes.at(key), run);
}

std::map<std::string, std::vector<std::string>> published_contacts(const EtcdAccess& access, const std::string& job) {
  EtcdClient etcd(access, 0);
  for (std::size_t tries = 1;; ++tries) try {
      std::map<std::string, std::vector<std::string>> texts;
      for (const auto& entry : (job.empty() ? etcd.list(kRoot) : etcd.get(kRoot + job + kStarted)).entries) {
        const std::string name = entry.key.substr(kRoot.size(), entry.key.find('/', kRoot.size()) - kRoot.size());
        if (entry.key != kRoot + name + kStarted) continue;
        for (const auto& contact : etcd.list(run_named(name, decode(entry).run).prefix + "contacts/").entries)
          texts[name].push_back(contact.value);
      }
      return texts;
    } catch (const EtcdError&) {
      if (tries > access.urls.size()) throw;
    }
}

bool remove_run(const EtcdAccess& access, const EtcdRun& run, Duration limit) {
  EtcdClient etcd(access, 0);
  for (const Instant until = Clock::now() + limit; Clock::now() < until; std::this_thread::sleep_for(kRetryEvery)) {
    try {
      end_run(etcd, run);
      return true;
    } catch (const EtcdError& error) {
      if (error.kind == EtcdError::Kind::no_lease) return true;
    }
  }
  return false;
}

}  // namespace ferry
