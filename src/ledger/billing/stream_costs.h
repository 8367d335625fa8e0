// A stream's bytes are spread over its cars and sites, and none of them has those that its own video caused:
// a viewer's repairs are uploaded by its sender, and a second relay has bytes and no video. So each stream's
// whole bill is shared out, once by the video that was sent and once by the frames that were rescued.
#pragma once

#include <absl/container/btree_map.h>

#include "ledger/query/query.h"

namespace sidelink::ledger {

// A longer bill of streams is not read for this, since a bill by car would then take minutes.
inline constexpr uint64_t kStreamCostLinesMax = 2'000'000;

// In bytes. Each is nothing if a car has counted the video of many streams together.
struct StreamCost {
  std::optional<double> of_video = 0;
  std::optional<double> of_rescues = 0;
};

class StreamCosts {
 public:
  // The bill that is shown may be of only one car or site.
  explicit StreamCosts(const Grouping& shown, std::optional<CarId> car = {}, std::optional<SiteId> site = {})
      : shown_(shown), car_(car), site_(site) {}

  // It takes the lines of every car and site in this grouping, and then finish().
  Grouping grouping() const { return {true, true, shown_.site || site_, shown_.day, shown_.month}; }
  void add(const BillLine& line);
  void finish();

  StreamCost of(const BillLine& line) const;
  const StreamCost& total() const { return total_; }

 private:
  using Key = std::tuple<CarId, StreamId, SiteId, Day>;
  struct Stream {
    uint64_t stream_bytes, rescued, due, billed;
  };
  struct Part {
    uint64_t stream_bytes, rescued, due;
    StreamId stream;
    Key shown;
  };

  Key key_of(const BillLine& line) const;

  Grouping shown_;
  std::optional<CarId> car_;
  std::optional<SiteId> site_;
  absl::btree_map<StreamId, Stream> streams_;  // whatever their days
  std::vector<Part> parts_;
  absl::btree_map<Key, StreamCost> lines_;
  StreamCost total_;
};

}  // namespace sidelink::ledger
