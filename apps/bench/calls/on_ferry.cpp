#include "bench/calls/on_ferry.h"

#include <vector>

#include "bench/calls/runtime.h"

namespace calls {
namespace {

ferry_segment mirrored, unmirrored, chosen, to_save;
std::vector<ferry_piece> pieces;

}  // namespace

int runtime::rank() { return ferry_rank(); }
int runtime::ranks() { return ferry_size(); }
void runtime::barrier() { ok(ferry_barrier()); }

double runtime::largest(double value) {
  ok(ferry_allreduce(&value, 1, FERRY_DOUBLE, FERRY_MAX));
  return value;
}

void runtime::allocate(std::size_t doubles) {
  mirrored = apps::patient::alloc(doubles * sizeof(double));
  unmirrored = apps::patient::alloc(doubles * sizeof(double), {.unmirrored = 1});
}

void runtime::release() {
  ok(ferry_free(mirrored));
  ok(ferry_free(unmirrored));
}

void runtime::aim(Scene& scene, Place place) {
  chosen = place == kNearUnmirrored ? unmirrored : mirrored;
  scene.at = {chosen, scene.target, 0};
  pieces.clear();
  for (std::size_t i = 0; i < scene.count; ++i)
    pieces.push_back({scene.buffer() + i, scene.offsets[i] * sizeof(double), sizeof(double)});
  scene.pieces = pieces.data();
}

void runtime::store(std::span<const double> values) { apps::patient::put({chosen, rank(), 0}, values); }

void runtime::load(std::span<double> values) {
  ok(ferry_get(values.data(), {chosen, rank(), 0}, values.size_bytes(), nullptr));
}

ferry_segment segment_to_save() { return to_save; }

void make_segment_to_save(Scene& scene) {
  to_save = apps::patient::alloc(scene.bytes());
  apps::patient::put({to_save, scene.rank, 0}, {scene.source, scene.count});
}

void make_save(Scene& scene) {
  make_segment_to_save(scene);
  ok(ferry_save(to_save, scene.folder));
  ok(ferry_free(to_save));
}

void read_save_back(Scene& scene) {
  ok(ferry_free(to_save));
  ok(ferry_restore(scene.folder, &to_save));
  ok(ferry_get(scene.local, {to_save, scene.rank, 0}, scene.bytes(), nullptr));
  ok(ferry_free(to_save));
}

}  // namespace calls
