// Soundings, and the pace of all that has a packet's size and goes through a relay that fails repairs.
#include <ranges>

#include "car/path/sender_path.h"

namespace sidelink::car {
namespace {

// Such datagrams have this share of the stream's income, saved up for so long. The cap would let them take
// ten seconds' income at once, and a relay that healed in the next ten would go unnoticed.
constexpr double kRiskedShare = 0.55;
constexpr Duration kRisksSaved = 1s;
constexpr Duration kTurnGapMax = 2 * kFailoverMax;

}  // namespace

// The relay has carried another receiver's sounding since it last failed this one's.
bool SenderPath::is_vouched_for(const Peer& peer, SiteId site) const {
  return ways_.contains(site) && peer.seats.contains(site) &&
         ways_.at(site).carried > std::max(peer.seats.at(site).sounded, peer.echoes.failed_repair_at(site));
}

// The time in which one is earned.
Duration SenderPath::risk_gap() const {
  return std::min(from_seconds(kTwoRepairsBytes / (2 * kRiskedShare * income_)), kFailoverMax);
}

bool SenderPath::may_risk(CarId car, SiteId site, Instant now) const {
  const Peer& peer = peers_.at(car);
  if (!peer.echoes.fails_repairs(site) || is_vouched_for(peer, site)) return true;
  // Each relay that the receiver reaches has its turn, and the one in use has no more.
  const auto others = std::ranges::count_if(
      peer.ranking, [&](SiteId each) { return each != site && peer.echoes.grade(each) > Grade::kNone; });
  return now >= risks_paid_ && now - std::min(others * risk_gap(), kTurnGapMax) >= ways_.at(site).risked;
}

void SenderPath::note_risked(const Peer& peer, SiteId site, Instant now) {
  if (!peer.echoes.fails_repairs(site)) return;
  risks_paid_ = std::max(risks_paid_, now - kRisksSaved) + risk_gap();
  ways_[site].risked = now;
}

// Relays take turns, and each turn goes to the receiver that has waited longest. What one of them finds, the
// others try at once.
std::optional<SenderPath::Sounding> SenderPath::sounding_owed(Instant now) const {
  std::optional<Sounding> first;
  std::tuple first_turn{true, kNever, kNever};
  for (const auto& [car, peer] : peers_) {
    const bool needed = peer.best < Grade::kShaken;
    for (const SiteId site : peer.ranking) {
      if ((!needed && site != link_.home()) || peer.echoes.padded_due(site, needed, true, now) == kNever)
        continue;
      const bool vouched = needed && is_vouched_for(peer, site);
      const Instant due = peer.echoes.padded_due(site, needed, is_pressing(peer, now), now);
      const std::tuple turn{!vouched, ways_.at(site).risked, due};
      if ((due > now && !vouched) || turn >= first_turn || !is_open(site, now) || !may_risk(car, site, now))
        continue;
      // Repeats give way to the others' repairs, but never cease.
      const bool gives_way =
          !vouched && peer.echoes.was_sounded_in_vain(site) && now - kFailoverMax < peer.padded_at;
      if (budget_.spare(now) < kTwoRepairsBytes / 2 + (gives_way ? kept_for_others(peer, now) : 0)) continue;
      first = {car, site, true};
      first_turn = turn;
    }
  }
  return first;
}

// Its number is far from those of the receiver's probes, so that nobody takes it for the answer to one.
std::optional<uint16_t> SenderPath::sound(const Sounding& sounding, ByteView notice, Instant now) {
  if (!peers_.contains(sounding.car)) return {};
  Peer& peer = peers_.at(sounding.car);
  if (sounding.padded && !may_risk(sounding.car, sounding.site, now)) return {};
  const auto number = static_cast<uint16_t>(peer.answered_until + 0x4000 + ++soundings_count_ % 0x4000);
  const wire::Answer answer{
      .car = sounding.car, .echo = number, .elsewhere = sounding.site, .notice = notice};
  const int64_t kept = sounding.padded ? std::max<int64_t>(budget_.available(now) - budget_.spare(now), 0)
                       : peer.best < Grade::kGood ? try_bytes(context_.prices(budget_), 1)
                                                  : 0;
  if (!post_answers(sounding.site, {answer}, kept, now)) return {};
  if (sounding.padded) {
    note_risked(peer, sounding.site, now);
    peer.padded_at = peer.seats[sounding.site].sounded = now;
  } else {
    draw_on_ration(2 * message_bytes(context_.prices(budget_)), now);
  }
  peer.echoes.note_sent({number, sounding.site, now, sounding.padded});
  return number;
}

}  // namespace sidelink::car
