// What a disk has held of each shard, and what it has seen the other disks hold.
//
// A disk that was emptied or put back cannot know that by itself. The others saw it hold a shard, and saw how
// far it had come. They pass that on with each catch-up, so it lasts as an entry does.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "ledger/homes/epoch.h"

namespace sidelink::ledger {

// How far a disk has come. It falls only if the disk is put back, or another takes its place.
struct DiskPosition {
  Incarnation life{};  // the last in which it caught up
  uint64_t commits = 0;

  friend auto operator<=>(const DiskPosition&,
                          const DiskPosition&) = default;  // NOLINT(modernize-use-nullptr)
};

// What one life of a site says of its disk.
struct Claim {
  ShardSet held;
  DiskPosition at_start;
  ShardSet regained{};  // it has caught up on these in this life, whatever it began with
  bool copied = false;  // its folder is a copy, of any age
  ShardSet outdated{};  // it holds these only as of an earlier epoch
};

struct Sighting {
  DiskPosition position;
  ShardSet shards;  // that had caught up

  friend bool operator==(const Sighting&, const Sighting&) = default;
};

// Of one site. Its newest life is kept apart, since only earlier ones say what that life should have begun
// with.
struct Sightings {
  Sighting newest;
  Sighting earlier;      // all others together
  DiskPosition heard{};  // from that site itself, and not through others
  bool missed = false;   // this relay was doing without it when it last served

  bool add(const Sighting& sighting);  // says whether it is more news than a higher count of commits
  ShardSet shards() const { return newest.shards | earlier.shards; }
  Sighting before(Incarnation life) const;  // all earlier lives together
  // The shards that lives before this one were seen with, and that it has begun without. A disk that
  // was put back has lost all that it holds, whichever shards it was seen with.
  ShardSet lost_by(Incarnation life, const Claim& claim) const;

  friend bool operator==(const Sightings&, const Sightings&) = default;
};

// How one life found the disk, kept until every witness has had its say. A witness that saw a position
// between the two shows that the disk had been put back, however often it has restarted since.
struct Start {
  DiskPosition found_at;
  Incarnation life{};
  ShardSet as_found;   // no catch-up has regained these since
  ShardSet counted{};  // these may have been counted as sound before they were regained

  friend bool operator==(const Start&, const Start&) = default;
};

struct DiskRecord {
  std::optional<SiteId> site;  // whose disk it is
  ShardSet held;               // it has caught up on these, and is not known to have lost anything since
  Incarnation caught_up_in{};
  std::map<SiteId, Sightings> seen;  // its own site's too
  DiskPosition found_at{};  // as a later life first found the disk. What it writes until it has caught up
                            // must not count
  std::vector<Start> unwitnessed{};
  std::vector<Incarnation> lives{};  // the latest that ran on this file, since it last lost anything
  // It has served these after a start for which no majority vouched, when their epochs may have ended.
  ShardSet unproven{};

  // These four are stored apart, since format 5 lacks them.
  ShardSet filled{};    // it has all that their epochs will ever acknowledge, and may found the next
  ShardSet outdated{};  // what it holds of these is of an earlier epoch
  ShardSet owed{};      // it was a home of these, and has yet to hand them in
  std::map<Shard, Promise> promises{};

  friend bool operator==(const DiskRecord&, const DiskRecord&) = default;
};

void put_position(ByteWriter& out, const DiskPosition& position);
DiskPosition get_position(ByteReader& in);
Bytes encode(const DiskRecord& record);
DiskRecord decode_disk_record(ByteReader in);

}  // namespace sidelink::ledger
