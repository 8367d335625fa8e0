#include "node/relay/relay_service.h"

#include <fmt/format.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "base/quota.h"
#include "base/version.h"
#include "fleet/city_history.h"
#include "fleet/sites.h"
#include "ledger/query/losses.h"
#include "ledger/query/read.h"
#include "ledger/sqlite/sqlite_store.h"
#include "node/io/ask.h"
#include "node/io/usage.h"
#include "node/relay/answered_file.h"
#include "node/relay/checked_cars.h"
#include "node/relay/cores.h"
#include "node/service/monitoring.h"
#include "relay/counter.h"
#include "wire/city_file.h"

namespace sidelink::node {
namespace {

// Enough for a busy relay to ride out a stall for as long as any datagram stays useful.
constexpr Duration kSampleEvery = 5s;
constexpr Duration kAlarmsEvery = 1s;
constexpr Duration kOpenDaysEvery = 15s;
constexpr Duration kKeepAnsweredEvery = 500ms;
constexpr Duration kKeepCheckedEvery = 2s;
constexpr Duration kListenFor = 1500ms;  // other relays greet this one every second
constexpr Duration kCensusEvery = 10s;
constexpr Duration kCensusRetry = 200ms;  // while the ledger is catching up

std::vector<uint16_t> numbers_of(const std::vector<SiteId>& sites) {
  std::vector<uint16_t> numbers(sites.size());
  std::ranges::transform(sites, numbers.begin(), raw<SiteId>);
  return numbers;
}

Result<size_t> shards_in_doubt(const ledger::AskSite& own) {
  const ledger::Layout& lone = ledger::lone_layout();
  size_t count = 0;
  const auto read = [&](ledger::Shard shard) { return read_losses(lone, shard, own); };
  const auto note = [&](const ledger::Losses& losses) { count += losses.await_a_last_day(lone) ? 1 : 0; };
  return ledger::gather_shards({}, 1, read, note).map([&] { return count; });
}

void add_ledger_metrics(Metrics& out, const ledger::LedgerStatus& ledger) {
  const ledger::Counters& count = ledger.counters;
  out.gauge("ledger_shards", "Shards at home here", ledger.shards);
  out.gauge("ledger_shards_caught_up", "Shards for which this relay votes and answers",
            ledger.shards_caught_up);
  out.gauge("ledger_peers", "The other homes of its shards", ledger.peers);
  out.gauge("ledger_peers_reachable", "Those of them that it reaches", ledger.peers_reachable);
  out.gauge("ledger_entries_waiting", "Entries accepted and not yet saved", ledger.entries_waiting);
  out.gauge("ledger_shards_stalled", "Shards in which those have found no majority for 2 s",
            ledger.shards_stalled);
  out.gauge("ledger_moving", "Whether shards have yet to move to it or from it", ledger.moving);
  out.counter("ledger_shards_moved", "Shards that it has given other homes", count.shards_moved);
  out.counter("ledger_entries_saved", "Entries synced by a majority", count.entries_saved);
  out.counter("ledger_entries_expired", "Entries that found no majority in time", count.entries_expired);
  out.counter("ledger_writes_repeated", "Writes sent again for lack of a vote", count.writes_repeated);
  out.counter("ledger_entries_refused", "Entries refused because too many were waiting",
              count.entries_refused);
  out.counter("ledger_votes_superseded", "Majorities set aside because a voter restarted",
              count.votes_superseded);
  out.counter("ledger_writes_shed", "Writes dropped because the disk was behind", count.writes_shed);
  out.counter("ledger_store_failures", "Jobs that the disk failed", count.store_failures);
  out.counter("ledger_files_lost", "Times that its file was damaged, or changed under it", count.files_lost);
  out.counter("ledger_superseded", "Times that it learnt that another process had run as this site",
              count.superseded);
  out.gauge("ledger_sites_missing", "Sites without which it cannot catch up", ledger.missing.size());
  out.counter("ledger_rows_copied", "Rows fetched from other homes", count.rows_copied);
  out.counter("ledger_pulls_abandoned", "Copies broken off by the other home", count.pulls_abandoned);
  out.counter("ledger_messages_malformed", "Unreadable messages from other homes", count.messages_malformed);
  out.counter("ledger_messages_foreign", "Messages from a relay of another ledger", count.messages_foreign);
}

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
                           MemberFiles member_files)
    : loop_(loop),
      config_(std::move(config)),
      machine_(std::move(machine)),
      member_files_(std::move(member_files)),
      site_(static_cast<SiteId>(member_files_.identity.credential.id)),
      sampler_(loop, [this] { return keep_sample(); }),
      alarm_reviewer_(loop, [this] { return review_alarms(); }),
      open_day_seeker_(loop, [this] { return look_for_open_days(); }),
      census_taker_(loop, [this] { return count_cars(); }),
      answered_keeper_(loop, [this] { return keep_answered(); }),
      checked_keeper_(loop, [this] { return keep_checked_cars(); }) {}

RelayService::~RelayService() = default;

Result<std::unique_ptr<RelayService>> RelayService::open(EventLoop& loop, RelayConfig config,
                                                         RelayMachine machine) {
  if (const std::optional<double> cores = cpu_quota()) set_cpu_quota(*cores);
  fleet::Editions stored = load_editions(config.member.data);
  Delivered delivered;
  for (auto& edition : stored) {
    if (edition && !add_edition(delivered, *edition)) edition.reset();
  }
  Result<MemberFiles> member_files =
      load_member_files(config.member, wire::Role::kRelay, Clock().wall(), nullptr,
                        std::bind_front(learn_fleet_key, config.member), delivered);
  if (!member_files) return fail(member_files.error());
  std::unique_ptr<RelayService> service(
      new RelayService(loop, std::move(config), std::move(machine), *member_files));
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
  const wire::Site* listed = member_files.city->find_relay(site_);
  if (listed == nullptr) return fail("{}: has no site {}", config_.member.city.string(), raw(site_));
  if (has_key_of(*listed, member_files.identity) ||
      (listed->key == site().key && is_ahead_of(*listed, member_files.identity)))
    return {};
  return fail("{}: site {} has a different key from {}", config_.member.city.string(), raw(site_),
              config_.member.identity.string());
}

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

  const bool folder_copied = is_copied_folder(config_.member.data);
  auto store = ledger::open_sqlite_store({.folder = config_.member.data,
                                          .vfs = machine_.vfs,
                                          .on_ready = [this] { loop_.post([this] { process_->wake(); }); },
                                          .fleet = member_files_.city->trust.root().key});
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
  core.undated_answered = load_answered(config_.member.data);
  auto process = RelayProcess::start(loop_, clock_, port_->front(), std::move(core), *store_,
                                     Workers::open(clock_, *socket_, config_.workers, machine_.filters));
  if (!process) return fail("{}: {}", config_.member.city.string(), process.error().message);
  process_ = std::move(*process);
  load_checked_cars();
  samples_.fill(sample());
  return {};
}

// Nobody is served before this. Cars' datagrams wait in the socket meanwhile.
void RelayService::catch_up_on_records() {
  const auto city = std::make_shared<wire::City>(*member_files_.city);
  inquiry_ = inquire_of_peers(*city, member_files_.identity);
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

// No answer waits for this. A failure costs only what a lost disk would, and the ledger tells of a bad disk.
Instant RelayService::keep_answered() {
  std::vector<uint64_t> names =
      keeping_answered_ ? std::vector<uint64_t>() : process_->take_undated_answered();
  if (!names.empty()) {
    keeping_answered_ = true;
    data_disk_.loop().post([this, names = std::move(names)] {
      std::ignore = add_answered(config_.member.data, names);
      keeping_answered_ = false;
    });
  }
  return system_now() + kKeepAnsweredEvery;
}

void RelayService::load_checked_cars() {
  checked_cars_ = std::make_unique<CheckedCars>(config_.member.data, process_->core().relay().commons());
  data_disk_.loop().post([this, files = member_files_, now = clock_.wall()] {
    if (const size_t cars = checked_cars_->load(files.identity, files.city->trust, now); cars > 0)
      spdlog::info("{} cars' keys were checked in earlier runs", cars);
  });
}

// As above, a failure costs only time.
Instant RelayService::keep_checked_cars() {
  if (!keeping_checked_.exchange(true)) {
    data_disk_.loop().post([this, files = member_files_] {
      std::ignore = checked_cars_->save(files.identity, files.city->trust);
      keeping_checked_ = false;
    });
  }
  return system_now() + kKeepCheckedEvery;
}

void RelayService::keep_city_in_use() {
  data_disk_.loop().post([this, files = member_files_] {
    keep_city(config_.member, *files.city);
    note_signed_city(config_.member.data, files);
  });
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
  census_taker_.wake();
  return {};
}

RelayService::Sample RelayService::sample() const {
  const Traffic traffic = process_->traffic();
  return {system_now(), traffic.port.datagrams_in + traffic.port.datagrams_out,
          process_->core().ledger_status().counters.store_failures, traffic.work, traffic.hold};
}

Instant RelayService::keep_sample() {
  samples_[0] = std::exchange(samples_[1], sample());
  recent_.note(samples_[1].at, process_->traffic().counters);
  return samples_[1].at + kSampleEvery;
}

void RelayService::follow_month() {
  if (!month_->is_needed()) return;
  const ledger::LedgerStatus ledger = process_->core().ledger_status();
  month_->follow({member_files_, process_->core().layout(),
                  process_->core().relay().agreed_time(clock_.now()),
                  ledger.ready() && ledger.shards_without_majority == 0});
}

Instant RelayService::review_alarms() {
  follow_month();
  (void)store_->timely();  // which logs a disk that hangs
  const ledger::LedgerStatus ledger = process_->core().ledger_status();
  alarms_.review(site_, ledger, twins());
  if (ledger.ready() && !marking_folder_.exchange(true)) {
    data_disk_.loop().post([this, file = ledger.counters.files_lost, commits = store_->commits()] {
      mark_keeper_.renew(config_.member.data, file, commits);
      marking_folder_ = false;
    });
  }
  const Instant now = clock_.now();
  const relay::Relay& relay = process_->core().relay();
  clock_monitor_.look(clock_.wall(), relay.clock_error(now), member_files_.identity.credential,
                      member_files_.city->trust, now);
  const auto counters = process_->traffic().counters;
  clock_monitor_.look_at_cars(counters[relay::Counter::kCarClocksWrong], relay.car_with_wrong_clock(), now);
  for (const Address& old : process_->take_old_version_senders()) {
    const auto site = std::ranges::find(member_files_.city->sites, old, &wire::Site::address);
    const std::string who =
        site == member_files_.city->sites.end() ? "a car" : fmt::format("relay {}", raw(site->id));
    version_monitors_[who].look(counters[relay::Counter::kOldVersion], who + " at " + to_string(old), now);
  }
  return system_now() + kAlarmsEvery;
}

// Reading the store blocks, so it is done off the loop.
Instant RelayService::look_for_open_days() {
  data_disk_.loop().post([this, shards = process_->core().layout().shards_of(site_)] {
    const auto day = ledger::oldest_open_day(*store_, shards);
    const auto archives = ledger::read_archives_wanted(ledger::lone_layout(), {}, ask_store(*store_, shards));
    loop_.post([this, day, archives, in_doubt = shards_in_doubt(ask_store(*store_, shards))] {
      shards_in_doubt_ = in_doubt.value_or(shards_in_doubt_);
      oldest_open_day_ = day.value_or(std::nullopt);
      if (archives) alarms_.review(*archives);
    });
  });
  return system_now() + kOpenDaysEvery;
}

Instant RelayService::count_cars() {
  if (!process_->core().ledger_status().ready()) return system_now() + kCensusRetry;
  data_disk_.loop().post([this, files = member_files_, layout = process_->core().layout()] {
    if (const Result<CarCensus> census = take_census(*store_, layout, files, site_, clock_.wall()))
      loop_.post([this, census] {
        census_ = *census;
        counted_cars_ = true;
      });
  });
  return system_now() + kCensusEvery;
}

Result<> RelayService::readiness() const {
  const ledger::LedgerStatus ledger = process_->core().ledger_status();
  if (process_->stopping()) return fail("handing its cars over");
  if (!socket_->bind_error().empty()) return fail("it has no socket: {}", socket_->bind_error());
  if (const Result<> open = process_->workers_have_sockets(); !open)
    return fail("its workers have no sockets: {}", open.error().message);
  if (!has_key_of(site(), member_files_.identity))
    return fail("its city file names another key for it; run `sidelink apply`, or copy the newest");
  const wire::Credential& own = member_files_.identity.credential;
  if (!member_files_.city->trust.still_valid(own, own.expiry) && member_files_.city->trust.once_issued(own))
    return fail("the fleet key that signed its credential is retired; run `sidelink apply`, or copy {}",
                wire::kCredentialListName);
  if (!member_files_.city->trust.still_valid(own, clock_.wall()))
    return fail("its credential has expired, by a clock that reads {}", text_of(clock_.wall()));
  if (Result<> timely = store_->timely(); !timely) return timely;
  if (store_->damaged()) return fail("its ledger.db is damaged");
  if (ledger.counters.store_failures > samples_[0].store_failures) return fail("its disk is failing");
  if (!ledger.missing.empty())
    return fail("it cannot catch up without site {}", fmt::join(numbers_of(ledger.missing), " and site "));
  if (ledger.peers > 0 && ledger.peers_reachable == 0) return fail("it reaches no other relay");
  if (!ledger.ready()) return fail("catching up");
  if (ledger.shards_stalled > 0)
    return fail("its cars' bytes cannot be saved in {} shards, whose homes make no majority",
                ledger.shards_stalled);
  return {};
}

RelayStatus RelayService::status() const {
  const relay::Load load = process_->load();
  const Sample now = sample();
  const Sample& before = samples_[0];
  const double seconds = std::max(to_seconds(now.at - before.at), 1e-3);
  Duration busiest{};
  for (size_t thread = 0; thread < now.work.size(); ++thread)
    busiest = std::max(busiest, now.work[thread] - before.work[thread]);
  const ledger::LedgerStatus ledger = process_->core().ledger_status();
  const Result<> ready = readiness();
  std::map<uint16_t, std::string> twinned;
  for (const relay::Twins& pair : twins()) twinned[raw(pair.site)] = node::describe(pair);
  return {.trouble = ready ? clock_monitor_.trouble() : ready.error().message,
          .version = to_string(this_version()),
          .cars_by_version = census_.by_version,
          .cars_expiring = census_.expiring,
          .cars_by_settings = census_.by_settings,
          .settings_rank = deliveries_->settings_rank(),
          .editions = deliveries_->stamps(),
          .cars_counted = counted_cars_,
          .city_version = member_files_.city->version,
          .city_digest = fmt::format("{:016x}", wire::digest_of(*member_files_.city)),
          .city_records = static_cast<uint32_t>(member_files_.city->trust.record_count()),
          .reload_error = reloaded_ ? "" : reloaded_.error().message,
          .uptime_s = static_cast<uint64_t>(to_seconds(now.at - started_)),
          .time_s = clock_.wall().time_since_epoch() / 1s,
          .cars = load.cars,
          .streams = load.streams,
          .peers = ledger.peers,
          .peers_reachable = ledger.peers_reachable,
          .shards = ledger.shards,
          .shards_caught_up = ledger.shards_caught_up,
          .entries_waiting = ledger.entries_waiting,
          .moving = ledger.moving,
          .disk_failing = ledger.counters.store_failures > before.store_failures || !store_->timely(),
          .file_damaged = store_->damaged(),
          .shards_without_majority = ledger.shards_without_majority,
          .missing = numbers_of(ledger.missing),
          .past_cover = ledger.past_cover,
          .shards_stranded = ledger.shards_stranded,
          .twins = std::move(twinned),
          .has_limits = month_->is_needed(),
          .month = month_->report().value_or(MonthReport()),
          .car_twins = process_->core().relay().car_twins(clock_.now()),
          .datagrams_per_s = static_cast<double>(now.datagrams - before.datagrams) / seconds,
          .cpu_share = to_seconds(busiest) / seconds,
          .hold_ms_p99 = to_ms(now.hold.since(before.hold).quantile(0.99)),
          .resident_bytes = resident_bytes(),
          .recent = recent_.at(now.at, process_->traffic().counters),
          .admitted_share = load.open_share,
          .cores_busy = to_seconds(std::reduce(now.work.begin(), now.work.end()) -
                                   std::reduce(before.work.begin(), before.work.end())) /
                        seconds,
          .query_cpu_s = queries_ ? to_seconds(queries_->cpu_time()) : 0};
}

Metrics RelayService::metrics() const {
  const relay::Load load = process_->load();
  const Traffic traffic = process_->traffic();
  Metrics out("sidelink_relay_");
  out.catalogue(traffic.counters);
  out.port("all", traffic.port);
  out.member_files(member_files_, reloaded_.has_value());
  clock_monitor_.add_metrics(out);
  census_.add_metrics(out);
  deliveries_->add_metrics(out);
  month_->add_metrics(out);
  const char* twinned = "Whether two cars have used this car's key within an hour";
  const std::vector<uint32_t> car_twins = process_->core().relay().car_twins(clock_.now());
  if (car_twins.empty()) out.gauge("car_twins", twinned, 0);
  for (const uint32_t car : car_twins) out.gauge("car_twins", twinned, 1, {{"car", std::to_string(car)}});
  out.histogram("hold_seconds", "From a datagram's arrival to the send that it caused", traffic.hold);
  out.gauge("workers", "Threads that serve cars, beside the ledger's", traffic.work.size() - 1);
  for (size_t thread = 0; thread < traffic.work.size(); ++thread)
    out.counter("work_seconds", "Time spent working, and not waiting. Thread 0 has the ledger",
                to_seconds(traffic.work[thread]), {{"thread", std::to_string(thread)}});
  out.gauge("ready", "Whether /ready says so", readiness().has_value());
  out.gauge("cars", "Cars attached", load.cars);
  out.gauge("streams", "Streams with a car attached", load.streams);
  out.gauge("streams_admitted_ratio", "The share of streams that its fullest thread does not shed",
            load.open_share);
  out.gauge("cache_bytes", "Packets held for other receivers", load.cache_bytes);
  out.gauge("cell_room_ratio", "The share of large repairs that the fullest cell has room for", load.room);
  out.gauge("sites_with_twins", "Other sites of which it hears two processes", twins().size());
  for (const relay::Twins& pair : twins())
    out.gauge("twins", "Two live relays have this site's identity", 1,
              {{"site", std::to_string(raw(pair.site))}});
  out.gauge("ledger_oldest_open_day_timestamp_seconds", "When the oldest day that is not closed began",
            to_seconds(oldest_open_day_.value_or(std::chrono::floor<std::chrono::days>(clock_.wall()))
                           .time_since_epoch()));
  const char* wanted = "Cars whose late entries wait for this day's archive to be restored";
  if (alarms_.archives_wanted().empty()) out.gauge("ledger_archive_wanted", wanted, 0);
  for (const auto& [day, cars] : alarms_.archives_wanted())
    out.gauge("ledger_archive_wanted", wanted, cars.size(), {{"day", ledger::to_string(day)}});
  out.gauge("ledger_shards_in_doubt", "Shards with a loss whose last day has yet to be named",
            shards_in_doubt_);
  out.gauge("ledger_disk_stuck", "Whether a write to its disk has gone on for over 5 s", !store_->timely());
  add_ledger_metrics(out, process_->core().ledger_status());
  return out;
}

}  // namespace sidelink::node
