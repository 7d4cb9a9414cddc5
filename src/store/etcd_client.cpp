#include "store/etcd_client.h"

#include <curl/curl.h>
#include <sodium.h>

#include <algorithm>
#include <list>
#include <optional>
#include <utility>

namespace ferry {
namespace {

using Json = nlohmann::json;
using Kind = EtcdError::Kind;

// A hung member costs this much. The limit doubles, three times at most, whenever all members have failed in turn.
constexpr Duration kFirstLimit = 1500ms, kLongestLimit = 3 * kFirstLimit;
constexpr Duration kScoutEvery = 400ms, kLimitAside = 5s;
// A login costs etcd a tenth of a second of a core, even if the client has hung up, and all machines may log in at
// once. So this doubles whenever one has run out of time.
constexpr Duration kFirstLimitOfLogin = 3s, kLongestLimitOfLogin = 48s;
constexpr int kHttpOk = 200, kHttpNotFound = 404, kHttpServerError = 500;
constexpr int kGrpcNotFound = 5, kGrpcPermissionDenied = 7, kGrpcUnauthenticated = 16;
constexpr char kAuthenticate[] = "auth/authenticate";
constexpr char kTransferLeadership[] = "maintenance/transfer-leadership";  // Only its reply has no header.

std::string to_base64(std::string_view bytes) {
  std::string text(sodium_base64_ENCODED_LEN(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                    sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

std::string from_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  std::size_t size = 0;
  sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(), text.size(), nullptr,
                    &size, nullptr, sodium_base64_VARIANT_ORIGINAL);
  bytes.resize(size);
  return bytes;
}

// The gateway writes 64-bit numbers as strings, and leaves out whatever is zero or empty.
std::int64_t number(const Json& object, const char* field) { return std::atoll(object.value(field, "0").c_str()); }
std::int64_t revision_of(const Json& reply) { return number(reply.value("header", Json::object()), "revision"); }

EtcdClient::Entry entry_of(const Json& kv) {
  return {from_base64(kv.value("key", "")), from_base64(kv.value("value", "")), number(kv, "mod_revision"),
          number(kv, "version") > 1};
}

EtcdClient::Listing listing_of(const Json& reply) {
  EtcdClient::Listing listing{.revision = revision_of(reply)};
  for (const Json& kv : reply.value("kvs", Json::array())) listing.entries.push_back(entry_of(kv));
  std::ranges::sort(listing.entries, {}, &EtcdClient::Entry::revision);
  return listing;
}

// Empty if the reply is an error, or not etcd's.
std::optional<EtcdClient::Listing> listing_in(std::string_view text) try {
  const Json reply = Json::parse(text);
  return reply.contains("header") ? std::optional(listing_of(reply)) : std::nullopt;
} catch (const Json::exception&) {
  return std::nullopt;
}

// One line of a watch.
struct News {
  std::vector<EtcdClient::Entry> puts;
  std::set<std::string> deleted;
  bool is_compacted, is_cancelled;
};

// Empty if the line is an error, or not etcd's.
std::optional<News> news_of(std::string_view text) try {
  const Json line = Json::parse(text);
  const Json& result = line.at("result");
  News news{.is_compacted = result.contains("compact_revision"), .is_cancelled = result.value("canceled", false)};
  for (const Json& event : result.value("events", Json::array())) {
    const EtcdClient::Entry entry = entry_of(event.value("kv", Json::object()));
    event.value("type", "PUT") == "DELETE" ? void(news.deleted.insert(entry.key)) : news.puts.push_back(entry);
  }
  return news;
} catch (const Json::exception&) {
  return std::nullopt;
}

Json range_of(std::string prefix) {
  Json range = {{"key", to_base64(prefix)}};
  ++prefix.back();
  range["range_end"] = to_base64(prefix);
  return range;
}

Json put_request(const std::string& key, const std::string& value, std::int64_t lease) {
  return {{"key", to_base64(key)}, {"value", to_base64(value)}, {"lease", std::to_string(lease)}};
}

bool is_about_certificates(CURLcode code, std::string_view detail) {
  return code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CERTPROBLEM || code == CURLE_SSL_CACERT_BADFILE ||
         detail.find("certificate") != detail.npos;
}

CURLM* new_multi() {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (started != CURLE_OK) throw std::runtime_error(curl_easy_strerror(started));
  return curl_multi_init();
}

}  // namespace

bool can_use_etcd() { return true; }

struct EtcdClient::Transfer {
  explicit Transfer(CURLM* owner) : multi(owner) {}
  ~Transfer() {
    curl_multi_remove_handle(multi, easy);
    curl_easy_cleanup(easy);
    curl_slist_free_all(headers);
  }
  static std::size_t on_data(char* data, std::size_t, std::size_t size, void* self) {
    static_cast<Transfer*>(self)->received.append(data, size);
    return size;
  }
  static std::size_t on_upload(char* data, std::size_t, std::size_t room, void* self) {
    std::string& unsent = static_cast<Transfer*>(self)->unsent;
    const std::size_t size = unsent.copy(data, room);
    unsent.erase(0, size);
    return size;
  }
  long status() const {
    long status = 0;
    curl_easy_getinfo(easy, CURLINFO_RESPONSE_CODE, &status);
    return status;
  }
  // One that refuses for want of a password counts too. One without a leader gives a server error.
  bool has_found_member() const { return result == CURLE_OK && status() < kHttpServerError; }
  bool is_connected() const {
    long sent = 0;
    curl_easy_getinfo(easy, CURLINFO_REQUEST_SIZE, &sent);
    return sent > 0;
  }

  CURLM* multi;
  const Instant began = Clock::now();
  CURL* easy = curl_easy_init();
  curl_slist* headers = nullptr;
  std::string unsent, received;
  char error[CURL_ERROR_SIZE] = "";
  std::optional<CURLcode> result;
};

EtcdClient::EtcdClient(EtcdAccess access, std::size_t preferred)
    : access_(std::move(access)),
      multi_(new_multi(), [](void* multi) { curl_multi_cleanup(multi); }),
      member_(preferred % known_members()),
      limit_of_login_(kFirstLimitOfLogin) {}

EtcdClient::~EtcdClient() = default;

template <class Read>
std::invoke_result_t<Read, const Json&> EtcdClient::decode(const Json& reply, Read read) try {
  revision_of(reply);  // Checks the header.
  return read(reply);
} catch (const Json::exception& error) {
  fail(Kind::unavailable, std::string("unexpected reply: ") + error.what());
}

EtcdClient::Listing EtcdClient::get(const std::string& key, std::optional<Duration> patience) {
  return decode(call("kv/range", {{"key", to_base64(key)}}, patience), listing_of);
}

void EtcdClient::read_in_large_packets() {
  constexpr std::size_t kReads = 32;  // Each takes at least 47 bytes, both ways.
  const Json read = {{"request_range", {{"key", to_base64("/there-is-no-such-key")}}}};
  call("kv/txn", {{"success", Json(kReads, read)}});
}

bool EtcdClient::had_keys(const std::string& prefix, std::int64_t as_of_revision) {
  Json request = range_of(prefix);
  request["revision"] = std::to_string(as_of_revision);
  request["count_only"] = true;
  return decode(call("kv/range", request), [](const Json& reply) { return number(reply, "count") > 0; });
}

EtcdClient::Listing EtcdClient::list(const std::string& prefix, std::int64_t from_revision) {
  Json request = range_of(prefix);
  request["min_mod_revision"] = std::to_string(from_revision);
  return decode(call("kv/range", request), listing_of);
}

std::int64_t EtcdClient::put(const std::string& key, const std::string& value, std::int64_t lease) {
  return decode(call("kv/put", put_request(key, value, lease)), revision_of);
}

bool EtcdClient::create(const std::string& key, const std::string& value, std::int64_t lease, const std::string& after,
                        const std::string& marker, const Entry* guard) {
  const auto creation = [](const std::string& of, const char* relation) -> Json {
    return {{"key", to_base64(of)}, {"target", "CREATE"}, {"result", relation}, {"create_revision", "0"}};
  };
  Json request;
  request["compare"].push_back(creation(key, "EQUAL"));
  request["success"].push_back(Json{{"request_put", put_request(key, value, lease)}});
  request["failure"].push_back(Json{{"request_range", {{"key", to_base64(key)}, {"count_only", true}}}});
  if (!after.empty()) request["compare"].push_back(creation(after, "GREATER"));
  if (guard)
    request["compare"].push_back(
        {{"key", to_base64(guard->key)}, {"target", "VALUE"}, {"result", "EQUAL"}, {"value", to_base64(guard->value)}});
  if (!marker.empty()) request["success"].push_back(Json{{"request_put", put_request(marker, key, lease)}});
  return decode(call("kv/txn", request), [](const Json& reply) {
    return reply.value("succeeded", false) || reply.contains("/responses/0/response_range/count"_json_pointer);
  });
}

void EtcdClient::erase(const std::string& key) { call("kv/deleterange", {{"key", to_base64(key)}}); }

bool EtcdClient::erase_all(const std::string& prefix, const std::string& marker, std::int64_t revision) {
  const auto change = [&](const char* relation, std::int64_t than) -> Json {
    return {
        {"key", to_base64(marker)}, {"target", "MOD"}, {"result", relation}, {"mod_revision", std::to_string(than)}};
  };
  Json request;
  request["compare"] = Json::array({change("GREATER", 0), change("LESS", revision + 1)});
  request["success"].push_back(Json{{"request_delete_range", range_of(prefix)}});
  return decode(call("kv/txn", request), [](const Json& reply) { return reply.value("succeeded", false); });
}

std::int64_t EtcdClient::grant_lease(std::chrono::seconds life, std::int64_t id) {
  Json request = {{"TTL", life.count()}};
  if (id != 0) request["ID"] = std::to_string(id);
  return decode(call("lease/grant", request), [](const Json& reply) { return number(reply, "ID"); });
}

void EtcdClient::revoke_lease(std::int64_t lease) { call("lease/revoke", {{"ID", std::to_string(lease)}}); }

std::vector<EtcdClient::Member> EtcdClient::members() {
  return decode(call("cluster/member/list", Json::object()), [](const Json& reply) {
    std::vector<Member> members;
    for (const Json& one : reply.value("members", Json::array()))
      members.push_back({one.at("ID"), one.at("peerURLs").at(0), one.value("isLearner", false)});
    return members;
  });
}

void EtcdClient::add_learner(const std::string& peer_url) {
  call("cluster/member/add", {{"peerURLs", Json::array({peer_url})}, {"isLearner", true}});
}

void EtcdClient::promote_member(const std::string& id) { call("cluster/member/promote", {{"ID", id}}); }
void EtcdClient::remove_member(const std::string& id) { call("cluster/member/remove", {{"ID", id}}); }

// An election would take a second or two, in which nobody could confirm that it is still in the job.
void EtcdClient::retire_member(const std::string& heir) {
  const auto [self, leader] = decode(call("maintenance/status", Json::object()), [](const Json& status) {
    return std::pair(status.at("header").value("member_id", ""), status.value("leader", ""));
  });
  if (leader == self) call(kTransferLeadership, {{"targetID", heir}});
  remove_member(self);
}

void EtcdClient::watch(const std::string& prefix, std::int64_t from_revision, Watcher watcher) {
  log_in();
  Json request = range_of(prefix);
  request["start_revision"] = std::to_string(from_revision);
  watcher_ = std::move(watcher);
  watch_ = start(member_, "watch", {{"create_request", request}}, 0s);
  if (sends_only_once_) curl_easy_setopt(watch_->easy, CURLOPT_FRESH_CONNECT, 1L);  // The requests keep theirs.
}

bool EtcdClient::is_watching() const { return watch_ != nullptr; }

void EtcdClient::end_watch() { watch_.reset(); }

void EtcdClient::change_member() {
  if (member_ + 1 == known_members() && access_.spares > 0)
    member_ = known_members() + spares_tried_++ % access_.spares;
  else
    member_ = member_ + 1 < known_members() ? member_ + 1 : 0;
  watch_.reset();
}

void EtcdClient::ask_aside(std::size_t member, const std::string& path,
                           std::function<void(std::string_view)> on_reply) {
  set_aside(start(member, path, Json::object(), kLimitAside), std::move(on_reply));
}

void EtcdClient::get_aside(std::size_t member, const std::string& key,
                           std::function<void(std::optional<Listing>)> on_reply) {
  set_aside(start(member, "kv/range", {{"key", to_base64(key)}}, kLimitAside),
            [on_reply = std::move(on_reply)](std::string_view reply) { on_reply(listing_in(reply)); });
}

// It must not use up a dead connection, which tells the next request that the member may have been started again.
void EtcdClient::set_aside(std::unique_ptr<Transfer> transfer, std::function<void(std::string_view)> on_reply) {
  CURL* easy = asides_.emplace_back(std::move(transfer), std::move(on_reply)).first->easy;
  curl_easy_setopt(easy, CURLOPT_FRESH_CONNECT, 1L);
  curl_easy_setopt(easy, CURLOPT_FORBID_REUSE, 1L);
  curl_easy_setopt(easy, CURLOPT_ACCEPT_ENCODING, "");
}

void EtcdClient::wait(Duration longest) {
  curl_multi_poll(multi_.get(), nullptr, 0, std::chrono::ceil<std::chrono::milliseconds>(longest).count(), nullptr);
  advance();
}

void EtcdClient::wake() { curl_multi_wakeup(multi_.get()); }

void EtcdClient::cancel() {
  cancelled_ = true;
  wake();
}

Json EtcdClient::call(const std::string& path, const Json& request, std::optional<Duration> patience) {
  log_in();
  Json reply = exchange(path, request, patience);
  failures_in_a_row_ = spares_tried_ = 0;
  if (member_ >= known_members()) {
    const auto first = access_.urls.begin();
    std::rotate(first + known_members(), first + member_, first + member_ + 1);
    member_ = known_members();
    --access_.spares;
  }
  return reply;
}

void EtcdClient::log_in() {
  if (access_.user.empty() || !token_.empty()) return;
  token_ = decode(exchange(kAuthenticate, {{"name", access_.user}, {"password", access_.password}}),
                  [](const Json& reply) { return reply.value("token", ""); });
}

Json EtcdClient::exchange(const std::string& path, const Json& request, std::optional<Duration> patience) {
  const std::size_t doublings = std::min<std::size_t>(failures_in_a_row_ / known_members(), 3);
  const Duration limit = std::max(usual_limit(), kFirstLimit * (1 << doublings));
  const bool is_login = path == kAuthenticate;
  const auto transfer = start(member_, path, request, is_login ? std::max(limit, limit_of_login_) : limit);
  if (!patience && usual_limit() > kFirstLimit) patience = kFirstLimit;  // It may be the only member that is slow.
  is_login ? finish_login(*transfer, limit) : finish(*transfer, limit, patience);
  if (is_login)
    limit_of_login_ = transfer->result == CURLE_OPERATION_TIMEDOUT ? std::min(2 * limit_of_login_, kLongestLimitOfLogin)
                                                                   : kFirstLimitOfLogin;

  if (const CURLcode code = *transfer->result; code != CURLE_OK) {
    const std::string detail = *transfer->error ? transfer->error : curl_easy_strerror(code);
    fail(is_about_certificates(code, detail) ? Kind::refused : Kind::unavailable, detail);
  }
  const Json reply = Json::parse(transfer->received, nullptr, false);
  if (!reply.is_object()) {
    const std::string line = transfer->received.substr(0, transfer->received.find('\n')).substr(0, 200);
    if (transfer->status() == kHttpNotFound)
      fail(Kind::unavailable, line + "; if that is an etcd, its JSON gateway is off: set enable-grpc-gateway to true");
    fail(line.starts_with("CommonName") ? Kind::refused : Kind::unavailable, "unexpected reply: " + line);
  }
  const bool is_etcds = reply.value("header", Json()).is_object() || (reply.empty() && path == kTransferLeadership);
  if (transfer->status() != kHttpOk || !is_etcds) {
    // It may come from a proxy, whose fields are of other types than etcd's.
    const Json& error = reply.contains("error") && reply["error"].is_object() ? reply["error"] : reply;
    const Json said = error.value("message", Json()), code = error.value("code", Json());
    const std::string message = said.is_string() ? said.get<std::string>() : transfer->received.substr(0, 200);
    if (code == kGrpcNotFound && message.find("lease") != message.npos) throw EtcdError(Kind::no_lease, message);
    // As after the loss of its disk. What the job keeps there is signed.
    if (path == kAuthenticate && message.ends_with("authentication is not enabled")) return Json::object();
    if (message.find("has been compacted") != message.npos) throw EtcdError(Kind::compacted, message);
    if (message.find("space exceeded") != message.npos) throw EtcdError(Kind::full, message);
    const bool refused = code == kGrpcPermissionDenied || message.find("authentication") != message.npos ||
                         message.find("user name") != message.npos;
    if (refused || code == kGrpcUnauthenticated || message.find("auth") != message.npos) token_.clear();
    fail(refused ? Kind::refused : Kind::unavailable, message);
  }
  if (char* ip = nullptr; curl_easy_getinfo(transfer->easy, CURLINFO_LOCAL_IP, &ip) == CURLE_OK && ip && *ip)
    local_address_ = ip;
  if (long made = 0; curl_easy_getinfo(transfer->easy, CURLINFO_NUM_CONNECTS, &made) != CURLE_OK || made > 0)
    connected_at_ = Clock::now();
  if (follows_pace_) pace_ = std::max<Duration>(Clock::now() - transfer->began, pace_ * 3 / 4);
  return reply;
}

Duration EtcdClient::usual_limit() const { return std::clamp(3 * pace_, kFirstLimit, kLongestLimit); }

std::unique_ptr<EtcdClient::Transfer> EtcdClient::start_scout(std::size_t member, Duration limit,
                                                              WithToken with_token) {
  return start(member, "kv/range", {{"key", to_base64("/ferry/")}}, limit, with_token);
}

// A login keeps its place in the member's queue for as long as that answers a scout.
void EtcdClient::finish_login(const Transfer& transfer, Duration limit) {
  std::unique_ptr<Transfer> scout;
  Instant scout_at = Clock::now() + kScoutEvery;
  for (advance(); !transfer.result; wait(kScoutEvery)) {
    if (cancelled_) throw EtcdError(Kind::unavailable, "cancelled");
    if (scout && scout->result && !std::exchange(scout, nullptr)->has_found_member())
      fail(Kind::unavailable, "no answer");
    if (scout || Clock::now() < scout_at) continue;
    scout = start_scout(member_, limit, WithToken::no);
    scout_at = Clock::now() + limit;
  }
}

// A request that is only late has its scouts one by one, since all clients' are late when etcd is overloaded. For
// that reason too, a member that has taken a scout's call gets no other for a while.
void EtcdClient::finish(const Transfer& transfer, Duration limit, std::optional<Duration> patience) {
  const bool asks_all = uses_scouts_ && failures_in_a_row_ > 0 && !has_found_member_;
  Instant scout_at = kNever;
  if (asks_all || (patience && (known_members() > 1 || follows_pace_)))
    scout_at = Clock::now() + (asks_all ? kScoutEvery : *patience);
  std::size_t scouted = 0;
  std::list<std::pair<std::size_t, std::unique_ptr<Transfer>>> scouts;  // With their members.
  for (advance(); !transfer.result; wait(std::clamp<Duration>(scout_at - Clock::now(), 0s, 1s))) {
    if (cancelled_) throw EtcdError(Kind::unavailable, "cancelled");
    for (const auto& [member, scout] : scouts) {
      if (!scout->has_found_member()) continue;
      const EtcdError error(Kind::unavailable, "etcd at " + access_.urls[member_] + ": no answer");
      change_member();
      member_ = member, has_found_member_ = true;
      throw error;
    }
    scouts.remove_if([](const auto& scout) { return scout.second->result.has_value(); });
    if (Clock::now() < scout_at) continue;
    scout_at = Clock::now() + kScoutEvery;
    for (std::size_t count = asks_all ? known_members() : 1; count > 0; --count, ++scouted) {
      const std::size_t member =
          asks_all ? scouted % known_members()
                   : (member_ + 1 + scouted % std::max<std::size_t>(known_members() - 1, 1)) % known_members();
      const auto has_reached_it = [member](const auto& scout) {
        return scout.first == member && scout.second->is_connected() &&
               Clock::now() < scout.second->began + kFirstLimit;
      };
      if (std::ranges::none_of(scouts, has_reached_it))
        scouts.emplace_back(member, asks_all ? start_scout(member, limit, WithToken::no)
                                             : start_scout(member, kFirstLimit, WithToken::yes));
    }
  }
}

void EtcdClient::fail(Kind kind, const std::string& why) {
  const EtcdError error(kind, "etcd at " + access_.urls[member_] + ": " + why);
  // A member that has gone back answers scouts, but holds a request until it reaches the place where the token was
  // made.
  if (!uses_scouts_ || (has_found_member_ && failures_in_a_row_ > 0)) token_.clear();
  ++failures_in_a_row_;
  has_found_member_ = false;
  change_member();
  throw error;
}

std::unique_ptr<EtcdClient::Transfer> EtcdClient::start(std::size_t member, const std::string& path,
                                                        const Json& request, Duration limit, WithToken with_token) {
  auto transfer = std::make_unique<Transfer>(multi_.get());
  const auto set = [&](CURLoption option, auto value) { curl_easy_setopt(transfer->easy, option, value); };
  const auto add_header = [&](const std::string& line) {
    transfer->headers = curl_slist_append(transfer->headers, line.c_str());
  };
  add_header("Expect:");
  add_header("Grpc-Metadata-Hasleader: true");  // A member without a quorum then says so, and does not just wait.
  if (!token_.empty() && with_token == WithToken::yes) add_header("Authorization: " + token_);

  std::string url = access_.urls[member];
  if (!url.ends_with('/')) url += '/';
  set(CURLOPT_URL, (url + (path.starts_with('/') ? path.substr(1) : "v3/" + path)).c_str());
  set(CURLOPT_DEFAULT_PROTOCOL, access_.ca_file.empty() && access_.cert_file.empty() ? "http" : "https");
  if (sends_only_once_) {  // A body that is read through a function cannot be rewound.
    transfer->unsent = request.dump();
    set(CURLOPT_POST, 1L);
    set(CURLOPT_POSTFIELDSIZE, static_cast<long>(transfer->unsent.size()));
    set(CURLOPT_READFUNCTION, &Transfer::on_upload);
    set(CURLOPT_READDATA, transfer.get());
  } else {
    set(CURLOPT_COPYPOSTFIELDS, request.dump().c_str());
  }
  set(CURLOPT_HTTPHEADER, transfer->headers);
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});  // A request that hangs then takes its connection with it.
  set(CURLOPT_PROXY, "");                                  // etcd is inside the cluster, whatever http_proxy says.
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT_MS, long{limit / 1ms});
  set(CURLOPT_WRITEFUNCTION, &Transfer::on_data);
  set(CURLOPT_WRITEDATA, transfer.get());
  set(CURLOPT_PRIVATE, transfer.get());
  set(CURLOPT_ERRORBUFFER, transfer->error);
  if (!access_.ca_file.empty()) set(CURLOPT_CAINFO, access_.ca_file.c_str());
  if (!access_.cert_file.empty()) set(CURLOPT_SSLCERT, access_.cert_file.c_str());
  if (!access_.key_file.empty()) set(CURLOPT_SSLKEY, access_.key_file.c_str());
  curl_multi_add_handle(multi_.get(), transfer->easy);
  return transfer;
}

void EtcdClient::advance() {
  int count = 0;
  curl_multi_perform(multi_.get(), &count);
  while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
    Transfer* transfer = nullptr;
    curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &transfer);
    transfer->result = message->data.result;
  }
  if (watch_) read_watch();
  for (auto next = asides_.begin(); next != asides_.end();) {
    const auto aside = next++;
    const auto& [transfer, on_reply] = *aside;
    if (!transfer->result) continue;
    on_reply(transfer->result == CURLE_OK && transfer->status() < kHttpServerError ? transfer->received : "");
    asides_.erase(aside);
  }
}

// A watch is an endless reply with one JSON object on each line.
void EtcdClient::read_watch() {
  std::string& text = watch_->received;
  bool ended = false;
  for (std::size_t end; !ended && (end = text.find('\n')) != text.npos; text.erase(0, end + 1)) {
    const std::optional<News> news = news_of(std::string_view(text).substr(0, end));
    if (!news) return watch_.reset();
    if (!news->puts.empty()) watcher_.on_puts(news->puts, !news->deleted.empty());
    if (!news->deleted.empty()) watcher_.on_delete(news->deleted);
    if (news->is_compacted) watcher_.on_compacted();
    ended = news->is_compacted || news->is_cancelled;
  }
  if (ended || watch_->result) watch_.reset();
}

}  // namespace ferry
