#include "core/liveness/hearing.h"

namespace ferry {

void Hearing::poll(Instant now, bool store_is_up, Instant store_heard_at) {
  const Witnesses witnesses = liveness_.witnesses();
  const Duration recovery = kLeasesToRecover * lease();
  const auto withhold_for = [&](Duration time) { cleared_at_ = std::max(cleared_at_, now + time); };

  // A node that hears fewer than half of its witnesses is more likely cut off than they are dead.
  if (witnesses.are_several() && witnesses.most([&](NodeId node) { return liveness_.is_silent(node, now); })) {
    doubt_from_ = store_is_up ? std::min(doubt_from_, now) : now;
    doubt_until_ = now + lease();  // When a cut heals, partners do not all answer at once.
    if (misses_most_holders(now)) unexplained_until_ = doubt_until_;
    if (now - doubt_from_ < view_.rules().expel + lease()) withhold_for(lease());
  } else if (now >= doubt_until_) {
    doubt_from_ = kNever;
  }
  // If they really are dead, nobody else will say so. If they are not, they have acted by then.
  const bool hears = doubt_from_ == kNever || now >= unexplained_until_ || now - doubt_from_ >= length_of_doubt(now);
  // The time for which it heard nobody is no part of anybody's silence.
  if (is_deaf(witnesses, now, store_is_up)) withhold_for(std::max(recovery, view_.rules().expel));
  if (!store_is_up) withhold_for(recovery);  // What had cut it off from the store may have cut it off from others.

  // Paths become blocked one after another. A node that is about to lose most of them must not blame the first.
  // The shards that leave it bring it new partners, and those clear it only once they have passed a trial.
  const bool was_suspect = was_suspect_lately(now);
  const auto is_fading = [&](NodeId node) {
    return paths_.is_stalling(node) || (was_suspect && paths_.is_untried(node, now));
  };
  const bool suspect = watchdog_.is_ailing() || may_lose_most(witnesses, now, is_fading);
  if (suspect && witnesses.are_several()) suspect_until_ = now + recovery, withhold_for(recovery);
  // On a strained link the store answers as late as everybody else. The whole job would wait for that link to drain.
  const bool store_is_only_late =
      witnesses.are_several() && liveness_.strain().is_strained(now) && now - store_heard_at < recovery;
  trusted_ = (store_is_up || store_is_only_late) && hears && !suspect;
}

// The job has accepted the silence of a node whose shards have all gone on without it. That one is no witness any more.
bool Hearing::misses_most_holders(Instant now) const {
  const auto is_silent = [&](NodeId node) { return liveness_.is_silent(node, now); };
  std::vector<NodeId> nodes = liveness_.partners();
  std::erase_if(nodes, [&](NodeId node) { return is_silent(node) && !view_.is_primary_or_mirror(node); });
  const Witnesses witnesses(view_, self_, nodes);
  return witnesses.are_several() && witnesses.most(is_silent);
}

// Where a single node or machine is all that could be heard, the store is the second witness.
bool Hearing::is_deaf(const Witnesses& witnesses, Instant now, bool store_is_up) const {
  const auto is_silent = [&](NodeId node) { return liveness_.is_silent(node, now); };
  const std::size_t silent = witnesses.count(is_silent);
  if (silent == 0) return false;
  if (silent == witnesses.size()) return witnesses.are_several() || !store_is_up;
  const auto is_heard_afar = [&](NodeId node) { return view_.are_apart(node, self_) && !is_silent(node); };
  return !store_is_up && std::ranges::none_of(liveness_.partners(), is_heard_afar) &&
         witnesses.count([&](NodeId node) { return view_.are_apart(node, self_); }) > 0;
}

// Those that fell silent well before the doubt began did so while this node heard the rest. If just one node or one
// other machine has followed them, that is a further crash as likely as not, and its shards must not wait long.
Duration Hearing::length_of_doubt(Instant now) const {
  std::vector<NodeId> latest = liveness_.partners();
  std::erase_if(latest, [&](NodeId node) {
    return !liveness_.is_silent(node, now) || now - liveness_.silence(node, now) < doubt_from_ - 3 * lease();
  });
  const Duration longest = view_.rules().expel + lease();
  return view_.count_faults(latest, self_) == 1 ? std::min(kLeasesToRecover * lease(), longest) : longest;
}

// A node that is cut off finds its partners silent one after another, within the time between two pings. If the
// others are full, it could go on alone after the first, and take the only copy with it when it is expelled.
bool Hearing::may_be_going_deaf(Instant now) const {
  return may_lose_most(liveness_.witnesses(), now,
                       [&](NodeId node) { return liveness_.silence(node, now) >= lease() / 2; });
}

// Whether some that still answer are fading, and most would be silent if those followed.
bool Hearing::may_lose_most(const Witnesses& witnesses, Instant now,
                            const std::function<bool(NodeId)>& is_fading) const {
  const auto is_silent = [&](NodeId node) { return liveness_.is_silent(node, now); };
  const std::size_t lost = witnesses.count([&](NodeId node) { return is_silent(node) || is_fading(node); });
  return lost > witnesses.count(is_silent) && 2 * lost > witnesses.size();
}

}  // namespace ferry
