#include "store/folder_meeting.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <map>
#include <thread>

#include "net/secret.h"

namespace ferry {
namespace {

constexpr Duration kPollEvery = 100ms, kSayWaitingAfter = 10s, kSeeOffLimit = 10s;
constexpr std::size_t kNameLength = 16;

std::string random_name() { return Secret::random_text().substr(0, kNameLength); }
std::uint32_t machine_of(const std::string& ticket) { return std::atoi(ticket.c_str()); }

std::string disagreement(std::uint32_t one, const std::string& shape, std::uint32_t other, const std::string& others) {
  return fmt::format("the machines disagree: machine {} has {}, but machine {} has {}", one, shape, other, others);
}

}  // namespace

struct FolderMeeting::Call {
  std::string run, shape;
  std::set<std::string> tickets;  // Empty until machine 0 has decided.
  std::string refusal;            // Why the job does not start.
  Json decision;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Call, run, shape, tickets, refusal, decision)
};

FolderMeeting::FolderMeeting(Terms terms)
    : terms_(std::move(terms)),
      folder_(terms_.folder),
      prefix_("job-" + terms_.job + '.'),
      ticket_(fmt::format("{}-{}", terms_.machine, random_name())) {}

FolderMeeting::Json FolderMeeting::meet(const Json& offer, const Decide& decide) {
  return terms_.machine == 0 ? host(offer, decide) : attend(offer);
}

FolderMeeting::Json FolderMeeting::host(const Json& offer, const Decide& decide) try {
  Call call{.run = random_name(), .shape = terms_.shape};
  for (const std::string& earlier : run_folders()) remove_run(earlier);
  folder_.make_folder(prefix_ + call.run);
  answer(call.run, offer);
  folder_.write(run_folder() + "/.call", Json(call).dump());

  const std::vector<Json> offers = gather(call);
  if (call.refusal.empty()) call.decision = decide(offers);
  folder_.write(run_folder() + "/.call", Json(call).dump());
  if (call.refusal.empty()) return call.decision;
  leave();
  see_off([](std::uint32_t) { return true; });
  throw std::runtime_error(call.refusal);
} catch (...) {
  remove();
  throw;
}

// Ends with the tickets in the call, and with a refusal unless every machine has made its offer.
std::vector<FolderMeeting::Json> FolderMeeting::gather(Call& call) {
  std::map<std::uint32_t, Json> offers;
  while (true) {
    for (const std::string& ticket : folder_.list(run_folder())) {
      const auto text = call.tickets.contains(ticket) ? std::nullopt : folder_.read(run_folder() + '/' + ticket);
      if (!text) continue;
      const Json answer = Json::parse(*text);
      const std::uint32_t machine = machine_of(ticket);
      call.tickets.insert(ticket);
      if (answer.at("shape") != terms_.shape) call.refusal = disagreement(0, terms_.shape, machine, answer.at("shape"));
      if (!offers.emplace(machine, answer.at("offer")).second)
        call.refusal = fmt::format("two launchers were both given --machine {}", machine);
    }
    if (offers.size() == terms_.machines || !call.refusal.empty()) break;
    if (const std::string absent = is_late() ? absentees() : ""; !absent.empty()) {
      call.refusal = never_came(absent);
      break;
    }
    pause([this] { return absentees(); });
  }
  std::vector<Json> in_order;
  for (const auto& [machine, offer] : offers) in_order.push_back(offer);
  return in_order;
}

FolderMeeting::Json FolderMeeting::attend(const Json& offer) {
  while (true) {
    const std::optional<Call> call = read_call();
    if (call && call->tickets.contains(ticket_)) {
      if (!call->refusal.empty()) throw std::runtime_error(call->refusal);
      return call->decision;
    }
    const bool is_open = call && call->tickets.empty();
    if (is_open && call->run != run_) {
      try {
        answer(call->run, offer);
      } catch (const std::system_error& error) {
        // The call of an earlier job, which machine 0 is just removing.
        if (error.code().value() != ENOENT && error.code().value() != ESTALE) throw;
      }
    }
    const auto who = [&] {
      const std::string absent = is_open ? absentees() : "";
      return absent.empty() ? "machine 0" : absent;
    };
    if (is_late())
      throw std::runtime_error(never_came(who()) +
                               (call && !is_open ? " If the job is running already, use --rejoin." : ""));
    pause(who);
  }
}

FolderMeeting::Json FolderMeeting::rejoin() {
  const std::optional<Call> call = read_call();
  if (!call || call->decision.is_null())
    throw std::runtime_error(fmt::format("no job named {} is running, so there is nothing to rejoin", terms_.job));
  if (call->shape != terms_.shape) throw std::runtime_error(disagreement(0, call->shape, terms_.machine, terms_.shape));
  answer(call->run, nullptr);
  for (const std::string& ticket : call->tickets)
    if (machine_of(ticket) == terms_.machine) folder_.remove(run_folder() + '/' + ticket);
  return call->decision;
}

void FolderMeeting::revise(const Json& decision) const {
  std::optional<Call> call = read_call();
  if (!call || call->run != run_) return;
  call->decision = decision;
  folder_.write(run_folder() + "/.call", Json(*call).dump());
}

// One that cannot be understood is an earlier job's, from another version or cut short by a crash.
std::optional<FolderMeeting::Call> FolderMeeting::read_call() const try {
  for (const std::string& run : run_folders())
    if (const auto text = folder_.read(run + "/.call")) return Json::parse(*text).get<Call>();
  return {};
} catch (const Json::exception&) {
  return {};
}

void FolderMeeting::answer(const std::string& run, const Json& offer) {
  leave();
  run_ = run;
  folder_.write(run_folder() + '/' + ticket_, Json{{"shape", terms_.shape}, {"offer", offer}}.dump());
}

void FolderMeeting::leave() {
  if (!run_.empty()) folder_.remove(run_folder() + '/' + ticket_);
}

void FolderMeeting::see_off(const std::function<bool(std::uint32_t)>& expected) const {
  const Instant until = Clock::now() + kSeeOffLimit;
  while (Clock::now() < until && std::ranges::any_of(folder_.list(run_folder()), expected, machine_of))
    std::this_thread::sleep_for(kPollEvery / 4);
}

void FolderMeeting::remove() const {
  if (!run_.empty()) remove_run(run_folder());
}

// The call goes first, since an answer that arrives meanwhile may keep the folder there.
void FolderMeeting::remove_run(const std::string& folder) const {
  folder_.remove(folder + "/.call");
  folder_.remove(folder);
}

std::vector<std::string> FolderMeeting::run_folders() const {
  std::vector<std::string> names = folder_.list("");
  std::erase_if(names,
                [&](auto& name) { return !name.starts_with(prefix_) || name.size() != prefix_.size() + kNameLength; });
  return names;
}

std::string FolderMeeting::absentees() const {
  std::set<std::uint32_t> absent;
  for (std::uint32_t machine = 0; machine < terms_.machines; ++machine) absent.insert(machine);
  for (const std::string& ticket : folder_.list(run_folder())) absent.erase(machine_of(ticket));
  if (absent.empty()) return "";
  return fmt::format("machine{} {}", absent.size() > 1 ? "s" : "", fmt::join(absent, ", "));
}

std::string FolderMeeting::never_came(const std::string& who) const {
  return fmt::format(
      "{} of job {} did not turn up within {:g} s (--start-timeout). Do all machines share {} (--meet-in)?", who,
      terms_.job, terms_.limit / 1.0s, terms_.folder);
}

void FolderMeeting::pause(const std::function<std::string()>& who) {
  if (terms_.is_interrupted()) throw std::runtime_error("interrupted while waiting for the job to start");
  if (Clock::now() - began_ > kSayWaitingAfter && !std::exchange(said_waiting_, true))
    spdlog::warn("waiting for {}, in {}", who(), folder_.path());
  std::this_thread::sleep_for(kPollEvery);
}

}  // namespace ferry
