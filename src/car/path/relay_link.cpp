#include "car/path/relay_link.h"

#include "wire/renewal.h"

namespace sidelink::car {
namespace {

// A car's report rides on every second round, unless it has gone unacknowledged.
constexpr Duration kReportGap = 2 * kRoundGap - kRepeatGap;

constexpr size_t kShortReportEntries = 3;
constexpr int kPartingReports = 2;

constexpr Duration kHandInGapStranded = 10s;
constexpr Duration kSettleGap = 1ms;
constexpr Duration kSettleWaitMax = 50ms;
constexpr size_t kSmallBodyBytes = 32;  // a report of two or three entries

constexpr size_t kProbeBytesMax = wire::kBareProbeBytesMax + wire::kTryBytesMax;

// The most that the downlinks which a message causes can be billed.
size_t caused_bytes(const wire::UpMessage& message, const Prices& prices) {
  const size_t reply = prices.billed_down(wire::kReplyBytesMax);
  size_t bytes = message.heartbeat.reply_wanted && !message.probe ? kReceiversMax * kProbeBytesMax : 0;
  if (message.heartbeat.reply_wanted || message.heartbeat.closing) bytes += reply + wire::kStatusBytes;
  if (message.heartbeat.receipt_wanted) bytes += reply + wire::kStatusBytes;
  if (message.heartbeat.reply_wanted && message.probe && message.probe->trying) bytes += wire::kGreetingBytes;
  if (message.heartbeat.earlier_wanted) bytes += wire::kEarlierCountsBytesMax;
  if (message.heartbeat.news_wanted) bytes += wire::kRevocationOptionBytesMax;
  if (message.probe && message.probe->urgent) bytes += reply + wire::kStatusBytes + kProbeBytesMax;
  if (message.probe && !message.probe->feedback.empty())
    bytes += wire::kSealedLengthBytes + message.probe->feedback.size();
  for (const wire::Answer& answer : message.answers) {
    bytes += reply + wire::kBareAnswerBytesMax + (answer.greeted ? wire::kGreetingBytes : 0);
    if (!answer.notice.empty()) bytes += wire::kSealedLengthBytes + answer.notice.size();
  }
  return bytes;
}

}  // namespace

int64_t RelayLink::unused_by_reply(size_t probes) {
  return static_cast<int64_t>((kReceiversMax - std::min(probes, kReceiversMax)) * kProbeBytesMax);
}

bool RelayLink::in_reach(SiteId cell, SiteId relay) const {
  const wire::Site* site = context_.config.city->find(cell);
  return site == nullptr || cell == relay || std::ranges::count(site->neighbours, relay) != 0;
}

size_t RelayLink::header_bytes_max() const {
  size_t most = Tariff::of(false, context_.policy().overhead_bytes).header_bytes;
  for (const wire::Site& site : context_.config.city->sites) {
    if (!in_reach(home_, site.id) || !context_.bearers.to(site.address).routed) continue;
    most = std::max(most, context_.tariff_up(site.id).header_bytes);
  }
  return std::min<size_t>(most, UINT8_MAX);  // as a join can say it
}

std::optional<PathState> RelayLink::pause() const {
  const Bar bar = context_.month.bar();
  if (bar == Bar::kNone) return {};
  return bar == Bar::kStopped ? PathState::kOff : PathState::kLimited;
}

void RelayLink::advance_month() {
  MonthMeter& month = context_.month;
  const wire::Month before = month.status().month;
  month.advance(context_.counters[Counter::kCellularBytes], context_.calendar.agreed());
  const bool doubted = month.teller() != kNoSite && !sessions_.trusts(month.teller());
  if (doubted) month.doubt_teller();
  if ((doubted || month.status().month != before) && month.wish()) ++context_.dealings_version;
}

// Hashing spreads a dead relay's streams over all its neighbours.
std::vector<SiteId> RelayLink::candidates(StreamId stream) const {
  const wire::Site* home = context_.config.city->find(home_);
  if (home == nullptr) return {};
  std::vector<SiteId> sites = home->neighbours;
  std::ranges::sort(sites, {}, [&](SiteId site) { return mix(raw(stream) << 16 | raw(site)); });
  sites.insert(sites.begin(), home_);
  std::erase_if(sites, [&](SiteId site) { return !sessions_.trusts(site); });
  return sites;
}

bool RelayLink::attach(const Route& route, Instant now, AttachedCounts counts, ByteView deposit) {
  advance_month();
  const size_t answer_bytes = wire::kAttachedBytes + (counts ? wire::kReceiptBytesMax : 0);
  std::optional<Bytes> datagram = sessions_.write_attach(route.place, std::move(counts), deposit);
  if (!datagram || !online()) return true;
  const SiteId site = route.place.site;
  if (datagram->size() > wire::kDatagramBytesMax || !context_.month.may_ask() ||
      !context_.month.may_spend(datagram->size() + answer_bytes) ||
      !route.allowance.try_spend(context_.tariff_up(site).billed(datagram->size()),
                                 context_.tariff_down(site).billed(answer_bytes), now, route.kept))
    return false;
  sessions_.send_attach(route.place, std::move(*datagram), now);
  return true;
}

// A search for a sender that has gone ends only with the credit, which leaves nothing for a last report. But
// a relay counts only the tries of a car that it knows. So near the end, tries carry a report to a relay that
// has answered one, and none goes elsewhere that could not be reported any more. Gives true if it has dealt
// with the try.
bool RelayLink::post_parting_try(const Route& route, wire::UpMessage& message, Instant now) {
  if (std::exchange(tried_last_, route.place) != route.place) parting_reports_owed_ = kPartingReports;
  const int64_t left = route.allowance.available(now + kSweepGap);
  if (left >= context_.prices(route.allowance).for_headers(kCreditKept) / 3) return false;
  const RelaySession* session = sessions_.find(route.place);
  if (session == nullptr || !session->answered_try) return left == 0 && route.allowance.available(now) > 0;
  if (parting_reports_owed_ == 0 || !send(route, message, wire::kReportEntriesMax, now)) return false;
  --parting_reports_owed_;
  return true;
}

// Until it is reported, only this car's disk has the count of a try that no relay could count. The
// report waits until a failover would be over, and leaves half of the credit.
bool RelayLink::post_try_with_report(Route route, wire::UpMessage& message, Instant now) {
  if (sessions_.find(route.place) == nullptr) {
    if (unseated_since_ <= reported_at_) unseated_since_ = now;
    return false;
  }
  if (unseated_since_ <= reported_at_ || now - unseated_since_ < kReportGap) return false;
  route.kept = std::max(route.kept, context_.prices(route.allowance).for_headers(kCreditKept) / 2);
  return send(route, message, wire::kReportEntriesMax, now);
}

// Only to a relay that is answering. One that acknowledges nothing still saves what it has been given.
bool RelayLink::hand_in_deposit(Route route, const wire::UpMessage& message, Instant now) {
  const ByteView deposit = usage_.spares().orphan(now);
  if (deposit.empty() || now - handed_in_at_ < (usage_.stranded() ? kHandInGapStranded : kReportGap) ||
      now - sessions_.find(route.place)->last_heard > 2 * kRoundGap + kRepeatGap)
    return false;
  wire::UpMessage carrier = message;
  carrier.heartbeat.deposit = deposit;
  carrier.heartbeat.receipt_wanted = true;
  // A viewer of a slow stream is never lent enough for both a deposit and that reserve.
  deposit_unpaid_since_ = std::min(deposit_unpaid_since_, now);
  if (now - deposit_unpaid_since_ < kFailoverMax)
    route.kept = std::max(route.kept, context_.prices(route.allowance).for_headers(kCreditKept) / 4);
  if (!send(route, carrier, kShortReportEntries, now)) return false;
  handed_in_at_ = now;
  deposit_unpaid_since_ = kNever;
  return true;
}

bool RelayLink::post(const Route& route, wire::UpMessage message, Instant now) {
  const RelaySession* session = sessions_.find(route.place);
  // An acknowledgement rides on the session's next downlink. A call's reply comes too soon for that, so a
  // call has a report only when answers have had none for long.
  const bool is_try = message.probe && message.probe->trying;
  // A relay that can save nothing has the only count of what it sent to our last run after that had died.
  message.heartbeat.earlier_wanted =
      !is_try && session != nullptr && session->has_earlier &&
      (message.heartbeat.reply_wanted || (message.probe && message.probe->answer_wanted)) &&
      route.allowance.available(now) >=
          route.kept + context_.prices(route.allowance).for_headers(kCreditKept) / 4;
  if (is_try && post_parting_try(route, message, now)) return true;
  if (is_try && post_try_with_report(route, message, now)) return true;
  if (!is_try && session != nullptr && hand_in_deposit(route, message, now)) return true;
  const bool is_call = message.kind() == wire::Kind::kHeartbeat;
  const Duration gap = is_call ? 2 * kReportGap : unacknowledged_ > 1 ? kRepeatGap : kReportGap;
  // A long or early report must not take what a search for a relay needs.
  const bool spare =
      route.allowance.available(now) >= context_.prices(route.allowance).for_headers(kCreditKept);
  // Frames count under the site of the last report, so the rhythm returns to the rounds of the car's own.
  const bool returns = spare && !is_call && route.place.site == home_ && reported_away_;
  const bool reports = session != nullptr && !is_try && (now - reported_at_ >= gap || returns);
  // An acknowledgement may take two rounds. A car that has missed one pays for a receipt.
  // So does one whose report has had to wait, as it does while the car keeps trying new relays.
  const bool waited = !is_call && reported_at_ != kLongAgo && now - reported_at_ > 2 * kReportGap;
  message.heartbeat.receipt_wanted = reports && (waited || unacknowledged_ > 1);
  if (reports && send(route, message, spare ? wire::kReportEntriesMax : kShortReportEntries, now))
    return true;
  message.heartbeat.receipt_wanted = false;
  // The relay carries our count on from the last that it heard. Uplinks that it has missed since then would
  // hide those that it now gets, should we lose power. So a call has that one entry, outside the reports'
  // rhythm. It takes along what this relay has not been told of other legs, such as those of a search.
  if (session != nullptr && (session->owes_report || (is_call && spare))) {
    const size_t news =
        usage_.news_count(on_day(route.place.stream, usage_.today()), route.place.site, session->name);
    if (news > 0 && send(route, message, std::min(1 + news, kShortReportEntries), now, false)) return true;
    if (send(route, message, 1, now, false)) return true;
  }
  return send(route, message, 0, now);
}

bool RelayLink::post_last_try(const Route& route, wire::UpMessage message, Instant now) {
  return send(route, message, wire::kReportEntriesMax, now) || send(route, message, 0, now);
}

void RelayLink::report_if_overdue(const Route& route, Instant now) {
  wire::UpMessage message;
  if (sessions_.find(route.place) != nullptr && (unacknowledged_ > 0 || now - reported_at_ >= 2 * kReportGap))
    send(route, message, wire::kReportEntriesMax, now);
}

bool RelayLink::send(const Route& route, wire::UpMessage& message, size_t entries_max, Instant now,
                     bool in_rhythm) {
  const StreamAt& place = route.place;
  if (place.sender != context_.id() && !message.probe) message.probe.emplace();
  std::optional<Bytes> datagram = online() ? sessions_.begin(place, message.kind()) : std::nullopt;
  if (!datagram) return false;
  const RelaySession* session = sessions_.find(place);
  wire::Heartbeat& heartbeat = message.heartbeat;
  const bool reports = entries_max > 0 && session != nullptr;
  if (std::exchange(heartbeat.report, {})) heartbeat.concerns.reset();  // of a try that could not be paid for
  // A relay from before a change of sites must know of our city before it acknowledges anything.
  if (reports && !session->knows_our_city && city_has_changed()) heartbeat.concerns = concerns();
  heartbeat.cell = sessions_.cell_to_tell(place, now);
  heartbeat.tariff = sessions_.tariff_to_tell(place, message.probe && message.probe->trying);
  if (message.probe && (message.probe->trying || heartbeat.closing)) message.origin = sessions_.origin(place);
  const StreamId stream_on_day = on_day(place.stream, usage_.today());
  if (message.origin) usage_.add_other_legs(*message.origin, stream_on_day, place.site);
  const size_t header_bytes = datagram->size();
  ByteWriter out(*datagram);
  wire::put_message(out, stream_on_day, message);
  if (reports) {
    heartbeat.report =
        usage_.report(stream_on_day, place.site, datagram->size() + wire::kTagBytes, entries_max,
                      heartbeat.closing ? std::nullopt : std::optional(session->name));
  } else if (message.origin) {
    heartbeat.report =
        usage_.report_of_other_days(stream_on_day, place.site, datagram->size() + wire::kTagBytes);
  }
  if (heartbeat.report) {
    datagram->resize(header_bytes);
    wire::put_message(out, stream_on_day, message);
  }
  const size_t size = datagram->size() + wire::kTagBytes;
  const size_t caused = caused_bytes(message, context_.prices(route.allowance));
  if (size > wire::kDatagramBytesMax || !context_.month.may_spend(size + caused) ||
      !route.allowance.try_spend(context_.tariff_up(place.site).billed(size), caused, now, route.kept))
    return false;
  if (reports) {
    usage_.note_reported(*heartbeat.report, session->name, heartbeat.deposit);
    sessions_.note_reported(place);
  } else if (heartbeat.report) {
    usage_.note_reported({heartbeat.report->number}, {});
  }
  if (heartbeat.earlier_wanted) sessions_.note_asked_earlier(place);
  if (message.origin) usage_.note_told(*message.origin, stream_on_day, place.site);
  if (reports && in_rhythm) {
    reported_at_ = now;
    reported_away_ = place.site != home_;
    ++unacknowledged_;
  }
  sessions_.send(place, std::move(*datagram), now);
  if (message.probe && message.probe->trying) sessions_.note_tried();
  return true;
}

void RelayLink::close(const Route& route, bool in_rhythm, Instant now) {
  wire::UpMessage message{{.closing = true}};
  size_t entries_max = wire::kReportEntriesMax;
  while (entries_max > 0 && !send(route, message, entries_max, now, in_rhythm)) entries_max /= 2;
}

bool RelayLink::city_has_changed() const {
  return context_.config.city->version > 1 || !context_.slips.sites().empty();
}

wire::Concerns RelayLink::concerns(SiteId about) const {
  const wire::City& city = *context_.config.city;
  const SiteId centre = about == kNoSite ? home_ : about;
  std::optional<Position> position =
      city.find(centre) != nullptr ? city.find(centre)->position : std::nullopt;
  if (context_.pose && about == kNoSite) position = context_.pose->position();
  wire::Concerns all = context_.trust.concerns(context_.dealings);
  all.holdings = context_.slips.holdings(city.version, centre, position);
  all.holdings->placement = wire::placement_digest(city);
  all.holdings->month = context_.month.wish();
  return all;
}

// It leaves enough for the next question about revocations. A relay gives a session only so many slips.
SiteId RelayLink::next_in_sweep(const Route& route, const RelaySession::Question& last, Instant now) {
  constexpr size_t kRecordsAskedMax = 48;
  const wire::City& city = *context_.config.city;
  if (last.about != kNoSite) sweep_.note_answered(city, last.about);
  const SiteId site =
      sweep_.next({city, context_.trust.keys(), context_.slips.site_version_max() > city.version,
                   context_.slip_changes, context_.policy().budget_share},
                  now);
  const bool may_ask = site != kNoSite && last.records_asked <= kRecordsAskedMax &&
                       route.allowance.available(now) >=
                           route.kept + context_.prices(route.allowance).for_headers(kCreditKept) / 2;
  return may_ask ? site : kNoSite;
}

bool RelayLink::fetch_revocations(const Route& route, Instant now, bool in_one_question) {
  const RelaySession* session = sessions_.find(route.place);
  if (session == nullptr) return true;
  if (session->more_revocations) context_.relays_have_records = true;
  const RelaySession::Question& last = session->question;
  const bool told = last.answered && last.dealings_version == context_.dealings_version;
  const wire::City& city = *context_.config.city;
  const bool fleet_has_changed = context_.fleet_has_records() || city.version > 1;
  if (!fleet_has_changed) return true;
  SiteId about = last.dealings_version == context_.dealings_version ? last.about : kNoSite;
  if (told && !session->more_revocations) {
    about = next_in_sweep(route, last, now);
    if (about == last.about) return true;
  }
  const bool fruitless = !last.answered || last.records_held == context_.records_learnt();
  if (fruitless && now - last.sent < kRepeatGap) return true;

  wire::UpMessage message{{.reply_wanted = true, .concerns = concerns(about)}};
  RelaySession::Question question{.sent = now,
                                  .dealings_version = context_.dealings_version,
                                  .about = about,
                                  .records_asked = last.records_asked};
  if (in_one_question || (session->more_revocations && last.sent != kLongAgo)) {
    // Two relays would send the same record.
    const RelaySession* other = sessions_.find(fetched_last_);
    if (other != nullptr && !other->question.answered && now - other->question.sent < kAnswerWait)
      return true;
    fetched_last_ = route.place;
    message.heartbeat.news_wanted = true;
    message.heartbeat.expiry_held = context_.renewal.value_or(context_.config.identity.credential).expiry;
    question.records_held = context_.records_learnt();
    ++question.records_asked;
  }
  if (!send(route, message, 0, now)) return false;
  if (about != kNoSite) sweep_.note_asked(now);
  sessions_.note_asked(route.place, question);
  return true;
}

bool RelayLink::fetch_if_answering(const Route& route, Instant now) {
  const RelaySession* session = sessions_.find(route.place);
  return session == nullptr || session->last_heard <= std::max(session->question.sent, now - kRoundGap) ||
         fetch_revocations(route, now);
}

void RelayLink::enter(StreamId stream) {
  std::erase_if(last_reports_, [&](const LastReport& report) { return report.place.stream == stream; });
  streams_.push_back(stream);
}

int64_t RelayLink::last_report_bytes(const Allowance& allowance) const {
  const Prices prices = context_.prices(allowance);
  const size_t try_bytes =
      prices.billed_up(kSmallBodyBytes) + caused_bytes({.heartbeat = {.closing = true}}, prices);
  return static_cast<int64_t>(kLastReportTries * try_bytes);
}

void RelayLink::leave(const Route& route, Instant now) {
  std::erase(streams_, route.place.stream);
  const int64_t fund = std::min(last_report_bytes(route.allowance), route.allowance.available(now));
  if (fund <= 0 || sessions_.find(route.place) == nullptr)
    return usage_.note_closed(route.place.stream, route.place.site);
  route.allowance.spend(fund);
  last_reports_.push_back({route.place, {}, now, now});
  last_reports_.back().fund.renew(fund, now);
}

void RelayLink::end_last_reports(const auto& is_over) {
  for (const LastReport& report : last_reports_)
    if (is_over(report)) usage_.note_closed(report.place.stream, report.place.site);
  std::erase_if(last_reports_, is_over);
}

std::optional<RelayLink::Delivery> RelayLink::on_datagram(ByteView datagram, Instant arrived) {
  std::optional<Delivery> delivery = sessions_.open(datagram, arrived);
  if (!delivery) return {};
  const wire::Reply& reply = delivery->message.reply;
  advance_month();
  if (const std::optional<wire::MonthWord> word = wire::parse_month_word(reply.revocations))
    context_.month.take(*word, delivery->place.site);
  else if (!reply.revocations.empty())
    context_.learn(reply.revocations);
  if (!reply.renewal.empty()) {
    wire::Identity held = context_.config.identity;
    held.credential = context_.renewal.value_or(held.credential);
    if (const auto renewed = wire::unpack_renewal(reply.renewal, held, context_.trust))
      context_.renewal = renewed;
  }
  usage_.note_reply(reply);
  if (!reply.saved_report) return delivery;
  unacknowledged_ = 0;
  end_last_reports([&](const LastReport& report) {
    return report.place == delivery->place && delivery->asked >= report.began;
  });
  return delivery;
}

void RelayLink::tick(Instant now) {
  advance_month();
  end_last_reports([&](const LastReport& report) { return now - report.began >= kLastReportsTake; });
  for (LastReport& report : last_reports_) {
    if (now < report.due) continue;
    // It should include every uplink before it, and those are counted only once they have left.
    if (!usage_.all_settled() && (now - report.began) % kLastReportGap < kSettleWaitMax) {
      report.due = now + kSettleGap;
      continue;
    }
    report.due = now + (online() ? kLastReportGap : kAnswerWait);
    // Its own relay has left it unanswered, and any other can save it as well.
    if (now - report.began >= kLastReportGap) report.place = sessions_.answered_last(report.place);
    close({report.place, report.fund}, true, now);
  }
}

Instant RelayLink::next_wakeup() const {
  return last_reports_.empty() ? kNever : std::ranges::min_element(last_reports_, {}, &LastReport::due)->due;
}

}  // namespace sidelink::car
