// Collectives on long vectors, with the work shared among all ranks and all links.
//
// The members form nested clusters: single ranks, nodes, eight nodes, and so on up to all. A cluster holds a vector
// when each of its members has one slice of it in its Scratch. On the way up, each rank makes its slice of a cluster's
// vector from those of the clusters within it. On the way down it fetches its slices of ever smaller clusters, and at
// last all of the vector. So a node's link carries about twice the vector, however large the job is.
//
// A round follows each step, and only rounds decide. If one goes without a rank that the first had, or any rank has met
// trouble, all give up together. A step reads one half of the Scratch and writes the other, so nothing is overwritten
// before a round has shown that its readers are done. journal/collectives.md has the measurements.
#pragma once

#include "lib/collectives/scratch.h"

namespace ferry {

class Slices {
 public:
  // Throws std::bad_alloc. Nothing else here does.
  Slices(const Attachment& attachment, Rma& rma, Scratch& scratch, Rounds& rounds);

  // Each gives the status of its rounds, or nothing if all ranks have given up. `result` may then hold anything.
  std::optional<Status> allreduce(Bytes values, ferry_type type, ferry_reduction reduction, MutableBytes result);
  // Of floats or doubles, as in bounded_sum.h. All ranks get the same bits, and so have the same elements in doubt.
  template <class T>
  std::optional<Status> add(Bytes terms, MutableBytes result);
  // The root needs no `result`.
  std::optional<Status> broadcast(Rank root, Bytes data, MutableBytes result);
  // In the order of the ranks. The blocks of those that have failed are left out. If `mine` is in its place in
  // `result`, it stays untouched, for whatever is tried next.
  std::optional<Status> allgather(Bytes mine, MutableBytes result);

 private:
  static constexpr std::size_t kHalf = Scratch::kBytes / 2;  // Longer vectors go in several passes.

  struct Member {
    Rank rank;
    std::uint32_t place;  // In the team, whose failed ranks count too.
  };
  struct Cluster {  // Of members_.
    std::size_t first, count;
  };
  struct Range {
    std::size_t begin, end;
    [[nodiscard]] std::size_t size() const { return end - begin; }
  };

  bool lay_out(Bytes bytes);
  bool meet();
  void find_clusters();
  [[nodiscard]] std::size_t top() const { return spans_.size() - 1; }
  [[nodiscard]] Cluster cluster_of(std::size_t member, std::size_t level) const;
  [[nodiscard]] Range slice_of(std::size_t member, Cluster cluster) const;
  [[nodiscard]] Range own_slice(std::size_t level) const { return slice_of(me_, cluster_of(me_, level)); }
  [[nodiscard]] std::byte* being_written() const { return own_ + steps_ % 2 * kHalf; }
  [[nodiscard]] std::size_t being_read() const { return (steps_ + 1) % 2 * kHalf; }

  template <class Visit>
  void for_each_holder(Cluster cluster, Range range, Visit visit) const;
  void start_get(Rank holder, std::size_t offset, MutableBytes into);
  void await_gets();
  void fetch(Cluster cluster, Range range, std::byte* into);
  struct Ascent {
    std::size_t from, to;  // Levels.
    std::size_t first;     // Of the lower clusters, those before this one are left out.
    std::size_t width;     // They hold so many bytes for each of the vector's.
  };
  void ascend(Ascent ascent, auto begin, auto take);
  [[nodiscard]] std::size_t longest_pass(std::size_t width) const;
  std::optional<Status> in_passes(Bytes values, std::size_t width, MutableBytes result, auto reach_top);
  bool descend_to_nodes();

  const Attachment& attachment_;
  Rma& rma_;
  Scratch& scratch_;
  Rounds& rounds_;
  std::vector<Member> members_;     // From the first round on, only its survivors.
  std::vector<std::size_t> spans_;  // By level, the members of a full cluster.
  std::vector<RequestId> gets_;
  std::byte* own_ = nullptr;
  std::size_t me_ = 0, steps_ = 0;
  std::size_t bytes_ = 0, unit_ = 0;  // Of this pass's vector, whose slices are whole units.
  bool has_trouble_ = false;
  std::optional<Status> verdict_;  // Why `meet` has returned false.
};

}  // namespace ferry
