// Decides whose datagrams to the `rtp` port are the camera's. RTP proves nothing of its sender, so this goes
// by where they come from:
//
// - A sender on this computer must be the car's own software.
// - Another host must be within the cellular fence. It must be the one that the config names, or else the
// only
//   one that sends, on a private link.
//
// Where no host is named, the first that sends RTP stays the camera for as long as the car runs.
#pragma once

#include <functional>
#include <vector>

#include "node/io/local_users.h"
#include "node/io/port.h"

namespace sidelink::node {

class CameraGate {
 public:
  enum class Place : uint8_t { kHere, kNeighbour, kFar };
  // An error says why such a sender can never be the camera.
  using Locator = std::function<Result<Place>(const Address& from, const Address& to)>;

  // Asks the kernel. The link to other cars is not private: it is named `radio`, or leads to `peers`.
  static Locator locator(OwnUsers users, std::string radio, std::vector<Address> peers);

  CameraGate(std::optional<Address> named, Locator locate) : named_(named), locate_(std::move(locate)) {}

  bool admits(const Arrival& arrival, const Address& to);
  // Why datagrams were last refused, if that is why no video comes in.
  std::string trouble(Instant now) const;

 private:
  struct Sender {
    Address address;
    Instant located_at;
    Result<Place> place;
  };

  const Result<Place>& place_of(const Arrival& arrival, const Address& to);
  Result<> judge(const Arrival& arrival, const Address& to);

  std::optional<Address> named_;
  Locator locate_;
  std::vector<Sender> senders_;
  std::optional<Address> first_;
  Place first_place_{};
  Address rival_;  // another host that might as well be the camera
  Instant rival_heard_ = kLongAgo;
  Instant admitted_at_ = kLongAgo;
  Instant refused_at_ = kLongAgo;
  Instant worded_at_ = kLongAgo;
  std::string refusal_;
};

}  // namespace sidelink::node
