// The arithmetic of an NR-V2X resource pool: its subchannels, what a block holds, and how clear a signal it
// needs. Every slot is for the sidelink, and none has a feedback channel.
#pragma once

#include "lab/scenario/scenario.h"

namespace sidelink::lab {

class NrPool {
 public:
  static constexpr size_t kHeaderBytes = 48 + 8;  // UDP over IPv6; SDAP, PDCP, RLC and the MAC's subheader

  explicit NrPool(const NrSpec& spec) : NrPool(spec, spec.mcs) {}
  NrPool(const NrSpec& spec, uint32_t mcs);

  Duration slot() const { return slot_; }
  uint32_t subchannels() const { return subchannels_; }
  size_t block_bytes(uint32_t width) const;  // on so many subchannels
  size_t block_bytes() const { return block_bytes(subchannels_); }
  uint32_t width_for(size_t bytes) const;  // all, if they do not fit
  double rate_mbps() const { return 8e-3 * static_cast<double>(block_bytes()) / to_ms(slot_); }

  double margin() const { return margin_; }  // by which a signal must exceed noise and interference
  double noise() const;                      // in one subchannel, in milliwatts

 private:
  Duration slot_;
  uint32_t subchannels_;
  double bits_per_element_;
  double margin_;
};

}  // namespace sidelink::lab
