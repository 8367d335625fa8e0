// Keeps the cars whose keys a relay has checked in its data folder, so that they come back quickly after a
// restart. The file only saves time: what is missing or damaged in it is checked again.
//
// It holds the secrets that the relay shares with those cars. So it is sealed under the relay's own keys, and
// for the fleet's keys as they were. It is not synced, and no backup has it.
#pragma once

#include <filesystem>

#include "relay/commons.h"
#include "relay/config.h"

namespace sidelink::node {

// Both calls block on the disk.
class CheckedCars {
 public:
  CheckedCars(const std::filesystem::path& data, std::shared_ptr<relay::Commons> commons);

  // With the identity that the relay was started with. Gives how many are still valid.
  size_t load(const wire::Identity& identity, const wire::Trust& trust, WallTime now);
  // Those that were checked since. After a failure, a later call writes all.
  Result<> save(const wire::Identity& identity, const wire::Trust& trust);

 private:
  Result<> write(std::span<const CarId> cars, const std::vector<wire::PublicKey>& relay_keys, bool anew);

  const std::filesystem::path path_;
  const std::shared_ptr<relay::Commons> commons_;
  std::optional<wire::Key> key_;  // of the file, if more can be appended to it
  size_t records_ = 0;            // in it
  int rests_ = 0;
};

}  // namespace sidelink::node
