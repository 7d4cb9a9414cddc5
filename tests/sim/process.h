// One rank. The library's own functions choose its routes. It tells the model all that it issues and gets back.
#pragma once

#include <set>

#include "memory/node/cache.h"
#include "memory/shard/local_path.h"
#include "memory/shard/mirror_path.h"
#include "sim/agent.h"
#include "sim/order.h"
#include "sim/task.h"

namespace ferry::sim {

struct Outcome {
  RankSet present, holders;
  std::uint32_t refusal, warning, failures;
  Seal seal;
  std::uint64_t stamp;
  bool operator==(const Outcome&) const = default;
};

class Process : public Actor {
 public:
  // What a rank can run in place of orders. See library/threads.h.
  class Program {
   public:
    virtual Time step() = 0;                     // Returns when the next one is due.
    virtual void wake(const void* address) = 0;  // Those who sleep on that word.
    virtual void on_death() = 0;
    virtual bool has_ended() const = 0;
    virtual std::string what_it_waits_for() const = 0;

   protected:
    ~Program() = default;
  };

  Process(Agent& agent, Rank rank, Rank writer, Model& model);
  Agent& agent() const { return agent_; }
  Program* program = nullptr;

  void give(const Order& order);
  void on_done() { waiting_ ? wake_at(world_.now() + world_.random.up_to(agent_.around.config.reaction)) : void(); }
  bool is_idle() const { return program ? program->has_ended() : program_.empty() && is_fenced(); }
  std::string what_it_waits_for() const;

  // The bytes of a write without a log.
  struct Claim {
    ShardId shard;
    ByteRange range;
  };
  std::optional<Claim> claim;  // Of the one that it is in the middle of.
  // Whether it is in a collective, or else all its ops need such bytes or may have to follow a write that does.
  bool waits_only_for_ranks(const std::vector<Claim>& claims) const;

  const Rank rank;
  const Rank writer;  // Its name in the model, which is its rank unless it is a newcomer.
  const std::uint32_t local_rank;
  RankAdmission admission;
  std::function<void(Point)> on_point = [](Point) {};
  std::map<RankSet, std::vector<Outcome>> outcomes;  // By team, in order.
  std::map<RankSet, std::size_t> rounds_entered;
  std::function<void(RankSet team, const Outcome&)> on_outcome;
  std::uint64_t direct_reads = 0, direct_writes = 0, mirror_reads = 0, cache_hits = 0, lapsed_tickets = 0;
  std::uint64_t pools_checked = 0, tasks_repeated = 0, tasks_given_back = 0;
  std::uint64_t mixed_in_repairs = 0, mixed_in_moves = 0, any_lane_reads = 0, right_guesses = 0, wrong_guesses = 0;
  bool guesses = false;  // Its unsealed gets guess what it last fetched. Odd ranks' mixed gets always guess zeros.

  struct Allocation {
    Segment segment;
    RankSet holders;
    std::uint32_t failures = 0;
    std::uint64_t sealing = 0;  // 0 while it is not sealed.
    Seal seal;
    bool is_firm = false;
  };
  const std::map<SegmentId, Allocation>& allocations() const { return allocations_; }
  std::map<std::uint64_t, std::map<SegmentId, Allocation>> records;  // Those with which it entered each door's round.
  void adopt(const std::map<SegmentId, Allocation>& record) { allocations_ = record; }
  void note_ended(RankSet writers) { reported_ |= writers; }

 private:
  // An op of this local rank, and what it stands for.
  struct Slot {
    Op* op = nullptr;
    bool busy = false, relayed_write = false, stray = false;
    Write* write = nullptr;
    WordHistory::Operation* mixed = nullptr;
    std::optional<Read> read;
    std::optional<CacheKey> line;
    GetTicket ticket{};
    std::vector<std::byte> guess;
  };
  struct Pause : std::suspend_always {
    Process& process;
    void await_suspend(std::coroutine_handle<> at) const { process.resume_at_ = at; }
  };

  std::map<ShardId, Words> last_fetched_;  // For guesses, even if it was of another segment.

  // process.cpp
  void step() override { program ? wake_at(program->step()) : resume_at_.resume(); }
  Pause sleep(Duration duration);
  Pause wait(Time until = kForever);
  Pause reach(Point point);
  Task run();
  Task execute(Order order);
  Task fence();
  Slot* free_slot();
  Place usable_staging();
  Slot& prepare(ShardId shard, const Action& action);
  MutableBytes payload_of(const Slot& slot) const;
  void relay(Slot& slot);
  void guess(Slot& get, Bytes bytes);
  void reap();
  bool is_proved(Slot& slot);
  void ring(ShardId shard) { agent_.thread(lane_of(shard, memory_.header().lanes)).ring(); }
  void complete(Slot& slot);
  bool is_lost(const Op& op) const;
  bool is_fenced() const { return std::ranges::none_of(slots_, &Slot::busy); }
  Instant now() const { return agent_.machine().watch.read(world_.now()); }

  // process_transfers.cpp
  Task write(Order order);
  Task send(Slot& slot, bool relayed);
  Task write_directly(LocalPath path, Slot& slot, bool& done);
  Task seal(Allocation* allocation, bool firmly);
  Task unseal(Allocation* allocation);
  Task get(Order order, std::uint64_t sealing, Seal seal, bool is_firm);
  Task read_mirror(MirrorPath path, Order order, std::optional<Words>& found);
  Task read_directly(LocalPath path, Order order, bool sealed, Seal seal, std::optional<Words>& found);
  Task access(Order order);
  void stray(const Order& order);
  Slot& prepare(const Order& order, const Write& write);
  bool has_relayed_writes(ShardId shard) const;

  // process_mixing.cpp
  Task mix(Order order);
  Task chase(Order order, RankSet holders);
  Task send_as_stretch(WordHistory::Operation& put, Bytes data);
  Task send_as_batch(Part part, Action list, Bytes payload);
  bool get_mixed_from_any_lane(WordHistory::Operation& get, Bytes runs);
  Task get_mixed_directly(WordHistory::Operation& get, Bytes runs, bool& done);
  Task apply_mixed(Action action, Bytes payload, std::byte* base);
  void end_mixed(const Slot& slot);

  // process_collectives.cpp
  Task agree(RankSet team, RankSet holders, std::uint32_t refusal, std::size_t padding = 0,
             Combine combine = Combine::bitwise_or);
  Task allocate(Segment segment);
  Task release(Segment segment);
  Task manage(Segment segment, Verb verb, ferry_status& status);

  Agent& agent_;
  World& world_;
  const NodeMemory memory_;
  Model& model_;
  Cache cache_;
  const RankSet everybody_;

  std::deque<Order> program_;
  std::array<Slot, kOpsPerRank> slots_;
  std::map<SegmentId, Allocation> allocations_;
  std::map<RankSet, std::uint64_t> rounds_of_era_;  // By group.
  RankSet reported_ = 0;
  std::int64_t last_old_value_ = 0;  // Of a mixed atomic.
  bool waiting_ = false, in_collective_ = false;
  Task main_;
  std::coroutine_handle<> resume_at_;
};

}  // namespace ferry::sim
