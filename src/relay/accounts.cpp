#include "relay/accounts.h"

namespace sidelink::relay {
namespace {

constexpr Duration kTicketLife = 8s;
constexpr size_t kTicketsMax = 400'000;
constexpr Duration kIdleMax = 30s;
constexpr Duration kUnprovedLife = 5s;
constexpr int kAccountsPerTick = 64;
constexpr Duration kDateEvery = 250ms;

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

Accounts::Account& Accounts::count(const Key& key, uint64_t up, uint64_t down, Instant now) {
  const auto [found, is_new] = accounts_.try_emplace(key);
  Account& account = found->second;
  if (is_new) {
    // However often a handshake is replayed, even to later runs of this relay, its answers on one day then
    // share an entry.
    account.writer = WriterId{key.handshake != 0 ? key.handshake : context_.entropy.next()};
    rounds_.emplace_back(now, key);
  }
  account.up += up;
  account.down += down;
  if (std::exchange(account.queued_tick, ticks_) != ticks_) account.down_queued = 0;
  account.down_queued += down;
  account.last_counted = now;
  context_.counters.add(Counter::kCellularBytes, up + down);
  return account;
}

void Accounts::count_sent(CarId car, StreamId stream, size_t datagram_bytes, Instant now) {
  count({car, on_day(stream, today_)}, 0, context_.billed(datagram_bytes), now);
}

void Accounts::count_received(CarId car, StreamId stream, size_t datagram_bytes, wire::DayMark day,
                              Instant now) {
  follow_clocks(now);
  count({car, on_day(stream, wire::day_marked(day, today_))}, context_.billed(datagram_bytes), 0, now);
}

void Accounts::take_back(CarId car, StreamId stream, size_t datagram_bytes) {
  const auto found = accounts_.find(Key{car, on_day(stream, today_)});
  if (found != accounts_.end())
    found->second.down -= std::min(context_.billed(datagram_bytes), found->second.down);
}

void Accounts::follow_clocks(Instant now) {
  // What is queued may yet be taken back, and that must come off the day under which it was filed.
  if (now < date_due_ || !context_.output.sends.empty()) return;
  date_due_ = now + kDateEvery;
  today_ = day_of(agreed_time(now));
}

void Accounts::note_car_clocks(CarId car, const wire::CarClocks& clocks, Instant now) {
  const ClockVote::Ballot ballot = ClockVote::ballot_of(car, clocks, now);
  answering_.emplace(Handshake{ballot, vote_.result(context_.wall, now, &ballot)});
}

void Accounts::count_handshake(uint64_t name, CarId car, StreamId stream, HandshakeBytes bytes,
                               wire::DayMark day, Instant now) {
  const Day answered = day_of(answering_->time);
  answering_->key = {car, on_day(stream, answered), name};
  // A car without a date takes that of whichever relay answers first, so only it can file what it sent.
  if (day != wire::DayMark::kUndated) {
    answering_->attach_key = {car, on_day(stream, wire::day_marked(day, answered))};
    answering_->attach_bytes = context_.billed(bytes.up);
  }
  count(answering_->key, 0, context_.billed(bytes.down), now);
  unproved_.insert_or_assign(name, *answering_);
}

void Accounts::note_handshake_proved(uint64_t name, Instant now) {
  const auto proved = unproved_.extract(name);
  if (!proved) return;
  const auto& [ballot, time, key, attach_key, attach_bytes] = proved.mapped();
  vote_.cast(ballot);
  if (std::chrono::abs(ballot.own.read(ballot.cast) - time) > kClockWrongBeyond) {
    context_.counters.add(Counter::kCarClocksWrong);
    car_with_wrong_clock_ = ballot.car;
  }
  // A date that was outvoted is given up at once. Midnight can wait for follow_clocks().
  if (!clocks_agree(time, context_.wall)) today_ = day_of(agreed_time(ballot.cast));
  date_due_ = kLongAgo;
  join_to_stream(key);
  if (attach_bytes > 0) count(attach_key, attach_bytes, 0, now);
}

// A proved handshake needs no entry of its own: its account becomes the stream's, or is added to it.
void Accounts::join_to_stream(const Key& handshake) {
  const Account& apart = accounts_.at(handshake);
  const Key key{handshake.car, handshake.stream};
  if (const auto found = accounts_.find(key); found == accounts_.end()) {
    rounds_.emplace_back(rounds_.back().first, key);
    accounts_.emplace(key, Account(apart));
  } else if (apart.handed_over == 0) {
    found->second.up += apart.up;
    found->second.down += apart.down;
  } else {
    return;
  }
  accounts_.at(handshake) = {};
}

void Accounts::count_video(Account& account, const Video& reported) {
  const auto follow = [&](uint64_t Video::*total, Counter counter) {
    if (reported.*total <= account.video_reported.*total) return;
    context_.counters.add(counter,
                          reported.*total - std::exchange(account.video_reported.*total, reported.*total));
  };
  follow(&Video::due, Counter::kFramesDue);
  follow(&Video::shown, Counter::kFramesShown);
  follow(&Video::rescued, Counter::kFramesRescued);
  follow(&Video::stream_bytes, Counter::kStreamBytes);
}

void Accounts::submit_report(CarId car, WriterId writer, const wire::UsageReport& report,
                             const Receipt& receipt, Instant now) {
  if (report.entries.empty()) return;
  const wire::ReportEntry& first = report.entries.front();
  const auto account = accounts_.find(Key{car, first.stream});
  if (account != accounts_.end() && first.site == context_.config.site && !first.writer) {
    count_video(account->second, first.video);
    const bool routine = report.entries.size() == 1 && !receipt.closing_echo;
    if (routine && accounts_.size() > kAccountsBusy &&
        now - account->second.report_submitted < kReportGapBusy)
      return;
    account->second.report_submitted = now;
  }
  if (tickets_.size() >= kTicketsMax) return context_.counters.add(Counter::kReportsShed);

  Submission& submission =
      context_.output.submissions.emplace_back(Submission{ticket_first_ + tickets_.size()});
  for (const wire::ReportEntry& entry : report.entries) {
    const EntryKey key{car, entry.stream, entry.site, Side::kCar, entry.writer.value_or(writer)};
    submission.entries.push_back({key, entry.up, entry.down, entry.video});
  }
  tickets_.push_back({now, receipt});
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

void Accounts::hand_over(Key key, Instant now) {
  Account& account = accounts_.at(key);
  const uint64_t queued = account.queued_tick == ticks_ ? account.down_queued : 0;
  const uint64_t down = account.down - std::min(queued, account.down);
  if (account.up + down > account.handed_over) {
    account.handed_over = account.up + down;
    spare_from_ = std::clamp(spare_from_ + kEntryGap, now - kPeriodMin, now + kPeriodMax);
    const EntryKey entry{key.car, key.stream, context_.config.site, Side::kRelay, account.writer};
    context_.output.submissions.push_back({.entries = {{entry, account.up, down}}});
  } else if (account.writer == WriterId{} ||
             now - account.last_counted > (key.handshake != 0 ? kUnprovedLife : kIdleMax)) {
    const auto unproved = unproved_.find(key.handshake);
    if (unproved != unproved_.end() && unproved->second.key == key) unproved_.erase(unproved);
    accounts_.erase(key);
    return;
  }
  rounds_.emplace_back(now, key);
}

void Accounts::tick(Instant now) {
  follow_clocks(now);
  for (; !tickets_.empty() && now - tickets_.front().issued > kTicketLife; ++ticket_first_)
    tickets_.pop_front();
  for (int i = 0; i < kAccountsPerTick && now >= round_due(); ++i) {
    const Key key = rounds_.front().second;
    rounds_.pop_front();
    hand_over(key, now);
  }
  ++ticks_;
}

Instant Accounts::next_wakeup() const { return rounds_.empty() ? kNever : round_due() + kRoundSlack; }

size_t Accounts::unsaved_count() const {
  return std::ranges::count_if(accounts_, [](const auto& entry) {
    return entry.second.up + entry.second.down > entry.second.handed_over;
  });
}

}  // namespace sidelink::relay
