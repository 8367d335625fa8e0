// What a car needs to hear of: the revocation of any member that it deals with, and changes of the fleet's
// key. Whoever holds records picks those that bear on it, so the fleet's history costs the car nothing.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/position.h"
#include "wire/month.h"

namespace sidelink::wire {

enum class Role : uint8_t;
struct City;

// The slips that a car has, and where it is.
struct Holdings {
  static constexpr size_t kSitesMax = 16;
  static Position rounded(const Position& position);  // to about a kilometre, as it is sent

  uint32_t settings_version = 0;
  uint32_t city_version = 0;  // of its file
  SiteId home = kNoSite;
  std::optional<Position> position{};
  std::vector<std::pair<SiteId, uint32_t>> sites{};  // the nearest, and their versions
  std::optional<uint32_t> placement{};  // placement_digest() of its file. Release 0.6.0 tells none
  uint32_t signer = 0;                  // the fingerprint of the last operator's credential that it was given
  std::optional<MonthWish> month{};
};

// Of all in a city that decides where the ledger's shards are, or have been.
uint32_t placement_digest(const City& city);

struct Concerns {
  // One set of a member's keys.
  struct Member {
    Role role{};
    uint32_t id = 0;
    uint32_t serial = 0;

    friend bool operator==(const Member&, const Member&) = default;
  };
  static constexpr size_t kMembersMax = 80;
  static constexpr size_t kKeyRecordsMax = 8;

  std::vector<Member> members;
  std::vector<uint32_t> key_records;  // the fingerprints of the newest that the car has
  uint32_t key_records_after = 0;     // it needs none up to this number
  std::optional<Holdings> holdings;   // only for a relay
};

void put_concerns(ByteWriter& out, const Concerns& concerns);
Concerns get_concerns(ByteReader& in);  // check the reader's ok() afterwards

}  // namespace sidelink::wire
