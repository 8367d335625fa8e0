// In the simulator one thread plays every party, so it would check one signature for each car that hears it,
// and work out each shared secret at both ends. While a KeyMemo lives, keys.h does each of those once in each
// thread, and gives the same results. It keeps secrets, so real cars and relays never make one.
#pragma once

namespace sidelink::wire {

class KeyMemo {
 public:
  KeyMemo();
  ~KeyMemo();
  KeyMemo(const KeyMemo&) = delete;
  KeyMemo& operator=(const KeyMemo&) = delete;
};

}  // namespace sidelink::wire
