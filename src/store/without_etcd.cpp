// Takes the place of the files that need libcurl or OpenSSL, where one is missing. No client can be made.
#include "store/certificate.h"
#include "store/etcd_client.h"
#include "store/etcd_door.h"

namespace ferry {
namespace {

[[noreturn]] void refuse() {
  throw std::invalid_argument("this ferry cannot use etcd, because it was built without libcurl or OpenSSL");
}

}  // namespace

bool can_use_etcd() { return false; }
Certificate make_certificate(const std::vector<std::string>&) { refuse(); }

class EtcdDoor::Loop {};
EtcdDoor::EtcdDoor(Endpoint, const std::string&, const EtcdAccess&) { refuse(); }
EtcdDoor::~EtcdDoor() = default;

struct EtcdClient::Transfer {};
EtcdClient::EtcdClient(EtcdAccess, std::size_t) : multi_(nullptr, nullptr) { refuse(); }
EtcdClient::~EtcdClient() = default;
EtcdClient::Listing EtcdClient::get(const std::string&, std::optional<Duration>) { refuse(); }
void EtcdClient::read_in_large_packets() { refuse(); }
bool EtcdClient::had_keys(const std::string&, std::int64_t) { refuse(); }
EtcdClient::Listing EtcdClient::list(const std::string&, std::int64_t) { refuse(); }
std::int64_t EtcdClient::put(const std::string&, const std::string&, std::int64_t) { refuse(); }
bool EtcdClient::create(const std::string&, const std::string&, std::int64_t, const std::string&, const std::string&,
                        const Entry*) {
  refuse();
}
void EtcdClient::erase(const std::string&) { refuse(); }
bool EtcdClient::erase_all(const std::string&, const std::string&, std::int64_t) { refuse(); }
std::int64_t EtcdClient::grant_lease(std::chrono::seconds, std::int64_t) { refuse(); }
void EtcdClient::revoke_lease(std::int64_t) { refuse(); }
std::vector<EtcdClient::Member> EtcdClient::members() { refuse(); }
void EtcdClient::add_learner(const std::string&) { refuse(); }
void EtcdClient::promote_member(const std::string&) { refuse(); }
void EtcdClient::remove_member(const std::string&) { refuse(); }
void EtcdClient::retire_member(const std::string&) { refuse(); }
void EtcdClient::watch(const std::string&, std::int64_t, Watcher) { refuse(); }
bool EtcdClient::is_watching() const { refuse(); }
void EtcdClient::end_watch() { refuse(); }
void EtcdClient::change_member() { refuse(); }
void EtcdClient::ask_aside(std::size_t, const std::string&, std::function<void(std::string_view)>) { refuse(); }
void EtcdClient::get_aside(std::size_t, const std::string&, std::function<void(std::optional<Listing>)>) { refuse(); }
Duration EtcdClient::usual_limit() const { refuse(); }
void EtcdClient::wait(Duration) { refuse(); }
void EtcdClient::wake() { refuse(); }
void EtcdClient::cancel() { refuse(); }

}  // namespace ferry
