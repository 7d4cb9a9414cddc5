#include "cli/etcd_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <locale>
#include <nlohmann/json.hpp>

#include "base/sys/files.h"

namespace ferry::cli {
namespace {

std::string scheme_of(const std::string& url) {
  const std::size_t end = url.find("://");
  return end == url.npos ? "" : CLI::detail::to_lower(url.substr(0, end + 3));
}

bool is_port(std::string_view text) {
  std::uint16_t port = 0;
  const char* const end = text.data() + text.size();
  return std::from_chars(text.data(), end, port).ptr == end && port != 0;
}

// Later, a member whose URL is mistyped would pass for one that is away.
bool is_well_formed(const std::string& url) {
  const std::string scheme = scheme_of(url);
  if (!scheme.empty() && scheme != "http://" && scheme != "https://") return false;
  std::string host = url.substr(scheme.size(), url.find('/', scheme.size()) - scheme.size());
  if (const std::size_t colon = host.rfind(':'); colon != host.npos && !host.ends_with(']')) {
    if (!is_port(host.substr(colon + 1))) return false;
    host.resize(colon);
  }
  const std::string_view signs = host.starts_with('[') && host.ends_with(']') ? "-._[]:%" : "-._";
  const auto fits_host = [&](char c) { return std::isalnum(c, std::locale::classic()) || signs.find(c) != signs.npos; };
  return !host.empty() && std::ranges::all_of(host, fits_host) && url.find_first_of(" \t\r\n") == url.npos;
}

// Any member may be sent the password, so one without TLS undoes it for all.
void require_tls_for_all_or_none(const EtcdAccess& access) {
  const bool has_certificate = !access.ca_file.empty() || !access.cert_file.empty();
  const auto uses_tls = [&](const std::string& url) {
    return scheme_of(url).empty() ? has_certificate : scheme_of(url) == "https://";
  };
  if (!has_certificate && access.key_file.empty() && std::ranges::none_of(access.urls, uses_tls)) return;
  for (const std::string& url : access.urls)
    if (!uses_tls(url))
      throw std::invalid_argument("--etcd: " + url +
                                  " needs https://, since a certificate or another URL asks for TLS");
}

// Unlike a job's secret, it is text, which an editor may have begun with a mark and ended with a carriage return.
std::string read_password(const std::string& path) try {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  std::string text = read_secret(path);
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  text.erase(text.find_last_not_of("\r\n") + 1);
  static_cast<void>(nlohmann::json(text).dump());
  return text;
} catch (const nlohmann::json::type_error&) {
  throw std::invalid_argument("--etcd-password-file: " + path + " must be saved as UTF-8");
}

}  // namespace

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
  if (!password_file_.empty()) access.password = read_password(password_file_);
  for (std::string& url : access.urls) {
    CLI::detail::trim(url);
    if (url.find('@') != url.npos)
      throw std::invalid_argument("--etcd takes plain URLs; credentials go in --etcd-user and --etcd-password-file");
    if (!is_well_formed(url))
      throw std::invalid_argument("--etcd takes URLs like http://HOST:PORT with commas between them, not '" + url +
                                  "'");
  }
  require_tls_for_all_or_none(access);
  return access;
}

}  // namespace ferry::cli
