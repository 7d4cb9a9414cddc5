// One input, a file or a folder with all that is in it, as it lies on the disk. All of this throws std::system_error.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace ferry {

// What the disk says of a file without its being read. Any change to the file shows here.
struct Stamp {
  enum class Kind : std::uint8_t { missing, file, folder };

  std::filesystem::path path;
  Kind kind = Kind::missing;
  std::uint64_t inode = 0, size = 0;
  std::chrono::nanoseconds changed_at{};  // Or when a link on the way to it was, if that is later.

  bool operator==(const Stamp&) const = default;
};

// By name, and a folder comes after what is in it. So the input itself is the last. Links are followed.
using Survey = std::vector<Stamp>;
Survey survey(const std::filesystem::path& input);

// A folder on the way to the input that has been given its name since then, as far as the disk still shows that.
std::optional<std::filesystem::path> folder_moved_since(const std::filesystem::path& input,
                                                        std::chrono::nanoseconds since, std::chrono::nanoseconds now);

// Of each one's kind, and of all its bytes.
std::vector<std::uint64_t> digests_of(const Survey& stamps);

std::uint64_t digest_of(std::uint64_t before, const std::string& text);

}  // namespace ferry
