// Work for a disk's thread that recurs. A disk that hangs has one turn of it waiting, and no more.
#pragma once

#include <memory>

#include "node/io/clock.h"
#include "node/io/event_loop.h"

namespace sidelink::node {

class DiskJob {
 public:
  using Work = std::function<void()>;

  // `prepare` runs on `loop`, and gives what `disk` is to do. If it gives nothing, it is soon asked again.
  DiskJob(EventLoop& loop, EventLoop& disk, Duration period, std::function<Work()> prepare)
      : disk_(disk), period_(period), prepare_(std::move(prepare)), task_(loop, [this] { return cycle(); }) {}

  void hurry() { task_.wake(); }

 private:
  static constexpr Duration kRetryGap = 200ms;

  Instant cycle() {
    Work work = under_way_.expired() ? prepare_() : nullptr;
    if (!work) return system_now() + kRetryGap;
    const auto turn = std::make_shared<Work>(std::move(work));
    under_way_ = turn;
    disk_.post([turn] { (*turn)(); });
    return system_now() + period_;
  }

  EventLoop& disk_;
  const Duration period_;
  const std::function<Work()> prepare_;
  std::weak_ptr<Work> under_way_;
  Task task_;
};

}  // namespace sidelink::node
