// The rows of signals, of lists of requests and of the try-lock.
#include <array>

#include "bench/calls/on_ferry.h"

namespace calls {
namespace {

void await_step(const Scene& s, std::size_t flag, int sender) {
  ok(ferry_wait_until(at(s, s.rank, flag), FERRY_INT64, FERRY_GT, s.step, sender, FERRY_FOREVER, nullptr));
}

// Calls send(to, signal) for each side.
void halo_step(const Scene& s, auto send) {
  for (const int side : {0, 1})
    ok(send(at(s, s.neighbour(side), side * s.count), at(s, s.neighbour(side), 2 * s.count + side)));
  for (const int side : {0, 1}) await_step(s, 2 * s.count + side, s.neighbour(1 - side));
}

void ping_pong(Scene& s) {
  if (s.rank != 0 && s.rank != s.target) return;
  const int other = s.target - s.rank;
  if (s.rank != 0) await_step(s, s.count, other);
  ok(ferry_put_signal(at(s, other), s.source, s.bytes(), at(s, other, s.count), s.step + 1, FERRY_SIGNAL_SET));
  if (s.rank == 0) await_step(s, s.count, other);
}

std::array<ferry_request, 2> get_halves(const Scene& s) {
  const std::size_t half = s.count / 2;
  std::array<ferry_request, 2> requests{};
  ok(ferry_get(s.local, s.at, half * sizeof(double), &requests.front()));
  ok(ferry_get(s.local + half, at(s, s.target, half), (s.count - half) * sizeof(double), &requests.back()));
  return requests;
}

void increment_if_free(Scene& s) {
  int taken = 0;
  std::int64_t value = 0;
  ok(ferry_try_lock(at(s, s.target, 1), &taken)), s.expect(taken != 0);
  ok(ferry_get(&value, s.at, sizeof value, nullptr)), ++value;
  ok(ferry_put(s.at, &value, sizeof value, nullptr)), ok(ferry_unlock(at(s, s.target, 1)));
}

}  // namespace

void add_signal_rows() {
  add({"C"}, "ferry_put_signal ferry_wait_until", "ping-pong", ping_pong);
  add({"C"}, "ferry_put_signal ferry_wait_until", "halo step", [](Scene& s) {
    halo_step(s, [&](ferry_address to, ferry_address signal) {
      return ferry_put_signal(to, s.source, s.bytes(), signal, s.step + 1, FERRY_SIGNAL_SET);
    });
  });
  add({"C"}, "ferry_put_signal_strided", "halo step", [](Scene& s) {
    const ferry_shape shape{2, {s.bytes() / 2, 2}, {0, s.bytes() / 2}, {0, s.bytes() / 2}};
    halo_step(s, [&](ferry_address to, ferry_address signal) {
      return ferry_put_signal_strided(to, s.source, &shape, signal, 1, FERRY_SIGNAL_ADD);
    });
  });
  add({"C"}, "ferry_put_signal_vector", "halo step", [](Scene& s) {
    const ferry_piece piece{s.buffer(), 0, s.bytes()};
    halo_step(s, [&](ferry_address to, ferry_address signal) {
      return ferry_put_signal_vector(to, &piece, 1, signal, s.step + 1, FERRY_SIGNAL_SET);
    });
  });
  add({"C"}, "ferry_wait_all", "get", [](Scene& s) { ok(ferry_wait_all(get_halves(s).data(), 2, nullptr)); });
  add({"C"}, "ferry_wait_any", "get", [](Scene& s) {
    auto requests = get_halves(s);
    for (int index = 0; index >= 0;) ok(ferry_wait_any(requests.data(), 2, &index));
  });
  add({"C"}, "ferry_try_lock", "locked increment", increment_if_free);
  add({"C"}, "ferry_rank_dead", "ask", [](Scene& s) { s.expect(ferry_rank_dead(s.target) == 0); });
}

}  // namespace calls
