// A port that stands in front of another, and passes on whatever its subclass does not change.
#pragma once

#include "node/io/port.h"

namespace sidelink::lab::run {

class PortInFront : public node::Port {
 public:
  explicit PortInFront(node::Port& behind) : behind_(behind) {}

  int descriptor() const override { return behind_.descriptor(); }
  node::Batch receive() override { return behind_.receive(); }
  std::span<const size_t> unsent() const override { return behind_.unsent(); }
  size_t queued_bytes() const override { return behind_.queued_bytes(); }
  bool keeps_back() const override { return behind_.keeps_back(); }
  void take_fates(std::vector<node::Fate>& out) override { behind_.take_fates(out); }
  bool is_up() override { return behind_.is_up(); }
  node::PortCounters counters() const override { return behind_.counters(); }

 protected:
  node::Port& behind() { return behind_; }

 private:
  node::Port& behind_;
};

}  // namespace sidelink::lab::run
