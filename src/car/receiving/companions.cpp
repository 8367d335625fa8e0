#include "car/receiving/companions.h"

#include <openssl/crypto.h>

#include <cmath>

namespace sidelink::car {
namespace {

constexpr Duration kForgottenAfter = 1s;
constexpr double kLossMemory = 8;  // datagrams

// A companion is asked if it is still heard, and its link loses at most this share of what the sender's does.
constexpr double kBetterBy = 0.6;
constexpr Duration kSilenceMax = 120ms;
constexpr Duration kSilenceMaxCrowded = 300ms;

// A companion that leaves so many frames in a row unanswered is not asked again for a while.
constexpr int kUnansweredMax = 3;
constexpr Duration kShunnedFor = 500ms;

bool names(const wire::Request& request, uint16_t index) {
  if (request.whole) return true;
  const uint16_t place = request.rest ? std::min(index, request.packets.back()) : index;
  return std::ranges::binary_search(request.packets, place) &&
         !std::ranges::binary_search(request.doubtful, place);
}

}  // namespace

void Companions::set_key(const wire::Key& stream_key) {
  constexpr std::array<uint8_t, 10> kPurpose{'c', 'o', 'm', 'p', 'a', 'n', 'i', 'o', 'n', 's'};
  key_ = wire::sha256(kPurpose, stream_key);
}

// It covers all that a companion acts on.
std::array<uint8_t, 8> Companions::tag(CarId car, const wire::Feedback& feedback) const {
  wire::Feedback covered{.counter = feedback.counter,
                         .sent = feedback.sent,
                         .decode_time = feedback.decode_time,
                         .requests = feedback.requests,
                         .resends = feedback.resends};
  covered.resends.value().tag.reset();
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(car);
  wire::put_feedback(out, covered);
  std::array<uint8_t, 8> made{};
  std::copy_n(wire::hmac(key_, bytes).begin(), made.size(), made.begin());
  return made;
}

void Companions::sign(wire::Feedback& feedback, Instant now) const {
  wire::Feedback::Resends& resends = feedback.resends.value();
  resends.helps = feedback.burst_loss == 0 && resender_.has_savings(now);
  resends.helper = feedback.requests.empty() ? CarId{} : helper_;
  resends.tag = tag(context_.id(), feedback);
}

void Companions::on_packet(const wire::PacketHeader& header, ByteView packet, bool resent, Instant deadline,
                           Instant now) {
  resender_.earn(packet.size() - wire::kPacketHeaderBytes - wire::kTagBytes);
  if (resent) last_resend_ = now;
  while (!kept_.empty() && (kept_.front().deadline < now || kept_.size() > wire::kPacketsMax))
    kept_.pop_front();
  if (companions_.empty()) return;
  kept_.push_back({header.frame, header.index, now, deadline, Bytes(packet.begin(), packet.end())});
  if (const auto helper = companions_.find(helper_); resent && helper != companions_.end())
    helper->second.frames_unanswered = 0;
}

void Companions::on_feedback(CarId car, ByteView sealed, Instant arrived, Instant now) {
  if (!context_.policy().direct_resend || car == context_.id()) return;
  const std::optional<wire::Feedback> feedback = wire::parse_feedback(sealed);
  if (!feedback || !feedback->resends || !feedback->resends->tag) return;
  const auto& given = *feedback->resends->tag;
  if (CRYPTO_memcmp(given.data(), tag(car, *feedback).data(), given.size()) != 0)
    return context_.counters.add(Counter::kUnauthentic);

  std::erase_if(companions_, [&](const auto& each) { return now - each.second.heard_at > kForgottenAfter; });
  const auto [found, is_new] = companions_.try_emplace(car);
  Companion& companion = found->second;
  if (!is_new && feedback->counter <= companion.counter) return;
  const double missed = is_new ? kLossMemory : feedback->counter - companion.counter - 1;
  constexpr double kKept = 1 - 1 / kLossMemory;
  companion.loss = (1 - (1 - companion.loss) * std::pow(kKept, missed)) * kKept;
  companion.counter = feedback->counter;
  companion.heard_at = arrived;
  companion.helps = feedback->resends->helps;
  companion.clock.observe({feedback->sent, wire::timestamp_of(arrived)});
  if (feedback->resends->helper == context_.id())
    pass_on(*feedback, arrived - (companion.clock.to_peer(wire::timestamp_of(arrived)) - feedback->sent),
            now);
}

void Companions::pass_on(const wire::Feedback& feedback, Instant made, Instant now) {
  for (const wire::Request& request : feedback.requests) {
    Race race{.made = made};
    race.take_link(feedback, context_.policy().channel);
    std::vector<Resender::Packet> packets;
    for (const Kept& kept : kept_) {
      if (kept.frame != request.frame || !names(request, kept.index)) continue;
      // It may have asked for a frame that was only slow to leave.
      if (request.whole && made - race.round_trip / 2 < kept.arrived) continue;
      packets.push_back({kept.index, kept.packet});
      race.needed_by = kept.deadline - feedback.decode_time + race.round_trip / 3;
    }
    resender_.answer(request.frame, packets, race, 1, now);
  }
}

void Companions::choose_helper(std::vector<wire::Request>& requests, double loss, Instant now) {
  if (requests.empty()) return;
  if (const FrameNumber newest = requests.back().frame;
      !newest_asked_ || wire::ahead(newest, *newest_asked_) > 0) {
    newest_asked_ = newest;
    CarId best{};
    // Two helpers may not hear each other, and so not know that the airtime is spent.
    double loss_best = resender_.is_overspent() ? 0 : loss * kBetterBy;
    for (const auto& [car, companion] : companions_) {
      if (!companion.helps || now < companion.shunned_until || companion.loss >= loss_best ||
          now - companion.heard_at > (context_.channel.is_crowded(now) ? kSilenceMaxCrowded : kSilenceMax))
        continue;
      best = car;
      loss_best = companion.loss;
    }
    if (std::exchange(helper_, best) != best) first_of_helper_ = newest;
    if (has_helper() && ++companions_[best].frames_unanswered > kUnansweredMax) {
      companions_[best].frames_unanswered = 0;
      companions_[best].shunned_until = now + kShunnedFor;
    }
  }
  // Only one car answers for a frame, since neither knows when the other's copy is overdue.
  std::erase_if(requests, [&](const wire::Request& request) {
    return first_of_helper_ && wire::ahead(request.frame, *first_of_helper_) < 0;
  });
}

}  // namespace sidelink::car
