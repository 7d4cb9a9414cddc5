// One file of a save. Whatever goes wrong throws a std::runtime_error that names the file.
#pragma once

#include <filesystem>

#include "base/data/bytes.h"
#include "lib/saves/directory.h"

namespace ferry {

class File {
 public:
  // It will be that long. No link is followed, since others may be able to put one in the folder.
  static File write(const Directory& in, const Directory::Name& name, std::uint64_t bytes, int flags);
  static File open(const Directory& in, const Directory::Name& name, int flags = 0);

  // The disk starts on these bytes at once, so that it works while the caller prepares the next.
  void append(Bytes bytes);
  void append_lazily(Bytes bytes);  // The disk need not start before sync().
  void sync();

  std::uint64_t size() const;
  void read(std::uint64_t position, MutableBytes into) const;

  [[noreturn]] void reject(const std::string& fault) const { throw std::runtime_error(path_.string() + ' ' + fault); }

 private:
  File(const Directory& in, const Directory::Name& name, int flags, const char* verb);

  std::filesystem::path path_;
  Fd fd_;
  std::uint64_t written_ = 0;
};

}  // namespace ferry
