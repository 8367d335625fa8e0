#include "car/sending/advertiser.h"

namespace sidelink::car {
namespace {

constexpr int kFirstOffers = 4;  // one for each picture: a new stream's receivers may be waiting
constexpr Duration kOfferGap = 125ms;
constexpr Duration kOfferGapUnneeded = 4 * kOfferGap;

// A signature costs every car in range a check, so the same bytes are repeated while they are true.
constexpr Duration kSignGapMin = 4 * kOfferGap;

}  // namespace

void Advertiser::advertise(Vacancy vacancy, Instant now) {
  const bool full = vacancy != Vacancy::kForAnyone;
  const bool placed = context_.pose && !context_.pose->expired(now);
  const Duration gap = vacancy != Vacancy::kNone || placed ? kOfferGap : kOfferGapUnneeded;
  if (sent_count_ >= kFirstOffers && now - sent_at_ < gap) return;
  // A position is true only for the moment at which it is signed.
  if (placed || offer_.pose ||
      now - signed_at_ >= (full != offer_.full ? kSignGapMin : wire::kOfferSignedFor)) {
    offer_.pose = placed ? context_.pose : std::nullopt;
    if (placed) offer_.pose->at -= now.time_since_epoch();
    sign(full, now);
  }
  context_.output.direct.push_back(datagram_);
  sent_at_ = now;
  sent_count_ = std::min(sent_count_ + 1, kFirstOffers);
}

void Advertiser::sign(bool full, Instant now) {
  if (sent_count_ > 0) replaced_.push_back({offer_.number, sent_at_});
  while (!replaced_.empty() && now - replaced_.front().at > wire::kJoinAcceptedFor) replaced_.pop_front();
  offer_.number = ++context_.offers_made;
  offer_.full = full;
  offer_.revocation_version = context_.trust.revocation_version();
  datagram_ = wire::sign_offer(offer_, context_.config.identity);
  signed_at_ = now;
}

bool Advertiser::is_recent(uint32_t number, Instant now) const {
  const auto replaced = std::ranges::find(replaced_, number, &Replaced::number);
  if (replaced == replaced_.end() && number != offer_.number) return false;
  return now - (replaced == replaced_.end() ? sent_at_ : replaced->at) <= wire::kJoinAcceptedFor;
}

}  // namespace sidelink::car
