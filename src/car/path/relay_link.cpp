#include "car/path/relay_link.h"

#include "car/path/timing.h"

namespace sidelink::car {
namespace {

constexpr Duration kReportGap = 3 * kProbeGap / 2;  // so a receiver's rides on every second probe
constexpr int kLastReportTries = 3;
constexpr size_t kSmallBodyBytes = 32;  // a probe, or a report of two or three entries

}  // namespace

bool RelayLink::attach(const Route& route, bool with_credential, Instant now) {
  std::optional<Bytes> datagram = sessions_.write_attach(route.site, route.stream, with_credential);
  if (!datagram || !online()) return true;
  const size_t cost = datagram->size() + wire::kAttachedBytes + 2 * context_.policy().overhead_bytes;
  if (!route.allowance.try_spend(cost, now, route.kept)) return false;
  sessions_.send_attach(route.site, std::move(*datagram), now);
  return true;
}

bool RelayLink::post(const Route& route, wire::Kind kind, wire::UpMessage message, Instant now) {
  // An acknowledgement rides on a later downlink of the same session, which a car that keeps moving on, or
  // attaching again, may never stay for.
  const RelaySession* session = sessions_.find(route.site);
  const bool outrunning = reports_unanswered_ > 1 && session != nullptr && session->name != reported_in_;
  // While bytes are short a report waits, though not for ever, since finding a relay comes first.
  Route reporting = route;
  if (now - std::max(reported_at_, entered_at_) < 3 * kReportGap)
    reporting.kept += context_.for_headers(kReserveBytes);
  return ((outrunning || now - reported_at_ >= kReportGap) &&
          send(reporting, kind, message, wire::kReportEntriesMax, now)) ||
         send(route, kind, std::move(message), 0, now);
}

bool RelayLink::send(const Route& route, wire::Kind kind, wire::UpMessage message, size_t entries_max,
                     Instant now) {
  const RelaySession* session = sessions_.find(route.site);
  if (!online() || session == nullptr) return false;
  wire::Heartbeat& heartbeat = message.heartbeat;
  const StreamId stream_on_day = on_day(route.stream, usage_.today());
  Bytes body;
  ByteWriter out(body);
  wire::put_message(out, stream_on_day, message);
  if (entries_max > 0) {
    heartbeat.report =
        usage_.report(stream_on_day, route.site, wire::kUplinkWrapBytes + body.size(), entries_max,
                      heartbeat.closing ? std::nullopt : std::optional(session->name));
    body.clear();
    wire::put_message(out, stream_on_day, message);
  }
  size_t cost = context_.billed_up(body.size());
  if (message.carried) cost += context_.billed_down(wire::carried_down_bytes(message.carried->sealed.size()));
  if (heartbeat.reply_wanted || heartbeat.closing) cost += context_.billed_down(wire::kReplyBytesMax);
  if (heartbeat.revocations_after) cost += 1 + wire::kRevocationBytesMax;
  if (body.size() + wire::kUplinkWrapBytes > wire::kDatagramBytesMax ||
      !route.allowance.try_spend(cost, now, route.kept))
    return false;
  if (heartbeat.report) {
    usage_.note_reported(*heartbeat.report);
    reported_at_ = now;
    reported_in_ = session->name;
    ++reports_unanswered_;
  }
  sessions_.send(route.site, kind, route.stream, body, now, kNever);
  return true;
}

void RelayLink::fetch_revocations(const Route& route, Instant now) {
  const RelaySession* session = sessions_.find(route.site);
  const uint32_t version = context_.trust.revocation_version();
  if (session == nullptr || !session->more_revocations) return;
  if (fetched_.first == version && now - fetched_.second < kCallGap) return;
  if (post(route, wire::Kind::kHeartbeat, {{.reply_wanted = true, .revocations_after = version}}, now))
    fetched_ = {version, now};
}

void RelayLink::enter(StreamId stream, Instant now) {
  if (streams_.empty()) entered_at_ = now;
  std::erase_if(last_reports_, [&](const LastReport& report) { return report.stream == stream; });
  streams_.push_back(stream);
}

void RelayLink::leave(const Route& route, Instant now) {
  std::erase(streams_, route.stream);
  usage_.trim(streams_);
  const size_t try_bytes = context_.billed_up(kSmallBodyBytes) + context_.billed_down(wire::kReplyBytesMax);
  const int64_t fund =
      std::min(static_cast<int64_t>(kLastReportTries * try_bytes), route.allowance.available(now));
  if (fund <= 0 || sessions_.find(route.site) == nullptr) return;
  route.allowance.spend(fund);
  last_reports_.push_back({route.stream, route.site, {}, now, now});
  last_reports_.back().fund.renew(fund, now);
}

std::optional<RelayLink::Delivery> RelayLink::on_datagram(ByteView datagram, Instant arrived) {
  std::optional<Delivery> delivery = sessions_.open(datagram, arrived);
  if (!delivery) return {};
  const wire::Reply& reply = delivery->reply;
  if (!reply.revocations.empty()) context_.trust.apply_revocations(reply.revocations);
  if (!reply.saved_report) return delivery;
  usage_.note_saved(*reply.saved_report);
  reports_unanswered_ = 0;
  std::erase_if(last_reports_, [&](const LastReport& report) {
    return report.stream == delivery->stream && delivery->asked >= report.began;
  });
  return delivery;
}

void RelayLink::tick(Instant now) {
  std::erase_if(last_reports_,
                [&](const LastReport& report) { return now - report.began >= kLastReportTries * kProbeGap; });
  for (LastReport& report : last_reports_) {
    if (now < report.due) continue;
    report.due = now + (online() ? kProbeGap : kAnswerWait);
    const Route route{report.site, report.stream, report.fund};
    size_t entries_max = wire::kReportEntriesMax;
    while (entries_max > 0 && !send(route, wire::Kind::kHeartbeat, {{.closing = true}}, entries_max, now))
      entries_max /= 2;
  }
}

Instant RelayLink::next_wakeup() const {
  return last_reports_.empty() ? kNever : std::ranges::min_element(last_reports_, {}, &LastReport::due)->due;
}

}  // namespace sidelink::car
