// The supervisor's first half: bringing nodes up.
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "agent/notices.h"
#include "base/config/other_launchers.h"
#include "base/sys/background.h"
#include "base/sys/programs.h"
#include "inspect/profile.h"
#include "launcher/limits.h"
#include "launcher/supervisor.h"
#include "launcher/writable_folder.h"
#include "memory/node/welcome.h"
#include "memory/pages/cores.h"
#include "memory/pages/pages.h"
#include "net/socket.h"

namespace ferry {
namespace {

constexpr Duration kRetryDelay = 5s;     // After an agent could not be started again.
constexpr Duration kLongestStep = 1s;    // A longer one means that this launcher was suspended.
constexpr Incarnation kNeverStarted{2};  // Those of agents are odd.
constexpr char kNothingToRejoin[] = "the job has ended, so there is nothing to rejoin";

AgentConfig common_config(const Plan& plan, const JobStore& store) {
  AgentConfig config{.job = plan.job, .secret = store.secret(), .machine = plan.machine, .store = store.endpoint()};
  config.listen.address = store.agents_address();
  config.zone = plan.zone;
  config.node_of = plan.nodes_of_ranks();
  config.has_ranks = !plan.rejoin;
  return config;
}

// So that a long job does not run in vain. Gives a path that holds wherever the ranks go.
std::string prepare_profile(const std::string& folder) {
  if (const std::error_code error = make_writable_folder(folder))
    throw std::invalid_argument(
        fmt::format("cannot keep a profile in {}: {}; FERRY_PROFILE can name another folder", folder, error.message()));
  return std::filesystem::absolute(folder);
}

// Otherwise OpenMP and BLAS start a thread for each core in every rank, and those spin while they wait for each other.
// The launcher may have threads, so its own environment stays as it is.
std::vector<std::string> environment_of_ranks(const Plan& plan) {
  const std::uint32_t ranks = plan.nodes * plan.ranks_per_node;
  const std::uint32_t cores = usable_cores();
  std::vector<std::string> additions;
  if (!plan.settings.profile.empty()) additions.push_back("FERRY_PROFILE=" + prepare_profile(plan.settings.profile));
  if ((ranks < 2 && cores == cores_of_affinity()) || std::getenv("OMP_NUM_THREADS")) return additions;
  const std::string share = fmt::format("OMP_NUM_THREADS={}", std::max(cores / ranks, 1U));
  spdlog::info("ranks get {}, their share of this machine's cores", share);
  additions.push_back(share);
  return additions;
}

}  // namespace

std::string Plan::shape() const {
  return fmt::format("--nodes {} --ranks-per-node {}{}{}{} (ferry " VERSION ", protocol {})", nodes, ranks_per_node,
                     survive ? " --survive" : "", zone.empty() ? "" : " and a --zone",
                     encrypts() ? "" : " and FERRY_ENCRYPT=off", kProtocolVersion & 0xffff);
}

std::vector<std::uint32_t> Plan::nodes_of_ranks() const {
  std::vector<std::uint32_t> all(all_ranks());
  for (std::uint32_t rank = 0; rank < all.size(); ++rank) all[rank] = raw(node_of(Rank{rank}));
  return all;
}

int launch(Plan plan) {
  if (!plan.meets_others())
    refuse_to_be_one_of_several(
        plan.settings,
        "For one job, start one copy on each machine: with srun --ntasks-per-node=1, or else with --meet-in or --etcd");
  const Command rank_command{.path = plan.program.empty() ? "" : find_program(plan.program[0]),
                             .arguments = plan.program,
                             .additions = environment_of_ranks(plan)};
  if (!plan.program.empty() && rank_command.path.empty()) {
    spdlog::error("cannot run {}: there is no such executable program", plan.program[0]);
    return 127;
  }
  const std::string agent = plan.settings.agent.empty() ? beside_this_program("ferry-agent") : plan.settings.agent;
  const std::string agent_path = find_program(agent);
  if (agent_path.empty()) throw std::runtime_error("cannot find " + agent + "; FERRY_AGENT can say where the agent is");
  secure_limits(plan);
  if (plan.meets_others() && plan.encrypts()) Tls::prepare();

  if (!plan.meets_others()) plan.job = fmt::format("local-{}", getpid());
  if (plan.all_nodes() == 1) spdlog::warn("this job has one node, so its memory has no mirror");

  Signals signals;
  Janitor janitor(plan.pid_file);
  try {
    RankOutput output(plan.output, signals);
    Arrival arrival(plan, [&] { return signals.stop_request() != 0; });
    while (true) {
      arrival.find_way();
      try {
        Supervisor supervisor(plan, arrival, rank_command, agent_path, signals, janitor, output);
        const int status = supervisor.run();
        supervisor.show_profile();
        return output.finish(status);
      } catch (const Meeting::StartOver&) {
        continue;
      } catch (const std::runtime_error&) {
        if (!arrival.has_job_gone()) throw;
        if (!plan.may_grow()) throw std::runtime_error(kNothingToRejoin);
      }
    }
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
    return signals.stop_request() ? 128 + signals.stop_request() : 1;
  }
}

Supervisor::Supervisor(const Plan& plan, Arrival& arrival, Command rank_command, std::string agent_path,
                       Signals& signals, Janitor& janitor, RankOutput& output)
    : plan_(plan),
      arrival_(arrival),
      rank_command_(std::move(rank_command)),
      agent_path_(std::move(agent_path)),
      signals_(signals),
      janitor_(janitor),
      output_(output),
      store_(plan, janitor.scratch(), arrival.terms()),
      config_(common_config(plan, store_)),
      secret_(store_.secret(), plan.job, plan.encrypts()),
      view_(config_.node_of),
      farewells_(plan),
      outcome_(plan, farewells_),
      no_input_(or_throw(open("/dev/null", O_RDONLY | O_CLOEXEC), "cannot open /dev/null")) {
  if (plan.survive && plan.all_nodes() == 1)
    spdlog::warn("this job has one node, so its memory has one copy; it can outlive ranks, but not that node");
}

// One machine prints it: that of the first rank that is left, or of the very first.
void Supervisor::show_profile() const try {
  if (plan_.settings.profile.empty() || !view_.started()) return;
  const std::filesystem::path folder = profile::folder_of_run(plan_.settings.profile, plan_.job, run_of(view_));
  std::uint32_t first = 0;
  while (first < plan_.all_ranks() && view_.failed_at(Rank{first}) != 0) ++first;
  if (plan_.machine_of(Rank{first % plan_.all_ranks()}) == plan_.machine) return inspect::show_profile(folder, stderr);
  if (ending_ && exists(folder)) spdlog::warn("for the profile, run: ferry profile {}", folder.string());
} catch (const std::exception& error) {
  spdlog::warn("{}", error.what());
}

// If a node has never joined, the empty agent would pass for the one with the ranks. Otherwise these events are void,
// as they always are unless the operator has named the machine. They are unlike those of any earlier launcher, so once
// they have landed the view is no older than this one.
void Supervisor::ask_for_place() {
  for (std::uint32_t i = 0; i < plan_.nodes; ++i) {
    const NodeId id{raw(plan_.first_node()) + i};
    store_.append({.kind = EventKind::agent_exited,
                   .incarnation = load<Incarnation>(random_nonce().data()),
                   .subject = plan_.has_number ? id : kNoNode,
                   .subject_incarnation = kNeverStarted});
  }
  spdlog::info("looking for earlier agents of this machine");
}

// An agent joins only once the log has the end of the one before it. If that one's launcher has died too, it is for
// --rejoin to report it. A claim is void until then, so a machine that still has ranks keeps its launcher.
void Supervisor::seek_place() try {
  if (store_.has_place() || ending_) return;
  if (is_finished() || arrival_.has_job_gone()) {
    store_.on_end();
    if (!is_finished() && plan_.may_grow()) throw Meeting::StartOver();
    return end_here(1, kNothingToRejoin);
  }
  if (!store_.is_settled()) return;
  if (!rejoining_ && view_.wants_ranks() && !plan_.program.empty())
    if (const std::string objection = arrival_.objection_to_program(begin_fingerprint_of(plan_.program));
        !objection.empty())
      return end_here(1, objection + "; it goes on without this machine");
  const std::uint32_t term = view_.node(plan_.first_node()).term;
  if (!rejoining_)
    rejoining_ = {{.kind = EventKind::claim,
                   .incarnation = load<Incarnation>(random_nonce().data()),
                   .subject = plan_.first_node(),
                   .epoch = term,
                   .status = std::int32_t(plan_.nodes)}};
  if (term != rejoining_->claim.epoch) {  // on_claim has seen whose claim that was.
    store_.take_place(term);
    return start_all();
  }
  if (!store_.roster().is_live(plan_.machine, view_)) return store_.append(rejoining_->claim);
  for (NodeId id = plan_.first_node(); plan_.is_here(id); id = NodeId{raw(id) + 1}) {
    const Predecessor::Fate fate = rejoining_->predecessors[id].call(view_, id, secret_);
    if (!plan_.has_number && fate != Predecessor::Fate::gone) {  // Nobody has said that this machine has gone.
      if (fate == Predecessor::Fate::unknown && Clock::now() - rejoining_->since < plan_.settings.lease) continue;
      throw Meeting::StartOver();
    }
    if (fate == Predecessor::Fate::alive)
      return end_here(
          1, fmt::format("node {} is still running, so machine {} cannot rejoin until its launcher has ended", raw(id),
                         plan_.machine));
    if (fate != Predecessor::Fate::unknown)
      store_.append({.kind = EventKind::agent_exited,
                     .subject = id,
                     .subject_incarnation = view_.node(id).incarnation,
                     .status = fate == Predecessor::Fate::gone ? 0 : kUnlessNeeded});
  }
} catch (const Meeting::StartOver&) {
  throw;
} catch (const std::exception& error) {
  abort_job(1, error.what(), {.rank = kNoRank});
}

// No node of this machine is live, and no agent that this launcher has started can join any more.
void Supervisor::on_claim(const Event& claim) {
  if (rejoining_ ? claim == rejoining_->claim : !store_.has_place()) return;
  const std::string news = fmt::format("another launcher has rejoined as machine {}", plan_.machine);
  if (!store_.has_place() && !plan_.has_number && !ending_) throw Meeting::StartOver();
  if (!store_.has_place()) return end_here(1, news);
  if (!std::exchange(is_replaced_, true)) spdlog::warn("{}; this one starts no more agents", news);
  for (Node& node : nodes_)
    if (!node.lost_at) node.lost_at = Clock::now(), node.signal(SIGKILL);
  if (Usher* usher = arrival_.usher()) usher->give_up_place();
}

// A launcher that stays only to keep the log needs no number for that. If nothing else has the log, it hands that on.
void Supervisor::tend_badge() {
  Usher* usher = arrival_.usher();
  if (!usher || !store_.has_place()) return;
  if (!is_finished() && usher->is_left_behind()) {
    aborted_ = is_log_gone_ = true;
    store_.on_end();
    end_here(1, "the job's log has been removed, so it has ended without this machine");
  }
  if (is_finished()) return usher->on_end_of_job();
  const bool is_idle = nodes_.empty() && restarts_.empty(), has_one_keeper = plan_.settings.keepers == "one";
  if (is_idle && has_one_keeper && store_.own() && store_.own()->is_kept_here() && view_.started() && !ending_ &&
      store_.is_settled() && !store_.roster().is_leaving(plan_.machine) && !is_replaced_)
    store_.announce(Intent::leaves);
  const std::set<std::uint32_t> dropouts = usher->tend(view_, is_idle && !has_one_keeper);
  if (!dropouts.empty()) pass_over_absent_machines();  // Machine 0 may have gone before it did.
  for (const std::uint32_t machine : dropouts)
    for (std::uint32_t node = machine * plan_.nodes; node < (machine + 1) * plan_.nodes; ++node)
      store_.append({.kind = EventKind::agent_exited, .subject = NodeId{node}, .subject_incarnation = kNeverStarted});
}

// Nothing is reaped meanwhile, so a node's process group exists even if its agent has died already.
void Supervisor::start_all() {
  arrival_.on_place();
  for (std::uint32_t i = 0; i < plan_.nodes && !signals_.stop_request(); ++i) {
    const NodeId id{raw(plan_.first_node()) + i};
    Node& node = start_agent(id);
    for (std::uint32_t local_rank = 0; local_rank < plan_.ranks_per_node && !plan_.rejoin; ++local_rank) {
      const Rank rank{raw(plan_.first_rank(node.id())) + local_rank};
      const Fd input = rank == Rank{0} ? forward_standard_input() : Fd();
      if (input) input_pipe_ = pipe_at(fmt::format("/proc/self/fd/{}", input.get()));
      node.rank_starts.allow(rank, Clock::now());
      start_rank(node, rank, input ? input : no_input_);
    }
    node.finish_starting();
  }
  config_.has_ranks = false;
  oom_points_ = make_last_victim();  // Only here, since ranks would inherit it.
  write_pid_file();
}

pid_t Supervisor::start_rank(Node& node, Rank rank, const Fd& input) {
  Command command = rank_command_;
  const auto [out, errors] = view_.wants_ranks() ? output_.streams_of_newcomer(rank) : output_.streams_of(rank);
  command.descriptors = {{input.get(), STDIN_FILENO}};
  if (out) command.descriptors.emplace_back(out.get(), STDOUT_FILENO);
  if (errors) command.descriptors.emplace_back(errors.get(), STDERR_FILENO);
  if (store_.own() && store_.own()->etcd()) command.most_threads = threads_beside_a_member();
  const bool is_heir = view_.wants_ranks() && view_.has_no_rank_left();  // It computes nothing, so needs no input.
  if (plan_.survive && !is_heir) command.additions.push_back(entry_watch_.setting(view_.wants_ranks()));
  const pid_t pid = node.start_rank(rank, std::move(command));
  owners_[pid] = &node;
  entry_watch_.on_start(rank, pid);
  pid_records_[node.id()]["ranks"][view_.layout().local_rank(rank)] = pid;
  return pid;
}

// One event for each row of them.
void Supervisor::pass_over_absent_machines() {
  const std::set<std::uint32_t>& founders = arrival_.founders().machines;
  for (const std::uint32_t founder : founders) {
    const auto next = founders.upper_bound(founder);
    const std::uint32_t absent = (next == founders.end() ? plan_.machines : *next) - founder - 1;
    if (absent > 0)
      store_.append({.kind = EventKind::pass_over,
                     .subject = NodeId{(founder + 1) * plan_.nodes},
                     .status = std::int32_t(absent * plan_.nodes)});
  }
}

Node& Supervisor::start_agent(NodeId id) {
  config_.node = raw(id);
  config_.incarnation = raw(first_incarnation_of(store_.term())) |
                        load<std::uint64_t>(random_nonce().data()) >> (64 - kBitsBelowTerm) | 1;
  incarnations_.insert(Incarnation{config_.incarnation});
  config_.listen.port = plan_.settings.port ? plan_.settings.port + raw(id) - raw(plan_.first_node()) : 0;
  Node& node = nodes_.emplace_back(config_, agent_path_, no_input_.get(), janitor_);
  owners_[node.group()] = &node;
  pid_records_[id] = {{"node", raw(id)},
                      {"group", node.group()},
                      {"agent", node.group()},
                      {"port", 0},
                      {"ranks", nlohmann::json::array()}};
  return node;
}

void Supervisor::restart_agents() {
  if (ending_ || warning_ || is_replaced_ || is_finished()) restarts_.clear();
  bool restarted = false;
  for (const auto& [node, due] : std::exchange(restarts_, {})) {
    if (Clock::now() < due) {
      restarts_[node] = due;
      continue;
    }
    if (is_program(agent_path_) && digest_of_file(agent_path_) != agent_version_) {
      spdlog::error("not starting node {} again: another version of {} has been installed", raw(node), agent_path_);
      continue;
    }
    try {
      spdlog::warn("starting an empty agent for node {}", raw(node));
      start_agent(node).finish_starting();
      restarted = true;
    } catch (const std::system_error& error) {
      spdlog::warn("{}; the job goes on without it for now", error.what());
      restarts_[node] = Clock::now() + kRetryDelay;
    }
  }
  if (restarted) write_pid_file();
}

// An agent's join may reach the log after the report of its death, which was then void.
void Supervisor::on_join(const Event& join) {
  pid_file_is_stale_ |= plan_.is_here(join.author);
  const auto runs = [&](const Node& node) { return node.incarnation() == join.incarnation && node.has_agent(); };
  if (incarnations_.contains(join.incarnation) && std::ranges::none_of(nodes_, runs) && !is_finished())
    store_.append({.kind = EventKind::agent_exited, .subject = join.author, .subject_incarnation = join.incarnation});
}

// Nobody expels a node that has never joined, so the job would wait for it for ever.
void Supervisor::check_arrivals() {
  const auto is_joining = [&](const Node& node) {
    return node.has_agent() && !node.lost_at && view_.node(node.id()).incarnation != node.incarnation();
  };
  if (pid_file_is_stale_ && (view_.started() || std::ranges::none_of(nodes_, is_joining))) write_pid_file();
  const Instant now = Clock::now();
  waited_ += std::min<Duration>(now - std::exchange(waited_until_, now), kLongestStep);
  if ((view_.started() && store_.has_place()) || waited_ < plan_.start_timeout) return;
  if (plan_.rejoin)
    return end_here(
        1, fmt::format("this machine could not rejoin the job within {:g} s (--start-timeout){}",
                       plan_.start_timeout / 1.0s,
                       rejoining_ && !store_.has_place()
                           ? "; if its earlier nodes are switched off for good, name them to ferry drain --gone"
                           : ""));
  NodeId absent{0};
  while (view_.node(absent).state != NodeState::absent) absent = NodeId{raw(absent) + 1};
  const std::string hint = fmt::format(
      ". Machine {} has the address {}; if the others cannot reach that, choose an IPv4 network with --interface",
      plan_.machine, address_text(config_.listen.address));
  abort_job(1,
            fmt::format("node {}, on machine {}, did not join within {:g} s (--start-timeout){}", raw(absent),
                        raw(absent) / plan_.nodes, plan_.start_timeout / 1.0s, plan_.meets_others() ? hint : ""),
            {.subject = absent, .epoch = kUnlessStarted});
}

// Its disk may hang, so a thread writes it, and what changes meanwhile is left for a later step.
void Supervisor::write_pid_file() {
  pid_file_is_stale_ = pid_file_write_.valid() && pid_file_write_.wait_for(0s) == std::future_status::timeout;
  if (pid_file_is_stale_ || plan_.pid_file.empty() || !store_.has_place()) return;
  for (const Node& node : nodes_)
    if (view_.is_live(node.id(), node.incarnation()) && pid_records_[node.id()]["agent"] == node.group())
      pid_records_[node.id()]["port"] = view_.node(node.id()).endpoint.port;
  nlohmann::json records = nlohmann::json::array();
  for (const auto& [id, record] : pid_records_) records.push_back(record);

  // Another user may be able to write to the folder, so the draft must be a new file, and never a link.
  const std::string draft = janitor_.pid_file_draft();
  const std::string text = nlohmann::json{{"launcher", janitor_.mark()}, {"nodes", records}}.dump() + '\n';
  pid_file_write_ = in_background([draft, text, path = plan_.pid_file] {
    unlink(draft.c_str());
    const Fd file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
    if (!file || write(file.get(), text.data(), text.size()) != std::ssize(text) ||
        std::rename(draft.c_str(), path.c_str()) != 0)
      spdlog::warn("cannot write {}: {}", path, std::strerror(errno));
  });
  pid_file_write_.wait_for(100ms);  // On a sound disk, the file is there before the job goes on.
}

}  // namespace ferry
