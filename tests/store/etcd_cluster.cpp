#include "store/etcd_cluster.h"

#include <fmt/ranges.h>
#include <signal.h>

#include <random>

namespace ferry::test {
namespace {

EtcdClient::Listing list_patiently(const EtcdAccess& access) {
  EtcdClient etcd(access, 0);
  EtcdClient::Listing listing;
  await("etcd", [&] {
    try {
      listing = etcd.list("/ferry/");
      return true;
    } catch (const EtcdError&) {
      return false;
    }
  });
  return listing;
}

}  // namespace

EtcdCluster::EtcdCluster(int members, Security security) : members_(members) {
  std::random_device random;
  network_ = fmt::format("127.{}.{}.", 2 + random() % 250, random() % 256);
  const bool secure = security != Security::none;
  setenv("FERRY_OPEN_ETCD", secure ? "off" : "on", true);  // For the jobs that the test starts.
  for (int i = 0; i < members; ++i)
    access_.urls.push_back(fmt::format("http{}://{}:12379", secure ? "s" : "", address(i)));
  if (secure) make_certificates();
  for (int i = 0; i < members; ++i) start(i);
  for (const std::string& url : access_.urls) {
    EtcdAccess one = access_;
    one.urls = {url};
    list_patiently(one);
  }
  if (secure) require_password();
}

void EtcdCluster::start(int member) {
  std::vector<std::string> peers;
  for (std::size_t i = 0; i < members_.size(); ++i) peers.push_back(fmt::format("m{}=http://{}:12380", i, address(i)));
  std::string command = fmt::format(
      "cd {0} && GOMAXPROCS=2 ETCD_UNSUPPORTED_ARCH=$(dpkg --print-architecture) exec etcd --name m{1} "
      "--listen-client-urls {2} --advertise-client-urls {2} --listen-peer-urls http://{3}:12380 "
      "--initial-advertise-peer-urls http://{3}:12380 --initial-cluster {4} --logger zap --log-level fatal",
      scratch_.path(), member, access_.urls[member], address(member), fmt::join(peers, ","));
  if (!access_.ca_file.empty())
    command += " --cert-file member.pem --key-file member.key --trusted-ca-file ca.pem --client-cert-auth";
  members_[member] = std::make_unique<Child>(command);
}

void EtcdCluster::back_up(int member) {
  signal(member, SIGSTOP);
  shell(fmt::format("cd {0} && cp -a --sparse=always m{1}.etcd m{1}.old", scratch_.path(), member));
  signal(member, SIGCONT);
}

void EtcdCluster::restore(int member) {
  shell(fmt::format("cd {0} && rm -r m{1}.etcd && ([ ! -e m{1}.old ] || mv m{1}.old m{1}.etcd)", scratch_.path(),
                    member));
}

// With passwords on, etcd's gateway refuses a client certificate that has a common name.
void EtcdCluster::make_certificates() {
  std::string names = "IP:127.0.0.1";
  for (std::size_t i = 0; i < members_.size(); ++i) names += ",IP:" + address(i);
  shell(fmt::format(
      "cd {} && make() {{ openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout $1.key "
      "-out $1.pem -subj /O=$1 \"${{@:2}}\"; }} && make ca && for name in member client; do "
      "make $name -CA ca.pem -CAkey ca.key -addext subjectAltName={} -addext basicConstraints=CA:false; done",
      scratch_.path(), names));
  access_.ca_file = scratch_ / "ca.pem";
  access_.cert_file = scratch_ / "client.pem";
  access_.key_file = scratch_ / "client.key";
}

void EtcdCluster::require_password() {
  for (const char* step :
       {"user add root:root", "user add chemist:benzene", "role add ferry",
        "role grant-permission ferry --prefix readwrite /ferry/", "user grant-role chemist ferry", "auth enable"})
    control(step);
  access_.user = "chemist";
  access_.password = "benzene";
  scratch_.write("password", access_.password + '\n');
}

std::string EtcdCluster::options() const {
  std::string options = fmt::format("--etcd {}", fmt::join(access_.urls, ","));
  if (access_.ca_file.empty()) return options;
  return options + fmt::format(" --etcd-ca {} --etcd-cert {} --etcd-key {} --etcd-user {} --etcd-password-file {}",
                               access_.ca_file, access_.cert_file, access_.key_file, access_.user,
                               scratch_ / "password");
}

std::string EtcdCluster::control(const std::string& arguments) const {
  const std::string certificates =
      access_.ca_file.empty()
          ? ""
          : fmt::format("--cacert {} --cert {} --key {}", access_.ca_file, access_.cert_file, access_.key_file);
  return shell(fmt::format("no_proxy='*' ETCDCTL_API=3 etcdctl --command-timeout 30s --endpoints {} {} {}",
                           fmt::join(access_.urls, ","), certificates, arguments));
}

void EtcdCluster::compact() const {
  control("put /unrelated value");
  control(fmt::format("compact --physical {}", list_patiently(access_).revision));
}

std::vector<EtcdClient::Entry> EtcdCluster::keys() const { return list_patiently(access_).entries; }

}  // namespace ferry::test
