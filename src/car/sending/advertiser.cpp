#include "car/sending/advertiser.h"

#include <bit>

namespace sidelink::car {
namespace {

constexpr Duration kOfferGapQuick = 125ms;

// A car that waits to join a stream on the air must not lose a second to a fade and a collision. Among many
// streams the air is too dear for that, and it hails the stream instead.
constexpr Duration kOfferGapOnAir = 230ms;
constexpr int kManyStreams = 7;

// Each new signature costs every car in range a check, so an offer is repeated unchanged for as long as it is
// true.
constexpr Duration kOfferGap = 480ms;
constexpr Duration kLatencyNews = 500us;
constexpr double kLoadNews = 0.1;        // of the stream's own
constexpr double kLoadUrgentNews = 1.3;  // times what was claimed for a place, which others are about to take
constexpr double kForeignNews = 0.05;

}  // namespace

void Advertiser::advertise(Vacancy vacancy, Instant now) {
  const wire::Claim claim = context_.channel.claim(now);
  const bool outgrown = claim.standing >= wire::Standing::kSending &&
                        claim.need.load_least > kLoadUrgentNews * offer_.claim.need.load_least;
  const bool new_standing = claim.standing != offer_.claim.standing || outgrown ||
                            (claim.standing == wire::Standing::kWaiting && claim.wish > offer_.claim.wish);
  // A car that is alone has nobody to tell that it has begun, and those who wanted it have joined.
  const bool in_company = context_.channel.hears_offers(now);
  if (new_standing && in_company) quick_left_ = kFirstOffers;
  const bool placed = context_.pose && !context_.pose->expired(now);
  const bool quick = vacancy != Vacancy::kNone && !placed && !in_company;
  const bool joinable = vacancy != Vacancy::kNone && context_.channel.has_place() &&
                        std::popcount(claim.neighbours) < kManyStreams;
  const Duration gap = quick ? kOfferGapQuick : joinable ? kOfferGapOnAir : kOfferGap;
  if (quick_left_ == 0 && hailed_left_ == 0 && !new_standing && now - sent_at_ < gap) return;

  const bool full = vacancy != Vacancy::kForAnyone;
  const bool changed =
      full != offer_.full || std::chrono::abs(claim.latency - offer_.claim.latency) > kLatencyNews ||
      claim.neighbours != offer_.claim.neighbours || context_.own_trouble() != offer_.trouble ||
      std::chrono::abs(claim.need.period - offer_.claim.need.period) > claim.need.period / 100 ||
      claim.wish != offer_.claim.wish ||
      std::abs(claim.foreign_load.value_or(0) - offer_.claim.foreign_load.value_or(0)) > kForeignNews ||
      std::abs(claim.need.load_least / offer_.claim.need.load_least - 1) > kLoadNews;
  // A position is true only for the moment at which it is signed.
  if (placed || offer_.pose || new_standing ||
      now - signed_at_ >= (changed ? kOfferGap : wire::kOfferSignedFor)) {
    offer_.pose = placed ? context_.pose : std::nullopt;
    if (placed) offer_.pose->at -= now.time_since_epoch();
    offer_.full = full;
    offer_.trouble = context_.own_trouble();
    offer_.claim = claim;
    sign(now);
  }
  context_.channel.note_offered(offer_.stream);
  for (int copy = 0; copy < (hailed_left_ > 0 ? kJoiningCopies : 1); ++copy)
    context_.send_in_gap(datagram_, kRoutineWaitMax, now);
  hailed_left_ = std::max(hailed_left_ - 1, 0);
  sent_at_ = now;
  quick_left_ = std::max(quick_left_ - 1, 0);
}

void Advertiser::sign(Instant now) {
  if (!datagram_.empty()) replaced_.push_back({offer_.number, sent_at_});
  while (!replaced_.empty() && now - replaced_.front().at > wire::kJoinAcceptedFor) replaced_.pop_front();
  offer_.number = ++context_.offers_made;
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
