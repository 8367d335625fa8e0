#include "node/relay/deliveries.h"

#include <spdlog/spdlog.h>

#include "base/background.h"
#include "fleet/publishing.h"
#include "ledger/service/query_client.h"
#include "node/io/clock.h"
#include "wire/city_file.h"

namespace sidelink::node {
namespace {

using fleet::Part;

constexpr std::array kDistances{1, -2, 7, 23, 71, 227};
constexpr Duration kRoamEvery = 2s;
constexpr Duration kAnswerWait = 2s;
constexpr Duration kRetryAfter = 300ms;
constexpr Duration kInquiryAnswerWait = 1s;
constexpr auto kAppliedHolds = 10min;
constexpr int kTriesMax = 10;
constexpr int kNiceness = 10;

std::filesystem::path path_of(const std::filesystem::path& data, Part part) {
  return data / fmt::format("delivered-{}", name_of(part));
}

fleet::Editions of_fleet(fleet::Editions editions, const wire::Trust& trust) {
  for (auto& each : editions) {
    if (each && each->head.root != trust.root().key) each.reset();
  }
  return editions;
}

// Editions do not say which folder made them. But a peer with other sites than ours may have refused our city
// as an older folder's, and must then have nothing else of that folder.
bool has_same_sites(const wire::City& own, const fleet::DepotCall& peer) {
  const Result<fleet::Layout> theirs = fleet::layout_in_use_at(peer);
  return theirs && theirs->digest == fleet::layout_of(own).digest;
}

}  // namespace

fleet::Editions load_editions(const std::filesystem::path& data) {
  fleet::Editions editions;
  for (const Part part : fleet::kParts) {
    const auto loaded = fleet::load_edition(path_of(data, part));
    if (!loaded) spdlog::warn("{}; other relays will bring it again", loaded.error().message);
    editions[raw(part)] = loaded.value_or(nullptr);
  }
  return editions;
}

Result<> add_edition(Delivered& delivered, const fleet::Edition& edition) {
  delivered.root = edition.head.root;
  if (edition.head.part == Part::kCredentials)
    delivered.credentials = std::make_shared<const wire::CredentialList>(fleet::credentials_in(edition));
  if (edition.head.part != Part::kCity) return {};
  return fleet::city_in(edition).map(
      [&](wire::City city) { delivered.city = std::make_shared<const wire::City>(std::move(city)); });
}

std::unique_ptr<fleet::Inquiry> inquire_of_peers(const wire::City& city, const wire::Identity& relay) {
  const auto client = std::make_shared<ledger::QueryClient>(city, relay, kInquiryAnswerWait);
  return std::make_unique<fleet::Inquiry>(
      city, fleet::peers_to_ask(city, static_cast<SiteId>(relay.credential.id), SystemEntropy().next()),
      [client](SiteId peer) { return client->depot(peer, ledger::QueryClient::Lapsed::kServed); });
}

Deliveries::Deliveries(std::filesystem::path data, const fleet::Editions& stored, const MemberFiles& files,
                       Calls calls)
    : data_(std::move(data)),
      calls_(std::move(calls)),
      depot_(of_fleet(stored, files.city->trust), depot_calls()),
      own_{files.city, files.identity},
      vigil_({[this] {
                const Own self = own();
                return inquire_of_peers(*self.city, self.identity);
              },
              [this](const wire::Trust& trust) {
                if (!own().city->trust.extends(trust)) std::ignore = calls_.use_records({.trust = trust});
              },
              [this] { send_couriers(); }, calls_.let_cars_in}) {
  for (const auto& edition : depot_.held()) {
    if (!edition) continue;
    take_slips(edition);
    send_couriers();
  }
  if (files.city->trust.record_count() > 0) send_couriers();
  roamer_ = std::jthread([this](const std::stop_token& stop) { roam(stop); });
}

fleet::Depot::Calls Deliveries::depot_calls() {
  const auto city_in_use = [this] {
    const Own self = own();
    return fleet::EditionId{self.city->version, wire::digest_of(*self.city)};
  };
  const auto take_records = [this](const wire::Trust& trust) { return calls_.use_records({.trust = trust}); };
  return {.trust = [this] { return own().city->trust; },
          .take = std::bind_front(&Deliveries::take, this),
          .on_change = [this] { send_couriers(); },
          .city_in_use = city_in_use,
          .take_records = take_records,
          .saved = [this] { return saved(); },
          .layout_in_use = [this] { return fleet::layout_of(*own().city); }};
}

// All are told before any is waited for.
Deliveries::~Deliveries() {
  roamer_.request_stop();
  const std::scoped_lock lock(mutex_);
  for (std::jthread& courier : couriers_) courier.request_stop();
}

void Deliveries::follow(const MemberFiles& files) {
  std::unique_lock lock(mutex_);
  const Own before = std::exchange(own_, {files.city, files.identity});
  lock.unlock();
  if (files.city->trust.record_count() != before.city->trust.record_count()) send_couriers();
}

Result<> Deliveries::catch_up(bool for_write_off) {
  vigil_.await_if_woken();
  if (!for_write_off) return {};
  if (const std::optional<wire::Trust> original = calls_.read_original())
    return calls_.use_records({.trust = *original});
  const Own self = own();
  const size_t peers =
      fleet::peers_to_ask(*self.city, static_cast<SiteId>(self.identity.credential.id), 0).size();
  // A few that have missed the same revocation must not satisfy each other. With these, it has half the city.
  const size_t needed = std::min(
      peers, std::clamp<size_t>((self.city->sites.size() - 1) / 2, 1, fleet::Inquiry::kAskedAtOnce / 2));
  const size_t heard = peers == 0 ? 0 : vigil_.ask_now();
  if (heard >= needed || system_now() - applied_at_.load() < kAppliedHolds) return {};
  return fail(
      "{} it, so it cannot know whether this key has been revoked. Start another relay, "
      "or run `sidelink apply` and then this again within {} minutes",
      heard == 0 ? "no other relay answers" : "too few other relays answer", kAppliedHolds.count());
}

Deliveries::Own Deliveries::own() const {
  const std::scoped_lock lock(mutex_);
  return own_;
}

Result<std::string> Deliveries::answer(const wire::Credential& giver, std::string_view request) {
  Result<std::string> reply =
      depot_.answer(uint64_t{raw(giver.role)} << 32 | giver.id, request, system_now());
  if (fleet::is_courier(giver) && fleet::ends_a_delivery(request)) applied_at_ = system_now();
  bytes_ += request.size() + (reply ? reply->size() : 0);
  return reply;
}

Result<> Deliveries::take(const std::shared_ptr<const fleet::Edition>& edition) {
  const Part part = edition->head.part;
  const std::string name = fmt::format("version {} of the {}", edition->head.id.version, name_of(part));
  Delivered news;
  Result<> used = add_edition(news, *edition);
  if (used && (news.city || news.credentials)) used = calls_.use(news);
  if (!used) {
    const std::string refusal = fmt::format("refused {}: {}", name, used.error().message);
    if (std::exchange(refusals_[raw(part)], refusal) != refusal) spdlog::error(refusal);
    return used;
  }
  take_slips(edition);
  spdlog::info("took {}", name);
  const std::scoped_lock lock(mutex_);
  save(edition);
  return {};
}

// Nothing waits for the disk, but `sidelink apply` does not count this relay until it is done. The caller
// has the lock.
void Deliveries::save(const std::shared_ptr<const fleet::Edition>& edition) {
  Saving& saving = savings_[raw(edition->head.part)];
  saving.edition = edition;
  ++saving.waiting;
  calls_.on_data_disk([this, &saving, edition] {
    const Result<> outcome = fleet::save_edition(path_of(data_, edition->head.part), *edition);
    if (!outcome)
      spdlog::error("{}; after a restart, other relays must bring it again", outcome.error().message);
    const std::scoped_lock lock(mutex_);
    --saving.waiting;
    saving.outcome = outcome;
  });
}

// What has failed is tried again.
Result<bool> Deliveries::saved() {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::any_of(savings_, &Saving::waiting)) return false;
  Result<> first_failure;
  for (const Saving& saving : savings_) {
    if (saving.outcome) continue;
    if (first_failure) first_failure = saving.outcome;
    save(saving.edition);
  }
  return first_failure.map([] { return true; });
}

void Deliveries::take_slips(const std::shared_ptr<const fleet::Edition>& edition) {
  const Part part = edition->head.part;
  if (part != Part::kSettings && part != Part::kSites) return;
  const std::scoped_lock lock(slips_mutex_);
  of_slips_[raw(part)] = edition;
  const auto slips = std::make_shared<wire::Slips>();
  for (const auto& each : of_slips_) {
    if (each) fleet::add_slips(*each, *slips);
  }
  calls_.use_slips(slips);
}

void Deliveries::send_couriers() {
  const std::scoped_lock lock(mutex_);
  changed_.notify_all();
  ++changes_;
  // One that could not be started is tried again at the next change.
  while (couriers_.size() < kDistances.size()) {
    const int distance = kDistances.at(couriers_.size());
    couriers_.emplace_back([this, distance](const std::stop_token& stop) { push(distance, stop); });
  }
  if (couriers_.size() == kDistances.size())
    couriers_.emplace_back([this](const std::stop_token& stop) { roam(stop); });
}

void Deliveries::pause(Duration span, uint64_t changes_seen, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, stop, span, [&] { return changes_ != changes_seen; });
}

void Deliveries::push(int distance, const std::stop_token& stop) {
  run_in_background("courier", kNiceness);
  int tries = 0;
  for (uint64_t seen = 0; !stop.stop_requested(); pause(tries < kTriesMax ? kRetryAfter : 1h, seen, stop)) {
    if (const uint64_t changes = changes_; std::exchange(seen, changes) != changes) tries = 0;
    if (tries == kTriesMax) continue;
    const Visit outcome = visit(distance, stop);
    tries = outcome == Visit::kDone || outcome == Visit::kSkipped ? kTriesMax : tries + 1;
  }
}

// It rests only once it has been answered, since a relay that is cut off may be missing a revocation.
void Deliveries::roam(const std::stop_token& stop) {
  run_in_background("courier", kNiceness);
  for (auto distance = static_cast<uint32_t>(SystemEntropy().next()); !stop.stop_requested(); ++distance) {
    const Visit outcome = visit(distance, stop);
    pause(outcome == Visit::kDone || outcome == Visit::kUnfinished ? kRoamEvery : kRetryAfter, changes_,
          stop);
  }
}

// A change breaks off whatever is being sent, so that a revocation never waits behind a list.
Deliveries::Visit Deliveries::visit(int64_t distance, const std::stop_token& stop) {
  const uint64_t changes = changes_;
  const fleet::Editions held = depot_.held();
  const Own self = own();
  std::vector<const wire::Site*> ring;
  for (const auto* sites : {&self.city->sites, &self.city->retired}) {
    for (const wire::Site& site : *sites) ring.push_back(&site);
  }
  const wire::Site* own_site = self.city->find_relay(static_cast<SiteId>(self.identity.credential.id));
  const int64_t size = std::ssize(ring);
  const wire::Site* peer =
      ring[(std::ranges::find(ring, own_site) - ring.begin() + distance % size + size) % size];
  if (peer == own_site || self.city->trust.revoked(wire::Role::kRelay, raw(peer->id), peer->key_serial))
    return Visit::kSkipped;

  const ledger::QueryClient client({.sites = {*peer}, .trust = self.city->trust}, self.identity, kAnswerWait);
  const fleet::DepotCall call = client.depot(peer->id, ledger::QueryClient::Lapsed::kServed);
  const Result<fleet::EditionIds> theirs = fleet::edition_ids_at(call);
  if (!theirs) return Visit::kUnanswered;
  const auto wanted = [&] { return changes_ == changes && !stop.stop_requested(); };
  bool has_all = true;
  for (const Part part : fleet::kParts) {
    const auto& edition = held[raw(part)];
    const bool is_new = edition && edition->head.id.version > (*theirs)[raw(part)].version;
    if (is_new && part != Part::kCity && !has_same_sites(*self.city, call)) return Visit::kUnfinished;
    const Result<bool> has = is_new ? fleet::hand_over(*edition, call, wanted) : Result<bool>(true);
    has_all &= has.value_or(false);
    const bool is_on_its_way = has && !*has;
    if (part == Part::kCity && !is_on_its_way && wanted())
      has_all &= depot_.merge_records(peer->id, call).has_value();
  }
  return has_all ? Visit::kDone : Visit::kUnfinished;
}

std::map<std::string, std::pair<uint32_t, uint64_t>> Deliveries::edition_ids() const {
  std::map<std::string, std::pair<uint32_t, uint64_t>> named;
  const fleet::EditionIds held = fleet::edition_ids_of(depot_.held());
  for (const Part part : fleet::kParts)
    named[std::string(name_of(part))] = {held[raw(part)].version, held[raw(part)].digest};
  return named;
}

uint32_t Deliveries::settings_rank() const {
  const auto settings = depot_.held()[raw(Part::kSettings)];
  if (!settings) return 0;
  return std::max(settings->head.id.version,
                  static_cast<uint32_t>(settings->head.expiry_max.time_since_epoch() / 1s));
}

void Deliveries::add_metrics(Metrics& out) const {
  out.counter("delivery_bytes", "Bytes of deliveries to this relay and of its answers, without headers",
              bytes_.load());
  const fleet::EditionIds held = fleet::edition_ids_of(depot_.held());
  for (const Part part : fleet::kParts)
    out.gauge("delivered_version", "The newest version that `sidelink apply` has brought",
              held[raw(part)].version, {{"part", std::string(name_of(part))}});
}

}  // namespace sidelink::node
