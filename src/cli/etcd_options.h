// The options by which any subcommand reaches etcd.
#pragma once

#include <CLI/CLI.hpp>

#include "store/etcd_client.h"

namespace ferry::cli {

// Without its last line breaks. Throws std::invalid_argument.
std::string read_secret(const std::string& path);
// The same in hexadecimal: the file may hold any bytes, but they travel to the agents as JSON.
std::string read_jobs_secret(const std::string& path);

class EtcdOptions {
 public:
  CLI::Option* define_members(CLI::App& command, const char* meaning);
  void define_credentials(CLI::App& command);  // After the members.

  bool is_given() const { return !access_.urls.empty(); }
  EtcdAccess access() const;  // Throws std::invalid_argument.

 private:
  EtcdAccess access_;
  std::string password_file_;
};

}  // namespace ferry::cli
