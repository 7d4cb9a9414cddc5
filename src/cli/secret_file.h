// What `ferry run` demands of --secret-file, which is all that guards a job's memory.
#pragma once

#include <string>

namespace ferry::cli {

// As read_jobs_secret, but it also throws std::invalid_argument if others could read, change or guess the secret.
std::string read_safe_secret(const std::string& path);

}  // namespace ferry::cli
