// The references that use no runtime: loops over a neighbour's memory, malloc, and a file for each rank.
#include "bench/calls/plain_rows.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <memory>
#include <system_error>

#include "bench/calls/on_ferry.h"

namespace calls {
namespace {

double* remote;  // The target's memory.

Row& row(const std::string& work, Step step) {
  return add({"plain", kNearUnmirrored | kAlone | kAll, true}, "", work, step);
}

void loop(const std::string& work, Step step) {
  row(work, step).around([](Scene& s) { remote = s.rank == 0 ? pointer_to(s) : nullptr; }, nullptr);
}

// `move` takes a length, and the local and the remote place.
template <auto move>
void add_loops(const std::string& verb) {
  loop(verb, [](Scene& s) { move(s.count, s.buffer(), remote); });
  loop(verb + " short rows", [](Scene& s) {
    double* const buffer = s.buffer();
    for (std::size_t i = 0; i < s.rows; ++i) move(1, buffer + i, remote + i * s.stride);
  });
  loop(verb + " a patch", [](Scene& s) {
    for (std::size_t i = 0; i < s.rows; ++i) move(s.row, s.buffer() + i * s.row, remote + i * s.stride);
  });
  loop(verb + " scattered", [](Scene& s) {
    double* const buffer = s.buffer();
    for (std::size_t i = 0; i < s.count; ++i) move(1, buffer + i, remote + s.offsets[i]);
  });
}

void get(std::size_t length, double* __restrict here, const double* __restrict there) {
  for (std::size_t i = 0; i < length; ++i) here[i] = there[i];
}
void put(std::size_t length, double* here, double* there) { get(length, there, here); }
void accumulate(std::size_t length, const double* __restrict here, double* __restrict there) {
  for (std::size_t i = 0; i < length; ++i) there[i] += here[i];
}
void maximum(std::size_t length, const double* __restrict here, double* __restrict there) {
  for (std::size_t i = 0; i < length; ++i) there[i] = std::max(there[i], here[i]);
}

auto open_own_file(const Scene& s, const char* mode) {
  const std::string path = fmt::format("{}-{}", s.folder, s.rank);
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), mode), std::fclose);
  if (!file) throw std::system_error(errno, std::generic_category(), path);
  return file;
}

void write_file(Scene& s) {
  const auto file = open_own_file(s, "w");
  s.expect(std::fwrite(s.source, s.bytes(), 1, file.get()) == 1 && std::fflush(file.get()) == 0 &&
           fsync(fileno(file.get())) == 0);
}

void read_file(Scene& s) { s.expect(std::fread(s.local, s.bytes(), 1, open_own_file(s, "r").get()) == 1); }

}  // namespace

double* pointer_to(const Scene& scene) {
  void* pointer = nullptr;
  ok(ferry_pointer(scene.at, &pointer));
  return static_cast<double*>(pointer);
}

void add_plain_rows() {
  add_loops<get>("get");
  add_loops<put>("put");
  add_loops<accumulate>("accumulate");
  add_loops<maximum>("maximum");
  loop("fill", [](Scene& s) { std::fill_n(remote, s.count, *s.source); });
  row("local copy", [](Scene& s) { std::copy_n(s.source, s.count, s.local); });
  row("local buffer", [](Scene& s) { s.pass_through(std::make_unique_for_overwrite<double[]>(s.count).get()); });
  row("save", [](Scene& s) { write_file(s), ok(ferry_barrier()); }).around(nullptr, read_file);
  row("restore", [](Scene& s) { read_file(s), ok(ferry_barrier()); }).around(write_file, nullptr);
  row("read a save", read_file).around(write_file, nullptr);
}

}  // namespace calls
