// Sends billed datagrams through a port, and tells of each, once, whether it left the machine.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "node/io/port.h"

namespace sidelink::node {

// A `Charge` is what its owner needs in order to count a datagram, and has its `bytes`.
template <typename Charge>
class Tickets {
 public:
  explicit Tickets(Port& port) : port_(port) {}

  void send(const Address& to, ByteView bytes, Instant send_by, std::optional<Charge> charge) {
    if (!charge) port_.send(to, bytes, send_by);
    const bool told_later = charge && port_.send_billed(to, bytes, send_by, ticket_next_ + queued_.size());
    queued_.push_back({std::move(charge), told_later});
  }

  // These call `settle(charge, left)` for each datagram whose fate has become known.
  void flush(const auto& settle) {
    hand_over(settle);
    follow(settle);
  }
  void hand_over(const auto& settle) {
    port_.flush();
    const std::span<const size_t> unsent = port_.unsent();
    for (size_t place = 0; place < queued_.size(); ++place) {
      auto& [charge, told_later] = queued_[place];
      const bool sent = !std::ranges::binary_search(unsent, place);
      if (charge && sent && told_later)
        open_.emplace_back(ticket_next_ + place, std::move(*charge));
      else if (charge)
        settle(*charge, sent);
    }
    ticket_next_ += queued_.size();
    queued_.clear();
  }
  void follow(const auto& settle) {
    port_.take_fates(fates_);
    if (fates_.empty()) return;
    auto open = open_.begin();
    for (const Fate& fate : fates_) {
      if (open == open_.end() || open->first != fate.ticket)  // they mostly come in order
        open = std::ranges::lower_bound(open_, fate.ticket, {}, &Open::first);
      if (open == open_.end() || open->first != fate.ticket || !open->second) continue;
      Charge charge = *std::exchange(open++->second, std::nullopt);
      if (fate.part) charge.bytes = fate.part->share_of(charge.bytes);
      settle(charge, fate.left);
    }
    std::erase_if(open_, [](const Open& each) { return !each.second; });
    fates_.clear();
  }

  bool any_open() const { return !open_.empty(); }

 private:
  using Open = std::pair<uint64_t, std::optional<Charge>>;

  Port& port_;
  std::vector<std::pair<std::optional<Charge>, bool>> queued_;  // since the last flush
  std::vector<Open> open_;                                      // by ticket
  std::vector<Fate> fates_;
  uint64_t ticket_next_ = 1;
};

}  // namespace sidelink::node
