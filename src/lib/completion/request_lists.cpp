// The part of Requests that waits for any or all of a list that the program has.
#include "lib/completion/requests.h"

namespace ferry {

// A number on each of the list's requests shows a repeat, and tells their ops from others, without the heap.
Status Requests::number_list(std::span<const ferry_request> list, std::uint64_t& number) {
  RequestTable& table = in_flight_.requests();
  number = ++last_list_;
  for (const ferry_request& request : list) {
    if (!is_live(request)) continue;
    const RequestId id{request.id};
    const bool is_open = table.is_open(id);
    if (is_open && std::exchange(table[id].list, number) != number) continue;
    return explain_if_possible(FERRY_ERR_ARGUMENT, [&] {
      return "request " + std::to_string(&request - list.data()) + ", counted from 0, " +
             (is_open ? "is in the list twice" : "has completed, or never existed");
    });
  }
  return FERRY_OK;
}

Status Requests::await_list(Lock& lock, std::span<ferry_request> list, Timeout timeout, auto is_enough) {
  std::uint64_t number = 0;
  if (const Status status = number_list(list, number)) return status;
  const auto is_listed = [&](const PendingOp& pending) {
    return pending.request != RequestId::none && in_flight_.requests()[pending.request].list == number;
  };
  const Status status = in_flight_.wait(lock, timeout, is_listed, is_enough);
  if (status == FERRY_ERR_EXPELLED)
    for (ferry_request& request : list)
      if (is_live(request)) abandon(lock, RequestId{std::exchange(request.id, 0)});
  return status;
}

Status Requests::wait_any(std::span<ferry_request> list, Timeout timeout, int& index) {
  Lock lock = in_flight_.lock();
  const auto first_complete = [&] {
    return std::ranges::find_if(list, [&](ferry_request request) {
      return is_live(request) ? in_flight_.requests()[RequestId{request.id}].unfinished_ops == 0 : request.id == 0;
    });
  };
  if (const Status status = await_list(lock, list, timeout, [&] { return first_complete() != list.end(); }))
    return status;
  const auto found = first_complete();
  if (found == list.end()) return FERRY_OK;
  index = int(found - list.begin());
  const RequestId id{std::exchange(found->id, FERRY_REQUEST_REPORTED)};
  return id == RequestId::none ? FERRY_OK : conclude(id);
}

Status Requests::wait_all(std::span<ferry_request> list, Timeout timeout, Status* statuses) {
  Lock lock = in_flight_.lock();
  if (const Status status = await_list(lock, list, timeout, nullptr)) return status;
  Status worst = FERRY_OK;
  for (ferry_request& request : list) {
    const Status status = is_live(request) ? conclude(RequestId{std::exchange(request.id, 0)}) : FERRY_OK;
    if (statuses != nullptr) *statuses++ = status;
    worst = worse(worst, status);
  }
  return worst;
}

}  // namespace ferry
