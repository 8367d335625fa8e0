#include "node/relay/relay_service.h"

#include <fmt/format.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include "base/quota.h"
#include "fleet/city_history.h"
#include "fleet/sites.h"
#include "ledger/sqlite/sqlite_store.h"
#include "node/io/ask.h"
#include "node/relay/answered_file.h"
#include "node/relay/checked_cars.h"
#include "node/relay/cores.h"
#include "node/relay/socket_datapath.h"
#include "node/relay/xdp_datapath.h"
#include "node/service/monitoring.h"
#include "wire/city_file.h"

namespace sidelink::node {
namespace {

constexpr Duration kListenFor = 1500ms;  // other relays greet this one every second
constexpr Duration kKeepAdmissionsEvery = 500ms;
constexpr Duration kMarkEvery = 1s;
constexpr Duration kOpenDaysEvery = 15s;
constexpr Duration kCensusEvery = 10s;
constexpr Duration kLastFolds = 150ms;
constexpr Duration kLookAtFilesEvery = 1s;

// During a rotation the city may name either of the relay's two keys.
bool has_key_of(const wire::Site& site, const wire::Identity& identity) {
  const auto [newest, previous] = identity.exchange_public_keys();
  return site.key == newest || site.key == previous;
}

// A site that two folders have added within a second has two sets of keys with one serial.
bool is_ahead_of(const wire::Site& site, const wire::Identity& identity) {
  return identity.credential.serial >= std::max(site.key_serial, 1U);
}

// Cars and peers address the key that the city names, so a new key file does not end that one.
MemberFiles with_key_in_use(MemberFiles next, const wire::Identity& running) {
  const wire::Site* listed = next.city->find_relay(static_cast<SiteId>(running.credential.id));
  if (listed == nullptr || has_key_of(*listed, next.identity) || !has_key_of(*listed, running) ||
      !is_ahead_of(*listed, next.identity) ||
      next.city->trust.revoked(wire::Role::kRelay, raw(listed->id), listed->key_serial))
    return next;
  next.identity.previous_exchange =
      listed->key == running.credential.exchange_key ? running.exchange_keys() : running.previous_exchange;
  return next;
}

// A relay that has lost its data folder may have a key file from a fleet key that only a delivery told it of.
void learn_fleet_key(const MemberConfig& config, wire::Trust& trust) {
  Result<wire::City> city = wire::load_city(config.city);
  const Result<wire::Identity> identity = wire::load_identity(config.identity);
  if (!city || !identity || identity->credential.issuer <= trust.newest_issuer() ||
      city->find_relay(static_cast<SiteId>(identity->credential.id)) == nullptr)
    return;
  city->trust = trust;
  trust = inquire_of_peers(*city, *identity)->findings().trust;
}

// With two addresses, a relay listens on all that its machine has. A NAT may stand before the cars' one.
Address own_address(const wire::Site& site) {
  return site.backhaul ? Address{.port = site.backhaul->port} : site.address;
}

}  // namespace

RelayService::RelayService(EventLoop& loop, RelayConfig config, RelayMachine machine,
                           MemberFiles member_files, FileWatch file_watch)
    : loop_(loop),
      config_(std::move(config)),
      machine_(std::move(machine)),
      member_files_(std::move(member_files)),
      site_(static_cast<SiteId>(member_files_.identity.credential.id)),
      sampler_(loop, [this] { return keep_sample(); }),
      alarm_reviewer_(loop, [this] { return review_alarms(); }),
      file_watch_(std::move(file_watch)),
      admissions_keeper_(loop, data_disk_.loop(), kKeepAdmissionsEvery, [this] { return keep_admissions(); }),
      marker_(loop, data_disk_.loop(), kMarkEvery, [this] { return renew_mark(); }),
      open_day_seeker_(loop, data_disk_.loop(), kOpenDaysEvery, [this] { return look_for_open_days(); }),
      census_taker_(loop, data_disk_.loop(), kCensusEvery, [this] { return count_cars(); }),
      file_watcher_(loop, files_.loop(), kLookAtFilesEvery, [this] { return look_at_files(); }) {}

RelayService::~RelayService() = default;

Result<std::unique_ptr<RelayService>> RelayService::open(EventLoop& loop, RelayConfig config,
                                                         RelayMachine machine) {
  set_cpu_quota(cpu_quota());
  FileWatch file_watch(files_to_watch(config.member));
  fleet::Editions stored = load_editions(config.member.data);
  Delivered delivered;
  for (auto& edition : stored) {
    if (edition && !add_edition(delivered, *edition)) edition.reset();
  }
  Result<MemberFiles> member_files =
      load_member_files(config.member, wire::Role::kRelay, Clock().wall(), nullptr,
                        std::bind_front(learn_fleet_key, config.member), delivered);
  if (!member_files) return fail(member_files.error());
  // A change to the original is only a draft until it is applied.
  if (is_original(*member_files->city, config.member)) file_watch = FileWatch({});
  std::unique_ptr<RelayService> service(
      new RelayService(loop, std::move(config), std::move(machine), *member_files, std::move(file_watch)));
  if (delivered.root == member_files->city->trust.root().key) service->delivered_ = delivered;
  const Result<> started =
      service->check_listed(*member_files).and_then([&] { return service->start_core(); }).and_then([&] {
        service->start_deliveries(stored);
        return service->start_servers();
      });
  if (!started) return fail(started.error());
  return service;
}

// Its own key file may be ahead of the city, which a delivery then brings. No city is taken that goes over to
// a key which it lacks.
Result<> RelayService::check_listed(const MemberFiles& member_files) const {
  if (config_.site && *config_.site != raw(site_))
    return fail("{}: is the key of site {}, and --site or SIDELINK_SITE says {}",
                config_.member.identity.string(), raw(site_), *config_.site);
  const wire::Site* listed = member_files.city->find_relay(site_);
  if (listed == nullptr) return fail("{}: has no site {}", config_.member.city.string(), raw(site_));
  if (has_key_of(*listed, member_files.identity) ||
      (listed->key == site().key && is_ahead_of(*listed, member_files.identity)))
    return {};
  return fail("{}: site {} has a different key from {}", config_.member.city.string(), raw(site_),
              config_.member.identity.string());
}

bool RelayService::is_listed_with_own_key() const { return has_key_of(site(), member_files_.identity); }

Result<> RelayService::start_core() {
  // The kernel's evidence about a given socket may be of an earlier process's datagrams. Workers send by
  // others.
  const UdpOptions options{.bind = config_.listen.value_or(own_address(site())),
                           .interface = config_.interface,
                           .buffer_bytes = RelayProcess::kSocketBufferBytes,
                           .billed = true,
                           .counted = !machine_.socket || config_.workers > 0,
                           .serves = true,
                           .on_stall = machine_.on_stall};
  auto socket =
      machine_.socket ? UdpSocket::adopt(Descriptor(*machine_.socket), options) : UdpSocket::open(options);
  if (!socket) {
    const bool no_interface = !config_.interface.empty() && if_nametoindex(config_.interface.c_str()) == 0;
    return blame(config_.member.file, no_interface ? "interface" : "listen", socket.error());
  }
  socket_ = std::move(*socket);
  port_.emplace(machine_.filters, loop_, *socket_);

  inquiry_ = inquire_of_peers(*member_files_.city, member_files_.identity);  // while the store reads its log
  const bool folder_copied = is_copied_folder(config_.member.data);
  auto store = ledger::open_sqlite_store({.folder = config_.member.data,
                                          .vfs = machine_.vfs,
                                          .on_ready = [this] { loop_.post([this] { process_->wake(); }); },
                                          .fleet = member_files_.city->trust.root().key,
                                          .last_folds = kLastFolds});
  if (!store) return blame(config_.member.file, "data", store.error());
  store_ = std::move(*store);

  catch_up_on_records();
  relay::Config core = config_.core;
  core.site = site_;
  core.identity = member_files_.identity;
  core.city = member_files_.city;
  core.credentials = member_files_.credentials;
  core.listen_for = kListenFor;
  core.folder_copied = folder_copied || has_gone_back(config_.member.data, store_->commits());
  core.folder_copied ? mark_folder_as_copy(config_.member.data) : mark_folder(config_.member.data);
  Result<std::unique_ptr<Workers>> workers = open_workers();
  if (!workers) return blame(config_.member.file, "datapath", workers.error());
  core.undated_answered = load_answered(config_.member.data);
  auto process =
      RelayProcess::start(loop_, clock_, port_->front(), std::move(core), *store_, std::move(*workers));
  if (!process) return fail("{}: {}", config_.member.city.string(), process.error().message);
  process_ = std::move(*process);
  errands_.emplace(*store_, [this](uint64_t id) { loop_.post([this, id] { process_->end_errand(id); }); });
  process_->send_errands_to([this](const ledger::Errand& errand) { errands_->add(errand, member_files_); });
  load_checked_cars();
  samples_.fill(sample());
  return {};
}

// Null if the main thread is to serve the cars.
Result<std::unique_ptr<Workers>> RelayService::open_workers() {
  if (config_.workers == 0) return nullptr;
  auto workers = Workers::open(clock_, *socket_, config_.workers,
                               config_.xdp ? open_xdp_datapaths : open_socket_datapaths, machine_.filters);
  if (workers || config_.xdp) return workers;
  spdlog::warn("one thread will serve all cars, since {}", workers.error().message);
  return nullptr;
}

// Nobody is served before this. Cars' datagrams wait in the socket meanwhile.
void RelayService::catch_up_on_records() {
  const auto city = std::make_shared<wire::City>(*member_files_.city);
  const auto [trust, peers_heard, cut_short] = inquiry_->findings();
  if (peers_heard == 0 && city->sites.size() > 1)
    spdlog::info("no other relay answers yet, so this one starts with the revocations that it has");
  if (const size_t missed = trust.record_count() - city->trust.record_count(); missed > 0)
    spdlog::info("other relays had {} more records of revocations and fleet keys, which are now in force",
                 missed);
  city->trust = trust;
  member_files_.city = city;
  drop_void_key(member_files_.identity, trust);
}

Result<> RelayService::start_servers() {
  const auto tell_status = [this] {
    const auto now = ask(loop_, kLoopPatience, [this] { return status(); });
    return nlohmann::json(now.value_or(RelayStatus{.trouble = "the event loop is not answering"})).dump();
  };
  const auto write_off = [this](const ledger::WriteOff& order) {
    return ask(loop_, kLoopPatience,
               [this, order] { return process_->write_off(order.sites, order.loss_accepted); })
        .value_or(fail("the event loop is not answering"));
  };
  auto queries = ledger::QueryServer::start(
      {.listen = config_.query_listen.value_or(site().query),
       .identity = member_files_.identity,
       .trust = member_files_.city->trust,
       .answer = [this](const ledger::Question& question) { return process_->core().answer(question); },
       .status = tell_status,
       .write_off = write_off,
       .deliver =
           [this](const wire::Credential& giver, std::string_view request) {
             return fleet::asks_for_totals(request) ? month_->answer(request)
                                                    : deliveries_->answer(giver, request);
           },
       .is_public = fleet::asks_only_for_records,
       .catch_up = std::bind_front(&Deliveries::catch_up, &*deliveries_),
       .is_for_readers = fleet::asks_only_for_settings});
  if (!queries) return blame(config_.member.file, "query_listen", queries.error());
  queries_ = std::move(*queries);
  files_.start();
  data_disk_.loop().post(let_this_thread_wait_for_quota);
  data_disk_.start();
  keep_city_in_use();
  if (!config_.member.http) return {};
  const auto routes = monitoring_routes(
      loop_, [this] { return readiness(); }, [this] { return metrics(); });
  auto server = HttpServer::open(*config_.member.http, routes);
  if (!server) return blame(config_.member.file, "http", server.error());
  http_ = std::move(*server);
  return {};
}

void RelayService::close(const std::function<void(const char*)>& awaits) {
  awaits("a query");
  queries_.reset();
  awaits("another relay's files");
  errands_.reset();
  awaits("the disk");
  month_->leave_store();
  data_disk_.finish();
  awaits("a worker");
  process_.reset();
  awaits("the disk");
  store_.reset();
}

std::string RelayService::describe() const {
  return fmt::format("relay {} is on {}, with HTTP {}", raw(site_), to_string(socket_->local_address()),
                     http_ ? "on " + to_string(http_->address()) : "off");
}

void RelayService::reload() {
  if (++reloads_asked_ > 1) return;
  delivered_during_reload_ = false;
  files_.loop().post([this, running = member_files_, delivered = delivered_] {
    file_watch_.note_read();
    const Result<MemberFiles> loaded =
        load_member_files(config_.member, wire::Role::kRelay, clock_.wall(), &running, {}, delivered);
    loop_.post([this, loaded, if_refused = with_records_on_disk(config_.member, *running.city)] {
      finish_reload(loaded, if_refused);
    });
  });
}

void RelayService::finish_reload(const Result<MemberFiles>& loaded,
                                 const std::shared_ptr<const wire::City>& if_refused) {
  if (delivered_during_reload_) {
    reloads_asked_ = 0;
    return reload();
  }
  reloaded_ = loaded.and_then(
      [this](const MemberFiles& next) { return adopt(with_key_in_use(next, member_files_.identity)); });
  if (!reloaded_) take_records(if_refused);
  keep_city_in_use();
  log_reload(reloaded_);
  if (std::exchange(reloads_asked_, 0) > 1) reload();
}

void RelayService::take_records(const std::shared_ptr<const wire::City>& city) {
  member_files_.city = city;
  process_->set_trust(city->trust);
  queries_->set_trust(city->trust);
  const auto keys = member_files_.identity.exchange_public_keys();
  drop_void_key(member_files_.identity, city->trust);
  if (keys != member_files_.identity.exchange_public_keys()) process_->set_identity(member_files_.identity);
  deliveries_->follow(member_files_);
}

void RelayService::start_deliveries(const fleet::Editions& stored) {
  const auto use = [this](const Delivered& news) {
    const Result<wire::City> own = news.city ? wire::load_city(config_.member.city) : fail("unread");
    return ask(loop_, kLoopPatience, [this, news, own] { return use_delivery(news, own); })
        .value_or(fail("the event loop is not answering"));
  };
  const auto use_records = [this](const wire::City& other) {
    return ask(loop_, kLoopPatience,
               [this, other] {
                 take_delivered_records(other);
                 return Result<>();
               })
        .value_or(fail("the event loop is not answering"));
  };
  const auto use_slips = [this](const auto& slips) {
    loop_.post([this, slips] {
      process_->set_slips(slips);
      month_->set_slips(slips);
      follow_month();
    });
  };
  month_.emplace(*store_, [this](const auto& spending) {
    loop_.post([this, spending] { process_->set_spending(spending); });
  });
  // It goes by way of the loop, which has stopped before the disk's thread does.
  const auto on_data_disk = [this](const auto& job) {
    loop_.post([this, job] { data_disk_.loop().post(job); });
  };
  const auto let_cars_in = [this](const PauseGate& gate) {
    loop_.post([this, gate] { process_->set_gate(gate); });
  };
  deliveries_.emplace(config_.member.data, stored, member_files_,
                      Deliveries::Calls{use, use_records, use_slips, on_data_disk,
                                        [this] { return records_of_original(config_.member); }, let_cars_in});
}

Result<> RelayService::use_delivery(const Delivered& news, const Result<wire::City>& own_file) {
  // A disk that goes back has its own file again, or the delivered one that it has now.
  Result<> safe = own_file ? fleet::check_outgrows_safely(*own_file, *news.city) : Result<>();
  if (safe && own_file && !fleet::numbers_beyond(*news.city, *own_file).empty())
    safe = fleet::check_outgrows_safely(*member_files_.city, *news.city);
  if (safe && news.city) safe = fleet::check_has_had(*news.city, *member_files_.city);
  const wire::Trust& in_force = member_files_.city->trust;
  wire::Trust of_files = own_file && in_force.extends(own_file->trust) ? own_file->trust : in_force;
  if (delivered_.city) of_files.catch_up_with(delivered_.city->trust);
  Result<> used = safe.and_then([&] { return with_delivery(config_.member, member_files_, news, of_files); })
                      .and_then([this](const MemberFiles& next) { return adopt(next); });
  if (!used) {
    if (news.city) take_delivered_records(*news.city);
    return used;
  }
  delivered_during_reload_ = true;
  delivered_.root = news.root;
  if (news.credentials) delivered_.credentials = news.credentials;
  if (news.city) {
    delivered_.city = news.city;
    keep_city_in_use();
  }
  return {};
}

// A city that is refused is offered again and again, and must not keep a reload from ending.
void RelayService::take_delivered_records(const wire::City& other) {
  const auto both = with_records_of(other, *member_files_.city);
  const size_t more = both->trust.record_count() - member_files_.city->trust.record_count();
  if (more == 0) return;
  delivered_during_reload_ = true;
  take_records(both);
  spdlog::info("took {} more records of revocations and fleet keys", more);
  keep_city_in_use();
}

Result<> RelayService::adopt(const MemberFiles& member_files) {
  if (Result<> listed = check_listed(member_files); !listed) return listed;
  const std::string name = config_.member.city.string();
  const wire::Site& next = *member_files.city->find_relay(site_);
  if ((!config_.listen && own_address(next) != own_address(site())) ||
      (!config_.query_listen && next.query != site().query))
    return fail("{}: this site's address has changed, which takes a restart", name);
  if (const Result<> taken = process_->set_city(member_files.city); !taken)
    return fail("{}: {}", name, taken.error().message);
  if (member_files.credentials != member_files_.credentials)
    process_->set_credentials(member_files.credentials);
  queries_->set_trust(member_files.city->trust);
  if (member_files.identity.credential != member_files_.identity.credential ||
      member_files.identity.exchange_public_keys() != member_files_.identity.exchange_public_keys()) {
    process_->set_identity(member_files.identity);
    queries_->set_identity(member_files.identity);
  }
  member_files_ = member_files;
  deliveries_->follow(member_files_);
  census_taker_.hurry();
  return {};
}

}  // namespace sidelink::node
