#include "lib/inputs/comparison.h"

#include <csignal>
#include <cstdio>

#include "lib/entry/fields.h"
#include "lib/inputs/declared.h"
#include "lib/inputs/launcher_link.h"

namespace ferry {
namespace {

constexpr const char* kAdvice =
    "a job that can have newcomers must declare the files that it reads, on every rank. Call ferry_declare_inputs "
    "(in Python, ferry.declare_inputs) before reading them, or set FERRY_INPUTS=FILE,FOLDER or FERRY_INPUTS=none";

// Of the first so many.
std::int64_t digest_of(const std::vector<InputFile>& files, std::size_t count) {
  std::uint64_t digest = 0;
  for (const InputFile& file : std::span(files).first(std::min(count, files.size())))
    digest = ferry::digest_of(digest + file.digest, file.name);
  return std::int64_t(digest);
}

// The greatest of each among the ranks.
struct Poll {
  std::int64_t digest, complement, files = 0, is_undeclared = 0;

  Status run(Rounds& rounds) { return rounds.run(Combine::max, std::as_writable_bytes(std::span(this, 1))); }
  bool is_unanimous() const { return digest == ~complement; }
};

Poll poll_of(const std::vector<InputFile>& files, std::size_t count) {
  const std::int64_t digest = digest_of(files, count);
  return {digest, ~digest, std::ssize(files)};
}

// It halves the lists until it has the first place where they differ.
Status explain_difference(Rounds& rounds, const std::vector<InputFile>& files, std::size_t longest) {
  std::size_t same = 0;
  for (std::size_t other = longest; same + 1 < other;) {
    const std::size_t middle = (same + other) / 2;
    Poll poll = poll_of(files, middle);
    if (const Status status = poll.run(rounds)) return status;
    (poll.is_unanimous() ? same : other) = middle;
  }
  return explain_if_possible(FERRY_ERR_STATE, [&] {
    return "all ranks must declare the same inputs and find the same in them, but " +
           (same < files.size() ? "they differ at " + files[same].path.string() : "another has more than this one");
  });
}

std::string difference(const std::vector<InputFile>& mine, Bytes list) {
  FieldReader in(list);
  auto file = mine.begin();
  for (; !in.is_at_end(); ++file) {
    const std::vector<char> letters = in.take_list<char>();
    const std::string name(letters.begin(), letters.end());
    const auto digest = in.take<std::uint64_t>();
    if (file == mine.end() || file->name > name) return "the job began with the input " + name + ", which this lacks";
    if (file->name < name) break;
    if (file->digest != digest)
      return "the job began with another version of " + file->path.string() +
             (file->is_missing() ? ", which is missing here" : "");
  }
  return file == mine.end() ? "" : "the job began without the input " + file->path.string();
}

}  // namespace

Status agree_on_inputs(const Attachment& attachment, Rounds& rounds, std::vector<std::byte>& list) {
  const LauncherLink launcher(attachment.settings());
  if (!launcher.can_have_newcomers()) return close_inputs(), FERRY_OK;
  launcher.report_entry_point();
  const Inputs inputs = inputs_at_entry_point();
  if (!inputs.problem.empty()) rounds.refuse(explain(FERRY_ERR_STATE, inputs.problem));
  FieldWriter out;
  for (const InputFile& file : inputs.files) out.add_list(file.name), out.add(file.digest);

  Poll poll = poll_of(inputs.files, SIZE_MAX);
  poll.is_undeclared = inputs.are_declared ? 0 : 1;
  if (const Status status = poll.run(rounds)) return status;
  if (poll.is_undeclared != 0) return explain(FERRY_ERR_STATE, kAdvice);
  if (!poll.is_unanimous()) return explain_difference(rounds, inputs.files, poll.files);
  list = std::move(out.bytes);
  close_inputs();
  return FERRY_OK;
}

Status compare_inputs(const Attachment& attachment, Bytes list) {
  LauncherLink(attachment.settings()).report_entry_point();
  const Inputs inputs = inputs_at_entry_point();
  if (inputs.may_pass) {
    std::fprintf(stderr, "ferry: rank %u starts again: %s\n", raw(attachment.rank()), inputs.problem.c_str());
    std::raise(SIGKILL);
  }
  if (!inputs.are_declared) return explain(FERRY_ERR_STATE, kAdvice);
  const std::string objection = inputs.problem.empty() ? difference(inputs.files, list) : inputs.problem;
  if (!objection.empty()) return explain(FERRY_ERR_STATE, objection);
  close_inputs();
  return FERRY_OK;
}

}  // namespace ferry
