// Transfers whose local buffer is the very memory that they name. On some paths an access is in place, and on others
// it is a private copy; the results must be the same.
#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

constexpr size_t kBytes = 640 * KiB;  // Three pieces.

struct Row {
  size_t local, remote, bytes;
};
struct Form {
  std::vector<Row> rows;
  ferry_shape shape{};  // Of no dimensions, unless it is strided.
  size_t local = 0, remote = 0;
};

std::vector<Form> overlapping_forms() {
  std::vector<Form> forms;
  for (const auto& [local, remote] : {std::pair<size_t, size_t>{0, 8}, {8, 0}}) {
    for (size_t bytes : {40ul, 20'000ul, 600'000ul}) forms.push_back({{{local, remote, bytes}}, {}, local, remote});
    for (const ferry_shape& shape :
         {ferry_shape{2, {64, 100}, {0, 128}, {0, 128}}, ferry_shape{2, {1024, 300}, {0, 1024}, {0, 2048}},
          ferry_shape{3, {512, 30, 19}, {0, 1024, 32768}, {0, 512, 16384}}}) {
      Form& form = forms.emplace_back(Form{{}, shape, local, remote});
      for_each_row(shape, [&](size_t near, size_t far) {
        form.rows.push_back({form.local + near, form.remote + far, shape.count[0]});
      });
    }
    for (size_t bytes : {64ul, 300'000ul})  // The two halves change places.
      forms.push_back({{{local, remote + bytes, bytes}, {local + bytes, remote, bytes}}});
  }
  return forms;
}

enum class Call { put, accumulate, get };

ferry_status transfer(Call call, unsigned char* part, ferry_address at, const Form& form, const int64_t* scale) {
  unsigned char* local = part + form.local;
  at.offset = form.remote;
  if (form.shape.dimensions > 0) {
    if (call == Call::put) return ferry_put_strided(at, local, &form.shape, nullptr);
    if (call == Call::get) return ferry_get_strided(local, at, &form.shape, nullptr);
    return ferry_accumulate_strided(at, local, &form.shape, FERRY_INT64, scale, nullptr);
  }
  if (form.rows.size() == 1) {
    if (call == Call::put) return ferry_put(at, local, form.rows[0].bytes, nullptr);
    if (call == Call::get) return ferry_get(local, at, form.rows[0].bytes, nullptr);
    return ferry_accumulate(at, local, form.rows[0].bytes, FERRY_INT64, scale, nullptr);
  }
  std::vector<ferry_piece> pieces;
  for (const Row& row : form.rows) pieces.push_back({part + row.local, row.remote, row.bytes});
  if (call == Call::put) return ferry_put_vector(at, pieces.data(), pieces.size(), nullptr);
  if (call == Call::get) return ferry_get_vector(at, pieces.data(), pieces.size(), nullptr);
  return ferry_accumulate_vector(at, pieces.data(), pieces.size(), FERRY_INT64, scale, nullptr);
}

void apply_to_model(Call call, Bytes& model, const Form& form, const int64_t* scale) {
  const Bytes before = model;
  for (const Row& row : form.rows) {
    if (call == Call::put) std::memcpy(&model[row.remote], &before[row.local], row.bytes);
    if (call == Call::get) std::memcpy(&model[row.local], &before[row.remote], row.bytes);
    if (call == Call::accumulate) accumulate(&model[row.remote], &before[row.local], row.bytes, FERRY_INT64, scale);
  }
}

TEST_P(OnEveryPath, ATransferReadsAllOfItsSourceBeforeItOverwritesAny) {
  expose(kBytes);
  const Bytes start = random_bytes(random, kBytes);
  const int64_t three = 3;
  int index = 0;
  for (const Form& form : overlapping_forms()) {
    const int64_t* scale = ++index % 3 == 0 ? &three : nullptr;
    for (Call call : {Call::put, Call::accumulate, Call::get}) {
      SCOPED_TRACE("form " + std::to_string(index) + ", call " + std::to_string(static_cast<int>(call)));
      put(0, start);
      EXPECT_OK(ferry_flush(target));
      void* part = nullptr;
      EXPECT_OK(ferry_access_begin(at(0), kBytes, call == Call::get ? FERRY_WRITE : FERRY_READ, &part));
      EXPECT_OK(transfer(call, static_cast<unsigned char*>(part), at(0), form, scale));
      EXPECT_OK(ferry_access_end(part));
      apply_to_model(call, model, form, scale);
      expect_range(0, kBytes);
    }
  }
  expect_model();
}

}  // namespace
}  // namespace ferry::test
