#include "cli/etcd_options.h"

#include <fmt/format.h>

#include "base/sys/files.h"

namespace ferry::cli {

std::string read_secret(const std::string& path) {
  std::string text = contents_of(path).value_or("");
  while (text.ends_with('\n')) text.pop_back();
  if (text.empty()) throw std::invalid_argument(path + " is empty or cannot be read");
  return text;
}

std::string read_jobs_secret(const std::string& path) {
  std::string text;
  for (unsigned char byte : read_secret(path)) text += fmt::format("{:02x}", byte);
  return text;
}

CLI::Option* EtcdOptions::define_members(CLI::App& command, const char* meaning) {
  const auto is_not_empty = [](const std::string& url) {
    return url.empty() ? "it is empty. Is a variable not set?" : "";
  };
  return command.add_option("--etcd", access_.urls, meaning)
      ->check(is_not_empty)
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("URL,...");
}

void EtcdOptions::define_credentials(CLI::App& command) {
  const auto add = [&](const char* name, std::string& value, const char* type, const char* meaning) {
    return command.add_option(name, value, meaning)->type_name(type)->needs("--etcd");
  };
  const auto exists = CLI::Validator(CLI::ExistingFile).description("");
  add("--etcd-ca", access_.ca_file, "FILE", "The certificate that etcd's is signed with")->check(exists);
  add("--etcd-cert", access_.cert_file, "FILE", "Our certificate")->check(exists);
  add("--etcd-key", access_.key_file, "FILE", "Its private key")->check(exists);
  auto* user = add("--etcd-user", access_.user, "NAME", "The user to log in to etcd as");
  user->needs(add("--etcd-password-file", password_file_, "FILE", "Holds that user's password")->needs(user));
}

EtcdAccess EtcdOptions::access() const {
  EtcdAccess access = access_;
  if (!password_file_.empty()) access.password = read_secret(password_file_);
  for (const std::string& url : access.urls)
    if (url.find('@') != url.npos)
      throw std::invalid_argument("--etcd takes plain URLs; credentials go in --etcd-user and --etcd-password-file");
  return access;
}

}  // namespace ferry::cli
