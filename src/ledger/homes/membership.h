// What a disk remembers besides its rows.
#pragma once

#include "ledger/homes/disk_record.h"
#include "ledger/homes/layout.h"

namespace sidelink::ledger {

struct Membership {
  // The first epochs, as Layout takes them. They are empty on a new disk.
  std::vector<SiteId> sites;
  std::vector<SiteId> homes;
  std::vector<Epoch> epochs;                  // of every shard, once they are not those
  std::vector<SiteIncarnation> incarnations;  // its own site's too, by site
  DiskRecord record;

  friend bool operator==(const Membership&, const Membership&) = default;
};

// A membership's first homes and incarnations. The rest is stored apart.
Bytes encode_details(const Membership& membership);
// Gives false if release 0.4.0 marked the file as one that had never caught up.
bool decode_details(ByteReader& in, Membership& membership);
// What format 5 lacks.
Bytes encode_moves(const Membership& membership);
void decode_moves(ByteReader& in, Membership& membership);

// Formats 1 to 4 kept no record. This gives such a file the one that its sites and incarnations imply.
void convert_old_record(Membership& membership, SiteId self);

}  // namespace sidelink::ledger
