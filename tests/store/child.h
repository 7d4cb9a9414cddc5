// Other programs, as tests run them.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>

#include "base/time/clock.h"

namespace ferry::test {

// Throws if the condition does not come true within a minute.
void await(const std::string& what, const std::function<bool()>& condition);

std::string read_file(const std::string& path);

// A temporary directory.
class Scratch {
 public:
  Scratch();
  ~Scratch();
  const std::string& path() const { return path_; }
  std::string operator/(const std::string& name) const { return path_ + '/' + name; }
  std::string write(const std::string& name, const std::string& contents) const;  // Returns the file's path.

 private:
  std::string path_;
};

// A shell command, which never outlives the test. Its output is shown if the test has failed.
class Child {
 public:
  explicit Child(const std::string& command);
  ~Child();

  pid_t pid() const { return pid_; }
  void signal(int number) const;
  bool is_running();
  int wait();                  // The status, as a shell reports it.
  std::string output() const;  // Standard output and error, so far.
  void await_output(const std::string& text) const;

 private:
  const std::string command_;
  const Scratch scratch_;
  pid_t pid_;
  std::optional<int> status_;
};

// Returns the output, and throws unless the status is 0.
std::string shell(const std::string& command);

}  // namespace ferry::test
