// What a purse must keep back while a car stays attached or looks for a relay. It spends nothing.
#pragma once

#include "car/common/purse.h"

namespace sidelink::car {

class Thrift {
 public:
  // Why a heartbeat is due.
  enum class Beat : uint8_t {
    kToBeReached,  // a first binding, or a new address
    kUncalled,     // the sender's calls have stopped
    kRoutine,
    kInDoubt,
    kLongSilent,
  };

  // An attach is a handshake and the heartbeat without which it is no use. Both sizes are as billed.
  Thrift(size_t attach_bytes, size_t knock_bytes)
      : attach_(static_cast<int64_t>(attach_bytes)), knock_(static_cast<int64_t>(knock_bytes)) {}

  int64_t kept_from(Beat beat, const Purse& purse, Instant now) const {
    const int64_t reserve = purse.reserve(now);
    switch (beat) {
      case Beat::kToBeReached:
        return 0;
      case Beat::kUncalled:
        return 2 * attach_;
      case Beat::kRoutine:
        return reserve;
      case Beat::kInDoubt:
        return std::max(reserve, 2 * attach_);
      case Beat::kLongSilent:  // it is left to the search, which can ask for less
        return std::max(3 * reserve, 2 * attach_);
    }
    return reserve;
  }

  bool affords_dial(const Purse& purse, Instant joined, bool searching, Instant now) const {
    const int64_t reserve = purse.reserve(now);
    // A new stream's first bytes are not all staked on one relay while more are coming with every frame.
    if (reserve == 0 && now - joined < kFirstStakeWait) return purse.available(now) >= 2 * attach_;
    return purse.available(now) >= attach_ + (searching ? 0 : reserve);
  }

  // A purse that may not be filled again cannot afford handshakes with dead relays. It knocks first, unless
  // that would leave it too little for one. So does any short purse once another relay has answered.
  bool should_knock(const Purse& purse, bool has_standby, Instant now) const {
    const int64_t reserve = purse.reserve(now);
    const int64_t beyond_attach = purse.available(now) - attach_;
    if (beyond_attach < knock_) return false;
    return reserve > 0 ? beyond_attach < attach_ + 2 * reserve : has_standby && beyond_attach < kCreditKept;
  }

 private:
  static constexpr Duration kFirstStakeWait = 150ms;

  int64_t attach_;
  int64_t knock_;
};

}  // namespace sidelink::car
