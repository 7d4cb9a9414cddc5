#include "lib/collectives/slices.h"

#include "base/data/bounded_sum.h"

namespace ferry {
namespace {

constexpr std::size_t kRadix = 8, kMostLevels = 16;
constexpr std::size_t kLine = 64;  // A multiple of every element.
constexpr std::size_t kOpenGets = 64;

template <class Element>
std::span<const Element> elements_of(Bytes bytes) {
  return {reinterpret_cast<const Element*>(bytes.data()), bytes.size() / sizeof(Element)};
}

}  // namespace

Slices::Slices(const Attachment& attachment, Rma& rma, Scratch& scratch, Rounds& rounds)
    : attachment_(attachment), rma_(rma), scratch_(scratch), rounds_(rounds) {
  for (const RankRun& run : rounds.team().runs)
    for (std::uint32_t i = 0; i < run.count; ++i)
      members_.push_back({Rank{run.first + i}, static_cast<std::uint32_t>(members_.size())});
  spans_.reserve(kMostLevels);
  gets_.reserve(kOpenGets);
}

// ---- Steps ----

bool Slices::lay_out(Bytes bytes) {
  if (steps_ == 0) own_ = scratch_.take(rounds_);
  has_trouble_ |= own_ == nullptr;
  if (!has_trouble_) std::copy_n(bytes.data(), bytes.size(), being_written());
  return meet();
}

// Ends a step. Returns whether to go on.
bool Slices::meet() {
  await_gets();
  rounds_.flags = has_trouble_ ? 1 : 0;
  if (const Status status = rounds_.run()) verdict_ = status;
  if (std::exchange(rounds_.flags, 0) != 0 || verdict_) return false;
  if (steps_++ == 0) find_clusters();
  return rounds_.survivors() == members_.size();
}

// Any clusters give the right answer. These follow the nodes if each has as many members, with consecutive ranks.
void Slices::find_clusters() {
  std::erase_if(members_, [&](const Member& member) { return rounds_.went_without(member.rank); });
  me_ = std::ranges::find(members_, attachment_.rank(), &Member::rank) - members_.begin();
  const auto home_of = [&](const Member& member) { return attachment_.memory().entry(member.rank).home; };
  const std::size_t neighbours = std::ranges::count(members_, home_of(members_[0]), home_of);
  spans_.assign({1, neighbours > 1 ? neighbours : kRadix});
  while (spans_.back() < members_.size()) spans_.push_back(spans_.back() * kRadix);
}

Slices::Cluster Slices::cluster_of(std::size_t member, std::size_t level) const {
  const std::size_t first = member - member % spans_[level];
  return {first, std::min(spans_[level], members_.size() - first)};
}

Slices::Range Slices::slice_of(std::size_t member, Cluster cluster) const {
  const std::size_t units = (bytes_ + unit_ - 1) / unit_;
  const auto bound = [&](std::size_t place) { return std::min(bytes_, units * place / cluster.count * unit_); };
  return {bound(member - cluster.first), bound(member - cluster.first + 1)};
}

// Calls visit(holder, its offset in its half, the offset in the range, bytes) for each part of the range.
template <class Visit>
void Slices::for_each_holder(Cluster cluster, Range range, Visit visit) const {
  const std::size_t units = (bytes_ + unit_ - 1) / unit_;
  for (std::size_t at = range.begin; at < range.end;) {
    const std::size_t holder = cluster.first + ((at / unit_ + 1) * cluster.count - 1) / units;
    const Range slice = slice_of(holder, cluster);
    const std::size_t bytes = std::min(slice.end, range.end) - at;
    visit(members_[holder].rank, at - slice.begin, at - range.begin, bytes);
    at += bytes;
  }
}

void Slices::start_get(Rank holder, std::size_t offset, MutableBytes into) try {
  if (const std::byte* near = scratch_.find(holder)) {
    std::copy_n(near + being_read() + offset, into.size(), into.data());
    return;
  }
  if (gets_.size() == kOpenGets) await_gets();
  if (has_trouble_) return;
  RequestId request = RequestId::none;
  const Patch patch(into.data(), being_read() + offset, into.size());
  has_trouble_ = rma_.reader.get(scratch_.part_of(holder), patch, &request) != FERRY_OK;
  if (request != RequestId::none) gets_.push_back(request);
} catch (const std::bad_alloc&) {
  has_trouble_ = true;
}

void Slices::await_gets() {
  for (const RequestId request : gets_) {
    has_trouble_ = has_trouble_ || rma_.requests.wait(request, Timeout::usual(attachment_)) != FERRY_OK;
    if (has_trouble_) rma_.requests.abandon(request);
  }
  gets_.clear();
}

// It only starts the gets.
void Slices::fetch(Cluster cluster, Range range, std::byte* into) {
  for_each_holder(cluster, range, [&](Rank holder, std::size_t offset, std::size_t at, std::size_t bytes) {
    start_get(holder, offset, {into + at, bytes});
  });
}

// Makes this rank's slice of the higher cluster. It calls begin() while the gets are under way, and then
// take(the offset in the slice, bytes) for each part of that slice that a lower cluster holds.
void Slices::ascend(Ascent ascent, auto begin, auto take) try {
  const Cluster whole = cluster_of(me_, ascent.to);
  const Range mine = own_slice(ascent.to);
  const std::size_t span = spans_[ascent.from], givers = (whole.count + span - 1) / span - ascent.first;
  const std::size_t width = ascent.width;
  std::byte* const copies = scratch_.terms.take(givers * mine.size() * width);
  const auto for_each_term = [&](auto visit) {
    for (std::size_t i = 0; i < givers; ++i)
      for_each_holder(cluster_of(whole.first + (ascent.first + i) * span, ascent.from), mine,
                      [&](Rank holder, std::size_t offset, std::size_t at, std::size_t bytes) {
                        const MutableBytes copy(&copies[(i * mine.size() + at) * width], bytes * width);
                        visit(holder, offset * width, at, copy);
                      });
  };
  const auto is_near = [&](Rank rank) {
    return attachment_.memory().entry(rank).home == attachment_.memory().shape().node;
  };

  for_each_term([&](Rank holder, std::size_t offset, std::size_t, MutableBytes copy) {
    if (!is_near(holder)) start_get(holder, offset, copy);
  });
  begin();
  await_gets();
  for_each_term([&](Rank holder, std::size_t offset, std::size_t at, MutableBytes copy) {
    const std::byte* near = scratch_.find(holder);
    has_trouble_ |= is_near(holder) && near == nullptr;
    const std::byte* term = near != nullptr ? near + being_read() + offset : copy.data();
    if (!has_trouble_) take(at, Bytes(term, copy.size()));
  });
} catch (const std::bad_alloc&) {
  has_trouble_ = true;
}

bool Slices::descend_to_nodes() {
  for (std::size_t level = top(); level > 1; --level) {
    fetch(cluster_of(me_, level), own_slice(level - 1), being_written());
    if (!meet()) return false;
  }
  return true;
}

// ---- Collectives. The last step of a pass shares its round with the first of the next. ----

// Clusters hold `width` bytes for each of the vector's. Those are spread thinly enough if there is one large cluster.
std::size_t Slices::longest_pass(std::size_t width) const {
  const bool is_one_cluster = steps_ > 0 && top() == 1;
  return is_one_cluster && members_.size() > width ? kHalf : kHalf / width / kLine * kLine;
}

// reach_top() takes the steps on the way up, and returns whether to go on.
std::optional<Status> Slices::in_passes(Bytes values, std::size_t width, MutableBytes result, auto reach_top) {
  unit_ = kLine;
  for (std::size_t at = 0; at < values.size(); at += bytes_) {
    bytes_ = std::min(longest_pass(width), values.size() - at);
    if (!lay_out(values.subspan(at, bytes_)) || !reach_top() || !descend_to_nodes()) return verdict_;
    fetch(cluster_of(me_, 1), own_slice(0), &result[at]);
  }
  return meet() ? FERRY_OK : verdict_;
}

std::optional<Status> Slices::allreduce(Bytes values, ferry_type type, ferry_reduction reduction, MutableBytes result) {
  const auto take = [&](std::size_t at, Bytes term) {
    reduce_elements(type, reduction, being_written() + at, term.data(), term.size());
  };
  return in_passes(values, 1, result, [&] {
    for (std::size_t level = 1; level <= top(); ++level) {
      const Cluster first = cluster_of(cluster_of(me_, level).first, level - 1);
      const auto begin = [&] { fetch(first, own_slice(level), being_written()); };
      ascend({.from = level - 1, .to = level, .first = 1, .width = 1}, begin, take);
      if (!meet()) return false;
    }
    return true;
  });
}

// Clusters hold BoundedSums on the way up. The largest rounds them, and only the results go down.
template <class T>
std::optional<Status> Slices::add(Bytes terms, MutableBytes result) {
  using Sums = BoundedSums<T>;
  constexpr std::size_t kWidth = sizeof(BoundedSum) / sizeof(T);
  return in_passes(terms, kWidth, result, [&] {
    const bool are_terms_shorter = spans_[1] <= kWidth && top() > 1;  // Than the sums of a node.
    for (std::size_t from = 0, to = are_terms_shorter ? 2 : 1; to <= top(); from = to++) {
      const std::span sums(reinterpret_cast<BoundedSum*>(being_written()), own_slice(to).size() / sizeof(T));
      const auto begin = [&] { std::ranges::uninitialized_default_construct(sums); };
      const auto take = [&](std::size_t at, Bytes part) {
        if (from == 0) return Sums::add_terms(&sums[at / sizeof(T)], elements_of<T>(part));
        return Sums::add_sums(&sums[at / sizeof(T)], elements_of<BoundedSum>(part));
      };
      ascend({.from = from, .to = to, .first = 0, .width = from == 0 ? 1 : kWidth}, begin, take);
      if (to == top()) Sums::round(sums, being_written());
      if (!meet()) return false;
    }
    return true;
  });
}

template std::optional<Status> Slices::add<float>(Bytes, MutableBytes);
template std::optional<Status> Slices::add<double>(Bytes, MutableBytes);

// Only the root's clusters have a way up, and that leads past its node.
std::optional<Status> Slices::broadcast(Rank root, Bytes data, MutableBytes result) {
  const bool is_root = root == attachment_.rank();
  unit_ = kLine;
  for (std::size_t at = 0; at < data.size(); at += bytes_) {
    bytes_ = std::min(kHalf, data.size() - at);
    if (!lay_out(is_root ? data.subspan(at, bytes_) : Bytes())) return verdict_;
    const std::size_t giver = std::ranges::find(members_, root, &Member::rank) - members_.begin();
    if (giver == members_.size()) return FERRY_OK;
    Cluster holders = cluster_of(giver, 0);
    for (std::size_t level = 2; level <= top(); holders = cluster_of(giver, level++)) {
      if (cluster_of(me_, level).first == cluster_of(giver, level).first)
        fetch(holders, own_slice(level), being_written());
      if (!meet()) return verdict_;
    }
    if (!descend_to_nodes()) return verdict_;
    if (!is_root) fetch(top() > 1 ? cluster_of(me_, 1) : holders, own_slice(0), &result[at]);
  }
  return meet() ? FERRY_OK : verdict_;
}

// A pass takes the same part of every block, and those are the slices of the largest cluster.
std::optional<Status> Slices::allgather(Bytes mine, MutableBytes result) {
  const std::size_t most = kHalf / members_.size();
  for (std::size_t at = 0; at < mine.size(); at += unit_) {
    unit_ = std::min(most, mine.size() - at);
    if (!lay_out(mine.subspan(at, unit_))) return verdict_;
    bytes_ = unit_ * members_.size();
    if (!descend_to_nodes()) return verdict_;
    for (std::size_t i = 0; i < members_.size(); ++i) {
      std::byte* const into = &result[members_[i].place * mine.size() + at];
      if (into != &mine[at]) fetch(cluster_of(me_, 1), {i * unit_, (i + 1) * unit_}, into);
    }
  }
  return meet() ? FERRY_OK : verdict_;
}

}  // namespace ferry
