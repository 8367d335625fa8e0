// A street with lifelike links that lose only what a test tells them to, and a meter. The meter reads the
// datagrams and the displays, never a counter of the product's.
#pragma once

#include <set>
#include <string>

#include "support/street.h"
#include "wire/cellular.h"

namespace sidelink::test {

inline constexpr Duration kDirectDelay = 1ms;
inline constexpr Duration kCellularDelay = 8ms;  // each leg
inline constexpr Duration kBackhaulDelay = 1ms;

// The header of the packet in an original, a resend, an upload or a repair.
std::optional<wire::PacketHeader> packet_in(const Datagram& datagram);

class Trip : public Street {
 public:
  struct Asked {
    CarId car{};
    Instant at;
    wire::Request request;
  };
  struct Repair {
    CarId car{};
    StreamId stream{};
    FrameNumber frame = 0;
    uint16_t index = 0;
    Instant at;
  };
  using Loss = std::function<bool(const wire::PacketHeader&)>;

  static Plan plan() { return {.step = 250us}; }
  explicit Trip(const Plan& plan = Trip::plan());

  // Stops one step short of a capture, and names the frame that is about to be captured.
  FrameNumber run_to_next_frame();

  // Of the frames from `first` up to `end`, those that the car did not show in time.
  std::vector<FrameNumber> missed(CarId car, FrameNumber first, FrameNumber end) const;
  // The same for the frames captured in the next span, which it runs.
  size_t run_counting_missed(Duration span, const std::vector<CarId>& cars = {kNear, kFar});
  std::set<FrameNumber> frames_asked(CarId car, Instant since = kLongAgo) const;
  std::vector<uint16_t> packets_repaired(CarId car, FrameNumber frame) const;  // ascending

  // Breaches of the promises about frames, repairs and the budget, in words.
  std::vector<std::string> violations() const;

  Loss loses = [](const wire::PacketHeader&) { return false; };  // originals, for every receiver
  std::function<bool(const Datagram&)> drops = [](const Datagram&) { return false; };
  std::function<Duration(const Datagram&)> extra_delay = [](const Datagram&) { return 0us; };
  Tariff tariff;  // of every car
  Duration packet_spacing = 250us;
  bool keeps_floor = true;  // or the budget's windows are not promised

  std::vector<Asked> asked;  // every copy, on either link
  std::vector<Repair> repairs;
  std::vector<Showing> showings;
  std::map<wire::Kind, size_t> sent;        // datagrams
  std::map<wire::Kind, size_t> bytes_sent;  // their payloads

 private:
  // Running totals of one stream, at each moment when either grew.
  struct Totals {
    Instant at;
    double video = 0;
    double cellular = 0;
  };
  struct Account {
    std::vector<Totals> totals;
    std::vector<Instant> captures;
  };

  std::optional<Duration> carry(const Datagram& datagram);
  void meter(const Datagram& datagram);
  void note_feedback(CarId car, ByteView sealed);
  void add(StreamId stream, size_t video, size_t cellular);
  void check_budget(const Account& account, std::vector<std::string>& found) const;

  Duration step_;
  double budget_share_;
  std::map<StreamId, Account> accounts_;
  std::map<CarId, Instant> radio_free_at_;
  std::vector<std::string> late_;
};

}  // namespace sidelink::test
