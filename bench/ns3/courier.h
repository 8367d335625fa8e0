// SPDX-License-Identifier: GPL-2.0-only
// Packets on TUN devices: reading them, and writing each at its appointed time.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace air {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;
using IpPacket = std::vector<uint8_t>;

inline Clock::time_point after(Clock::time_point time, double ms) {
  return time + std::chrono::round<Clock::duration>(Milliseconds(ms));
}

// Hands over each UDP packet as it comes, with its device's index, on a thread of its own. The devices must
// not block.
class Reader {
 public:
  using Take = std::function<void(size_t, IpPacket)>;
  Reader(const std::vector<int>& devices, Take take);

 private:
  std::jthread thread_;
};

// A write runs the kernel's whole receive path, so it has a thread of its own.
class Courier {
 public:
  Courier();
  void deliver(int device, IpPacket packet, Clock::time_point due);

 private:
  void run(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::multimap<Clock::time_point, std::pair<int, IpPacket>> waiting_;
  std::jthread thread_;
};

}  // namespace air
