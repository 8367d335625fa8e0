// What became of each datagram of video that a radio was given. One goes to every peer, and has aired once
// any of its copies has left the machine.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

namespace sidelink::node {

class AirLog {
 public:
  void add_copy(uint64_t number, size_t video_bytes) {
    if (video_bytes == 0) return;
    Datagram& datagram = open_[number];
    if (datagram.copies++ == 0) waiting_bytes_ += datagram.unaired_bytes = video_bytes;
  }

  void settle_copy(uint64_t number, bool left) {
    const auto found = open_.find(number);
    if (found == open_.end()) return;
    Datagram& datagram = found->second;
    if (left) waiting_bytes_ -= std::exchange(datagram.unaired_bytes, 0);
    if (--datagram.copies > 0) return;
    waiting_bytes_ -= datagram.unaired_bytes;
    dropped_bytes_ += datagram.unaired_bytes;
    open_.erase(found);
  }

  size_t waiting_bytes() const { return waiting_bytes_; }
  size_t take_dropped_bytes() { return std::exchange(dropped_bytes_, 0); }

 private:
  struct Datagram {
    size_t copies = 0;  // that have no fate yet
    size_t unaired_bytes = 0;
  };

  absl::flat_hash_map<uint64_t, Datagram> open_;
  size_t waiting_bytes_ = 0;
  size_t dropped_bytes_ = 0;
};

}  // namespace sidelink::node
