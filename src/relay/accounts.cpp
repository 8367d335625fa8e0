#include "relay/accounts.h"

namespace sidelink::relay {
namespace {

constexpr Duration kTicketLife = 8s;
constexpr size_t kTicketsMax = 400'000;
constexpr Duration kIdleMax = 30s;

// A session keeps this many idle accounts, which is far more streams than a car is in at once.
constexpr size_t kIdleAccountsKept = 32;

constexpr int kAccountsPerTick = 64;
constexpr size_t kRoundsAhead = 4;
constexpr Duration kClockCheckLife = 10min;
constexpr std::chrono::seconds kMidnightSpan = 1min;  // longer than a silent car keeps its session

// Over two days of a whole fleet. A car's day that is forgotten and then goes on only gets a second tally.
constexpr size_t kTalliesKept = 100'000;

// What a relay has not saved dies with it, and nobody else knows of a downlink that was lost. So it saves as
// often as a small, fixed load on the ledger allows. From 200 busy accounts on, that is once a second.
constexpr Duration kPeriodMin = 100ms;
constexpr Duration kPeriodMax = 1s;
constexpr Duration kPeriodMaxDraining = 200ms;
constexpr Duration kEntryGap = 5ms;
constexpr size_t kAccountsBusy = kPeriodMax / kEntryGap;

// A car stores its totals until they are acknowledged, so a busy relay saves a stream's only this often.
constexpr Duration kReportGapBusy = 2500ms;

// Lets a few accounts come due together, so that a busy relay does not wake for each.
constexpr Duration kRoundSlack = 2ms;

}  // namespace

std::shared_ptr<Tally> Accounts::tally_for(CarId car, StreamId stream_on_day) {
  const CarDay key{car, day_of(stream_on_day).time_since_epoch().count()};
  if (const auto found = tallies_.find(key); found != tallies_.end()) return found->second;
  if (tallies_.size() == kTalliesKept) {
    tallies_.erase(tallies_by_age_.front());
    tallies_by_age_.pop_front();
  }
  tallies_by_age_.push_back(key);
  const uint32_t name = std::max(static_cast<uint32_t>(context_.entropy.next()), kOwnTally + 1);
  return tallies_[key] = std::make_shared<Tally>(Tally{name});
}

void Accounts::count(const Payer& payer, StreamId stream_on_day, uint64_t up, uint64_t down, Instant now) {
  const auto [found, is_new] = accounts_.try_emplace(key_of(payer, stream_on_day));
  Account& account = found->second;
  if (is_new) {
    account.session = payer.id;
    account.tally = tally_for(payer.car, stream_on_day);
    rounds_.emplace_back(now, found->first);
    auto& opened = opened_[payer.id];
    if (opened.size() == kIdleAccountsKept) opened.erase(opened.begin());
    opened.push_back(stream_on_day);
  }
  account.up += up;
  account.down += down;
  if (context_.output.sends.empty()) ++batch_;
  if (std::exchange(account.queued_batch, batch_) != batch_) account.down_queued = 0;
  account.down_queued += down;
  account.last_counted = now;
  context_.counters.add(Counter::kCellularBytes, up + down);
}

void Accounts::count_sent(const Payer& payer, StreamId stream_on_day, size_t datagram_bytes, Instant now) {
  count(payer, stream_on_day, 0, context_.billed(datagram_bytes), now);
}

// What a car sends before it knows the date is counted by that car alone, since it may yet give it one. Only
// an attach or a probe can be sent before it has heard our clock.
void Accounts::count_received(const Payer& payer, const wire::CellularDatagram& parsed, size_t datagram_bytes,
                              Instant now) {
  if (parsed.day != kNoDay || parsed.kind != wire::Kind::kProbeUp)
    count(payer, parsed.stream_on_day(), context_.billed(datagram_bytes), 0, now);
}

void Accounts::take_back(const Payer& payer, StreamId stream_on_day, size_t datagram_bytes) {
  const auto found = accounts_.find(key_of(payer, stream_on_day));
  if (found != accounts_.end())
    found->second.down -= std::min(context_.billed(datagram_bytes), found->second.down);
}

uint64_t Accounts::down_sent(const Account& account) const {
  const bool queued = account.queued_batch == batch_ && !context_.output.sends.empty();
  return account.down - std::min(queued ? account.down_queued : 0, account.down);
}

uint64_t Accounts::down_count(const Payer& payer, StreamId stream_on_day) const {
  const auto found = accounts_.find(key_of(payer, stream_on_day));
  return found == accounts_.end() ? 0 : down_sent(found->second);
}

void Accounts::count_handshake(const Payer& payer, StreamId stream_on_day, HandshakeBytes bytes,
                               Instant now) {
  const Day day = day_of(stream_on_day);
  if (day != kNoDay) unproved_[payer.id] = {stream_on_day, context_.billed(bytes.up)};
  count_sent(payer, on_day(stream_on_day, day_for(day)), bytes.down, now);
}

void Accounts::note_handshake_proved(const Payer& payer, Instant now) {
  if (const auto proved = unproved_.extract(payer.id))
    count(payer, proved.mapped().stream_on_day, proved.mapped().bytes, 0, now);
}

void Accounts::note_clock_check(CarId car, const wire::ClockCheck& check, Instant now) {
  agreed_.emplace(check.agreed, now);
  agreed_until_ = now + kClockCheckLife;
  if (!check.own_is_wrong) return;
  context_.counters.add(Counter::kCarClocksWrong);
  car_with_wrong_clock_ = car;
}

Day Accounts::day_after_midnight(Day day, Instant now) const {
  if (!agreed_ || now >= agreed_until_) return day;
  const WallTime time = agreed_->read(now);
  return day_of(time - kMidnightSpan) == day ? day_of(time) : day;
}

WallTime Accounts::agreed_time(Instant now) const {
  return agreed_ && now < agreed_until_ ? agreed_->read(now) : context_.wall;
}

void Accounts::note_session_ended(uint32_t id) {
  unproved_.erase(id);
  opened_.erase(id);
}

void Accounts::count_video(Video& known, const Video& reported) {
  const auto follow = [&](uint64_t Video::*total, Counter counter) {
    if (reported.*total <= known.*total) return;
    context_.counters.add(counter, reported.*total - std::exchange(known.*total, reported.*total));
  };
  follow(&Video::due, Counter::kFramesDue);
  follow(&Video::shown, Counter::kFramesShown);
  follow(&Video::rescued, Counter::kFramesRescued);
  follow(&Video::stream_bytes, Counter::kStreamBytes);
}

void Accounts::submit_report(const Payer& payer, WriterId writer, const wire::UsageReport& report,
                             const Receipt& receipt, Instant now) {
  if (report.clock) note_clock_check(payer.car, *report.clock, now);
  if (report.entries.empty()) return;
  const wire::ReportEntry& first = report.entries.front();
  if (first.site == context_.config.site && !first.writer &&
      accounts_.contains({payer.car, first.stream, payer.handshake})) {
    Reported& reported = reported_[{payer.car, first.stream}];
    reported.handshake = payer.handshake;
    count_video(reported.video, first.video);
    const bool routine = report.entries.size() == 1 && !report.standing && !receipt.closing_echo;
    if (routine && accounts_.size() > kAccountsBusy && now - reported.submitted < kReportGapBusy) return;
    reported.submitted = now;
  }
  if (tickets_.size() >= kTicketsMax) return context_.counters.add(Counter::kReportsShed);

  Submission& submission =
      context_.output.submissions.emplace_back(Submission{ticket_first_ + tickets_.size()});
  for (const wire::ReportEntry& entry : report.entries) {
    const EntryKey key{payer.car, entry.stream, entry.site, entry.side, entry.writer.value_or(writer)};
    submission.entries.push_back({key, entry.up, entry.down, entry.video, entry.tally});
  }
  if (std::optional<CarStanding> standing = report.standing) {
    standing->car = payer.car;
    standing->seen = std::chrono::floor<std::chrono::hours>(context_.wall);
    submission.entries.push_back(to_entry(*standing));
  }
  tickets_.push_back({now, receipt});
}

void Accounts::on_refused(uint64_t ticket) {
  if (ticket - ticket_first_ >= tickets_.size()) return;
  if (std::optional<Receipt>& receipt = tickets_[ticket - ticket_first_].receipt)
    receipt->report |= wire::kUntalliedRefused;
}

std::optional<Accounts::Receipt> Accounts::on_saved(uint64_t ticket) {
  if (ticket < ticket_first_ || ticket - ticket_first_ >= tickets_.size()) return {};
  Ticket& saved = tickets_[ticket - ticket_first_];
  saved.issued = kLongAgo;
  return std::exchange(saved.receipt, std::nullopt);
}

Instant Accounts::round_due() const {
  if (rounds_.empty()) return kNever;
  const Instant last = rounds_.front().first;
  return std::clamp(spare_from_, last + kPeriodMin,
                    last + (context_.draining ? kPeriodMaxDraining : kPeriodMax));
}

// An account that began again from zero would have the same writer, and be hidden by what it was before.
bool Accounts::may_grow(const Key& key, const Account& account, Instant now) const {
  if (now - account.last_counted <= kIdleMax) return true;
  const auto opened = opened_.find(account.session);
  return opened != opened_.end() && std::ranges::count(opened->second, key.stream) > 0;
}

void Accounts::hand_over(Key key, Instant now) {
  Account& account = accounts_.at(key);
  const uint64_t down = down_sent(account);
  if (account.up > account.up_handed_over || down > account.down_handed_over) {
    account.tally->up += account.up - std::exchange(account.up_handed_over, account.up);
    account.tally->down += down - std::exchange(account.down_handed_over, down);
    spare_from_ = std::clamp(spare_from_ + kEntryGap, now - kPeriodMin, now + kPeriodMax);
    const EntryKey entry{key.car, key.stream, context_.config.site, Side::kRelay, WriterId{key.handshake}};
    context_.output.submissions.push_back({.entries = {{entry, account.up, down, {}, *account.tally}}});
  } else if (!may_grow(key, account, now)) {
    const auto reported = reported_.find({key.car, key.stream});
    if (reported != reported_.end() && reported->second.handshake == key.handshake) reported_.erase(reported);
    accounts_.erase(key);
    return;
  }
  rounds_.emplace_back(now, key);
}

void Accounts::tick(Instant now) {
  for (; !tickets_.empty() && now - tickets_.front().issued > kTicketLife; ++ticket_first_)
    tickets_.pop_front();
  for (int i = 0; i < kAccountsPerTick && now >= round_due(); ++i) {
    const Key key = rounds_.front().second;
    rounds_.pop_front();
    if (rounds_.size() > kRoundsAhead) accounts_.prefetch_entry(rounds_[kRoundsAhead].second);
    hand_over(key, now);
  }
}

Instant Accounts::next_wakeup() const { return rounds_.empty() ? kNever : round_due() + kRoundSlack; }

size_t Accounts::unsaved_count() const {
  return std::ranges::count_if(accounts_, [](const auto& entry) {
    return entry.second.up > entry.second.up_handed_over || entry.second.down > entry.second.down_handed_over;
  });
}

}  // namespace sidelink::relay
