#include "agent/agent.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <set>

#include "agent/notices.h"
#include "memory/node/liveness_lock.h"
#include "memory/node/surplus.h"
#include "memory/pages/cores.h"
#include "memory/pages/process_limits.h"
#include "net/descriptor_refusals.h"
#include "store/embedded.h"

namespace ferry {
namespace {

std::uint32_t kernel_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return std::hash<std::string>{}(boot_id);
}

// Nodes are numbered from 0, each has a rank, and this is one of them.
bool has_sound_layout(const AgentConfig& config) {
  const std::set<std::uint32_t> nodes(config.node_of.begin(), config.node_of.end());
  return config.node < nodes.size() && *nodes.rbegin() == nodes.size() - 1;
}

}  // namespace

Agent::Agent(const AgentConfig& config, const Settings& settings, const Secret& secret, const View& view,
             NodeFile& file, Lifeline& lifeline, Fd rank_listener, const Standby* standby)
    : Worker(file, secret, {NodeId{config.node}, NodeHeader::kConductor, Incarnation{config.incarnation}}),
      config_(config),
      settings_(settings),
      secret_(secret),
      file_(file),
      lifeline_(lifeline),
      standby_(standby),
      slack_(working_memory() == kNoLimit ? 0 : working_memory() / 4, file.memory().header().short_of_memory),
      acceptor_(poller_, secret, config.listen, std::bind_front(&Agent::on_connection, this)),
      log_(connect_to_log(config.store, secret,
                          {[this](std::span<const Event> events) {
                             post([this, copy = std::vector(events.begin(), events.end())] { on_events(copy); });
                           },
                           [this](Instant asked) { post([this, asked] { on_confirmed(asked); }); },
                           [&file] { file.memory().header().damaged_log_records += 1; }},
                          0, name_.node)),
      conductor_(file.memory(), file.heap(), *this, view, join_event()),
      datagrams_(poller_, secret, name_, acceptor_.endpoint(), conductor_.view(),
                 [this](NodeId from, const Message& message) { conductor_.on_message(from, message, {}); }),
      rank_listener_(poller_, std::move(rank_listener), file.memory(), view.layout(),
                     std::bind_front(&Agent::ask_for_seat, this), std::bind_front(&Agent::on_rank_exit, this),
                     std::bind_front(&Agent::dial_for, this)),
      orphan_detector_(name_.node, config.store, join_event().rules, conductor_.view(), *this, tethers_,
                       settings.longest_wait) {
  poller_.add(lifeline_.fd(), on_lifeline_);
  file.memory().header().clock_may_stop = settings.trust_clock == Switch::off;
  file.memory().header().machine_may_freeze = settings.trust_clock != Switch::on;
  file.memory().header().keeps_roles = !settings.shed;
  for (std::uint32_t rank = 0; rank < file.memory().shape().local_ranks; ++rank)  // Until it has said its own.
    file.memory().local_rank(rank).longest_stop = settings.timeout + settings.longest_wait;
  publish_agent_info(file.memory(), config.job, secret, settings.lease);
  if (!datagrams_.is_open())
    spdlog::warn("cannot use UDP port {}, so a full link may cause needless failovers", acceptor_.endpoint().port);
}

// A rank that outlives its agent must not wait for it.
Agent::~Agent() { file_.memory().header().expelled = true; }

Event Agent::join_event() const {
  return {
      .kind = EventKind::join,
      .author = name_.node,
      .incarnation = name_.incarnation,
      .endpoint = acceptor_.endpoint(),
      .machine = config_.machine,
      .kernel = kernel_id(),
      .cores = usable_cores(),
      .rules = {settings_.lanes, settings_.mirror_width, settings_.lease, settings_.expel, !settings_.lease_was_given},
      .zone = config_.zone.empty() ? Zone{} : Zone::named(config_.zone)};
}

int Agent::run() {
  read_lifeline();
  for (;;) {
    const Instant now = Clock::now();
    slack_.refill();
    if (take_descriptor_refusal()) conductor_.on_descriptor_refused();
    if (conductor_.is_in_job() && shown_version_ != conductor_.view().version()) show_view();  // Another agent's news.
    conductor_.poll(now);
    if (!ranks_descriptors_.empty()) let_ranks_in(now);
    const bool has_chores = file_.share_machine(now) || owes_memory(file_.memory());
    if (conductor_.take_roll_call() || has_chores)
      for (const auto& lane : lanes_) lane->ring();
    transport_->flush();
    acceptor_.tidy(now);
    dialler_.tidy(now);
    rank_listener_.tidy(now);
    absences_.poll(now);
    stopped_ranks_.poll(now);
    if (const auto status = exit_status(now)) {
      end_lanes(*status);
      return *status;
    }
    const Instant look_at = conductor_.is_expelled() ? leave_at_ : orphan_detector_.next_poll();
    const Instant due = std::min(
        {conductor_.next_poll(), rank_listener_.next_poll(), absences_.next_poll(), file_.next_share(), look_at});
    round_polling_.wait(due, [&] { sleep_until(due); });
  }
}

// A rank pushes and then reads `asleep`; we set it and then look for work. One of us sees the other.
void Agent::sleep_until(Instant due) {
  inbox_.asleep = 1;
  const bool wants_shard = file_.memory().header().wanted_shard != ShardId{};
  const bool has_work = conductor_.is_in_job() && (inbox_.ops.has_ops() || wants_shard);
  const Duration limit = has_work ? Duration{} : due == kNever ? 1h : due - Clock::now();
  poller_.wait(limit, [this] { inbox_.asleep.store(0, std::memory_order_relaxed); });
}

void Agent::send(NodeId to, const Message& message, Bytes payload) {
  if (message.handling().is_datagram)
    datagrams_.send(to, message);
  else
    Worker::send(to, message, payload);
}

void Agent::on_events(const std::vector<Event>& events) {
  conductor_.on_events(events);
  show_view();
}

void Agent::show_view() {
  const View& view = conductor_.view();
  post_view(file_.memory(), view);
  if (!config_.supervised && view.is_live(name_.node, name_.incarnation) && !told_of_joining_) {
    told_of_joining_ = true;
    lifeline_.write({{"store", config_.store}});
  }
  if (!conductor_.is_in_job() || shown_version_ == view.version()) return;
  shown_version_ = view.version();
  spdlog::debug("view {}: {} failures, {} shards at risk", view.version(), view.failures(),
                file_.memory().header().shards_at_risk.get());
  transport_->on_view(view);
  const auto copy = std::make_shared<const View>(view);
  if (lanes_.empty()) return start_lanes(copy);
  for (const auto& lane : lanes_) lane->show(copy);
}

void Agent::on_confirmed(Instant asked) {
  orphan_detector_.on_store_answered();
  conductor_.on_confirmed(asked);
}

void Agent::start_lanes(const std::shared_ptr<const View>& view) {
  std::vector<int> descriptors{file_.fd(), doorbell()};
  std::vector<Crew::Job*> jobs;
  for (std::uint32_t lane = 0; lane < view->rules().lanes; ++lane) {
    lanes_.push_back(
        std::make_unique<LaneShell>(file_, secret_, AgentName{name_.node, lane, name_.incarnation}, *log_, view));
    descriptors.push_back(lanes_.back()->doorbell());
    jobs.push_back(lanes_.back().get());
  }
  NodeHeader& header = file_.memory().header();
  header.pace.ranks_have_cores = header.shape.local_ranks <= header.cores;
  crew_.emplace(jobs, Crew::Options{.spin = settings_.spin, .cores = header.cores}, header.pace);
  acceptor_.start(name_.node, name_.incarnation);
  ranks_descriptors_ = std::move(descriptors);
  spdlog::info("serving with {} lanes on port {}", lanes_.size(), acceptor_.endpoint().port);
}

// Ranks wait until this agent would see the end of each partner that answers. So however soon after a barrier two
// holders are killed, nobody takes them for cut off.
void Agent::let_ranks_in(Instant now) {
  const std::vector<NodeId> silent = conductor_.silent_partners(now);
  const auto is_awaited = [&](NodeId node) {
    return !exit_watch_.has_dialled(node) && !std::ranges::count(silent, node);
  };
  if (!conductor_.is_in_job() || std::ranges::any_of(conductor_.partners(), is_awaited)) return;
  rank_listener_.open(std::exchange(ranks_descriptors_, {}));
}

// A lane that is stuck cannot be joined, and may wake at any time. So the process ends around it, as if it were killed.
void Agent::end_lanes(int status) {
  if (crew_ && !crew_->stop(2s)) {
    spdlog::warn("a lane is stuck, and the agent ends without it");
    file_.memory().header().expelled = true;
    std::quick_exit(status);
  }
  crew_.reset();
  lanes_.clear();
}

void Agent::on_connection(Fd socket, const Hello& hello) {
  if (hello.to.channel == Tethers::kChannel && standby_) standby_->share_tether(hello.from.node, socket);
  if (hello.to.channel == Tethers::kChannel) return tethers_.adopt(hello.from.node, std::move(socket));
  if (hello.to.channel == ExitWatch::kChannel) return exit_watch_.adopt(hello.from.node, std::move(socket));
  if (hello.to.channel == NodeHeader::kConductor) return transport_->adopt(std::move(socket), hello);
  if (hello.to.channel < lanes_.size()) lanes_[hello.to.channel]->adopt(std::move(socket), hello);
}

SeatAnswer Agent::ask_for_seat(std::uint32_t local_rank) try {
  file_.take_least_memory();
  const SeatAnswer answer = conductor_.ask_for_seat(local_rank);
  if (answer == SeatAnswer::refused) spdlog::warn("refused a rank that came twice");
  return answer;
} catch (const std::runtime_error& error) {
  spdlog::error("refused a rank: {}", error.what());
  return SeatAnswer::refused;
}

void Agent::on_rank_exit(std::uint32_t local_rank) {
  conductor_.on_rank_exit(local_rank);
  for (const auto& lane : lanes_) lane->ring();
}

// The answer is for the process that asks, and not for the next one in its seat.
void Agent::dial_for(Rank rank, DialRequest request) {
  const LocalRank* seat = &file_.memory().local_rank(conductor_.view().layout().local_rank(rank));
  const auto answer = [=, this, asker = seat->reuses.load()](Fd socket, const auto& key) {
    if (!seat->exited && seat->reuses == asker) rank_listener_.answer(rank, request, socket, key);
  };
  if (!conductor_.view().is_live(request.node) || request.lane >= lanes_.size()) return answer({}, std::nullopt);
  const NodeInfo& node = conductor_.view().node(request.node);
  dialler_.dial(node.endpoint, {name_.node, request.lane, name_.incarnation},
                {request.node, request.lane, node.incarnation}, rank, answer);
}

void Agent::read_lifeline() {
  if (lifeline_.is_cut()) return;
  while (const auto line = lifeline_.read(false)) {
    if (line->contains("started"))
      rank_listener_.report_start(Rank{line->at("started").get<std::uint32_t>()}, line->at("pid").get<pid_t>());
    if (line->contains("exited")) rank_listener_.report_exit(Rank{line->at("exited").get<std::uint32_t>()});
    if (line->contains("expected"))
      conductor_.expect_rank(Rank{line->at("rank").get<std::uint32_t>()}, line->at("expected").get<bool>());
  }
  if (!lifeline_.is_cut()) return;
  poller_.remove(lifeline_.fd());
  if (!config_.supervised) rank_listener_.expect_no_more();
}

std::optional<int> Agent::exit_status(Instant now) {
  if (conductor_.is_expelled()) {
    if (leave_at_ == kNever) {
      spdlog::warn("the job has gone on without this node");
      end_lanes(kExpelledStatus);
      leave_at_ = now + 200ms;  // Time for our last word to reach the store.
    }
    return now >= leave_at_ ? std::optional(kExpelledStatus) : std::nullopt;
  }
  if (conductor_.view().over()) return rank_listener_.send_away(), 0;
  const bool ranks_have_gone = file_.memory().header().have_ranks_gone();
  const bool abandoned = config_.supervised ? lifeline_.is_cut() : orphan_detector_.has_job_ended(now, ranks_have_gone);
  return abandoned ? std::optional(1) : std::nullopt;
}

Secret prepare_secret(const AgentConfig& config, const Settings& settings) {
  if (settings.encrypts() && config.listen.address != kLoopback) Tls::prepare_with_new_handler();
  return {config.secret, config.job, settings.encrypts()};
}

int run_agent(AgentConfig config, const Settings& settings, Lifeline& lifeline, Fd rank_listener, Standby* standby) {
  if (!has_sound_layout(config)) throw std::runtime_error("its configuration names a node without ranks");
  const Secret secret = prepare_secret(config, settings);
  std::unique_ptr<LogServer> store;
  if (config.store.port == 0) {
    store = standby ? standby->serve(secret)
                    : std::make_unique<LogServer>(Endpoint{config.listen.address}, secret, make_memory_log);
    config.store = store->endpoint();
  }
  const View view(config.node_of);
  NodeFile file(NodeId{config.node}, view.layout(), settings);
  if (config.has_ranks) file.take_least_memory();
  if (config.supervised) lifeline.hand_over(LivenessLock::lock(file.fd()));
  Agent agent(config, settings, secret, view, file, lifeline, std::move(rank_listener), standby);
  return agent.run();
}

}  // namespace ferry
