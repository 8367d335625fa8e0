#include "relay/accounts.h"

namespace sidelink::relay {
namespace {

constexpr Duration kTicketLife = 8s;
constexpr size_t kTicketsMax = 400'000;
// While the driver has yet to take this many, totals wait in their accounts, where they take no more memory.
constexpr size_t kUntakenMax = 200'000;
constexpr Duration kIdleMax = 30s;
constexpr Duration kSilence = 1600ms;  // longer than any gap between a live stream's messages

// A session keeps this many idle accounts, which is far more streams than a car is in at once.
constexpr size_t kIdleAccountsKept = 32;

constexpr int kAccountsPerTick = 64;
constexpr size_t kRoundsAhead = 4;
constexpr std::chrono::seconds kMidnightSpan = 1min;  // longer than a silent car keeps its session

// While a car's uplinks keep coming, its count is carried on in the ledger only if over one in this many of
// their bytes is missing here. Fewer could hide no more than that.
constexpr uint64_t kHiddenOneIn = 1000;

// What a relay has not saved dies with it, and nobody else knows of a downlink that was lost. So it saves as
// often as a small, fixed load on the ledger allows. From 200 busy accounts on, that is once a second.
constexpr Duration kPeriodMin = 100ms;
constexpr Duration kPeriodMax = 1s;
constexpr Duration kPeriodMaxDraining = 200ms;
constexpr Duration kEntryGap = 5ms;
constexpr size_t kAccountsBusy = kPeriodMax / kEntryGap;

// A car stores its totals until they are acknowledged, so a busy relay saves a stream's only this often.
constexpr Duration kReportGapBusy = 2s;

// Lets a few accounts come due together, so that a busy relay does not wake for each.
constexpr Duration kRoundSlack = 2ms;

}  // namespace

Accounts::Account& Accounts::count(const Payer& payer, StreamId stream_on_day, uint64_t up, uint64_t down,
                                   Instant now) {
  const auto [found, is_new] = accounts_.try_emplace(key_of(payer, stream_on_day));
  Account& account = found->second;
  if (is_new) {
    ++context_.commons.accounts;
    account.session = payer.id;
    account.run = payer.run;
    account.car_has_restarted = &context_.commons.unsaved.open(payer.car, payer.run);
    rounds_.emplace_back(now, found->first);
  }
  if (is_new && payer.id != 0) {
    auto& opened = opened_[payer.id];
    if (opened.size() == kIdleAccountsKept) opened.erase(opened.begin());
    opened.push_back(stream_on_day);
  }
  account.up += up;
  account.down += down;
  account.last_counted = now;
  context_.counters.add(Counter::kCellularBytes, up + down);
  return account;
}

void Accounts::count_sent(const Charge& charge, Instant now) {
  Account& account = count(charge.payer, charge.stream, 0, charge.bytes, now);
  if (hurried_) hand_over(key_of(charge.payer, charge.stream), account, now);
}

// An undated probe is counted by carry_on().
void Accounts::count_received(const Payer& payer, const wire::CellularDatagram& parsed, size_t bytes,
                              Instant now) {
  if (parsed.day == kNoDay && parsed.kind == wire::Kind::kProbeUp) return;
  Account& account = count(payer, parsed.stream_on_day(), bytes, 0, now);
  if (parsed.counter >= account.reported_until) account.cars_up += bytes;
}

uint64_t Accounts::down_count(const Payer& payer, StreamId stream_on_day) const {
  const auto found = accounts_.find(key_of(payer, stream_on_day));
  return found == accounts_.end() ? 0 : found->second.down;
}

bool Accounts::has_earlier_counts(const Payer& payer, StreamId stream_on_day) const {
  const auto found = accounts_.find(key_of(payer, stream_on_day));
  return found != accounts_.end() && *found->second.car_has_restarted &&
         context_.commons.unsaved.has_earlier(payer.car, payer.run);
}

// A replay has the same name, and so the same account, whose totals merge with any that were saved before.
void Accounts::count_attach(const Payer& payer, StreamId stream_on_day, size_t bytes, uint64_t counted_before,
                            Instant now) {
  if (day_of(stream_on_day) == day_of(context_.wall)) context_.commons.seconded = day_of(context_.wall);
  if (counted_before + bytes == 0 || accounts_.contains(key_of(payer, stream_on_day))) return;
  Account& account = count(payer, stream_on_day, bytes, 0, now);
  account.cars_up = counted_before + bytes;
  account.cars_up_safe = bytes;
}

void Accounts::carry_on(const Payer& payer, const wire::CellularDatagram& uplink, uint64_t up, Instant now) {
  Account& account = count(payer, uplink.stream_on_day(), 0, 0, now);
  account.cars_up = std::max(account.cars_up, up);
  account.reported_until = std::max(account.reported_until, uplink.counter + 1);
}

void Accounts::confirm(WallTime time, Instant now) {
  Commons& commons = context_.commons;
  const std::optional<WallTime> before = commons.confirmed.read(now);
  if (before && time > *before + kClocksAgreeWithin && !commons.unstepped.read(now))
    commons.unstepped.set(*before, now);
  commons.confirmed.set(time, now);
}

void Accounts::note_clock_check(CarId car, const wire::ClockCheck& check, Instant now) {
  context_.commons.agreed.set(check.agreed, now);
  context_.commons.clock_error = context_.wall - check.agreed;
  if (clocks_agree(check.agreed, context_.wall)) confirm(context_.wall, now);
  if (!check.own_is_wrong) return;
  context_.counters.add(Counter::kCarClocksWrong);
  context_.commons.car_with_wrong_clock = car;
}

void Accounts::note_peers_time(SiteId site, WallTime time, Instant now) {
  if (clocks_agree(time, context_.wall)) {
    confirm(context_.wall, now);
  } else if (last_peer_ != site && clocks_agree(time, last_peers_time_.read(now).value_or(WallTime{}))) {
    confirm(time, now);
  }
  last_peer_ = site;
  last_peers_time_.set(time, now);
}

// A day ends at midnight, or when the clocks are stepped past it. An attach from longer ago may be a replay,
// whose answer must merge with the first. A car's report may have been held up as well, and is then behind.
Day Accounts::day_after_midnight(Day day, Instant now) const {
  const Commons& commons = context_.commons;
  const WallTime confirmed = commons.confirmed.read(now).value_or(WallTime{});
  const std::optional<WallTime> unstepped = commons.unstepped.read(now);
  if (unstepped && day_of(*unstepped - kMidnightSpan) <= day && day < day_of(confirmed))
    return day_of(confirmed);
  WallTime time = std::max(commons.agreed.read(now).value_or(WallTime{}), confirmed);
  if (time == WallTime{} && commons.seconded.load() == day_of(context_.wall)) time = context_.wall;
  return day_of(time - kMidnightSpan) == day ? day_of(time) : day;
}

bool Accounts::doubts_day(Day day, Instant now) const {
  return day != kNoDay && day != day_of(context_.wall) && !context_.commons.confirmed.read(now) &&
         !context_.commons.agreed.read(now);
}

WallTime Accounts::agreed_time(Instant now) const {
  return context_.commons.agreed.read(now).value_or(context_.wall);
}

std::chrono::seconds Accounts::clock_error(Instant now) const {
  const std::chrono::seconds error = context_.wall - agreed_time(now);
  return std::chrono::abs(error - context_.commons.clock_error.load()) <= kClocksAgreeWithin ? error : 0s;
}

void Accounts::note_session_ended(uint32_t id) { opened_.erase(id); }

void Accounts::count_video(Video& known, const Video& reported) {
  const auto follow = [&](uint64_t Video::*total, auto... counters) {
    if (reported.*total <= known.*total) return;
    const uint64_t more = reported.*total - std::exchange(known.*total, reported.*total);
    (context_.counters.add(counters, more), ...);
  };
  follow(&Video::due, Counter::kFramesDue);
  follow(&Video::shown, Counter::kFramesShown);
  follow(&Video::rescued, Counter::kFramesRescued);
  follow(&Video::missed_cap, Counter::kMissedCap);
  follow(&Video::missed_slow_cell, Counter::kMissedSlowCell);
  follow(&Video::missed_no_relay, Counter::kMissedNoRelay);
  follow(&Video::missed_full_channel, Counter::kMissedFullChannel, Counter::kFramesMissedElsewhere);
  follow(&Video::missed_camera, Counter::kMissedCamera, Counter::kFramesMissedElsewhere);
  follow(&Video::missed_repairs_off, Counter::kMissedRepairsOff, Counter::kFramesMissedElsewhere);
  follow(&Video::stream_bytes, Counter::kStreamBytes);
}

// The first entry is this site's. Of another's, only what grows from here on counts, since that site may have
// been told of the rest.
void Accounts::follow_video(Reported& reported, std::span<const wire::ReportEntry> entries) {
  count_video(reported.video, entries.front().video);
  if (reported.elsewhere.size() >= wire::kReportEntriesMax) reported.elsewhere.clear();
  for (const wire::ReportEntry& entry : entries.subspan(1)) {
    if (entry.writer || entry.stream != entries.front().stream || entry.video == Video{}) continue;
    count_video(reported.elsewhere.try_emplace(entry.site, entry.video).first->second, entry.video);
  }
}

void Accounts::submit_report(const Payer& payer, const wire::Credential& held, uint32_t counter,
                             const wire::UsageReport& report, const Receipt& receipt, Instant now,
                             std::span<const LedgerEntry> deposited) {
  if (report.clock) note_clock_check(payer.car, *report.clock, now);
  if (report.entries.empty()) return;
  const wire::ReportEntry& first = report.entries.front();
  const auto found = accounts_.find(key_of(payer, first.stream));
  const bool own = first.site == context_.config.site && !first.writer && found != accounts_.end();
  if (own) {
    Account& account = found->second;
    account.cars_up = std::max(account.cars_up, first.up);
    account.reported_until = std::max(account.reported_until, counter + 1);
    Reported& reported = reported_[{payer.car, first.stream}];
    reported.handshake = payer.handshake;
    follow_video(reported, report.entries);
    const bool routine = report.entries.size() == 1 && !report.standing && !receipt.closing_echo;
    if (routine && context_.commons.accounts > kAccountsBusy && now - reported.submitted < kReportGapBusy)
      return;
    reported.submitted = now;
  }
  if (tickets_.size() >= kTicketsMax) return context_.counters.add(Counter::kReportsShed);

  Submission& submission = context_.output.submissions.emplace_back(ticket_first_ + tickets_.size());
  for (const wire::ReportEntry& entry : report.entries)
    submission.entries.push_back(entry.of(payer.car, payer.run));
  if (std::optional<CarStanding> standing = report.standing) {
    standing->car = payer.car;
    standing->seen = std::chrono::floor<std::chrono::hours>(agreed_time(now));
    submission.entries.push_back(to_entry(*standing));
    if (held.issuer != 0 && held.serial == standing->serial && held.expiry == standing->expiry)
      submission.entries.push_back(to_entry(*standing, held.issuer));
  }
  submission.entries.insert(submission.entries.end(), deposited.begin(), deposited.end());
  tickets_.push_back({now, receipt, key_of(payer, first.stream), own ? first.up : 0});
}

void Accounts::submit_attach(uint32_t session, std::span<const LedgerEntry> entries, Instant now) {
  if (tickets_.size() >= kTicketsMax) return context_.counters.add(Counter::kReportsShed);
  context_.output.submissions.push_back(
      {ticket_first_ + tickets_.size(), {entries.begin(), entries.end()}, true});
  tickets_.push_back({now, Receipt{.session = session, .of_attach = true}});
}

std::optional<Accounts::Receipt> Accounts::on_saved(uint64_t ticket) {
  if (ticket < ticket_first_ || ticket - ticket_first_ >= tickets_.size()) return {};
  Ticket& saved = tickets_[ticket - ticket_first_];
  saved.issued = kLongAgo;
  if (const auto found = accounts_.find(saved.account); found != accounts_.end())
    found->second.cars_up_safe = std::max(found->second.cars_up_safe, saved.cars_up);
  return std::exchange(saved.receipt, std::nullopt);
}

Instant Accounts::round_due() const {
  if (rounds_.empty() || context_.output.submissions.size() >= kUntakenMax) return kNever;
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

bool Accounts::hand_over(const Key& key, Account& account, Instant now) {
  const auto submit = [&](Side side, WriterId writer, uint64_t up_total, uint64_t down_total) {
    // Workers share that load by their numbers of accounts.
    const Duration gap = kEntryGap * static_cast<int64_t>(context_.commons.accounts) / std::ssize(accounts_);
    spare_from_ = std::clamp(spare_from_ + gap, now - kPeriodMin, now + kPeriodMax);
    const EntryKey entry{key.car, key.stream, context_.config.site, side, writer};
    context_.output.submissions.push_back({.entries = {{entry, up_total, down_total}}});
  };
  const bool hidden = account.cars_up > account.up + account.up / kHiddenOneIn;
  if (account.cars_up > account.cars_up_safe && (hidden || hurried_ || account.up == account.up_handed_over))
    submit(Side::kCarriedOn, account.run, account.cars_up_safe = account.cars_up, 0);
  if (account.up == account.up_handed_over && account.down == account.down_handed_over) return false;
  submit(Side::kRelay, WriterId{key.handshake}, account.up_handed_over = account.up,
         account.down_handed_over = account.down);
  return true;
}

void Accounts::hurry(Instant now) {
  hurried_ = true;
  for (const auto& [reviewed, key] : rounds_) hand_over(key, accounts_.at(key), now);
}

// A run that lives is told its count in every reply.
void Accounts::share_if_unsaved(const Key& key, Account& account, Instant now) {
  if (account.down == account.down_shared || !context_.ledger_lags(key.car, now)) return;
  if (now - account.last_counted < kSilence && !*account.car_has_restarted) return;
  account.down_shared = account.down;
  const uint64_t down = std::min(account.down, wire::kDownCountMax);
  context_.commons.unsaved.keep(
      key.car, account.run,
      {key.stream, context_.config.site, WriterId{key.handshake}, 0, down, {}, Side::kRelay});
}

void Accounts::review(Key key, Instant now) {
  Account& account = accounts_.at(key);
  share_if_unsaved(key, account, now);
  if (!hand_over(key, account, now) && !may_grow(key, account, now)) {
    context_.commons.unsaved.close(key.car, account.down_shared > 0 && !context_.ledger_lags(key.car, now),
                                   context_.config.cars_max);
    const auto reported = reported_.find({key.car, key.stream});
    if (reported != reported_.end() && reported->second.handshake == key.handshake) reported_.erase(reported);
    accounts_.erase(key);
    --context_.commons.accounts;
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
    review(key, now);
  }
}

Instant Accounts::next_wakeup() const { return rounds_.empty() ? kNever : round_due() + kRoundSlack; }

}  // namespace sidelink::relay
