// Writes one file of a run's records (docs/development/records.md). Each thread or process opens its own,
// under a name of its own, and any of them may record any event in any order: the checker gathers a convoy's
// records from every file and sorts them. One rule: all of a sender's direct datagrams go through one
// Recorder, in the order in which they were sent, because it folds them into one record for each frame and
// listener.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "lab/record/frame_fold.h"
#include "lab/record/record_writer.h"

namespace sidelink::lab::record {

// One datagram that a car or a relay sent. A copy that the network makes is not recorded.
struct CellularTrip {
  Instant sent;  // when its sender let go of it, before any queue or delay
  CarId car{};
  SiteId relay{};  // the relay at the other end
  Direction direction = Direction::kUp;
  CellularFate fate = CellularFate::kDelivered;
  Instant arrival = kNever;  // of its first copy, if delivered; read the clock before handing it over
  bool in_spike = false;
};

class Recorder {
 public:
  // Creates FOLDER/records/NAME.slr, which must not exist: a restarted process takes a new name.
  static Result<std::unique_ptr<Recorder>> open(const std::filesystem::path& folder, const std::string& name,
                                                const RunInfo& run, Pace pace = Pace::kRealTime);
  Recorder(RecordWriter writer, const RunInfo& run);
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  ~Recorder() { (void)close(); }

  // Any record of events.h.
  template <typename Kind>
  void add(const Kind& event) {
    writer_.add(event);
  }

  // The meter. It reads the headers of whole UDP payloads, with the veil lifted, and has no other keys.
  void direct(Instant sent, CarId from, ByteView datagram, std::span<const DirectFate> fates);
  void cellular(const CellularTrip& leg, ByteView datagram);

  // Hands what is buffered to the kernel, frames still being folded aside. A process that may be killed
  // calls this after each event.
  void flush() { writer_.flush(); }

  // Writes the rest, and reports the first write that failed, if any did.
  Result<> close();

 private:
  struct Radio {
    FrameFold fold;
    DirectTotals totals;
    Standing standing{};
  };

  void finish_frame(Radio& radio);

  RecordWriter writer_;
  std::vector<uint32_t> overhead_by_convoy_;
  absl::flat_hash_map<CarId, Radio> radios_;
};

}  // namespace sidelink::lab::record
