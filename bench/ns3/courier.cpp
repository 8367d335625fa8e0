// SPDX-License-Identifier: GPL-2.0-only
#include "courier.h"

#include <netinet/in.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <system_error>

namespace air {
namespace {

constexpr ssize_t kUdpPacketMin = 28;

bool is_udp(const uint8_t* header) { return header[header[0] >> 4 == 6 ? 6 : 9] == IPPROTO_UDP; }

}  // namespace

Reader::Reader(std::vector<int> devices) : devices_(std::move(devices)), epoll_(epoll_create1(0)) {
  for (size_t i = 0; i < devices_.size(); ++i) {
    epoll_event wanted{EPOLLIN, {.u64 = i}};
    if (epoll_ctl(epoll_, EPOLL_CTL_ADD, devices_[i], &wanted) != 0)
      throw std::system_error(errno, std::generic_category(), "a TUN device cannot be read");
  }
}

Reader::~Reader() { close(epoll_); }

void Reader::read(std::chrono::milliseconds wait, const std::function<void(size_t, IpPacket)>& take) const {
  std::array<epoll_event, 64> ready{};
  std::array<uint8_t, 2048> buffer{};
  const int count = epoll_wait(epoll_, ready.data(), ready.size(), static_cast<int>(wait.count()));
  for (int i = 0; i < count; ++i) {
    const size_t index = ready[i].data.u64;
    for (ssize_t size = 0; (size = ::read(devices_[index], buffer.data(), buffer.size())) > 0;)
      if (size >= kUdpPacketMin && is_udp(buffer.data()))
        take(index, {buffer.begin(), buffer.begin() + size});
  }
}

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
