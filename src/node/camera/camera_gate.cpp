#include "node/camera/camera_gate.h"

#include <algorithm>

#include "media/rtp/rtcp.h"
#include "media/rtp/rtp.h"
#include "node/io/cellular_fence.h"
#include "node/io/routes.h"
#include "node/io/socket_address.h"

namespace sidelink::node {
namespace {

constexpr Duration kMemory = 1s;  // of where a sender is, and of a rival
constexpr size_t kSendersMax = 16;

}  // namespace

CameraGate::Locator CameraGate::locator(OwnUsers users, std::string radio, std::vector<Address> peers) {
  return [users = std::move(users), radio = std::move(radio), peers = std::move(peers)](
             const Address& from, const Address& to) -> Result<Place> {
    const auto here = [&] { return users.own(Transport::kUdp, from, to).map([] { return Place::kHere; }); };
    if (is_loopback(from)) return here();
    const Result<unsigned> link = way_off_cellular(from, to);
    if (!link) return fail(link.error());
    Result<Routes> routes = Routes::open();
    const std::optional<Routes::Way> way = routes ? routes->way_to(from, to, *link) : std::nullopt;
    if (way && way->local) return here();
    // A link-local address may be on any link.
    if (!way || !way->neighbour || way->name == radio || is_link_local(from)) return Place::kFar;
    for (const Address& peer : radio.empty() ? peers : std::vector<Address>())
      if (routes->way_to(peer).value_or(Routes::Way{}).interface == way->interface) return Place::kFar;
    return Place::kNeighbour;
  };
}

const Result<CameraGate::Place>& CameraGate::place_of(const Arrival& arrival, const Address& to) {
  std::erase_if(senders_, [&](const Sender& each) { return arrival.at - each.located_at > kMemory; });
  const auto known = std::ranges::find(senders_, arrival.from, &Sender::address);
  if (known != senders_.end()) return known->place;
  if (senders_.size() == kSendersMax) senders_.erase(senders_.begin());
  return senders_.emplace_back(arrival.from, arrival.at, locate_(arrival.from, to)).place;
}

Result<> CameraGate::judge(const Arrival& arrival, const Address& to) {
  if (named_ && arrival.from.ip != named_->ip) return fail("the camera is {}", ip_to_string(*named_));
  const Result<Place>& place = place_of(arrival, to);
  if (!place) return fail(place.error());
  if (named_) return {};
  if (*place == Place::kFar)
    return fail("it is not on a private link: if it is the camera, name it in rtp_from");
  const bool rtp = !media::is_rtcp(arrival.bytes) && media::parse_rtp(arrival.bytes);
  if (rtp && !first_) {
    first_ = arrival.from;
    first_place_ = *place;
  }
  if (first_ && arrival.from.ip != first_->ip) {
    // Which of two hosts came first is chance.
    if (rtp && (*place != Place::kHere || first_place_ != Place::kHere)) {
      rival_ = arrival.from;
      rival_heard_ = arrival.at;
    }
    return fail("{} sent there first: name the camera in rtp_from", ip_to_string(*first_));
  }
  if (arrival.at - rival_heard_ > kMemory) return {};
  return fail("{} sends there too: name the camera in rtp_from", ip_to_string(rival_));
}

bool CameraGate::admits(const Arrival& arrival, const Address& to) {
  const Result<> verdict = judge(arrival, to);
  (verdict ? admitted_at_ : refused_at_) = arrival.at;
  // One text for a while, since each new one is logged.
  if (!verdict && arrival.at - worded_at_ > kMemory) {
    worded_at_ = arrival.at;
    refusal_ =
        fmt::format("RTP from {} is ignored, since {}", ip_to_string(arrival.from), verdict.error().message);
  }
  return verdict.has_value();
}

std::string CameraGate::trouble(Instant now) const {
  return now - refused_at_ < kMemory && now - admitted_at_ > kMemory ? refusal_ : "";
}

}  // namespace sidelink::node
