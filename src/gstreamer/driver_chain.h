// A camera's compressed pictures build on one another, so one that is missing spoils all up to a key frame.
#pragma once

#include <cstdint>
#include <optional>

namespace sidelink::gstreamer {

// It begins broken, since pictures may have been lost before it saw any.
class DriverChain {
 public:
  // Give it only the pictures that are sound themselves, with their driver's numbers.
  bool is_whole(uint64_t number, bool is_key) {
    const bool whole = is_key || number == next_;
    next_ = whole ? std::optional(number + 1) : std::nullopt;
    return whole;
  }

 private:
  std::optional<uint64_t> next_;
};

}  // namespace sidelink::gstreamer
