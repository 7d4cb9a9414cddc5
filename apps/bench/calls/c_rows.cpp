// The rows of ferry.h.
#include <algorithm>
#include <thread>
#include <utility>
#include <vector>

#include "bench/calls/c_scatter_rows.h"
#include "bench/calls/collective_rows.h"
#include "bench/calls/on_ferry.h"
#include "bench/calls/plain_rows.h"

namespace calls {
namespace {

Row& row(const char* calls, const std::string& work, Step step) { return add({"C"}, calls, work, step); }

void flush(const Scene& s) { ok(ferry_flush(s.target)); }

ferry_shape shape_of(const Scene& s) {
  const std::size_t row = s.row * sizeof(double);
  return {2, {row, s.rows}, {0, row}, {0, s.stride * sizeof(double)}};
}

void add_transfers() {
  row("ferry_get", "get", [](Scene& s) { ok(ferry_get(s.local, s.at, s.bytes(), nullptr)); });
  row("ferry_put ferry_flush", "put", [](Scene& s) { ok(ferry_put(s.at, s.source, s.bytes(), nullptr)), flush(s); });
  row("ferry_accumulate", "accumulate",
      [](Scene& s) { ok(ferry_accumulate(s.at, s.source, s.bytes(), FERRY_DOUBLE, nullptr, nullptr)), flush(s); });
  row("ferry_fill", "fill",
      [](Scene& s) { ok(ferry_fill(s.at, s.bytes(), FERRY_DOUBLE, s.source, nullptr)), flush(s); });
  for (const std::string layout : {" short rows", " a patch"}) {
    row("ferry_get_strided", "get" + layout, [](Scene& s) {
      const ferry_shape shape = shape_of(s);
      ok(ferry_get_strided(s.local, s.at, &shape, nullptr));
    });
    row("ferry_put_strided", "put" + layout, [](Scene& s) {
      const ferry_shape shape = shape_of(s);
      ok(ferry_put_strided(s.at, s.source, &shape, nullptr)), flush(s);
    });
    row("ferry_accumulate_strided", "accumulate" + layout, [](Scene& s) {
      const ferry_shape shape = shape_of(s);
      ok(ferry_accumulate_strided(s.at, s.source, &shape, FERRY_DOUBLE, nullptr, nullptr)), flush(s);
    });
  }
  row("ferry_get_vector", "get scattered", [](Scene& s) { ok(ferry_get_vector(s.at, s.pieces, s.count, nullptr)); });
  row("ferry_put_vector", "put scattered",
      [](Scene& s) { ok(ferry_put_vector(s.at, s.pieces, s.count, nullptr)), flush(s); });
  row("ferry_accumulate_vector", "accumulate scattered",
      [](Scene& s) { ok(ferry_accumulate_vector(s.at, s.pieces, s.count, FERRY_DOUBLE, nullptr, nullptr)), flush(s); });
  row("ferry_accumulate", "accumulate scattered", [](Scene& s) {
    for (std::size_t i = 0; i < s.count; ++i)
      ok(ferry_accumulate(at(s, s.target, s.offsets[i]), s.source + i, sizeof(double), FERRY_DOUBLE, nullptr, nullptr));
    flush(s);
  }).only(kLarge);
  row("ferry_get (sealed)", "get", [](Scene& s) { ok(ferry_get(s.local, s.at, s.bytes(), nullptr)); })
      .around([](Scene& s) { ok(ferry_seal(s.at.segment)); }, [](Scene& s) { ok(ferry_unseal(s.at.segment)); })
      .only(kFar);
}

void add_requests() {
  row("ferry_get ferry_wait", "get a word", [](Scene& s) {
    ferry_request request;
    ok(ferry_get(s.local, s.at, s.bytes(), &request)), ok(ferry_wait(&request));
  });
  row("ferry_get ferry_test", "get a word", [](Scene& s) {
    ferry_request request;
    ok(ferry_get(s.local, s.at, s.bytes(), &request));
    for (int done = 0; done == 0;) ok(ferry_test(&request, &done));
  });
  row("ferry_put ferry_abandon ferry_fence", "put a word", [](Scene& s) {
    ferry_request request;
    ok(ferry_put(s.at, s.source, s.bytes(), &request)), ok(ferry_abandon(&request)), ok(ferry_fence());
  });
}

double* open_access(ferry_address address, std::size_t bytes, ferry_access access) {
  void* pointer = nullptr;
  ok(ferry_access_begin(address, bytes, access, &pointer));
  return static_cast<double*>(pointer);
}

// Stores `source` through one access for each tile of 8 doubles.
void store_tiles(Scene& s, bool keeps_open) {
  std::vector<double*> tiles;
  for (std::size_t first = 0; first < s.count; first += 8) {
    const std::size_t length = std::min<std::size_t>(8, s.count - first);
    double* tile = open_access(at(s, s.target, first), length * sizeof(double), FERRY_WRITE);
    std::copy_n(s.source + first, length, tile);
    keeps_open ? tiles.push_back(tile) : ok(ferry_access_end(tile));
  }
  for (double* tile : tiles) ok(ferry_access_end(tile));
}

void add_accesses() {
  row("ferry_access_begin ferry_access_end", "get", [](Scene& s) {
    double* values = open_access(s.at, s.bytes(), FERRY_READ);
    std::copy_n(values, s.count, s.local), ok(ferry_access_end(values));
  });
  row("ferry_access_begin ferry_access_end", "put", [](Scene& s) {
    double* values = open_access(s.at, s.bytes(), FERRY_WRITE);
    std::copy_n(s.source, s.count, values), ok(ferry_access_end(values)), flush(s);
  });
  row("ferry_access_begin ferry_access_end", "many open accesses", [](Scene& s) { store_tiles(s, true); });
  add({"one-at-a-time", kEverywhere, true}, "", "many open accesses", [](Scene& s) { store_tiles(s, false); });
  row("ferry_pointer", "get", [](Scene& s) { std::copy_n(pointer_to(s), s.count, s.local); }).only(kNearUnmirrored);
  row("ferry_round", "local copy", [](Scene& s) {
    std::copy_n(s.source, s.count, s.local), ok(ferry_round(s.local, s.count, FERRY_DOUBLE, 0x1p-20));
  });
  row("ferry_buffer_alloc ferry_buffer_free", "local buffer", [](Scene& s) {
    void* buffer = nullptr;
    ok(ferry_buffer_alloc(s.bytes(), &buffer)), s.pass_through(buffer), ok(ferry_buffer_free(buffer));
  });
}

void locked_increment(Scene& s) {
  std::int64_t value = 0;
  ok(ferry_lock(at(s, s.target, 1)));
  ok(ferry_get(&value, s.at, sizeof value, nullptr));
  ++value;
  ok(ferry_put(s.at, &value, sizeof value, nullptr));
  ok(ferry_unlock(at(s, s.target, 1)));
}

void add_atomics() {
  static std::int64_t old;
  row("ferry_fetch_add", "atomic",
      [](Scene& s) { ok(ferry_fetch_add(s.at, FERRY_INT64, 1, &old, nullptr)), s.expect(old == s.step); });
  row("ferry_swap", "atomic",
      [](Scene& s) { ok(ferry_swap(s.at, FERRY_INT64, s.step + 1, &old, nullptr)), s.expect(old == s.step); });
  row("ferry_compare_swap", "atomic", [](Scene& s) {
    ok(ferry_compare_swap(s.at, FERRY_INT64, s.step, s.step + 1, &old, nullptr)), s.expect(old == s.step);
  });
  row("ferry_lock ferry_unlock", "locked increment", locked_increment);
  row("ferry_lock ferry_unlock", "contended increment", locked_increment);
}

void put_from_threads(Scene& s, int threads) {
  constexpr int kPuts = 160 * 16;
  std::vector<std::jthread> all(threads);
  for (std::jthread& thread : all)
    thread = std::jthread([&] {
      for (int put = 0; put < kPuts / threads; ++put) apps::patient::put(s.at, {s.source, s.count});
    });
  all.clear();
  flush(s);
}

void halo_step(Scene& s) {
  const std::int64_t flag = s.step + 1;
  for (const int side : {0, 1}) {
    ok(ferry_put(at(s, s.neighbour(side), side * s.count), s.source, s.bytes(), nullptr));
    ok(ferry_put(at(s, s.neighbour(side), 2 * s.count + side), &flag, sizeof flag, nullptr));
  }
  for (std::int64_t seen[2] = {}; std::min(seen[0], seen[1]) < flag; std::this_thread::yield())
    ok(ferry_get(seen, at(s, s.rank, 2 * s.count), sizeof seen, nullptr));
}

void add_patterns() {
  row("ferry_put", "160 threads put", [](Scene& s) { put_from_threads(s, 160); });
  add({"16-threads", kEverywhere, true}, "", "160 threads put", [](Scene& s) { put_from_threads(s, 16); });
  row("ferry_put ferry_get", "halo step", halo_step);
  row("ferry_accumulate ferry_fence", "histogram", [](Scene& s) {
    const double one = 1;
    for (std::size_t i = 0; i < s.count; ++i)
      ok(ferry_accumulate(at(s, s.bin_owner(i), s.bin(i)), &one, sizeof one, FERRY_DOUBLE, nullptr, nullptr));
    ok(ferry_fence());
  });
}

// Each task adds 1. One for which `counts` is false has been given back.
void run_pool(Scene& s, auto&& counts, bool is_watched = true) {
  const std::int64_t one = 1;
  ferry_tasks pool;
  ok(ferry_tasks_begin(static_cast<std::int64_t>(s.count), &s.at.segment, 1, &pool));
  if (!is_watched) ok(ferry_tasks_unwatch(pool));
  for (std::int64_t task = 0; ok(ferry_tasks_next(pool, &task)), task >= 0;)
    if (counts(pool, static_cast<std::size_t>(task)))
      ok(ferry_accumulate(s.at, &one, sizeof one, FERRY_INT64, nullptr, nullptr));
  ok(ferry_tasks_end(pool));
}

void add_pools() {
  for (const char* work : {"pool", "long pool"})
    row("ferry_tasks_begin ferry_tasks_next ferry_tasks_end", work,
        [](Scene& s) { run_pool(s, [](ferry_tasks, std::size_t) { return true; }); });
  row("ferry_tasks_unwatch", "long pool", [](Scene& s) {
    run_pool(
        s, [](ferry_tasks, std::size_t) { return true; }, false);
  });
  row("ferry_tasks_progress ferry_tasks_stop", "long pool", [](Scene& s) {
    run_pool(s, [&](ferry_tasks pool, std::size_t task) {
      s.expect(static_cast<std::size_t>(apps::patient::progress(pool).claimed) <= s.count);
      if (task == s.count - 1) ok(ferry_tasks_stop(pool));
      return true;
    });
  });
  row("ferry_tasks_run_ahead", "long pool", [](Scene& s) {
    run_pool(s, [](ferry_tasks pool, std::size_t) { return ok(ferry_tasks_run_ahead(pool, 16)), true; });
  });
  row("ferry_tasks_give_back", "long pool", [](Scene& s) {
    bool gives_back = s.rank == 0;
    run_pool(s, [&](ferry_tasks pool, std::size_t) {
      if (gives_back) ok(ferry_tasks_give_back(pool));
      return !std::exchange(gives_back, false);
    });
  });
}

void expect_zeros_and_free(Scene& s, ferry_segment segment) {
  double last = 1;
  ok(ferry_get(&last, {segment, s.rank, s.bytes() - sizeof last}, sizeof last, nullptr));
  s.expect(last == 0);
  ok(ferry_free(segment));
}

void add_collectives() {
  row("ferry_declare_inputs ferry_init ferry_catch_up ferry_finalize", "start", nullptr);
  row("ferry_barrier", "barrier", [](Scene&) { ok(ferry_barrier()); });
  row("ferry_admit", "barrier", [](Scene& s) { ok(ferry_admit(&s.at.segment, 1, &s.step, sizeof s.step)); });
  row("ferry_allreduce", "allreduce",
      [](Scene& s) { ok(ferry_allreduce(s.summands(), s.count, FERRY_DOUBLE, FERRY_SUM)); });
  row("ferry_seal_firmly", "two barriers",
      [](Scene& s) { ok(ferry_seal_firmly(s.at.segment)), ok(ferry_unseal(s.at.segment)); });
  row("ferry_seal ferry_unseal", "two barriers",
      [](Scene& s) { ok(ferry_seal(s.at.segment)), ok(ferry_unseal(s.at.segment)); });
  row("ferry_accumulate_begin ferry_accumulate_end", "two barriers",
      [](Scene& s) { ok(ferry_accumulate_begin(s.at.segment)), ok(ferry_accumulate_end(s.at.segment)); });
  row("ferry_alloc ferry_free", "allocate", [](Scene& s) {
    ferry_segment segment;
    ok(ferry_alloc(s.bytes(), nullptr, &segment)), expect_zeros_and_free(s, segment);
  });
  row("ferry_alloc_group ferry_free", "allocate in halves", [](Scene& s) {
    const std::vector<int> half = half_of(s);
    ferry_segment segment;
    ok(ferry_alloc_group(half.data(), static_cast<int>(half.size()), s.bytes(), nullptr, &segment));
    expect_zeros_and_free(s, segment);
  });
}

void load_and_free(Scene& s, ferry_segment segment) {
  ok(ferry_get(s.local, {segment, s.rank, 0}, s.bytes(), nullptr)), ok(ferry_free(segment));
}

void add_saves() {
  row("ferry_save", "save", [](Scene& s) {
    ok(ferry_save(segment_to_save(), s.folder));
  }).around(make_segment_to_save, read_save_back);
  row("ferry_save_all", "save", [](Scene& s) {
    const ferry_segment segment = segment_to_save();
    ok(ferry_save_all(&segment, 1, &s.step, sizeof s.step, s.folder));
  }).around(make_segment_to_save, read_save_back);
  row("ferry_restore", "restore", [](Scene& s) {
    ferry_segment segment;
    ok(ferry_restore(s.folder, &segment)), load_and_free(s, segment);
  }).around(make_save, nullptr);
  row("ferry_saved_open ferry_saved_restore ferry_saved_close", "restore", [](Scene& s) {
    const ferry_saved* saved = nullptr;
    ferry_segment segment;
    ok(ferry_saved_open(s.folder, 0, &saved)), ok(ferry_saved_restore(saved, 0, &segment));
    ferry_saved_close(saved), load_and_free(s, segment);
  }).around(make_save, nullptr);
  row("ferry_saved_read ferry_saved_size ferry_saved_options", "read a save", [](Scene& s) {
    const ferry_saved* saved = nullptr;
    std::size_t bytes = 0;
    ferry_alloc_options options{.size = sizeof options, .unmirrored = 1};
    ok(ferry_saved_open(s.folder, FERRY_SAVED_ALONE, &saved));
    ok(ferry_saved_size(saved, 0, 0, &bytes)), ok(ferry_saved_options(saved, 0, &options));
    s.expect(bytes == s.bytes() && options.unmirrored == 0);
    ok(ferry_saved_read(saved, 0, 0, 0, s.local, s.bytes())), ferry_saved_close(saved);
  }).around(make_save, nullptr);
}

void add_questions() {
  row("ferry_rank", "ask", [](Scene& s) { s.expect(ferry_rank() == s.rank); });
  row("ferry_size", "ask", [](Scene& s) { s.expect(ferry_size() == s.ranks); });
  row("ferry_node_of", "ask", [](Scene& s) { s.expect(ferry_node_of(s.target) == s.target / s.ranks_per_node); });
  row("ferry_is_far", "ask", [](Scene& s) { s.expect(ferry_is_far({s.at.segment, s.rank, 0}) == 0); });
  row("ferry_rank_failed", "ask", [](Scene& s) { s.expect(ferry_rank_failed(s.target) == 0); });
  row("ferry_is_newcomer", "ask", [](Scene& s) { s.expect(ferry_is_newcomer() == 0); });
  row("ferry_status_name", "ask", [](Scene& s) { s.expect(ferry_status_name(FERRY_OK)[6] == 'O'); });
  row("ferry_last_error", "ask", [](Scene& s) { s.expect(ferry_last_error() != nullptr); });
  row("ferry_node_counters", "ask", [](Scene& s) { s.expect(apps::patient::node_counters().agent_cpu_ns > 0); });
  row("ferry_segment_name", "ask", [](Scene& s) { ok(ferry_segment_name(s.at.segment, "scene")); });
  row("ferry_segment_size", "ask", [](Scene& s) {
    std::size_t bytes = 0;
    ok(ferry_segment_size(s.at.segment, s.target, &bytes)), s.expect(bytes >= s.bytes());
  });
}

}  // namespace

void join_job() {
  const ferry_saved* none = nullptr;
  ok(ferry_declare_inputs(nullptr, 0)), ok(ferry_init()), ok(ferry_catch_up(nullptr, &none));
}
void leave_job() { ok(ferry_finalize()); }

void add_rows() {
  add_transfers();
  add_scatter_rows();
  add_requests();
  add_accesses();
  add_atomics();
  add_patterns();
  add_signal_rows();
  add_pools();
  add_collectives();
  add_collective_rows();
  add_saves();
  add_questions();
  add_plain_rows();
}

}  // namespace calls
