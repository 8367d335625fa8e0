// Fixes from gpsd, which may start late, restart, stall, or lose its power without a word.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/address.h"
#include "base/descriptor.h"
#include "car/ahead/fixes.h"
#include "node/io/loop_thread.h"

struct gps_data_t;

namespace sidelink::node {

// libgps only parses for it, since that library's own connection blocks.
class Gpsd {
 public:
  // Both are called on a thread of its own. `say` is told each new trouble, or "" once there are fixes.
  using Take = std::function<Result<>(const car::Fix&)>;
  using Say = std::function<void(std::string)>;

  // `device` is the receiver to follow, if the config names one.
  Gpsd(const Address& address, std::string device, Take take, Say say);
  ~Gpsd();

 private:
  struct Receiver {
    Instant heard;
    std::optional<double> error;  // as it last stated
  };

  Instant cycle();
  Result<> connect();
  Instant hang_up(Instant now, const std::string& trouble = "does not answer");
  bool ask(std::string_view command) const;
  bool read(Instant now);
  std::optional<car::Fix> parse(std::string line, Instant now);
  bool follows(const std::string& device, const car::Fix& fix, Instant now);
  std::optional<car::Fix> complete_with(const car::Fix& repeat, Instant now);
  std::optional<car::Fix> release(Instant now);
  void hand_on(const std::optional<car::Fix>& fix, Instant now);
  void say(const std::string& trouble);

  const Address address_;
  const std::string named_;
  const Take take_;
  const Say say_;
  std::unique_ptr<gps_data_t> gps_;
  Descriptor socket_;
  bool watching_ = false;  // it has been asked for fixes
  std::string unfinished_;
  Instant heard_at_;  // its last whole line, or the start of connecting
  Instant asked_at_;
  Instant fixed_at_;
  std::string refusal_;                        // why the last report was of no use
  std::map<std::string, Receiver> receivers_;  // that have a fix
  std::string followed_;
  car::Fix last_;  // that had a time of its own
  Instant last_came_at_;
  bool completed_ = false;  // a later report has added to it
  bool held_ = false;       // it waits for such a report
  std::optional<std::string> said_;
  LoopThread thread_;
  Task task_;
};

}  // namespace sidelink::node
