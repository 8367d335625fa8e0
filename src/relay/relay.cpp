#include "relay/relay.h"

#include <cctype>

#include "relay/admission.h"
#include "relay/introductions.h"
#include "relay/lobby.h"
#include "relay/lookahead.h"
#include "relay/renewals.h"

namespace sidelink::relay {
namespace {

constexpr size_t kOldVersionSendersMax = 64;

// A car waits this long for the answer to a closing report, and its stream keeps bytes aside for it.
constexpr Duration kClosingWaitMax = 1500ms;

// Longer than any gap between a stream's messages, so a relay this quiet has no cars left.
constexpr Duration kDrainQuiet = 1600ms;

// Every release's cars and relays open with a handshake, which is long, and is never text as a balancer's
// health check may be.
bool is_old_members_greeting(ByteView datagram) {
  constexpr size_t kHandshakeBytesMin = 32;
  if (!wire::is_old_version(datagram) || datagram.size() < kHandshakeBytesMin) return false;
  const auto kind = static_cast<wire::Kind>(datagram[0] & 0x1f);
  const auto is_text = [](uint8_t byte) { return std::isprint(byte) != 0 || std::isspace(byte) != 0; };
  return (kind == wire::Kind::kAttach || kind == wire::Kind::kLink) &&
         !std::ranges::all_of(datagram.first(kHandshakeBytesMin), is_text);
}

bool has_later_sites(const wire::Holdings& car, const wire::City& city) {
  const auto is_later = [&](const auto& site) { return site.second > city.version; };
  return (car.city_version > city.version && car.placement != wire::placement_digest(city)) ||
         std::ranges::any_of(car.sites, is_later);
}

}  // namespace

struct Relay::Parts {
  Context context;
  Accounts accounts{context};
  Strays strays{context};
  Backhaul backhaul{context};
  Sessions sessions{context, accounts};
  Forwarder forwarder{context, sessions};
  Admission admission{context, accounts, strays, sessions, forwarder};
  Lookahead lookahead{sessions, accounts};
  Lobby lobby{context.counters};
  std::vector<Address> old_version_senders;
  bool serves_cars = true;

  Parts(Config config, Entropy& entropy, WallTime wall)
      : context{std::move(config), entropy, wall, WriterId{entropy.next()}} {}

  void set_city(const wire::City& city, const wire::Trust& trust);
  bool on_uplink(const Address& from, ByteView datagram, Moment moment);
  void refuse_outdated(const Address& from);
  bool is_stale(Moment moment);
  bool on_message(Session& session, const Uplink& uplink);
};

// An older file must not bring a revoked key back.
void Relay::Parts::set_city(const wire::City& city, const wire::Trust& trust) {
  auto merged = std::make_shared<wire::City>(city);
  merged->trust = trust;
  merged->trust.catch_up_with(context.config.city->trust);
  context.config.city = std::move(merged);
  backhaul.follow_city();
  sessions.end_invalid();
}

bool Relay::Parts::on_uplink(const Address& from, ByteView datagram, Moment moment) {
  const std::optional<wire::CellularDatagram> parsed = wire::parse_cellular(datagram);
  if (!parsed || !wire::is_uplink(parsed->kind)) return false;
  const Uplink uplink{from, datagram, *parsed, moment};
  if (parsed->kind == wire::Kind::kAttach) {
    if (!lobby.keeps(from, datagram, moment)) admission.on_attach(uplink);
    return true;
  }
  Session* session = sessions.open(uplink);
  const bool is_probe = parsed->kind == wire::Kind::kProbeUp;
  if (session == nullptr && is_probe) session = admission.on_unopened_probe(uplink);
  if (session == nullptr) {
    context.counters.add(is_probe ? Counter::kUnseated : Counter::kUnauthentic);
    return true;
  }
  if (session->flood_meter.overflows(moment.arrived) && context.door.bar(parsed->stream, from, moment.now))
    context.counters.add(Counter::kFloodsBarred);
  if (parsed->kind == wire::Kind::kUpload)
    return is_stale(moment) || forwarder.on_upload(*session, parsed->body, moment);
  if (parsed->kind == wire::Kind::kRelease)
    return is_stale(moment) || forwarder.on_release(*session, parsed->body, moment);
  return on_message(*session, uplink);
}

void Relay::Parts::refuse_outdated(const Address& from) {
  if (old_version_senders.size() < kOldVersionSendersMax &&
      std::ranges::count(old_version_senders, from) == 0)
    old_version_senders.push_back(from);
  context.counters.add(Counter::kOldVersion);
}

bool Relay::Parts::is_stale(Moment moment) {
  if (moment.waited_max() <= kWaitMax) return false;
  context.counters.add(Counter::kStale);
  return true;
}

bool Relay::Parts::on_message(Session& session, const Uplink& uplink) {
  const wire::CellularDatagram& datagram = uplink.parsed;
  const Moment moment = uplink.moment;
  const std::optional<wire::UpMessage> message = wire::parse_up_message(datagram);
  if (!message) return false;
  const wire::Heartbeat& heartbeat = message->heartbeat;
  const StreamId stream = datagram.stream;
  session.echo = static_cast<uint16_t>(datagram.counter);
  session.echo_arrived = moment.arrived;
  if (heartbeat.earlier_wanted) session.earlier_wanted = true;
  if (heartbeat.tariff) session.tariff = *heartbeat.tariff;
  if (heartbeat.cell && session.cell && datagram.counter >= session.cell_counter) {
    session.cell = context.commons.cells.find(*heartbeat.cell);
    session.cell_counter = datagram.counter;
  }
  if (heartbeat.concerns) sessions.note_concerns(session, *heartbeat.concerns, datagram.counter);
  if (message->origin && session.is_seat()) admission.carry_on(session, uplink, *message->origin);
  if (heartbeat.report) {
    const auto closing_echo =
        heartbeat.closing || heartbeat.receipt_wanted ? std::optional(session.echo) : std::nullopt;
    sessions.count_fragments(session, *heartbeat.report, moment.now);
    const auto deposited = strays.open_deposit(heartbeat.deposit, moment.now);
    accounts.submit_report(session.payer(), session.credential, datagram.counter, *heartbeat.report,

                           {session.id, heartbeat.report->number, stream, closing_echo, moment.arrived,
                            !closing_echo && heartbeat.report->entries.size() == 1, deposited.has_value()},
                           moment.now, deposited.value_or(Strays::Entries()));
  }
  if (heartbeat.closing) sessions.close(session);
  if (heartbeat.closing || is_stale(moment)) return true;

  if (message->probe) forwarder.on_probe(session, *message->probe, moment);
  for (const wire::Answer& answer : message->answers) forwarder.on_answer(session, answer, moment);
  if (!message->invitations.empty()) {
    admission.on_invitations(session, message->invitations, datagram.counter, moment);
    return true;
  }
  if (!heartbeat.reply_wanted) return true;

  std::optional<Bytes> record = heartbeat.news_wanted ? sessions.take_news(session) : std::nullopt;
  // A renewal may be signed by a fleet key that only a record announces, so the records go first.
  Bytes renewal;
  if (heartbeat.news_wanted && (!record || renewal_goes_before(*record, session, context)))
    renewal = take_renewal(session, heartbeat.expiry_held, admission.known_cars(), context);
  if (!renewal.empty()) record.reset();
  wire::Reply reply = sessions.take_reply(session, moment.now);
  reply.renewal = renewal;
  if (message->probe && message->probe->trying) reply.greeting = {session.name, context.wall};
  if (record) reply.revocations = *record;
  forwarder.reply(session, reply, moment);
  return true;
}

Relay::Relay(Config config, Entropy& entropy, WallTime wall, Instant /*now*/)
    : parts_(std::make_unique<Parts>(std::move(config), entropy, wall)) {}

Relay::~Relay() = default;

void Relay::set_wall_time(WallTime wall) { parts_->context.wall = wall; }

void Relay::set_city(const std::shared_ptr<const wire::City>& city, Instant /*now*/) {
  parts_->set_city(*city, city->trust);
}

void Relay::set_trust(const wire::Trust& trust) { parts_->set_city(*parts_->context.config.city, trust); }

void Relay::set_credentials(std::shared_ptr<const wire::CredentialList> credentials) {
  parts_->context.config.credentials = std::move(credentials);
  parts_->sessions.review_renewals();
  parts_->admission.review_list();
}

void Relay::set_slips(std::shared_ptr<const wire::Slips> slips) {
  parts_->context.config.slips = std::move(slips);
  parts_->sessions.end_invalid();
}

void Relay::set_spending(std::shared_ptr<const Spending> spending) {
  parts_->context.config.spending = std::move(spending);
}

void Relay::set_identity(const wire::Identity& identity) {
  if (std::exchange(parts_->context.config.identity, identity).credential != identity.credential)
    parts_->backhaul.note_new_identity();
  ++parts_->context.config.identity_number;
  parts_->admission.review_list();
  parts_->sessions.end_under_withdrawn_keys();
}

void Relay::expect(std::span<const ByteView> datagrams) {
  for (const ByteView bytes : datagrams) {
    const std::optional<wire::CellularDatagram> parsed = wire::parse_cellular(bytes);
    if (parsed) parts_->lookahead.add(*parsed);
  }
  parts_->lookahead.fetch();
}

void Relay::on_datagram(const Address& from, ByteView datagram, Instant arrived, Instant now,
                        Duration doubt) {
  parts_->context.counters.add(Counter::kDatagramsIn);
  const std::optional<wire::Kind> kind = wire::kind_of(datagram);
  // It is shed before its tag is checked. As with a datagram that the cell lost, only its car counts it.
  if (!parts_->context.door.rule().admits(datagram, from)) {
    if (kind && wire::is_grant(*kind)) parts_->context.counters.add(Counter::kGrantsShed);
    return;
  }
  parts_->context.door.note_admitted(kind == wire::Kind::kAttach);
  Backlog& backlog = parts_->context.backlog;
  const Moment moment{arrived, now, doubt};
  kind&& wire::is_grant(*kind) ? backlog.observe_grant(moment.waited_max(), now)
                               : backlog.observe(moment.waited_max(), now);
  if (kind && wire::is_backhaul(*kind)) return parts_->backhaul.on_datagram(from, datagram, now);
  if (!parts_->serves_cars) return;
  if (is_old_members_greeting(datagram)) return parts_->refuse_outdated(from);
  if (!parts_->on_uplink(from, datagram, moment)) parts_->context.counters.add(Counter::kMalformed);
}

void Relay::tick(Instant now) {
  if (!parts_->serves_cars) return parts_->backhaul.tick(false, now);
  parts_->context.door.tick(now);
  parts_->forwarder.tick(now);
  const bool behind = parts_->context.backlog.take_behind();
  while (const std::optional<Lobby::Attach> next = parts_->lobby.take(behind, now))
    parts_->admission.on_attach(
        {next->from, next->datagram, *wire::parse_cellular(next->datagram), next->moment});
  parts_->admission.tick(behind, now);
  send_introductions(parts_->context, parts_->backhaul, now);
  parts_->backhaul.tick(behind, now);
  parts_->sessions.tick(now);
  parts_->accounts.tick(now);
  parts_->strays.tick(now);
}

Instant Relay::next_wakeup() const {
  if (!parts_->serves_cars) return parts_->backhaul.next_wakeup();
  return std::min({parts_->admission.next_wakeup(), parts_->backhaul.next_wakeup(),
                   parts_->sessions.next_wakeup(), parts_->accounts.next_wakeup(),
                   parts_->strays.next_wakeup(), parts_->context.door.next_wakeup(),
                   parts_->lobby.next_wakeup()});
}

void Relay::note_turn(const Door::Turn& turn, Instant now) {
  if (!parts_->context.config.overload_control) return;
  parts_->context.door.note_turn(turn, now);
  parts_->lobby.note_lag(turn.lag);
}

const DoorRule& Relay::door_rule() const { return parts_->context.door.rule(); }

Output& Relay::output() { return parts_->context.output; }

void Relay::clear_sends() {
  for (Send& send : output().sends) parts_->context.buffers.give(std::move(send.bytes));
  output().sends.clear();
}

void Relay::note_left(const Charge& charge, Instant now) { parts_->sessions.note_left(charge, now); }

void Relay::follow_ledger(LedgerLags lags) { parts_->context.ledger_lags = std::move(lags); }

void Relay::set_ledger_may_be_outdated(bool may) {
  std::atomic<bool>& known = parts_->context.commons.ledger_may_be_outdated;
  if (known != may) known = may;
}

void Relay::set_ledger_full(bool full) {
  std::atomic<bool>& known = parts_->context.commons.ledger_full;
  if (known != full) known = full;
}

Instant Relay::last_knock() const { return parts_->backhaul.last_knock(); }

void Relay::on_ledger_saved(uint64_t ticket, Instant now) {
  const std::optional<Accounts::Receipt> receipt = parts_->accounts.on_saved(ticket);
  Session* session = receipt ? parts_->sessions.find(receipt->session) : nullptr;
  if (session == nullptr || !parts_->serves_cars) return;
  if (receipt->of_attach) return parts_->admission.on_attach_saved(session->id, now);
  if (parts_->context.commons.ledger_may_be_outdated && session->concerns && session->concerns->holdings &&
      has_later_sites(*session->concerns->holdings, *parts_->context.config.city))
    return;
  if (!receipt->brief || !session->saved_report) {
    session->saved_report = receipt->report;
    session->deposit_saved = receipt->with_deposit;
  }
  if (receipt->closing_echo && now - receipt->arrived <= kClosingWaitMax)
    parts_->sessions.send(*session, {parts_->sessions.take_reply(*session, now)}, {});
}

void Relay::send_ledger(SiteId to, ByteView message, Instant now) {
  SIDELINK_ASSERT(message.size() <= kLedgerMessageBytesMax);
  parts_->backhaul.send(to, message, now);
}

bool Relay::reaches(SiteId peer, Instant now) const { return parts_->backhaul.reaches(peer, now); }

std::vector<Twins> Relay::twins(Instant now) const { return parts_->backhaul.twins(now); }

std::vector<uint32_t> Relay::car_twins(Instant now) const {
  std::vector<uint32_t> cars;
  for (const CarId car : parts_->context.commons.runs.twins(now)) cars.push_back(raw(car));
  return cars;
}

void Relay::drain(Instant /*now*/) { parts_->context.draining = true; }

bool Relay::drained(Instant now) const {
  return parts_->context.draining && now - parts_->sessions.last_heard() > kDrainQuiet;
}

void Relay::end_intake(Instant now) {
  parts_->serves_cars = false;
  parts_->accounts.hurry(now);
  parts_->strays.hand_over_all();
}

void Relay::note_peers_time(SiteId site, WallTime time, Instant now) {
  parts_->accounts.note_peers_time(site, time, now);
}

WallTime Relay::agreed_time(Instant now) const { return parts_->accounts.agreed_time(now); }

std::chrono::seconds Relay::clock_error(Instant now) const { return parts_->accounts.clock_error(now); }

CarId Relay::car_with_wrong_clock() const { return parts_->context.commons.car_with_wrong_clock; }

WriterId Relay::incarnation() const { return parts_->context.incarnation; }

const std::shared_ptr<Commons>& Relay::commons() const { return parts_->context.config.commons; }

size_t count_different(std::vector<CarId> cars) {
  std::ranges::sort(cars);
  return std::unique(cars.begin(), cars.end()) - cars.begin();
}

Load Relay::load(Instant now) const {
  std::vector<CarId> cars;
  Load whole = load(now, cars);
  whole.cars = count_different(std::move(cars));
  return whole;
}

Load Relay::load(Instant now, std::vector<CarId>& cars) const {
  std::ranges::copy(parts_->sessions.cars(), std::back_inserter(cars));
  return {.streams = parts_->sessions.sender_count(),
          .cache_bytes = parts_->forwarder.cache_bytes(),
          .room = static_cast<double>(parts_->context.room(parts_->context.commons.cells.least_room(now))) /
                  wire::kRoomFull,
          .open_share = parts_->context.door.open_share()};
}

std::vector<uint64_t> Relay::take_undated_answered() { return parts_->admission.take_undated_answered(); }

std::vector<Address> Relay::take_old_version_senders() {
  return std::exchange(parts_->old_version_senders, {});
}

const Counters<Counter>& Relay::counters() const { return parts_->context.counters; }

}  // namespace sidelink::relay
