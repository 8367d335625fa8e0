// Records of a small faultless run, for tests to spoil. One sender streams 25 frames a second, each of 10,000
// bytes in 10 packets, to one receiver. Both are at site 0, whose neighbour is site 1.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>

#include "lab/check/check.h"
#include "lab/check/rules.h"
#include "lab/record/records.h"
#include "support/scratch_folder.h"

namespace sidelink::lab::check {

using namespace record;

inline constexpr CarId kSender{10};
inline constexpr CarId kReceiver{11};
inline constexpr CarId kBystander{12};
inline constexpr StreamId kStream{77};
inline constexpr SiteId kHome{0};
inline constexpr SiteId kNeighbour{1};
inline constexpr Duration kInterval = 40ms;
inline constexpr Duration kLeg = 5ms;  // the least is 2 ms

constexpr Instant at(Duration since_start) { return Instant{since_start}; }
constexpr Instant capture_of(FrameNumber frame) { return at(kInterval * frame); }

class Drive {
 public:
  // Frames 0 to duration / 40 ms, each whole after 10 ms and shown after 12.
  explicit Drive(Duration duration = 4s);

  template <typename Kind>
  std::vector<Kind>& all() {
    return records_.all<Kind>();
  }

  template <typename Kind>
  Kind& add(Kind record) {
    return all<Kind>().emplace_back(std::move(record));
  }

  template <typename Kind>
  Kind& of(FrameNumber frame) {
    return *std::ranges::find(all<Kind>(), frame, &Kind::number);
  }

  void fault(const SiteFault& fault) { faults_.push_back(fault); }
  void stream(StreamId name, FrameNumber first, FrameNumber last);

  // The frame is not shown.
  void withhold(FrameNumber frame);
  // Frames first to last are captured, and never put on the air.
  void keep_back(FrameNumber first, FrameNumber last);
  // The sender asks for frames first to last in this size, and gets them.
  void resize(FrameNumber first, FrameNumber last, uint32_t bytes);
  // Packets 0 to count - 1 are lost, and so the frame is withheld.
  void lose(FrameNumber frame, uint16_t count = 1);

  // The steps of packet 0's repair, by default at 14, 16 and 22 ms after capture.
  DirectMessage& ask(FrameNumber frame);
  MeteredDatagram& upload(FrameNumber frame, Duration age = 16ms);
  MeteredDatagram& repair(FrameNumber frame, Duration age = 22ms);
  void show(FrameNumber frame, Duration age = 30ms);
  void rescue(FrameNumber frame);  // all of it, from the loss on

  MeteredDatagram& send(Instant when, CarId car, Direction direction, CellularKind kind,
                        uint32_t bytes = 100);
  void spend(Instant when, uint32_t bytes) {
    send(when, kSender, Direction::kUp, CellularKind::kOther, bytes);
  }
  // Four legs through the neighbour's relay, which take 20 ms.
  void round_trip(Instant begun);

  // A car with no settled answer gets one that matches the meter, unless this is cleared.
  bool settle_ledger = true;
  bool blank_on_time = true;
  // Most drives leave out the round trips that their rule does not need, so `path_lost` is left out too.
  bool has_all_round_trips = false;
  RunInfo run;

  void write(const std::filesystem::path& folder);
  Judgement judge();
  // The clauses that were broken, as "promise.clause".
  std::vector<std::string> broken();

 private:
  void blank_displays();
  void answer_truthfully(CarId car);

  ConvoyRecords records_;
  std::vector<SiteFault> faults_;
  uint16_t exchange_next_ = 0;
};

inline auto only(const Rule& rule) {
  return testing::ElementsAre(std::string(rule.promise) + "." + rule.clause);
}
inline auto nothing() { return testing::IsEmpty(); }

}  // namespace sidelink::lab::check
