// Decides when packets that have not arrived on the direct link count as lost.
//
// A run of missing packets becomes suspect when a later packet passes it or, at the end of a frame, when the
// pace of the frame says that it should be over. It is asked for when more waiting would lose more frames to
// lateness than the needless packets that it saves are worth. So a long run is asked for at once, and a lone
// packet only when reordering has been ruled out.
//
// While a frame is being encoded its count is unknown, and one more place stands for all of its packets that
// are yet to be heard of. The encoder may pause there, so that place is not suspect until the time at which
// frames usually end.
//
// Until it is asked for, a run is only doubted. If every receiver doubts the same packets, the sender knows
// at once.
#pragma once

#include <deque>

#include "car/common/pricing.h"
#include "car/loss/assembler.h"
#include "car/loss/frame_clock.h"
#include "car/loss/link_model.h"
#include "car/loss/slot_clock.h"

namespace sidelink::car {

class LossDetector {
 public:
  LossDetector(Assembler& assembler, FrameClock& frame_clock)
      : assembler_(assembler), frame_clock_(frame_clock) {}

  // Whether that original is news, even if a repair has filled its place.
  bool awaits(const wire::PacketHeader& header) const;
  void on_original(const wire::PacketHeader& header, Instant arrived);
  void on_repair(const wire::PacketHeader& header);

  // Judges what has come due, given how long a request and its repair take. True if there is something new to
  // ask for. `eager`: in a burst, do not wait to see what the whole frame will cost.
  bool judge(const Journey& journey, bool eager, Instant now);
  Instant next_wakeup() const { return wakeup_; }

  // All that is lost of the frames that could still be shown if a repair took `journey_min`.
  std::vector<wire::Request> requests(Duration journey_min, Instant now) const;

  // How many other cars watch the stream.
  void set_companions(int count) { companions_ = count; }

  // Whether a datagram of ours could collide with a frame that is still on the air.
  bool could_collide(Instant now) const;

  // On a radio with slots: whether a datagram that it is given now could go in a slot of the stream's video.
  bool video_is_due(Instant now) const;

  int companions() const { return companions_; }
  Duration spacing() const { return model_.spacing(); }
  double loss_now() const { return model_.loss_now(); }
  double overtaken_share() const { return model_.chance_overtaken(0us); }

 private:
  struct Race {
    Journey journey;
    Instant deadline;
  };
  // For the run that begins at some packet.
  struct Plan {
    int end = 0;
    Instant ask_at;
    Instant doubt_at;
  };
  struct Track {
    FrameNumber number = 0;
    Instant last_news;
    bool overdue = false;     // by the frame clock, before anything of it had come
    bool has_untold = false;  // there is something new to ask for
    bool told = false;
    bool counted = false;  // by the model
    bool open = false;     // its last place stands for the rest
    wire::Timestamp capture{};
    int first_missing = 0;
    int highest = -1;
    Instant highest_at;
    int unpaused_until = 0;    // the packets before this one left together with the highest, or earlier
    Duration unpaused_time{};  // the gaps between arrivals that hold no pause, and the packets that they span
    int unpaused_packets = 0;
    std::vector<bool> arrived;
    std::vector<bool> lost;
    std::vector<bool> doubted;
    std::vector<Instant> passed_at;
    std::vector<Plan> plans;

    int size() const { return static_cast<int>(arrived.size()); }
    void grow_to(const wire::PacketHeader& header);
  };

  const std::optional<Slots>& slots() const { return assembler_.context().policy().channel.slots; }
  Track& track(FrameNumber number, Instant now);
  Instant end_due(const Track& frame) const;
  void observe_pace(Track& frame, const wire::PacketHeader& header, Instant arrived);
  static wire::Request request_for(const Track& frame, const OpenFrame& open);
  void retire(Instant now);
  void take_back(FrameNumber number);
  bool waits_for_end(const Track& frame, const Race& race, Instant now) const;
  double judge_frame(Track& frame, const OpenFrame& open, const Journey& journey, Instant now);
  double judge_run(Track& frame, int begin, int end, const Race& race, Instant now);
  double needless_packet_cost() const;
  Instant best_time_to_ask(Run run, Instant suspect_since, int seconders, const Race& race,
                           Instant now) const;

  Assembler& assembler_;
  FrameClock& frame_clock_;
  LinkModel model_{slots().has_value()};
  // The model's losses before it counted that frame, which was only guessed at, and those guessed since.
  std::optional<std::pair<FrameNumber, LossPattern>> before_guess_;
  std::vector<Track> tracks_;
  std::deque<std::pair<FrameNumber, uint16_t>> vain_doubts_;  // the last packets that were doubted, and came
  int companions_ = 0;
  Instant frame_ended_at_ = kLongAgo;
  SlotClock slot_clock_;
  Instant wakeup_ = kNever;
};

}  // namespace sidelink::car
