// Fetches again the files of closed days that this disk has lost.
//
// A file proves itself, so any home's copy will do, whatever that home's state. Nothing else changes
// meanwhile: the disk still holds the shard, and fails only what needs that file.
#pragma once

#include "ledger/replica/roster.h"

namespace sidelink::ledger {

class Mender {
 public:
  Mender(Context& context, const Roster& roster) : context_(context), roster_(roster) {}

  void review(std::span<const DayLabel> lacking);  // ascending

 private:
  struct Tries {
    size_t count = 0;
    Instant next = kLongAgo;  // never, while one is under way
  };

  void fetch(Shard shard, Day first, Day last);

  Context& context_;
  const Roster& roster_;
  std::map<Shard, Tries> tries_;
};

}  // namespace sidelink::ledger
