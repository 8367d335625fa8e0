// SPDX-License-Identifier: GPL-2.0-only
#include "courier.h"

#include <netinet/in.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cstdio>

namespace air {
namespace {

constexpr ssize_t kUdpPacketMin = 28;
constexpr int kStopLookMs = 100;

bool is_udp(const uint8_t* header) { return header[header[0] >> 4 == 6 ? 6 : 9] == IPPROTO_UDP; }

void read_until_stopped(const std::stop_token& stop, const std::vector<int>& devices,
                        const Reader::Take& take) {
  std::vector<pollfd> polled;
  polled.reserve(devices.size());
  for (const int device : devices) polled.push_back({device, POLLIN, 0});
  std::array<uint8_t, 2048> buffer{};
  while (!stop.stop_requested()) {
    poll(polled.data(), polled.size(), kStopLookMs);
    for (size_t i = 0; i < polled.size(); ++i) {
      if (polled[i].revents == 0) continue;
      for (ssize_t size = 0; (size = read(devices[i], buffer.data(), buffer.size())) > 0;)
        if (size >= kUdpPacketMin && is_udp(buffer.data())) take(i, {buffer.begin(), buffer.begin() + size});
    }
  }
}

}  // namespace

Reader::Reader(const std::vector<int>& devices, Take take)
    : thread_(read_until_stopped, devices, std::move(take)) {}

Courier::Courier() : thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Courier::deliver(int device, IpPacket packet, Clock::time_point due) {
  const std::scoped_lock lock(mutex_);
  const auto added = waiting_.emplace(due, std::pair(device, std::move(packet)));
  if (added == waiting_.begin()) changed_.notify_one();
}

void Courier::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !waiting_.empty(); }) && !stop.stop_requested()) {
    const Clock::time_point due = waiting_.begin()->first;
    if (due > Clock::now()) {
      changed_.wait_until(lock, stop, due, [&] { return waiting_.begin()->first < due; });
      continue;
    }
    const auto [device, packet] = std::move(waiting_.extract(waiting_.begin()).mapped());
    lock.unlock();
    if (write(device, packet.data(), packet.size()) < 0) std::perror("air: a packet was not delivered");
    lock.lock();
  }
}

}  // namespace air
